#include "xdp/device.hpp"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <system_error>
#include <vector>

namespace syntick {
namespace {

constexpr uint32_t kFeaturesPerBlock = 32;

// Leaves `command` unchanged if the driver does not implement it.
void run_ethtool(const Interface& interface, void* command) {
  ifreq request{};
  request.ifr_data = static_cast<char*>(command);
  try {
    control_interface(interface.name, SIOCETHTOOL, request);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::operation_not_supported) throw;
  }
}

template <class Result>
Result query_ethtool(const Interface& interface, uint32_t command) {
  Result result{};
  result.cmd = command;
  run_ethtool(interface, &result);
  return result;
}

// An ethtool command whose header ends in an array.
template <class Header>
class ArrayCommand {
 public:
  ArrayCommand(uint32_t command, size_t array_size) : words_((sizeof(Header) + array_size) / 8 + 1) {
    get()->cmd = command;
  }
  Header* get() { return reinterpret_cast<Header*>(words_.data()); }
  Header* operator->() { return get(); }

 private:
  std::vector<uint64_t> words_;
};

// The kernel ignores the caller's count, and `ethtool -L` can raise the driver's between two commands.
size_t get_safe_capacity(size_t count) { return count + 16384; }

std::vector<std::string> get_strings(const Interface& interface, ethtool_stringset set) {
  ArrayCommand<ethtool_sset_info> sizes(ETHTOOL_GSSET_INFO, sizeof(uint32_t));
  sizes->sset_mask = uint64_t{1} << set;
  run_ethtool(interface, sizes.get());
  if (sizes->data[0] == 0) return {};

  const size_t capacity = set == ETH_SS_STATS ? get_safe_capacity(sizes->data[0]) : sizes->data[0];
  ArrayCommand<ethtool_gstrings> strings(ETHTOOL_GSTRINGS, capacity * ETH_GSTRING_LEN);
  strings->string_set = set;
  run_ethtool(interface, strings.get());
  std::vector<std::string> names;
  for (size_t index = 0; index < strings->len; ++index) {
    const char* name = reinterpret_cast<const char*>(strings->data) + index * ETH_GSTRING_LEN;
    names.emplace_back(name, strnlen(name, ETH_GSTRING_LEN));
  }
  return names;
}

// The device's feature blocks, with `active` reduced to the features that remove VLAN tags.
std::vector<ethtool_get_features_block> get_vlan_stripping(const Interface& interface) {
  const std::vector<std::string> names = get_strings(interface, ETH_SS_FEATURES);
  const uint32_t block_count = (names.size() + kFeaturesPerBlock - 1) / kFeaturesPerBlock;
  ArrayCommand<ethtool_gfeatures> features(ETHTOOL_GFEATURES,
                                           block_count * sizeof(ethtool_get_features_block));
  features->size = block_count;
  run_ethtool(interface, features.get());
  std::vector<ethtool_get_features_block> blocks(features->features, features->features + block_count);
  for (uint32_t index = 0; index < names.size(); ++index) {
    if (names[index] == "rx-vlan-hw-parse" || names[index] == "rx-vlan-stag-hw-parse") continue;
    blocks[index / kFeaturesPerBlock].active &= ~(1U << index % kFeaturesPerBlock);
  }
  return blocks;
}

// A driver may also keep a feature active that is no longer requested.
uint32_t get_removable_features(const ethtool_get_features_block& block) {
  return block.active & block.available & block.requested;
}

// Matches the totals of ice, mlx4, mlx5 and virtio_net, but not their copies for each queue, such as
// "rx0_...".
bool is_xdp_failure_counter(std::string_view name) {
  if (name == "tx_busy") return true;
  return (name.starts_with("rx_") || name.starts_with("tx_")) && name.find("_xdp_") != std::string::npos &&
         (name.ends_with("_tx_drops") || name.ends_with("_full") || name.ends_with("_err"));
}

uint64_t sum_driver_counters(const Interface& interface, const auto& is_selected) {
  const std::vector<std::string> names = get_strings(interface, ETH_SS_STATS);
  if (std::ranges::none_of(names, is_selected)) return 0;
  ArrayCommand<ethtool_stats> counters(ETHTOOL_GSTATS, get_safe_capacity(names.size()) * sizeof(uint64_t));
  run_ethtool(interface, counters.get());
  if (counters->n_stats != names.size()) return 0;
  uint64_t sum = 0;
  for (size_t index = 0; index < names.size(); ++index) {
    if (is_selected(names[index])) sum += counters->data[index];
  }
  return sum;
}

}  // namespace

