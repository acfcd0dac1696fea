#include "base/services.hpp"

#include <algorithm>
#include <random>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/endpoint.hpp"
#include "base/errors.hpp"

namespace syntick {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

ServiceSet parse_set(const std::vector<std::string>& texts, const ServiceSet* previous = nullptr) {
  std::vector<Service> services;
  std::ranges::transform(texts, std::back_inserter(services), parse_service);
  return make_service_set(services, previous);
}

// Two words of an IPv6 address vary, each in its last byte, which is the hardest case for the hash.
Address make_address(uint32_t number) {
  return parse_address(number % 2 == 0 ? fmt::format("198.18.{}.{}", number / 200, number % 200)
                                       : fmt::format("2001:db8:0:{:x}::{:x}", number / 32, number % 32));
}

std::vector<Service> draw_services(std::mt19937& random, uint32_t count, uint32_t address_count) {
  std::vector<Service> services;
  while (services.size() < count) {
    const auto first_port = static_cast<uint16_t>(1 + random() % UINT16_MAX);
    const auto last_port =
        static_cast<uint16_t>(std::min<uint64_t>(first_port + random() % 3 * 90, UINT16_MAX));
    const Service drawn{make_address(random() % address_count), first_port, last_port};
    if (std::ranges::none_of(services, [&](const Service& other) {
          return other.address == drawn.address && other.first_port <= last_port &&
                 first_port <= other.last_port;
        })) {
      services.push_back(drawn);
    }
  }
  return services;
}

void check_lookup(const ServiceSet& set, const std::vector<Service>& services, const Address& address,
                  int port) {
  const bool has_address = std::ranges::count(services, address, &Service::address) != 0;
  const auto expected = std::ranges::find_if(services, [&](const Service& service) {
    return service.address == address && service.first_port <= port && port <= service.last_port;
  });
  const ServiceMatch match = set.find_service(address, static_cast<uint16_t>(port));
  ASSERT_EQ(set.contains_address(address), has_address);
  ASSERT_EQ(match.has_address, has_address);
  ASSERT_EQ(match.is_service, expected != services.end());
  ASSERT_TRUE(!has_address || set.services[match.index].address == address);
  ASSERT_TRUE(!match.is_service || set.services[match.index] == *expected);
}

TEST(Service, RangeMayHaveSpacesAndOtherSeparatorsGetTheSyntax) {
  EXPECT_EQ(format_service(parse_service("192.0.2.1:7000 - 7010")), "192.0.2.1:7000-7010");
  for (const char* text : {"192.0.2.1:7000:7010", "192.0.2.1:7000\u20137010", "192.0.2.1:80,443"})
    EXPECT_THAT([&] { parse_service(text); }, ThrowsMessage<InputError>(HasSubstr("ADDR:FIRST-LAST")));
}

TEST(ServiceSet, AgreesWithLinearSearchAcrossReloads) {
  std::mt19937 random(1);
  ServiceSet set{};
  for (const uint32_t address_count : {1, 2, 16, 256, 4000}) {
    for (const uint32_t count : {kMaxServices, 1U, 2U, 40U}) {
      std::vector<Service> services = draw_services(random, count, address_count);
      set = make_service_set(services);
      if (count == 40) {  // leaves index 0 and others unused
        services.erase(services.begin(), services.begin() + 20);
        set = make_service_set(services, &set);
      }
      ASSERT_THAT(list_services(set), testing::ElementsAreArray(services));
      for (const Service& service : services) {
        for (const int port : {0, service.first_port - 1, int{service.first_port}, int{service.last_port},
                               std::min(service.last_port + 1, 65535), 65535}) {
          for (const Address& address : {service.address, make_address(random() % 5000), Address{}})
            ASSERT_NO_FATAL_FAILURE(check_lookup(set, services, address, port));
        }
      }
    }
  }
}

TEST(ServiceSet, EmptySetContainsNothing) {
  EXPECT_FALSE(ServiceSet{}.contains_address({}));
  EXPECT_FALSE(ServiceSet{}.contains({}, 0));
}

TEST(ServiceSet, ServiceKeepsItsIndex) {
  const ServiceSet first = parse_set({"192.0.2.1:1", "192.0.2.1:2", "192.0.2.1:3-9"});
  const ServiceSet second = parse_set({"192.0.2.1:3-9", "192.0.2.2:1"}, &first);
  EXPECT_EQ(second.find_service(parse_address("192.0.2.1"), 5).index, 2);
  EXPECT_EQ(second.find_service(parse_address("192.0.2.2"), 1).index, 0);
  EXPECT_FALSE(second.contains(parse_address("192.0.2.1"), 2));
}

TEST(ServiceSet, ChangedPortRangeKeepsItsIndex) {
  const ServiceSet first = parse_set({"192.0.2.1:3-9"});
  const ServiceSet second = parse_set({"192.0.2.2:1", "192.0.2.1:2-4", "192.0.2.1:8-10"}, &first);
  EXPECT_EQ(second.find_service(parse_address("192.0.2.1"), 3).index, 0);
  EXPECT_EQ(list_services(second).size(), 3);
}

TEST(ServiceSet, RetainedAddressHasNoPort) {
  const Address removed = parse_address("192.0.2.1");
  const ServiceSet first = parse_set({"192.0.2.1:1", "192.0.2.1:2", "192.0.2.2:1"});
  const ServiceSet second = parse_set({"192.0.2.2:1"}, &first);
  const ServiceSet retained = retain_addresses(second, retain_addresses(second, first));
  EXPECT_EQ(retained.count, 2);
  EXPECT_EQ(retained.find_service(parse_address("192.0.2.2"), 1).index, 2);
  for (const uint16_t port : {0, 1, 2, 65535}) {
    EXPECT_TRUE(retained.find_service(removed, port).has_address);
    EXPECT_FALSE(retained.contains(removed, port));
  }
  EXPECT_TRUE(retain_addresses(first, retained).contains(removed, 1));

  std::mt19937 random(1);
  const ServiceSet full = make_service_set(draw_services(random, kMaxServices, 4));
  EXPECT_THAT([&] { retain_addresses(full, first); }, ThrowsMessage<InputError>(HasSubstr("192.0.2.1")));
}

TEST(ServiceSet, TextRoundTrips) {
  for (const char* text : {"192.0.2.1:443", "192.0.2.1:1-65535", "[2001:db8::1]:7000-7999"})
    EXPECT_EQ(format_service(parse_service(text)), text);
}

TEST(ServiceSet, RefusesBadInput) {
  const std::pair<std::vector<std::string>, const char*> cases[] = {
      {{"192.0.2.1:9-8"}, "invalid last port in \"192.0.2.1:9-8\": expected an integer from 9 to 65535"},
      {{"192.0.2.1:9-"}, "invalid last port"},
      {{"192.0.2.1:9-65536"}, "invalid last port"},
      {{"192.0.2.1:-9"}, "invalid port"},
      {{"192.0.2.1-9"}, "expected an IP address and port"},
      {{"192.0.2.1:0-9"}, "is a wildcard"},
      {{"192.0.2.1:5-9", "192.0.2.1:9"}, R"("192.0.2.1:9" overlaps "192.0.2.1:5-9")"},
      {{"192.0.2.1:6", "192.0.2.1:5-9"}, "overlaps"},
  };
  for (const auto& entry : cases)
    EXPECT_THAT([&] { parse_set(entry.first); }, ThrowsMessage<InputError>(HasSubstr(entry.second)));
}

}  // namespace
}  // namespace syntick
