# A program of its own, so that `syntick` links no DPDK and builds without it.
pkg_check_modules(DPDK IMPORTED_TARGET GLOBAL libdpdk>=22.11)
if(DPDK_FOUND)
  syntick_add_library(syntick_filter_dpdk PkgConfig::DPDK syntick_filter)
  add_subdirectory(program)
endif()
