#pragma once

#include <algorithm>

#include "fuzz/fuzzer.hpp"
#include "responder/responder.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {

inline const LiveKeys kFuzzKeys = SynGenerator(1).draw_keys(3);

inline std::span<const uint8_t> get_reply_bytes(const BatchResult& result, uint32_t index) {
  return {result.replies[index], result.reply_sizes[index]};
}

// Processes `batch` on every instruction set and compares each with scalar code, whose result it returns.
inline const BatchResult& compare_instruction_sets(std::span<const PacketView> batch) {
  static BatchResult expected;
  static BatchResult actual;
  Responder(kServices, InstructionSet::kScalar).process_batch(batch, kFuzzKeys, kMaxBatchSize, expected);
  for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
    if (instruction_set == InstructionSet::kScalar) continue;
    Responder(kServices, instruction_set).process_batch(batch, kFuzzKeys, kMaxBatchSize, actual);
    check_property(actual.reply_count == expected.reply_count &&
                       std::ranges::equal(std::span(actual.other_indexes, actual.other_count),
                                          std::span(expected.other_indexes, expected.other_count)),
                   "all instruction sets answer the same packets");
    for (uint32_t index = 0; index < batch.size(); ++index) {
      check_property(actual.outcomes[index] == expected.outcomes[index],
                     "all instruction sets give one outcome");
      check_property(expected.outcomes[index] != Outcome::kSynAnswered ||
                         std::ranges::equal(get_reply_bytes(actual, index), get_reply_bytes(expected, index)),
                     "all instruction sets give one reply");
    }
  }
  return expected;
}

}  // namespace syntick::test
