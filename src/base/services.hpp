// Parses, builds and enumerates services. Every function that validates throws InputError.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "packet/service_set.hpp"

namespace syntick {

// "192.0.2.1:443", "192.0.2.1:7000-7999" or "[2001:db8::1]:443".
Service parse_service(std::string_view text);
std::string format_service(const Service& service);

// Refuses services that overlap, and more than kMaxServices. A service that overlaps one of `previous` keeps
// its index, so that counts by index continue across a reload; the others take the unused indexes in order.
ServiceSet make_service_set(std::span<const Service> services, const ServiceSet* previous = nullptr);
// One service for each endpoint.
ServiceSet make_service_set(const std::vector<Endpoint>& endpoints);
// Adds one --service value.
void add_service(ServiceSet& set, std::string_view text);

// `set`, and an entry without ports for each address that only `previous` has.
ServiceSet retain_addresses(const ServiceSet& set, const ServiceSet& previous);

// In order of index. After a reload, a position in this list need not be the index.
std::vector<Service> list_services(const ServiceSet& set);

}  // namespace syntick
