syntick_add_library(syntick_lanes)
set_source_files_properties(avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
# GCC 12 warns about the deliberately undefined operand inside its own AVX-512 intrinsics.
set_source_files_properties(avx512.cpp PROPERTIES COMPILE_OPTIONS
  "-mavx512f;-mavx512bw;-mavx512vl;-mavx512dq;$<$<CXX_COMPILER_ID:GNU>:-Wno-uninitialized;-Wno-maybe-uninitialized>")
# GCC would otherwise rebuild every vector constant from a general register (journal/lanes.md).
target_compile_options(syntick_lanes PRIVATE $<$<CXX_COMPILER_ID:GNU>:-mtune-ctrl=^inter_unit_moves_to_vec>)
