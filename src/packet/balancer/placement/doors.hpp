// Which addresses and ports a balancer serves beyond the default service's, and which pools get the SYNs of each door.
// A door is a listener in one family. Zeroed memory has only the default service, on the default pool.
#pragma once

#include "packet/hash.hpp"
#include "packet/shared.hpp"

namespace hover {

// A balancer numbers the services and pools for itself. The default ones are 0.
inline constexpr uint32_t service_numbers = 2'048;
inline constexpr uint32_t pool_numbers = max_backends + 2;
inline constexpr uint32_t empty_pool = pool_numbers - 1;  // No backend is in it.

// One of the doors of a pool's gates.
struct DoorIndex {
  static constexpr uint32_t count = 2 * Service::max_ports;

  uint32_t value = 0;  // `count` or more if the port takes no SYNs.
  uint32_t pool = 0;

  HOVER_INLINE explicit operator bool() const { return value < count; }
  [[nodiscard]] HOVER_INLINE uint32_t bit() const { return 1U << value % count; }
};

// How a door shares its SYNs between pools. One that is read while it changes gives an old pool or a new one.
class Split {
 public:
  static constexpr uint32_t ways = 8;
  static constexpr uint32_t whole = 8'000;

  [[nodiscard]] HOVER_INLINE bool is_set() const { return ways_[0].get() != 0; }

  struct Way {
    DoorIndex door;
    uint32_t end = 0;
  };

  // Every copy of a SYN draws the same.
  HOVER_INLINE static uint32_t lot_of(FlowHash hash) { return scale(remix(hash.bits), whole); }
  [[nodiscard]] HOVER_INLINE DoorIndex draw(FlowHash hash) const {
    const Way first = unpack(ways_[0].get());
    if (first.end == whole) [[likely]]
      return first.door;
    return way_for(lot_of(hash)).door;
  }
  // The same, but it is `pool` only if there is no other.
  [[nodiscard]] HOVER_INLINE DoorIndex draw_except(FlowHash hash, uint32_t pool) const {
    DoorIndex door = draw(hash);
#pragma GCC unroll 1
    for (const Shared<uint64_t>& way : ways_) {
      if (door.pool != pool || way.get() == 0) break;
      door = unpack(way.get()).door;
    }
    return door;
  }
  [[nodiscard]] HOVER_INLINE Way way_for(uint32_t lot) const {
    uint64_t word = 0;
#pragma GCC unroll 1
    for (const Shared<uint64_t>& way : ways_) {
      word = way.get();
      if (word >> end_shift > lot) break;
    }
    return unpack(word);
  }

  // For a split that is in use.
  void become(const Split& next) {
    for (uint32_t way = ways; way-- > 0;) ways_[way].set(next.ways_[way].get());
  }
  // The way takes those draws under `end` that no earlier one does. The last must end at `whole`.
  void set(uint32_t way, DoorIndex door, uint32_t end) {
    ways_[way].set(uint64_t{end} << end_shift | (door.pool * DoorIndex::count + door.value));
  }

 private:
  static constexpr uint32_t end_shift = 32;

  HOVER_INLINE static Way unpack(uint64_t word) {
    const auto door = static_cast<uint32_t>(word);
    return {{door % DoorIndex::count, door / DoorIndex::count}, static_cast<uint32_t>(word >> end_shift)};
  }

  Shared<uint64_t> ways_[ways];
};

// Whose a flow is, and where its SYN would go now.
struct Destination {
  DoorIndex door;
  uint16_t service = 0;
  uint16_t entrance = 0;  // The number of the service's door.
};

// A hash table from an address and port to a door's number. Port 0 stands for the address itself.
class DoorTable {
 public:
  // The first DoorIndex::count numbers are the default service's, whose doors are not in the table.
  static constexpr uint32_t numbers = 1U << 15;
  static constexpr uint32_t absent = 0;
  static constexpr uint32_t unnumbered = 1;  // An address, or a closed door for which no number is left.

  HOVER_INLINE static uint64_t key_of(uint32_t name, bool ipv6, uint16_t port) {
    return uint64_t{name} << 17 | uint64_t{ipv6} << 16 | port;
  }
  HOVER_INLINE static uint64_t key_of(const Address& address, uint16_t port) {
    return key_of(called_name(address), !address.is_ipv4(), port);
  }
  // The default service's UDP doors are in the table too.
  HOVER_INLINE static uint64_t udp_key_of(const Address& address, uint16_t port) {
    return key_of(called_name_in_udp(address), !address.is_ipv4(), port);
  }

  [[nodiscard]] HOVER_INLINE uint32_t find(uint64_t key) const {
    const Shared<uint64_t>* cells = &cells_[bounded(home_of(key), homes)];
#pragma GCC unroll 1
    for (uint32_t step = 0; step < most_steps; ++step) {
      if (const uint64_t cell = cells[step].get(); cell / numbers == key) return cell % numbers;
      if (step >= farthest_.get()) break;
    }
    return absent;
  }

  // An entry never moves, so no reader misses it. Returns false if there is no room.
  [[nodiscard]] bool put(uint64_t key, uint32_t number) {
    const uint32_t step = step_to(key, key) < most_steps ? step_to(key, key) : step_to(key, 0);
    if (step == most_steps) return false;
    cells_[home_of(key) + step].set(key * numbers + number);
    if (step > farthest_.get()) farthest_.set(step);
    return true;
  }
  void erase(uint64_t key) {
    if (const uint32_t step = step_to(key, key); step < most_steps) cells_[home_of(key) + step].set(0);
  }

 private:
  static constexpr uint32_t homes = 1U << 17;
  static constexpr uint32_t most_steps = 32;

  HOVER_INLINE static uint32_t home_of(uint64_t key) { return (key ^ key >> 25) * 0x9e3779b97f4a7c15 >> 47; }

  // How far from the key's home the first cell is that holds `held`.
  [[nodiscard]] uint32_t step_to(uint64_t key, uint64_t held) const {
    uint32_t step = 0;
    while (step < most_steps && cells_[home_of(key) + step].get() / numbers != held) ++step;
    return step;
  }

  Shared<uint32_t> farthest_;  // That any entry has been from its home.
  Shared<uint64_t> cells_[homes + most_steps];
};

}  // namespace hover
