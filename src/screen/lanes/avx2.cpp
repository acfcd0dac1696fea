#include "responder/lanes/avx2.hpp"

#include "screen/lanes/lookup.hpp"

namespace syntick {

template <bool kIsIpv4>
void look_up_with_avx2(const LookupJob& job) {
  SegmentLookup<Avx2Lanes, kIsIpv4>::look_up_segments(job);
}

template void look_up_with_avx2<false>(const LookupJob& job);
template void look_up_with_avx2<true>(const LookupJob& job);

}  // namespace syntick
