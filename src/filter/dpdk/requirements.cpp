#include "filter/dpdk/requirements.hpp"

#include <net/if.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>

#include <fmt/core.h>

#include "base/capabilities.hpp"
#include "base/link.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

// Empty if there is no such link.
std::string read_link_name(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::read_symlink(path, error).filename();
}

}  // namespace

std::optional<std::string> find_card_problem(const std::string& address, const std::filesystem::path& root) {
  const std::filesystem::path device = root / "sys/bus/pci/devices" / address;
  if (!std::filesystem::exists(device)) {
    return fmt::format(
        "this host has no PCI device {}; set dpdk_port to an address from `dpdk-devbind.py --status-dev net`",
        address);
  }
  const std::string driver = read_link_name(device / "driver");
  if (driver == "mlx4_core" || driver == "mlx5_core") return std::nullopt;  // DPDK shares these with Linux
  const std::string group = read_link_name(device / "iommu_group");
  if (group.empty()) {
    return fmt::format(
        "{} is behind no IOMMU; enable VT-d or AMD-Vi in the firmware, or a virtual machine's IOMMU, and "
        "boot "
        "with intel_iommu=on on an Intel CPU",
        address);
  }
  if (driver != "vfio-pci") {
    return fmt::format(
        "{0} is bound to {1}, not to vfio-pci; run `modprobe vfio-pci && dpdk-devbind.py --bind vfio-pci "
        "{0}`, "
        "which takes the card from Linux",
        address, driver.empty() ? "no driver" : driver);
  }
  if (access((root / "dev/vfio" / group).c_str(), R_OK | W_OK) != 0) {
    return fmt::format(
        "cannot open /dev/vfio/{}, the IOMMU group of {}; run `udevadm trigger --subsystem-match=vfio`, "
        "which "
        "gives it to the group syntick",
        group, address);
  }
  return std::nullopt;
}

std::optional<std::string> find_hugepage_problem(uint64_t size, const std::filesystem::path& root) {
  uint64_t reserved_size = 0;
  for (const uint64_t page_size_kib : {2048, 1'048'576}) {
    uint64_t page_count = 0;
    std::ifstream(root / fmt::format("sys/kernel/mm/hugepages/hugepages-{}kB/nr_hugepages", page_size_kib)) >>
        page_count;
    reserved_size += page_count * page_size_kib << 10;
  }
  if (reserved_size >= size) return std::nullopt;
  const uint64_t required_mib = (size >> 21) * 2 + 2;
  return fmt::format(
      "the filter needs {0} MiB of hugepages, and {1} MiB are reserved; run `dpdk-hugepages.py --pagesize 2M "
      "--reserve {0}M`, or set hugepages = false",
      required_mib, reserved_size >> 20);
}

std::optional<std::string> find_cpu_problem(const std::vector<int>& cpus) {
  cpu_set_t initial_cpus;
  check_system_call(sched_getaffinity(0, sizeof(initial_cpus), &initial_cpus),
                    "cannot read the CPU affinity");
  // By trial, because an isolated CPU is allowed although it is not in the inherited affinity.
  std::optional<std::string> problem;
  for (const int cpu : cpus) {
    cpu_set_t one_cpu;
    CPU_ZERO(&one_cpu);
    CPU_SET(cpu, &one_cpu);
    if (sched_setaffinity(0, sizeof(one_cpu), &one_cpu) != 0)
      problem = fmt::format("CPU {} is offline or outside this process's cpuset; remove it from cpus", cpu);
  }
  check_system_call(sched_setaffinity(0, sizeof(initial_cpus), &initial_cpus),
                    "cannot restore the CPU affinity");
  return problem;
}

std::optional<std::string> find_tap_problem(const std::string& name) {
  if (!has_capability(CAP_NET_ADMIN) || !has_capability(CAP_NET_RAW))
    return "interface needs CAP_NET_ADMIN and CAP_NET_RAW; grant them, or run as root";
  const uint32_t index = if_nametoindex(name.c_str());
  if (index == 0 || read_link(index).kind == "tun") return std::nullopt;
  return fmt::format("{} is no TAP device; set interface to a new name, which the filter creates", name);
}

}  // namespace syntick
