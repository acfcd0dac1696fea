if(TARGET syntick_filter_dpdk)
  syntick_add_test(dpdk_test syntick_filter_dpdk)
endif()
