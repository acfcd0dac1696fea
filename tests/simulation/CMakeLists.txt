syntick_add_test(simulation_test syntick_allocation_count syntick_filter syntick_fleet syntick_lab_server)
target_compile_options(simulation_test PRIVATE $<$<CONFIG:Release>:-O2>)
# Each seed of 200 servers takes 30 s, so `make test-simulation` runs those, and CTest one seed of 20 servers.
set_tests_properties(simulation_test PROPERTIES COST 100 ENVIRONMENT "GTEST_FILTER=-Seeds/*")
add_test(NAME simulation_seed_test COMMAND simulation_test --gtest_filter=Seeds/*)
set_tests_properties(simulation_seed_test PROPERTIES COST 100 ENVIRONMENT "SYNTICK_SEEDS=3;SYNTICK_SERVER_COUNT=20")
if(SYNTICK_SANITIZERS)
  target_compile_definitions(simulation_test PRIVATE SYNTICK_HAS_SANITIZERS)
endif()
