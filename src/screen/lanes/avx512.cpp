#include "responder/lanes/avx512.hpp"

#include "screen/lanes/lookup.hpp"

namespace syntick {

template <bool kIsIpv4>
void look_up_with_avx512(const LookupJob& job) {
  SegmentLookup<Avx512Lanes, kIsIpv4>::look_up_segments(job);
}

template void look_up_with_avx512<false>(const LookupJob& job);
template void look_up_with_avx512<true>(const LookupJob& job);

}  // namespace syntick
