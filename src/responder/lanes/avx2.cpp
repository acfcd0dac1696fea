#include "responder/lanes/avx2.hpp"

#include "responder/lanes/pipeline.hpp"

namespace syntick {

constinit const LaneKernels kAvx2Kernels = make_kernels<Avx2Lanes>();

}  // namespace syntick
