syntick_add_library(syntick_bench nlohmann_json::nlohmann_json syntick_base syntick_responder)
target_include_directories(syntick_bench PUBLIC ${PROJECT_SOURCE_DIR}/bench ${PROJECT_SOURCE_DIR}/lab/src
                           ${PROJECT_SOURCE_DIR}/tests)
