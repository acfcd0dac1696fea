# Too slow for the default run: `make test-slow` starts it.
syntick_add_executable(forgery_test GTest::gtest_main syntick_fleet)
syntick_configure_test_program(forgery_test)
