#include "os/bpf_slots.hpp"

#include <bpf/bpf.h>

namespace hover {

MapShape shape_of(int map_fd) {
  bpf_map_info info;
  std::memset(&info, 0, sizeof info);
  uint32_t size = sizeof info;
  checked(bpf_obj_get_info_by_fd(map_fd, &info, &size), "ask about a BPF map");
  return {info.type, info.key_size, info.value_size, info.max_entries, info.map_flags};
}

Fd make_map(const std::string& name, const MapShape& shape) {
  const bpf_map_create_opts options{.sz = offsetof(bpf_map_create_opts, map_extra), .map_flags = shape.flags};
  return Fd(checked(bpf_map_create(static_cast<bpf_map_type>(shape.type), name.c_str(), shape.key_size,
                                   shape.value_size, shape.entries, &options),
                    "make a BPF map"));
}

void put_in_slot(int array_fd, uint32_t slot, const Fd& map) {
  const int fd = map.get();
  checked(bpf_map_update_elem(array_fd, &slot, &fd, BPF_ANY), "replace a BPF map");
}

void clear_slot(int array_fd, uint32_t slot) {
  if (bpf_map_delete_elem(array_fd, &slot) != 0 && errno != ENOENT) fail("remove a BPF map");
}

Fd map_in_slot(int array_fd, uint32_t slot) {
  uint32_t id = 0;
  if (bpf_map_lookup_elem(array_fd, &slot, &id) != 0) return {};
  return Fd(checked(bpf_map_get_fd_by_id(id), "take over a BPF map, which takes CAP_SYS_ADMIN"));
}

std::optional<uint32_t> find_key(int map_fd, uint64_t key) {
  uint32_t value = 0;
  return bpf_map_lookup_elem(map_fd, &key, &value) == 0 ? std::optional(value) : std::nullopt;
}

}  // namespace hover
