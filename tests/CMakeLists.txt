# Everything that CTest runs. The system tests are run by pytest.
find_package(GTest REQUIRED)

add_library(hover_tests INTERFACE)
target_include_directories(hover_tests INTERFACE .)
target_link_libraries(hover_tests INTERFACE hover_root)

file(GLOB unit_sources CONFIGURE_DEPENDS unit/*.cpp)
add_executable(unit-tests ${unit_sources})
target_link_libraries(unit-tests PRIVATE hover_tests hover_cli hover_lab GTest::gmock GTest::gtest_main rapidcheck)
embed_file(unit-tests maglev_vectors reference/maglev_vectors.txt)
set_source_files_properties(unit/release_formats_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            HOVER_GOLDEN="${CMAKE_CURRENT_SOURCE_DIR}/golden")
if(HOVER_SANITIZE) # They take a dozen times as long, so they run in parts.
  foreach(shard RANGE 7)
    add_test(NAME unit-${shard} COMMAND unit-tests --gtest_brief=1)
    set_tests_properties(unit-${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${shard}")
  endforeach()
else()
  add_test(NAME unit COMMAND unit-tests --gtest_brief=1)
endif()

# With no arguments, hover-sim runs its quick fixed set of seeds.
file(GLOB simulation_sources CONFIGURE_DEPENDS simulation/*.cpp)
add_executable(hover-sim ${simulation_sources})
target_link_libraries(hover-sim PRIVATE hover_tests hover_lab)
add_test(NAME simulation COMMAND hover-sim)

# fuzz/NAME.cpp is the libFuzzer program fuzz-NAME. As a test it makes a fixed number of runs from a fixed seed.
if(HOVER_SANITIZE)
  file(GLOB fuzzers CONFIGURE_DEPENDS fuzz/*.cpp)
  foreach(source IN LISTS fuzzers)
    cmake_path(GET source STEM name)
    add_executable(fuzz-${name} ${source})
    target_link_libraries(fuzz-${name} PRIVATE hover_tests hover_cli hover_lab)
    target_link_options(fuzz-${name} PRIVATE -fsanitize=fuzzer)
    add_test(NAME fuzz-${name} COMMAND fuzz-${name} -seed=1 -runs=30000)
  endforeach()
endif()
