// Arrays of BPF maps, in each of which one slot is one tenant's.
#pragma once

#include "os/bpf.hpp"

namespace hover {

// All that is needed to make a map. The maps of one array must agree in it.
struct MapShape {
  uint32_t type = 0;
  uint32_t key_size = 0;
  uint32_t value_size = 0;
  uint32_t entries = 0;
  uint32_t flags = 0;

  friend bool operator==(const MapShape&, const MapShape&) = default;
};

[[nodiscard]] MapShape shape_of(int map_fd);
[[nodiscard]] Fd make_map(const std::string& name, const MapShape& shape);

// Each of these waits until no program uses the slot's last map, which takes some milliseconds.
void put_in_slot(int array_fd, uint32_t slot, const Fd& map);
void clear_slot(int array_fd, uint32_t slot);

// None if the slot is empty. It takes CAP_SYS_ADMIN.
[[nodiscard]] Fd map_in_slot(int array_fd, uint32_t slot);

// For a hash map with keys of eight bytes and values of four.
[[nodiscard]] std::optional<uint32_t> find_key(int map_fd, uint64_t key);

}  // namespace hover
