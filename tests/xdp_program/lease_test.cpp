// What the loaded XDP program does without its process, and what a new program takes over.
#include <gtest/gtest.h>

#include "base/clock.hpp"
#include "bpf/inspection.hpp"
#include "packet/parse.hpp"
#include "xdp_program/loaded_program.hpp"

namespace syntick::test {
namespace {

TEST(XdpLeaseTest, TheProgramMovesThroughTheEpochsByItself) {
  constexpr int64_t kEpochMs = 100, kMaxTickMs = 10;
  SynGenerator generator(3);
  LoadedProgram program({});
  std::vector<KeyEpoch> epochs(10);
  int64_t end_ms = get_boot_time_ms();
  for (KeyEpoch& epoch : epochs) epoch = {end_ms += kEpochMs, generator.draw_keys(kMaxLiveSlots)};
  program.set_lease(epochs);
  const auto find_epoch = [&](int64_t time_ms) {
    return std::ranges::upper_bound(epochs, time_ms, {}, &KeyEpoch::end_ms);
  };

  const Segment syn = generator.draw_syn(true);
  for (auto issuer = epochs.begin(); issuer != epochs.end(); sleep_ms(kMaxTickMs)) {
    const int64_t start_ms = get_boot_time_ms();
    Bytes frame = program.run_frame(make_frame(syn)).frame;
    const uint32_t sequence = load_be32(&frame[kEthernetHeaderSize + kIpv4HeaderSize + 4]);
    issuer = std::ranges::find(epochs, sequence + 1, [&](const KeyEpoch& epoch) {
      return complete_handshake(epoch.keys.keys[0], syn).acknowledgement;
    });
    ASSERT_GE(issuer, find_epoch(start_ms - kEpochMs / 2));
    ASSERT_LE(issuer, find_epoch(get_boot_time_ms()));
  }
  EXPECT_EQ(program.get_cpu_state().counters.bypassed_syns, 1);
}

TEST(XdpLeaseTest, ANewProgramKeepsTheProvenSources) {
  SynGenerator generator(4);
  const LiveKeys keys = generator.draw_keys(kMaxLiveSlots);
  LoadedProgram old_program(keys);
  std::vector<Segment> syns(500);  // some for each shard
  for (Segment& syn : syns) {
    syn = generator.draw_syn(true);
    old_program.run_frame(make_frame(complete_handshake(keys.keys[0], syn)));
  }
  const FilterProgram new_program(old_program.get_program().get_descriptor());
  FilterPolicy{}.initialize_state(*new_program.get_filter_state());
  ProvenSources& sources = new_program.get_filter_state()->sources;
  for (const Segment& syn : syns)
    ASSERT_NE(sources.classify_syn(ProvenSources::get_source_key(syn.flow.source),
                                   sources.hash_source(syn.flow.source), 0),
              SourceClass::kUnproven);
}

// The kernel zeroes a map without rescheduling, at 3 ms per MiB in a virtual machine. BFD tolerates 100 ms.
TEST(XdpLeaseTest, NoMapIsLargeEnoughToStallACpu) {
  const FilterProgram program;
  for (const auto& [name, map] : open_program_maps(program.get_descriptor())) {
    const auto info = get_object_info<bpf_map_info>(map.get());
    EXPECT_LE(uint64_t{info.value_size} * info.max_entries, 10 << 20) << name;
  }
  EXPECT_LE(sizeof(ProvenSources::Shard), 10 << 20);
}

}  // namespace
}  // namespace syntick::test
