#include "filter/source_file.hpp"

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <tuple>
#include <vector>

#include "base/endpoint.hpp"
#include "base/errors.hpp"
#include "base/file.hpp"
#include "base/text.hpp"
#include "filter/source_rows.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxFileSize = size_t{1} << 30;
constexpr size_t kMaxNamedLines = 10;
// Half of the table, beyond which full buckets lose more than 1 in 1,000.
constexpr uint64_t kMaxSourceCount = uint64_t{ProvenSources::kBucketCount} * ProvenSources::kBucketSize / 2;
constexpr uint64_t kMaxNetworkCount = uint64_t{2} << ProvenSources::kNetworkBitCount;

// The table entries that a prefix covers: whole networks if it has any, and otherwise sources.
struct Expansion {
  Address first;
  uint32_t entry_length;  // the prefix length of one entry
  uint64_t count;
  bool is_networks;

  explicit Expansion(const Prefix& prefix) : first(prefix.address) {
    const uint32_t network_length = first.is_ipv4() ? 120 : 32;
    is_networks = prefix.length <= network_length;
    entry_length = is_networks ? network_length : first.is_ipv4() ? 128 : 48;
    count = uint64_t{1} << (entry_length - std::min(prefix.length, entry_length));
  }

  Address get_address(uint64_t index) const {
    Address address = first;
    uint8_t* const half = reinterpret_cast<uint8_t*>(address.words) + (first.is_ipv4() ? 8 : 0);
    store_raw(half, load_raw<uint64_t>(half) | htobe64(index << (128 - entry_length) % 64));
    return address;
  }
};

// Removes each prefix whose entries another one covers. Returns whether the table has room for the rest.
bool remove_duplicates(std::vector<Prefix>& prefixes) {
  const auto get_order = [](const Prefix& prefix) {
    const uint32_t* words = prefix.address.words;
    return std::tuple(be32toh(words[0]), be32toh(words[1]), be32toh(words[2]), be32toh(words[3]),
                      prefix.length);
  };
  std::ranges::sort(prefixes, {}, get_order);
  uint64_t counts[2] = {};  // indexed by is_networks
  size_t size = 0;
  for (const Prefix& prefix : prefixes) {
    const Expansion expansion(prefix);
    if (size != 0) {
      const Prefix& previous = prefixes[size - 1];
      if (previous.contains(prefix.address) ||
          (!expansion.is_networks && !Expansion(previous).is_networks &&
           prefix.length >= expansion.entry_length &&
           ProvenSources::get_source_key(previous.address) == ProvenSources::get_source_key(prefix.address)))
        continue;
    }
    counts[expansion.is_networks] += expansion.count;
    prefixes[size++] = prefix;
  }
  prefixes.resize(size);
  return counts[0] <= kMaxSourceCount && counts[1] <= kMaxNetworkCount;
}

// `has_room` is called after each prefix and at the end of the file, and may remove duplicates. `limit`
// describes what it allows.
std::vector<Prefix> read_prefixes(const std::string& path, std::string_view limit,
                                  const std::function<bool(std::vector<Prefix>&, bool is_end)>& has_room) {
  const std::string contents = read_file(path, kMaxFileSize);
  SourceRowReader reader(contents);
  std::vector<Prefix> prefixes;
  std::vector<std::string> errors;
  bool is_too_large = false;
  while (reader.has_rows() && errors.size() < kMaxNamedLines && !is_too_large) {
    try {
      const std::optional<Prefix> prefix = reader.read_row();
      if (!prefix) continue;
      prefixes.push_back(*prefix);
      is_too_large = !has_room(prefixes, false);
    } catch (const InputError& error) {
      errors.push_back(fmt::format("{}:{}: {}", path, reader.get_line_number(), hide_secrets(error.what())));
    }
  }
  if (is_too_large || !has_room(prefixes, true))
    errors.push_back(fmt::format("{}:{}: the file exceeds {}", path, reader.get_line_number(), limit));
  if (errors.empty() && prefixes.empty() && reader.has_header())
    errors.push_back(fmt::format("{}: has text, but no IP address", path));
  if (!errors.empty()) throw InputError(fmt::format("{}", fmt::join(errors, "\n")));
  return prefixes;
}

std::vector<Prefix> read_proven_sources(const std::string& path) {
  uint64_t counts[2] = {};                       // indexed by is_networks, with duplicates
  size_t compaction_size = 2 * kMaxSourceCount;  // bounds the memory
  const auto has_room = [&](std::vector<Prefix>& prefixes, bool is_end) {
    if (is_end)
      return (counts[0] <= kMaxSourceCount && counts[1] <= kMaxNetworkCount) || remove_duplicates(prefixes);
    const Expansion expansion(prefixes.back());
    counts[expansion.is_networks] += expansion.count;
    if (expansion.count > kMaxNetworkCount) return false;
    if (prefixes.size() < compaction_size) return true;
    const bool is_within_limit = remove_duplicates(prefixes);
    compaction_size = prefixes.size() + kMaxSourceCount;
    return is_within_limit;
  };
  return read_prefixes(path,
                       fmt::format("{} sources (IPv4 addresses and IPv6 /48s) or {} networks (/24s and /32s)",
                                   kMaxSourceCount, kMaxNetworkCount),
                       has_room);
}

}  // namespace

std::vector<Prefix> read_blocked_sources(const std::string& path) {
  return read_prefixes(
      path, fmt::format("{} prefixes", kMaxBlockedPrefixCount),
      [](std::vector<Prefix>& prefixes, bool) { return prefixes.size() <= kMaxBlockedPrefixCount; });
}

void check_source_file(const std::string& path) { read_proven_sources(path); }

void load_source_file(const std::string& path, ProvenSources& sources) {
  const std::vector<Prefix> prefixes = read_proven_sources(path);
  sources.clear_networks();
  for (const Prefix& prefix : prefixes) {
    const Expansion expansion(prefix);
    for (uint64_t index = 0; index < expansion.count; ++index) {
      const Address address = expansion.get_address(index);
      if (expansion.is_networks) {
        sources.insert_network(address);
      } else {
        sources.insert_source(sources.hash_source(address));
      }
    }
  }
}

}  // namespace syntick
