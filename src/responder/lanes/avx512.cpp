#include "responder/lanes/avx512.hpp"

#include "responder/lanes/pipeline.hpp"

namespace syntick {

constinit const LaneKernels kAvx512Kernels = make_kernels<Avx512Lanes>();

}  // namespace syntick
