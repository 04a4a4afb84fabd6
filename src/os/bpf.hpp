#pragma once

#include <cstring>
#include <memory>
#include <string_view>

#include "fleet/codec.hpp"

struct bpf_object;

namespace hover {

// One BPF ELF object: open it, size its maps, load it, and use its descriptors. Failures throw Error.
class BpfObject {
 public:
  explicit BpfObject(std::string_view elf);

  void set_value_size(const char* map, size_t size);
  void set_constants(ByteView rodata);
  void load();

  [[nodiscard]] int map_fd(const char* map) const;
  [[nodiscard]] int program_fd(const char* program) const;

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

// Every CPU's copy of the first value of a per-CPU array, end to end.
[[nodiscard]] Bytes read_per_cpu(int map_fd, size_t value_size);

template <typename Counts>
[[nodiscard]] Counts sum_per_cpu(int map_fd) {
  const Bytes per_cpu = read_per_cpu(map_fd, sizeof(Counts));
  Counts total;
  for (size_t at = 0; at < per_cpu.size(); at += sizeof(Counts)) {
    Counts one;
    std::memcpy(&one, &per_cpu[at], sizeof one);
    total += one;
  }
  return total;
}

// Replaces the device's XDP program in one step. The program stays there after this process has gone.
void attach_xdp(unsigned device_index, int program_fd);

}  // namespace hover
