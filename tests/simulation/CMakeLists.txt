syntick_add_test(simulation_test syntick_allocation_count syntick_filter syntick_fleet syntick_lab_server)
target_compile_options(simulation_test PRIVATE $<$<CONFIG:Release>:-O2>)
set_tests_properties(simulation_test PROPERTIES COST 100) # the longest test starts first
if(SYNTICK_SANITIZERS)
  target_compile_definitions(simulation_test PRIVATE SYNTICK_HAS_SANITIZERS)
endif()
