#include "base/services.hpp"

#include <algorithm>
#include <bitset>
#include <random>
#include <set>

#include <fmt/core.h>

#include "base/endpoint.hpp"
#include "base/errors.hpp"
#include "base/text.hpp"

namespace syntick {
namespace {

void check_services(std::span<const Service> services) {
  if (services.size() > kMaxServices) {
    throw InputError(fmt::format("\"{}\" exceeds the limit of {} services on one node; use ADDR:FIRST-LAST",
                                 format_service(services[kMaxServices]), kMaxServices));
  }
  for (size_t index = 0; index < services.size(); ++index) {
    const Service& service = services[index];
    for (const Service& earlier : services.first(index)) {
      if (earlier == service)
        throw InputError(fmt::format("\"{}\" is listed twice; remove one", format_service(service)));
      if (earlier.overlaps(service)) {
        throw InputError(fmt::format("\"{}\" overlaps \"{}\"; list each port once", format_service(service),
                                     format_service(earlier)));
      }
    }
  }
}

// Returns the index of each service.
std::vector<uint8_t> assign_indexes(ServiceSet& set, std::span<const Service> services,
                                    const ServiceSet* previous) {
  std::vector<uint8_t> indexes;
  std::vector<Service> added;
  const auto store_service = [&](size_t index, const Service& service) {
    set.services[index] = service;
    indexes.push_back(static_cast<uint8_t>(index));
  };
  for (const Service& service : services) {
    const uint8_t index = previous ? previous->find_service(service.address, service.first_port).index : 0;
    if (previous != nullptr && previous->services[index] == service) {
      store_service(index, service);
    } else {
      added.push_back(service);
    }
  }
  // A changed port range inherits an index, and with it a flood's hold.
  std::erase_if(added, [&](const Service& service) {
    for (size_t index = 0; previous != nullptr && index < kMaxServices; ++index) {
      if (set.services[index] != Service{} || !previous->services[index].overlaps(service)) continue;
      store_service(index, service);
      return true;
    }
    return false;
  });
  for (const Service& service : added)
    store_service(std::ranges::find(set.services, Service{}) - set.services, service);
  return indexes;
}

// `rows` has one service of each address. An attempt succeeds once in 55 for 256 addresses.
void build_address_table(ServiceSet& set, const std::vector<uint8_t>& rows) {
  std::mt19937_64 random(rows.size());
  std::bitset<sizeof(set.address_rows)> used_hashes;
  while (used_hashes.count() < rows.size()) {
    std::ranges::generate(set.hash_multipliers, std::ref(random));
    used_hashes.reset();
    for (const uint8_t row : rows) used_hashes.set(set.hash_address(set.services[row].address));
  }
  for (const uint8_t row : rows) set.address_rows[set.hash_address(set.services[row].address)] = row;
}

AddressPattern find_pattern(std::span<const Service> services, bool is_ipv4) {
  Address any_ones{};
  Address all_ones{{~0U, ~0U, ~0U, ~0U}};
  AddressPattern pattern{};
  for (int index = 0; index < 4; ++index) {
    for (const Service& service : services) {
      if (service.address.is_ipv4() != is_ipv4) continue;
      any_ones.words[index] |= service.address.words[index];
      all_ones.words[index] &= service.address.words[index];
    }
    pattern.mask.words[index] = ~any_ones.words[index] | all_ones.words[index];
    pattern.bits.words[index] = all_ones.words[index];
  }
  return pattern;
}

Endpoint parse_first_endpoint(std::string_view text) {
  try {
    return parse_endpoint(trim_whitespace(text));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}; a service is ADDR:PORT or ADDR:FIRST-LAST", error.what()));
  }
}

}  // namespace

Service parse_service(std::string_view text) {
  const size_t dash = text.find('-', text.rfind(':'));
  const Endpoint first = parse_first_endpoint(text.substr(0, dash));
  if (first.port == 0 || is_unspecified(first.address)) {
    throw InputError(
        fmt::format("\"{}\" is a wildcard; give the address and port that clients connect to", text));
  }
  if (dash == std::string_view::npos) return {first.address, first.port, first.port};
  try {
    const auto last_port = parse_integer(trim_whitespace(text.substr(dash + 1)), first.port, UINT16_MAX);
    return {first.address, first.port, static_cast<uint16_t>(last_port)};
  } catch (const InputError& error) {
    throw InputError(fmt::format("invalid last port in \"{}\": {}", text, error.what()));
  }
}

std::string format_service(const Service& service) {
  const std::string first = format_endpoint({service.address, service.first_port});
  return service.first_port == service.last_port ? first : fmt::format("{}-{}", first, service.last_port);
}

ServiceSet make_service_set(std::span<const Service> services, const ServiceSet* previous) {
  check_services(services);
  ServiceSet set{};
  set.count = static_cast<uint32_t>(services.size());
  for (const bool is_ipv4 : {false, true}) set.patterns[is_ipv4] = find_pattern(services, is_ipv4);

  std::set<uint16_t> first_ports;
  for (const Service& service : services) first_ports.insert(service.first_port);
  uint8_t column = 0;
  uint16_t column_start = 0;
  for (const uint16_t port : first_ports) {
    if (column_start != 0) std::fill(set.port_columns + column_start, set.port_columns + port, column++);
    column_start = port;
  }
  std::fill(set.port_columns + column_start, std::end(set.port_columns), column);

  std::vector<uint8_t> indexes = assign_indexes(set, services, previous);
  std::ranges::sort(indexes, {}, [&](uint8_t index) { return set.services[index].first_port; });
  std::vector<uint8_t> rows;
  for (const uint8_t index : indexes) {
    const Service& service = set.services[index];
    const auto found =
        std::ranges::find(rows, service.address, [&](uint8_t row) { return set.services[row].address; });
    const bool is_new_address = found == rows.end();
    uint8_t* const candidates = set.candidates[is_new_address ? rows.emplace_back(index) : *found];
    std::fill(candidates + (is_new_address ? 0 : set.port_columns[service.first_port]),
              candidates + kMaxServices, index);
  }
  build_address_table(set, rows);
  return set;
}

ServiceSet make_service_set(const std::vector<Endpoint>& endpoints) {
  std::vector<Service> services;
  services.reserve(endpoints.size());
  for (const Endpoint& endpoint : endpoints)
    services.push_back({endpoint.address, endpoint.port, endpoint.port});
  return make_service_set(services);
}

void add_service(ServiceSet& set, std::string_view text) {
  std::vector<Service> services = list_services(set);
  services.push_back(parse_service(text));
  set = make_service_set(services, &set);
}

ServiceSet retain_addresses(const ServiceSet& set, const ServiceSet& previous) {
  std::vector<Service> services = list_services(set);
  for (const Service& service : list_services(previous)) {
    if (std::ranges::count(services, service.address, &Service::address) != 0) continue;
    if (services.size() == kMaxServices) {
      throw InputError(fmt::format(
          "the services and the removed address {} exceed the limit of {} entries; restart the daemon",
          format_address(service.address), kMaxServices));
    }
    services.push_back({service.address, 1, 0});
  }
  return make_service_set(services, &set);
}

std::vector<Service> list_services(const ServiceSet& set) {
  std::vector<Service> services;
  std::ranges::copy_if(set.services, std::back_inserter(services),
                       [](const Service& service) { return service.first_port != 0; });
  return services;
}

}  // namespace syntick
