syntick_add_test(simulation_test syntick_allocation_count syntick_filter syntick_fleet syntick_lab_server)
target_compile_options(simulation_test PRIVATE $<$<CONFIG:Release>:-O2>)
# Three processes share the seeds, and start before the shorter tests.
set_tests_properties(simulation_test PROPERTIES COST 100 ENVIRONMENT "GTEST_TOTAL_SHARDS=3;GTEST_SHARD_INDEX=0")
foreach(index 1 2)
  add_test(NAME simulation_test_${index} COMMAND simulation_test)
  set_tests_properties(simulation_test_${index}
                       PROPERTIES COST 100 ENVIRONMENT "GTEST_TOTAL_SHARDS=3;GTEST_SHARD_INDEX=${index}")
endforeach()
if(SYNTICK_SANITIZERS)
  target_compile_definitions(simulation_test PRIVATE SYNTICK_HAS_SANITIZERS)
endif()
