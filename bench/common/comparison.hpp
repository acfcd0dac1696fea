// Runs a benchmark's variants alternately, and prints the JSON lines that bench/run reads.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace syntick::bench {

struct Variant {
  std::string name;
  std::function<double()> measure_rate;  // in packets per second; throws if a reply is wrong
};

// Measures each variant once per round. Each round runs on the next of the CPUs that this thread may use.
void run_rounds(std::span<const Variant> variants, uint32_t round_count);

void print_ratio(const std::string& key, const std::string& numerator, const std::string& denominator,
                 std::optional<double> goal = std::nullopt);
void print_settings(const nlohmann::json& settings);

std::vector<uint32_t> get_allowed_cpus();
void pin_thread(uint32_t cpu);

}  // namespace syntick::bench
