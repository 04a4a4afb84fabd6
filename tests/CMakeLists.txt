# Everything that CTest runs. The system tests are run by pytest.
find_package(GTest REQUIRED)

add_library(hover_tests INTERFACE)
target_include_directories(hover_tests INTERFACE .)
target_link_libraries(hover_tests INTERFACE hover_root)

file(GLOB unit_sources CONFIGURE_DEPENDS unit/*.cpp)
add_executable(unit-tests ${unit_sources})
target_link_libraries(unit-tests PRIVATE hover_tests hover_cli hover_lab GTest::gmock GTest::gtest_main rapidcheck)
embed_file(unit-tests maglev_vectors reference/maglev_vectors.txt)
set_source_files_properties(unit/release_folders_test.cpp unit/release_formats_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            HOVER_GOLDEN="${CMAKE_CURRENT_SOURCE_DIR}/golden")
foreach(shard RANGE 7)
  add_test(NAME unit-${shard} COMMAND env GTEST_TOTAL_SHARDS=8 GTEST_SHARD_INDEX=${shard} $<TARGET_FILE:unit-tests>
                                      --gtest_brief=1)
endforeach()

# The simulation's fixed set of seeds, in parts that can run side by side.
file(GLOB simulation_sources CONFIGURE_DEPENDS simulation/*.cpp)
add_executable(hover-sim ${simulation_sources})
target_link_libraries(hover-sim PRIVATE hover_tests hover_lab)
foreach(first RANGE 1 300 25)
  add_test(NAME simulation-${first} COMMAND hover-sim --jobs 1 --seed ${first} --seeds 25)
endforeach()
foreach(first RANGE 1 100 25)
  add_test(NAME simulation-partition-${first} COMMAND hover-sim --jobs 1 --seed ${first} --seeds 25 --partition)
  add_test(NAME simulation-services-${first} COMMAND hover-sim --jobs 1 --seed ${first} --seeds 25 --services)
  add_test(NAME simulation-moves-${first} COMMAND hover-sim --jobs 1 --seed ${first} --seeds 25 --services --moves)
  add_test(NAME simulation-sick-paths-${first} COMMAND hover-sim --jobs 1 --seed ${first} --seeds 25 --sick-paths)
endforeach()
add_test(NAME simulation-deaths COMMAND hover-sim --jobs 1 --seeds 25 --deaths)
foreach(seed 1 2)
  add_test(NAME simulation-hour-${seed} COMMAND hover-sim --seed ${seed} --hours 1)
endforeach()
add_test(NAME simulation-replays COMMAND hover-sim --check-replay)
add_test(NAME simulation-sabotages COMMAND hover-sim --check-sabotages)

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
