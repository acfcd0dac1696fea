#include "base/endpoint.hpp"

#include <gmock/gmock.h>

#include "support/input_error.hpp"

namespace syntick {
namespace {

using testing::HasSubstr;

TEST(Endpoint, SurvivesTextAndSocketAddressConversion) {
  for (const char* text : {"192.0.2.1:443", "0.0.0.0:0", "[2001:db8::1]:65535", "[::]:1"}) {
    EXPECT_EQ(format_endpoint(SocketAddress(parse_endpoint(text)).to_endpoint()), text);
  }
  EXPECT_EQ(SocketAddress(parse_endpoint("192.0.2.1:443")).get_family(), AF_INET);
  EXPECT_EQ(SocketAddress(parse_endpoint("[2001:db8::1]:443")).get_family(), AF_INET6);
}

TEST(Endpoint, ErrorQuotesTheValue) {
  for (const char* text :
       {"", "443", ":443", "192.0.2.1", "192.0.2.1:", "192.0.2.1:65536", "192.0.2.1:-1", "192.0.2.1:80x",
        "192.0.2.010:80", "2001:db8::1:443", "[2001:db8::1]", "[192.0.2.1]:80", "[:80", "localhost:80"}) {
    EXPECT_THAT(get_input_error([&] { parse_endpoint(text); }), HasSubstr('"' + std::string(text) + '"'));
  }
}

TEST(Address, RecognizesLoopbackAndUnspecified) {
  EXPECT_TRUE(is_loopback(parse_address("127.9.9.9")));
  EXPECT_TRUE(is_loopback(parse_address("::1")));
  EXPECT_FALSE(is_loopback(parse_address("192.0.2.127")));
  EXPECT_TRUE(is_unspecified(parse_address("0.0.0.0")));
  EXPECT_TRUE(is_unspecified(parse_address("::")));
  EXPECT_FALSE(is_unspecified(parse_address("::1")));
}

TEST(Prefix, ContainsExactlyItsRange) {
  const Prefix prefix = parse_prefix("198.18.0.0/15");
  EXPECT_EQ(format_prefix(prefix), "198.18.0.0/15");
  EXPECT_TRUE(prefix.contains(parse_address("198.19.255.255")));
  EXPECT_FALSE(prefix.contains(parse_address("198.20.0.0")));
  EXPECT_TRUE(parse_prefix("2001:db8::/33").contains(parse_address("2001:db8:7fff::1")));
  EXPECT_FALSE(parse_prefix("2001:db8::/33").contains(parse_address("2001:db8:8000::1")));
  EXPECT_FALSE(parse_prefix("192.0.2.1").contains(parse_address("192.0.2.0")));
}

TEST(Prefix, DoesNotSpanAddressFamilies) {
  EXPECT_FALSE(parse_prefix("::/0").contains(parse_address("192.0.2.1")));
  EXPECT_FALSE(parse_prefix("0.0.0.0/0").contains(parse_address("2001:db8::1")));
}

TEST(Prefix, RefusesHostBitsAndExcessiveLength) {
  EXPECT_THAT(get_input_error([] { parse_prefix("192.0.2.7/24"); }), HasSubstr("write 192.0.2.0/24"));
  EXPECT_THAT(get_input_error([] { parse_prefix("192.0.2.0/33"); }), HasSubstr("from 0 to 32"));
}

}  // namespace
}  // namespace syntick
