# Too slow for the default run: `make test-slow` starts it.
syntick_add_executable(forgery_test GTest::gtest_main syntick_keyring)
target_include_directories(forgery_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(forgery_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/bin)
