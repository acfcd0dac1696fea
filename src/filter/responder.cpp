#include "filter/responder.hpp"

#include "filter/classify.hpp"
#include "packet/write.hpp"

namespace syntick {

std::vector<InstructionSet> get_supported_instruction_sets() { return {InstructionSet::kScalar}; }

std::string_view get_name(InstructionSet instruction_set) {
  constexpr std::array<std::string_view, 3> kNames = {"scalar", "avx2", "avx512"};
  return kNames.at(static_cast<size_t>(instruction_set));
}

Responder::Responder(const ServiceSet& services, InstructionSet instruction_set)
    : services_(services), instruction_set_(instruction_set) {}

void Responder::process_batch(std::span<const PacketView> packets, const LiveKeys& keys,
                              uint32_t reply_budget, BatchResult& result) const {
  result.reply_count = result.other_count = result.shed_count = 0;
  for (uint32_t index = 0; index < packets.size(); ++index) {
    Segment segment;
    Segment reply;
    Outcome outcome = classify_packet(packets[index], services_, segment);
    if (outcome == Outcome::kSynAnswered) {
      if (keys.count == 0) {
        outcome = Outcome::kNoKeyring;
      } else if (result.reply_count == reply_budget) {
        outcome = Outcome::kShed;
      } else if (!make_syn_ack(keys.keys[0], segment, reply)) {
        outcome = Outcome::kMssTooSmall;
      }
    }
    result.outcomes[index] = outcome;
    if (outcome == Outcome::kSynAnswered) {
      result.reply_sizes[index] = static_cast<uint8_t>(write_segment(reply, nullptr, result.replies[index]));
      ++result.reply_count;
    } else if (outcome == Outcome::kShed) {
      ++result.shed_count;
    } else {
      result.other_indexes[result.other_count++] = static_cast<uint16_t>(index);
    }
  }
}

bool Responder::search_cookie(const LiveKeys& keys, const Segment& segment, int32_t first_offset,
                              int32_t last_offset) const {
  Segment shifted = segment;
  Handshake handshake;
  for (int32_t offset = first_offset; offset <= last_offset; ++offset) {
    shifted.sequence = segment.sequence - static_cast<uint32_t>(offset);
    if (validate_completion(keys, shifted, handshake)) return true;
  }
  return false;
}

}  // namespace syntick
