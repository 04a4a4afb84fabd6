cmake_minimum_required(VERSION 3.25)
set(CMAKE_CXX_COMPILER_LAUNCHER ccache CACHE STRING "Compiler cache")
project(windhover VERSION 0.3.0 LANGUAGES CXX)

option(HOVER_SANITIZE "Build with ASan and UBSan, and build the fuzzers (needs clang)" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

# There is one build type: optimised, with assertions on. What is tested is what ships.
set(hover_warnings -Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
add_compile_options(-O2 -g1 ${hover_warnings} -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)
add_link_options(-fuse-ld=mold)
if(HOVER_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined,fuzzer-no-link -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
  # Warnings that only clang gives fail `make lint`, and need not stop the sanitizers too.
  add_compile_options(-Wno-error)
  # clang 19 blames the caller of std::stable_sort for a deprecated call inside libstdc++ 12. g++ still warns of ours.
  add_compile_options(-Wno-deprecated-declarations)
  # Optimising instrumented Beast takes minutes.
  set_source_files_properties(src/os/http_client.cpp src/os/http_server.cpp PROPERTIES COMPILE_OPTIONS -O0)
endif()

find_package(absl REQUIRED)
set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED CONFIG COMPONENTS url)
find_package(fmt REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(bpf REQUIRED IMPORTED_TARGET libbpf)
pkg_check_modules(mnl REQUIRED IMPORTED_TARGET libmnl)
pkg_check_modules(pcap REQUIRED IMPORTED_TARGET libpcap)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)

include(cmake/embed.cmake)
include(cmake/bpf.cmake)

# Makes the library hover_NAME from a folder, less its main.cpp, and links it with the remaining arguments.
function(add_layer name folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  file(GLOB_RECURSE bpf_sources CONFIGURE_DEPENDS ${folder}/*.bpf.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$|\\.bpf\\.cpp$")
  add_library(hover_${name} STATIC ${sources})
  target_link_libraries(hover_${name} PUBLIC ${ARGN})
  foreach(source IN LISTS bpf_sources)
    embed_bpf(hover_${name} ${source})
  endforeach()
endfunction()

add_library(hover_packet INTERFACE)
target_include_directories(hover_packet INTERFACE src)
add_layer(fleet src/fleet hover_packet fmt::fmt PkgConfig::sodium absl::flat_hash_map absl::flat_hash_set absl::btree)
add_layer(balancer src/balancer hover_fleet)
add_layer(gate src/gate hover_fleet)
add_layer(control src/control hover_fleet Boost::headers)
add_layer(os src/os hover_gate hover_control PkgConfig::bpf PkgConfig::mnl OpenSSL::SSL spdlog::spdlog Threads::Threads
          tomlplusplus::tomlplusplus Boost::url)
add_layer(daemon src/daemon hover_balancer hover_gate hover_os prometheus-cpp::core)
embed_file(hover_daemon page_html src/daemon/controller/page/index.html)
embed_file(hover_daemon page_style src/daemon/controller/page/status.css)
embed_file(hover_daemon page_script src/daemon/controller/page/status.js)
embed_file(hover_daemon page_plots src/daemon/controller/page/plots.js)
add_layer(cli src/cli hover_daemon)

add_library(hover_root INTERFACE)
target_include_directories(hover_root INTERFACE .)
add_layer(lab lab hover_root hover_cli PkgConfig::pcap)
embed_file(hover_lab demo_toml lab/run/demo.toml)
embed_file(hover_lab gate_kestrel_toml lab/bench/gate-kestrel.toml)
embed_file(hover_lab gate_dense_toml lab/bench/gate-dense.toml)
embed_file(hover_lab balancer_loss_toml lab/scenarios/balancer-loss.toml)
embed_file(hover_lab graceful_patch_toml lab/scenarios/graceful-patch.toml)

add_executable(hover src/cli/main.cpp)
target_link_libraries(hover PRIVATE hover_cli)
target_compile_definitions(hover PRIVATE HOVER_VERSION="${PROJECT_VERSION}")
include(packaging/install.cmake)

add_executable(hover-lab lab/main.cpp)
target_link_libraries(hover-lab PRIVATE hover_lab)

# The journal's experiments are built on request: journal/experiments/NAME.cpp is the target experiment-NAME.
file(GLOB experiments CONFIGURE_DEPENDS journal/experiments/*.cpp)
foreach(source IN LISTS experiments)
  cmake_path(GET source STEM name)
  add_executable(experiment-${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(experiment-${name} PRIVATE hover_lab)
endforeach()

enable_testing()
add_subdirectory(tests)
