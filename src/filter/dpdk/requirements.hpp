// What the DPDK filter requires of its host. Each problem is one sentence that names the cause and the fix.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace syntick {

// In both, `root` is "/" outside tests.
// Whether DPDK can open the PCI device with `address`, such as 0000:01:00.0.
std::optional<std::string> find_card_problem(const std::string& address, const std::filesystem::path& root);
// Whether hugepages for `size` bytes are reserved.
std::optional<std::string> find_hugepage_problem(uint64_t size, const std::filesystem::path& root);

// Whether this process may pin its workers to `cpus`.
std::optional<std::string> find_cpu_problem(const std::vector<int>& cpus);
// Whether this process may create the TAP device `name`, or attach to it.
std::optional<std::string> find_tap_problem(const std::string& name);

}  // namespace syntick
