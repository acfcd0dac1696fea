syntick_add_test(tcp_test syntick_lab_tcp)
target_include_directories(tcp_test PRIVATE ${PROJECT_SOURCE_DIR}/lab/src)
