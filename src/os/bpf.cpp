#include "os/bpf.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <cstdio>

#include "os/fd.hpp"

namespace hover {

namespace {

// libbpf's warnings hold the verifier's reasons. The rest is chatter.
bpf_object* open_quietly(std::string_view elf) {
  libbpf_set_print([](libbpf_print_level level, const char* format, va_list args) {
    return level == LIBBPF_WARN ? std::vfprintf(stderr, format, args) : 0;
  });
  return bpf_object__open_mem(elf.data(), elf.size(), nullptr);
}

}  // namespace

BpfObject::BpfObject(std::string_view elf) : object_(open_quietly(elf), bpf_object__close) {
  if (!object_) fail("open a BPF program");
}

void BpfObject::set_value_size(const char* map, size_t size) {
  checked(bpf_map__set_value_size(bpf_object__find_map_by_name(object_.get(), map), size), "size a BPF map");
}

void BpfObject::set_constants(ByteView rodata) {
  bpf_map* map = bpf_object__find_map_by_name(object_.get(), ".rodata");
  checked(bpf_map__set_initial_value(map, rodata.data(), rodata.size()), "set a BPF program's constants");
}

void BpfObject::load() {
  checked(bpf_object__load(object_.get()), "load a BPF program, which takes CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN");
}

int BpfObject::map_fd(const char* map) const {
  return checked(bpf_object__find_map_fd_by_name(object_.get(), map), "find a BPF map");
}

int BpfObject::program_fd(const char* program) const {
  return checked(bpf_program__fd(bpf_object__find_program_by_name(object_.get(), program)), "find a BPF program");
}

Bytes read_per_cpu(int map_fd, size_t value_size) {
  assert(value_size % 8 == 0);
  Bytes values(value_size * checked(libbpf_num_possible_cpus(), "count the CPUs"));
  const uint32_t key = 0;
  checked(bpf_map_lookup_elem(map_fd, &key, values.data()), "read a BPF map");
  return values;
}

void attach_xdp(unsigned device_index, int program_fd) {
  checked(bpf_xdp_attach(static_cast<int>(device_index), program_fd, 0, nullptr), "attach the XDP program");
}

}  // namespace hover
