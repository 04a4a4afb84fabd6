#pragma once

#include <array>
#include <cstdint>

namespace hover {

// What a gate's process knows of its host's sockets, and cannot learn again. Like the sockets, it outlives the process
// and its folder, but not the boot. The programs never read it. Zeroed memory is valid.
struct GateNotes {
  struct Door {
    uint64_t name = 0;  // Its name_of_door(), or zero for a vacant place.
    uint64_t key = 0;   // Its door_key().
  };

  bool is_newcomer = false;       // See Newcomer.
  std::array<Door, 512> doors{};  // Those at which the fleet's clients may be connected.
};

}  // namespace hover
