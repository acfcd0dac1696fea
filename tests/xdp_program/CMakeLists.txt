# Needs root, so tests/linux/test_xdp_filter.py runs it instead of CTest.
syntick_add_executable(xdp_program_test GTest::gtest_main GTest::gmock syntick_filter_xdp)
syntick_configure_test_program(xdp_program_test)
