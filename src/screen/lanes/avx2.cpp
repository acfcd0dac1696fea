#include "responder/lanes/avx2.hpp"

#include "screen/lanes/lookup.hpp"

namespace syntick {

template <bool kIsIpv4>
void look_up_with_avx2(const LookupJob& job) {
  SegmentLookup<Avx2Lanes, kIsIpv4>::look_up_segments(job);
}

template <bool kIsIpv4>
void match_keepalives_with_avx2(const LiveKeys& keys, const PacketView* packets, uint32_t count,
                                uint64_t* bits) {
  SegmentLookup<Avx2Lanes, kIsIpv4>::keep_keepalive_matches(keys, packets, count, bits);
}

template void look_up_with_avx2<false>(const LookupJob& job);
template void look_up_with_avx2<true>(const LookupJob& job);
template void match_keepalives_with_avx2<false>(const LiveKeys&, const PacketView*, uint32_t, uint64_t*);
template void match_keepalives_with_avx2<true>(const LiveKeys&, const PacketView*, uint32_t, uint64_t*);

}  // namespace syntick
