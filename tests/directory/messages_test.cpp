#include <gmock/gmock.h>

#include "base/errors.hpp"
#include "directory/claims.hpp"
#include "directory/config.hpp"
#include "directory/messages.hpp"

namespace syntick::directory {
namespace {

const Hello kHello{
    123, {{{0, 0, Address::kIpv4Marker, 0x010012c6}}, 9768}, 1500, {1, 2}, 0xabcdef, 0x1122334455667788};

std::vector<Message> parse_stream(const Bytes& stream, size_t piece_size) {
  FeedParser parser;
  std::vector<Message> messages;
  for (size_t offset = 0; offset < stream.size(); offset += piece_size) {
    parser.add_input(std::span(stream).subspan(offset, std::min(piece_size, stream.size() - offset)));
    while (auto message = parser.take_message()) messages.push_back(std::move(*message));
  }
  return messages;
}

TEST(MessagesTest, SurviveAnyDivisionOfTheStream) {
  std::vector<Claim> claims = make_claims(0, 1400, -5000);
  claims[7].is_closed = true;
  Bytes stream;
  append_hello(stream, kHello);
  append_claims(stream, claims, 124);
  append_checkpoint(stream, {125, true, 7, true});
  for (const size_t piece_size : {1, 7, 16384}) {
    const std::vector<Message> messages = parse_stream(stream, piece_size);
    ASSERT_EQ(messages.size(), 5);
    EXPECT_EQ(std::get<Hello>(messages[0]), kHello);
    std::vector<Claim> parsed_claims;
    for (const size_t index : {1, 2, 3})
      std::ranges::copy(std::get<std::vector<Claim>>(messages[index]), std::back_inserter(parsed_claims));
    EXPECT_EQ(parsed_claims, claims);
    EXPECT_EQ(std::get<Checkpoint>(messages[4]), (Checkpoint{125, true, 7, true}));
  }
}

TEST(MessagesTest, HaveTheDocumentedBytes) {
  Bytes stream;
  append_claims(stream, std::vector<Claim>{{make_flow(0x102), true, 0x100, 0x308}}, 0x105);
  append_checkpoint(stream, {0x106, true, 0x207});
  EXPECT_EQ(stream, (Bytes{2, 0, 29, 0,   0, 0, 0, 0, 0, 1, 5, 1, 240, 0, 0, 1, 192, 0, 2, 1,
                           4, 2, 1,  187, 0, 0, 0, 5, 0, 0, 3, 8,  //
                           3, 0, 17, 0,   0, 0, 0, 0, 0, 1, 6, 1, 0,   0, 0, 0, 0,   0, 2, 7}));
}

TEST(MessagesTest, PositionsAndRequestsHaveTheDocumentedBytes) {
  const Position position{0x102, 0x304, true, 0x506};
  Bytes stream;
  append_hello(stream, kHello);
  append_position(stream, position);
  EXPECT_THAT(std::span(stream).last(kPositionSize),
              testing::ElementsAre(6, 0, 15, 0, 0, 0, 0, 0, 0, 1, 2, 0, 0, 3, 4, 1, 5, 6));
  EXPECT_EQ(std::get<Position>(parse_stream(stream, 7).back()), position);
  EXPECT_EQ(encode_request({true, false, true, 0x102}), (RequestBytes{5, 0, 0, 1, 2}));
  EXPECT_EQ(parse_request({2, 0, 0, 1, 2}), (Request{false, true, false, 0x102}));
  EXPECT_THROW(parse_request({8, 0, 0, 0, 0}), FeedError);
}

TEST(MessagesTest, AMalformedOneGetsAnErrorThatNamesItsFault) {
  Bytes mapped_flow{2, 0, 49, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255};
  mapped_flow.resize(52);
  const struct {
    bool has_hello;
    Bytes bytes;
    const char* error;
  } cases[] = {
      {false, {3, 0, 9}, "starts without a hello"},
      {false, {1, 0, 1, 2}, "has version 2"},
      {false, {1, 0, 2, 1, 0}, "hello message of 2 bytes is truncated"},
      {true, {1, 0, 0}, "second hello"},
      {true, {9, 0, 0}, "unknown type 9"},
      {true, {2, 0xff, 0xff}, "65535 bytes, above the maximum of 16000"},
      {true, {2, 0, 10, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}, "claims message of 10 bytes is truncated"},
      {true, {2, 0, 9, 0, 0, 0, 0, 0, 0, 0, 0, 4}, "flags 4"},
      {true, mapped_flow, "IPv4-mapped"},
      {true, {3, 0, 9, 0x80, 0, 0, 0, 0, 0, 0, 0, 0}, "time_ms 9223372036854775808"},
      {true, {3, 0, 18, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, "more than 17 bytes"},
      {true, {3, 0, 9, 0, 0, 0, 0, 0, 0, 0, 0, 4}, "flags 4"},
      {true, {6, 0, 1, 0}, "position message of 1 bytes is truncated"},
      {true, {6, 0, 16, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, "more than 15 bytes"},
  };
  for (const auto& [has_hello, bytes, error] : cases) {
    Bytes stream;
    if (has_hello) append_hello(stream, kHello);
    stream.insert(stream.end(), bytes.begin(), bytes.end());
    EXPECT_THAT([&] { parse_stream(stream, 100); },
                testing::ThrowsMessage<FeedError>(testing::HasSubstr(error)));
  }
}

TEST(PeerOptionTest, TakesAnAddressWithOrWithoutAPort) {
  const std::pair<const char*, const char*> cases[] = {{"198.18.0.1", "198.18.0.1:9768"},
                                                       {"198.18.0.1:7", "198.18.0.1:7"},
                                                       {"2001:db8::1", "[2001:db8::1]:9768"},
                                                       {"[2001:db8::1]", "[2001:db8::1]:9768"},
                                                       {"[2001:db8::1]:7", "[2001:db8::1]:7"}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(format_endpoint(parse_peer(text)), expected);
  for (const char* text :
       {"", "[", "server1", "198.18.0.1:0", "0.0.0.0", "127.0.0.1", "224.0.0.1", "fe80::1", "ff02::1"})
    EXPECT_THROW(parse_peer(text), InputError) << text;
}

}  // namespace
}  // namespace syntick::directory
