#include "filter/dpdk/options.hpp"

#include <net/if.h>
#include <sched.h>

#include <algorithm>
#include <bit>
#include <regex>

#include <fmt/core.h>

#include "base/errors.hpp"

namespace syntick {
namespace {

constexpr int64_t kMaxMtu = 9600;
constexpr uint32_t kMaxWorkerCount = 64;  // each takes an lcore ID

DeviceSpecification parse_device(const std::string& text) {
  DeviceSpecification device{text};
  if (device.is_virtual()) return device;
  // As sysfs spells it, which is also the port's name.
  if (!std::regex_match(device.get_name(), std::regex("[0-9a-f]{4,}:[0-9a-f]{2}:[0-9a-f]{2}[.][0-7]"))) {
    throw InputError(fmt::format(
        "'{}' is neither a PCI address, such as 0000:01:00.0, nor a virtual device, such as net_memif0; "
        "`dpdk-devbind.py --status-dev net` lists the cards",
        device.get_name()));
  }
  return device;
}

// Such as "2,4-7".
std::vector<int> parse_cpu_list(const std::string& text) {
  std::vector<int> cpus;
  for (size_t start = 0; start <= text.size();) {
    const std::string range = text.substr(start, text.find(',', start) - start);
    start += range.size() + 1;
    const size_t dash = range.find('-');
    const int64_t first = parse_integer(range.substr(0, dash), 0, CPU_SETSIZE - 1);
    const int64_t last =
        dash == std::string::npos ? first : parse_integer(range.substr(dash + 1), first, CPU_SETSIZE - 1);
    for (auto cpu = static_cast<int>(first); cpu <= last; ++cpu) {
      if (std::ranges::count(cpus, cpu) != 0) throw InputError(fmt::format("CPU {} is listed twice", cpu));
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

}  // namespace

void DpdkOptions::declare_options(OptionSet& options, const NodeConfig& config) {
  options.add_option("dpdk-port", "DEVICE", "PCI address or virtual device of the port, then any ,key=value",
                     [this](const std::string& text) { eal.device = parse_device(text); });
  options.add_string("interface", "NAME", "TAP device for the host's own frames: ARP, BGP, BFD",
                     interface_name);
  options.add_option("cpus", "LIST", "One CPU for each worker, such as 2,4-7 (default: not pinned)",
                     [this](const std::string& text) { cpus = parse_cpu_list(text); });
  options.add_integer("mtu", "MTU of the port and of the TAP device", port.mtu, RTE_ETHER_MTU, kMaxMtu);
  options.add_integer("ring-size", "Descriptors of each ring, a power of 2", port.ring_size, 256, 16'384);
  options.add_flag("steering", "Give BFD, BGP and segments their own queues, which is the default",
                   port.layout.is_steered);
  options.add_flag("hugepages", "Keep a card's frames in hugepages, which is the default",
                   eal.uses_hugepages);
  options
      .add_option("eal-option", "OPTION", "A further option for DPDK, such as --log-level=pmd.*:debug",
                  [this](const std::string& text) { eal.extra_options.push_back(text); })
      .set_repeatable();
  options.add_validator([this, &config] {
    if (!eal.device.text.empty() && !eal.device.is_virtual() && interface_name.empty())
      throw InputError("a card needs interface, the name of a TAP device, or the host could not answer ARP");
    if (interface_name.size() >= IFNAMSIZ)
      throw InputError(
          fmt::format("interface '{}' has more than {} characters", interface_name, IFNAMSIZ - 1));
    if (!cpus.empty() && cpus.size() != config.worker_count) {
      throw InputError(fmt::format("cpus lists {} CPUs, but workers is {}; list one CPU for each worker",
                                   cpus.size(), config.worker_count));
    }
    if (config.worker_count > kMaxWorkerCount)
      throw InputError(
          fmt::format("workers is {}; expected at most {}", config.worker_count, kMaxWorkerCount));
    if (!std::has_single_bit(port.ring_size))
      throw InputError(fmt::format("ring_size is {}; expected a power of 2", port.ring_size));
  });
}

}  // namespace syntick
