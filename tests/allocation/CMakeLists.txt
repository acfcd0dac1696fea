syntick_add_test(allocation_test syntick_filter_daemon)
if(SYNTICK_SANITIZERS MATCHES "address|thread")
  target_compile_definitions(allocation_test PRIVATE SYNTICK_HAS_SANITIZER_ALLOCATOR)
endif()
