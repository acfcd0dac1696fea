# One directory is one component: its CMakeLists.txt names the target and its dependencies.

function(syntick_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# syntick_add_library(NAME DEPENDENCY...): a static library of the directory's sources.
function(syntick_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(${name} STATIC ${sources})
  target_link_libraries(${name} PUBLIC ${ARGN})
endfunction()

# syntick_add_lanes_library(NAME): the same for a directory with avx2.cpp and avx512.cpp.
function(syntick_add_lanes_library name)
  syntick_add_library(${name})
  set_source_files_properties(avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
  # GCC 12 warns about the deliberately undefined operand inside its own AVX-512 intrinsics.
  set_source_files_properties(avx512.cpp PROPERTIES COMPILE_OPTIONS
    "-mavx512f;-mavx512bw;-mavx512vl;-mavx512dq;$<$<CXX_COMPILER_ID:GNU>:-Wno-uninitialized;-Wno-maybe-uninitialized>")
  # GCC would otherwise rebuild every vector constant from a general register (journal/lanes.md).
  target_compile_options(${name} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-mtune-ctrl=^inter_unit_moves_to_vec>)
endfunction()

# syntick_add_executable(NAME DEPENDENCY...): a program of the directory's sources.
function(syntick_add_executable name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()

# syntick_configure_test_program(NAME): lets a program include the tests' and the lab's headers, and puts it in
# tests/bin.
function(syntick_configure_test_program name)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/lab/src)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/bin)
  add_dependencies(test-programs ${name})
endfunction()

# syntick_add_test(NAME DEPENDENCY...): a GoogleTest program of the directory's sources, run by CTest.
function(syntick_add_test name)
  syntick_add_executable(${name} GTest::gtest_main GTest::gmock syntick_base ${ARGN})
  syntick_configure_test_program(${name})
  add_test(NAME ${name} COMMAND ${name})
  # Parsing and optimizing a test's own sources takes longer than running them.
  target_compile_options(${name} PRIVATE $<$<CONFIG:Release>:-Og>)
  syntick_enable_unity_build(${name})
endfunction()

# syntick_enable_unity_build(NAME): compiles a component's sources as one unit, so that its headers are parsed
# and instantiated once. Names in the sources' anonymous namespaces must differ.
function(syntick_enable_unity_build name)
  set_target_properties(${name} PROPERTIES UNITY_BUILD ${SYNTICK_UNITY_BUILD} UNITY_BUILD_BATCH_SIZE 0)
endfunction()

# syntick_mark_control_plane(NAME): trades run-time speed for build time in a component that no packet passes
# through.
function(syntick_mark_control_plane name)
  syntick_enable_unity_build(${name})
  target_compile_options(${name} PRIVATE $<$<CONFIG:Release>:-O1>)
endfunction()
