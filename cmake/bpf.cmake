find_program(BPF_COMPILER clang++-19 REQUIRED)

# The BPF target has no headers of its own, so it borrows the host's: <cstdint>, <array>, <bit>, <linux/bpf.h>.
# They pick their word size by the host's architecture macro.
set(bpf_host_headers ${CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES})
list(FILTER bpf_host_headers EXCLUDE REGEX "/lib/(gcc|llvm)")
list(TRANSFORM bpf_host_headers PREPEND -isystem)
set(bpf_flags
    -target bpf -mcpu=v3 -std=c++20 -O2 -g -fno-exceptions -fno-rtti -ffreestanding ${hover_warnings}
    -ffile-prefix-map=${PROJECT_SOURCE_DIR}=. -D__${CMAKE_SYSTEM_PROCESSOR}__ -nostdlibinc ${bpf_host_headers}
    -I${PROJECT_SOURCE_DIR}/src -I${PROJECT_SOURCE_DIR})

# embed_bpf(LIBRARY SOURCE) compiles NAME.bpf.cpp for the kernel and embeds the ELF object in LIBRARY as
# hover::embedded::NAME_bpf(), ready for bpf_object__open_mem.
function(embed_bpf library source)
  cmake_path(GET source STEM name)
  set(object ${PROJECT_BINARY_DIR}/${name}.bpf.o)
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${BPF_COMPILER} ${bpf_flags} -MD -MF ${object}.d -c ${source} -o ${object}
    DEPENDS ${source}
    DEPFILE ${object}.d
    VERBATIM)
  # Without a target of its own it would wait for all that LIBRARY links to, and LIBRARY's sources would wait for it.
  add_custom_target(${name}_bpf_object DEPENDS ${object})
  add_dependencies(${library} ${name}_bpf_object)
  embed_file(${library} ${name}_bpf ${object})

  # Never built: it only puts the source in compile_commands.json, for clang-tidy and editors.
  add_library(${name}_bpf_index OBJECT EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name}_bpf_index PRIVATE hover_packet hover_root)
endfunction()