MacAddress get_mac_address(const Interface& interface) {
  const ifreq result = control_interface(interface.name, SIOCGIFHWADDR);
  return load_mac_address(reinterpret_cast<const uint8_t*>(result.ifr_hwaddr.sa_data));
}

std::string get_driver_name(const Interface& interface) {
  return query_ethtool<ethtool_drvinfo>(interface, ETHTOOL_GDRVINFO).driver;
}

uint32_t get_receive_queue_count(const Interface& interface) {
  const auto channels = query_ethtool<ethtool_channels>(interface, ETHTOOL_GCHANNELS);
  return std::max(channels.combined_count + channels.rx_count, 1U);
}

bool has_checksum_offload(const Interface& interface) {
  return query_ethtool<ethtool_value>(interface, ETHTOOL_GTXCSUM).data != 0;
}

bool has_large_receive_offload(const Interface& interface) {
  return (query_ethtool<ethtool_value>(interface, ETHTOOL_GFLAGS).data & ETH_FLAG_LRO) != 0;
}

bool has_fixed_vlan_stripping(const Interface& interface) {
  return std::ranges::any_of(get_vlan_stripping(interface),
                             [](const auto& block) { return block.active != get_removable_features(block); });
}

bool disable_vlan_stripping(const Interface& interface) {
  const std::vector<ethtool_get_features_block> blocks = get_vlan_stripping(interface);
  ArrayCommand<ethtool_sfeatures> change(ETHTOOL_SFEATURES,
                                         blocks.size() * sizeof(ethtool_set_features_block));
  change->size = blocks.size();
  bool has_change = false;
  for (size_t index = 0; index < blocks.size(); ++index) {
    change->features[index].valid = get_removable_features(blocks[index]);
    has_change |= change->features[index].valid != 0;
  }
  if (has_change) run_ethtool(interface, change.get());
  return has_change;
}

uint32_t enlarge_transmit_rings(const Interface& interface) {
  auto rings = query_ethtool<ethtool_ringparam>(interface, ETHTOOL_GRINGPARAM);
  const uint32_t size = std::min(rings.rx_pending, rings.tx_max_pending);
  if (size <= rings.tx_pending) return 0;
  rings.cmd = ETHTOOL_SRINGPARAM;
  rings.tx_pending = size;
  run_ethtool(interface, &rings);
  return size;
}

uint64_t count_xdp_transmit_failures(const Interface& interface) {
  return sum_driver_counters(interface, is_xdp_failure_counter);
}

uint64_t count_unlisted_overflows(const Interface& interface, std::string_view driver) {
  constexpr std::pair<std::string_view, std::string_view> kCounters[] = {{"ena", "rx_drops"},
                                                                         {"gve", "rx_no_buffers_posted"},
                                                                         {"ice", "rx_dropped"},
                                                                         {"ixgbe", "rx_no_dma_resources"}};
  const auto* counter = std::ranges::find(kCounters, driver, [](const auto& entry) { return entry.first; });
  if (counter == std::end(kCounters)) return 0;
  // A counter of one queue has its index in brackets.
  return sum_driver_counters(
      interface, [&](std::string_view name) { return name.substr(0, name.find('[')) == counter->second; });
}

}  // namespace syntick
