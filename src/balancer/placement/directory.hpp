#pragma once

#include <absl/container/flat_hash_set.h>

#include "balancer/placement/numbering.hpp"
#include "fleet/set/backend_set.hpp"
#include "fleet/set/pool_doors.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Numbers a set's services, doors and pools, and tells the packet path which doors there are and which pool each
// backend is in. HealthBoard then says where each door's SYNs go.
class Directory {
 public:
  struct Pool {
    uint32_t number = 0;
    std::vector<Backend> members;
    std::vector<PoolDoor> doors;
  };
  struct Share {
    size_t pool = 0;  // A place in pools().
    DoorIndex door;
    uint32_t parts = 0;
  };
  // An open door, and those of its pools that have members and a part of its SYNs.
  struct Entrance {
    uint32_t number = 0;
    std::vector<Share> shares;
  };

  explicit Directory(Tables& tables) : tables_(tables) {}

  // Call it after install_settings().
  void follow(const SignedSet& set, const Services& services);

  // The default pool is first.
  [[nodiscard]] const std::vector<Pool>& pools() const { return pools_; }
  [[nodiscard]] const std::vector<Entrance>& entrances() const { return entrances_; }
  [[nodiscard]] const Numbering<std::string>& pool_numbering() const { return pool_numbering_; }

 private:
  using Places = absl::flat_hash_map<std::string_view, size_t>;

  [[nodiscard]] Places follow_members(const SignedSet& set);
  void follow_doors(const Services& services, const Places& places);
  void list_doors(const Services& services);
  void unlist_former_doors(const Services& services);

  Tables& tables_;
  std::vector<Pool> pools_;
  std::vector<Entrance> entrances_;
  Numbering<std::string> pool_numbering_{1, empty_pool};
  Numbering<std::string> service_numbering_{1, service_numbers};
  static_assert(max_services * DoorIndex::count <= DoorTable::numbers);
  Numbering<uint64_t> door_numbering_{DoorIndex::count, DoorTable::numbers};
  absl::flat_hash_set<uint64_t> listed_;
};

}  // namespace hover
