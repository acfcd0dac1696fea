#include "common/comparison.hpp"

#include <sched.h>

#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "base/system_call.hpp"

namespace syntick::bench {

void run_rounds(std::span<const Variant> variants, uint32_t round_count) {
  const std::vector<uint32_t> cpus = get_allowed_cpus();
  for (uint32_t round = 0; round < round_count; ++round) {
    pin_thread(cpus[round % cpus.size()]);
    for (const Variant& variant : variants)
      print_json_line({{"variant", variant.name}, {"rate", variant.measure_rate()}});
  }
}

void print_ratio(const std::string& key, const std::string& numerator, const std::string& denominator,
                 std::optional<double> goal) {
  nlohmann::json record = {{"ratio", key}, {"numerator", numerator}, {"denominator", denominator}};
  if (goal) record["goal"] = *goal;
  print_json_line(record);
}

void print_settings(const nlohmann::json& settings) { print_json_line({{"settings", settings}}); }

// Returns the set from before any pin_thread().
std::vector<uint32_t> get_allowed_cpus() {
  static const std::vector<uint32_t> kCpus = [] {
    cpu_set_t set;
    check_system_call(sched_getaffinity(0, sizeof(set), &set), "cannot read the CPU affinity");
    std::vector<uint32_t> cpus;
    for (uint32_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
      if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
    }
    return cpus;
  }();
  return kCpus;
}

void pin_thread(uint32_t cpu) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(cpu, &set);
  check_system_call(sched_setaffinity(0, sizeof(set), &set), "cannot pin the thread to CPU {}", cpu);
}

}  // namespace syntick::bench
