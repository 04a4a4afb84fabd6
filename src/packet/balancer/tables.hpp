// All that a balancer needs to place a packet, as flat memory. One control thread writes it while socket threads and
// XDP read it with no lock. Every cell is one aligned word, and a stale one costs a bounce or a lookup, never a
// connection.
#pragma once

#include "packet/balancer/claims/claim_cells.hpp"
#include "packet/balancer/claims/tracked.hpp"
#include "packet/balancer/deputies.hpp"
#include "packet/balancer/floods/sampler.hpp"
#include "packet/balancer/floods/syn_sieve.hpp"
#include "packet/balancer/paths/path_table.hpp"
#include "packet/balancer/paths/router_probes.hpp"
#include "packet/balancer/placement/doors.hpp"
#include "packet/balancer/placement/moves.hpp"
#include "packet/balancer/placement/recent_syns.hpp"
#include "packet/balancer/udp/tables.hpp"
#include "packet/claim.hpp"
#include "packet/shared.hpp"
#include "packet/tcp/cookie.hpp"
#include "packet/tcp/numbers.hpp"

namespace hover {

// How to reach one backend.
struct alignas(8) Route {
  Ipv4 next_hop;  // The gate, or the peer that relays to it. None if the id is not a member's.
  bool silent = false;
  bool detour = false;
  bool programs_run = false;  // Though it is silent.
  bool contested =
      false;  // Another member's gate stamps with this id, so only a lookup can place a packet that has it.

  [[nodiscard]] HOVER_INLINE uint64_t pack() const {
    return next_hop.value | uint64_t{silent} << 32 | uint64_t{detour} << 33 | uint64_t{programs_run} << 34 |
           uint64_t{contested} << 35;
  }
  HOVER_INLINE static Route unpack(uint64_t word) {
    return {{static_cast<uint32_t>(word)},
            (word >> 32 & 1) != 0,
            (word >> 33 & 1) != 0,
            (word >> 34 & 1) != 0,
            (word >> 35 & 1) != 0};
  }
};

// One pool's part of an array that all pools share.
struct Stretch {
  uint32_t first = 0;
  uint32_t size = 0;

  [[nodiscard]] HOVER_INLINE uint64_t pack() const { return uint64_t{first} << 32 | size; }
  HOVER_INLINE static Stretch unpack(uint64_t word) {
    return {static_cast<uint32_t>(word >> 32), static_cast<uint32_t>(word)};
  }
  // The same in 46 bits.
  [[nodiscard]] uint64_t pack_short() const { return uint64_t{first} << 23 | size; }
  HOVER_INLINE static Stretch unpack_short(uint64_t word) {
    return {static_cast<uint32_t>(word >> 23), static_cast<uint32_t>(word % (1U << 23))};
  }
};

// One of a standby list's equal slots, which two backends may share.
struct StandbySlot {
  BackendId first = {};
  BackendId second = {};
  uint32_t firsts_part = 0;  // Of 2^32.

  [[nodiscard]] uint64_t pack() const {
    return uint64_t{firsts_part} << 32 | uint64_t{index_of(first)} << 16 | index_of(second);
  }
  // It does not branch, to spare the BPF verifier.
  HOVER_INLINE static BackendId draw(uint64_t packed, uint32_t bits) {
    return backend_id(packed >> ((bits - (packed >> 32)) >> 59 & 16));
  }
};

// Which of the two Maglev buffers is in use. Changing this one word swaps tables.
struct LiveTable {
  uint32_t counter = 0;  // Of the set that it was built from.
  uint32_t size = 0;     // Of the default pool's table.
  uint32_t buffer = 0;

  [[nodiscard]] HOVER_INLINE uint64_t pack() const { return uint64_t{counter} << 32 | size << 1 | buffer; }
  HOVER_INLINE static LiveTable unpack(uint64_t word) {
    return {static_cast<uint32_t>(word >> 32), static_cast<uint32_t>(word) >> 1, static_cast<uint32_t>(word & 1)};
  }
};

struct alignas(64) Credits {
  static constexpr uint32_t sources = 256;
  static constexpr uint32_t addresses = 61;

  Credit best_effort;   // Lookups for packets that nothing speaks for.
  Credit handshakes;    // Lookups for an ACK that answers a likely gate's cookie.
  Credit doubts;        // Second looks at packets that were sent to a silent gate.
  Credit claimed_syns;  // SYNs whose 5-tuple some gate may hold.
  Credit sought_syns;   // SYNs that the peers are asked about, since their gate has just been lost.
  Credit surplus_syns;  // SYNs that a gate is asked to pass on, since it is over its share.
  Credit roaming_syns;  // Rounds in which a gate may pass a SYN on, since it is crowded.
  Credit fragments;
  Credit calm;                          // Packets that nothing speaks for. Once they have used it up, this is a flood.
  Credit second_tries;                  // Lookups for the flows that come again in a flood.
  Credit fragments_by_source[sources];  // Their own shares, which come before `fragments`.
  Credit fragments_by_address[addresses];  // These come after it, so a flood on one address leaves the others some.
};

// The flows whose lookups a flood has put off. A client sends its packet again, and most floods do not.
class TurnedAway {
 public:
  // Whether this flow was last here before the latest turn(), so no flow passes twice in one turn.
  [[nodiscard]] HOVER_INLINE bool comes_again(FlowHash hash) {
    Shared<uint32_t>& cell = cells_[bounded(hash.low() % size, size)];
    const auto now = static_cast<uint16_t>((hash.low() / size | 1) * turns + turn_.get());
    const uint32_t marks = cell.get();
    const uint32_t newer = marks & 0xffff;
    const uint32_t older = marks >> 16;
    const bool is_newer = (newer ^ now) < turns;
    const uint32_t before = is_newer ? newer : older;
    if (newer != now) cell.set((is_newer ? older : newer) << 16 | now);
    return before != now && (before ^ now) < turns;
  }

  void turn() { turn_.set((turn_.get() + 1) % turns); }

 private:
  static constexpr uint32_t size = 1U << 18;  // A flood of 10 M packets a second pushes a mark out in three seconds.
  static constexpr uint32_t turns = 32;

  Shared<uint32_t> turn_;
  // Two marks each, or two clients in one cell would wipe out each other's at every try.
  Shared<uint32_t> cells_[size];  // A mark: | the flow's tag, never zero: 11 | turn: 5 |
};

// A packet that XDP passes up is decided again by a socket thread, so each has allowances of its own.
enum class Engine : uint8_t { sockets, xdp };

// The tables of fixed size. Zeroed memory is a valid, empty set of them.
struct Tables {
  // The default pool's slots come first, and the other pools' follow.
  static constexpr uint32_t max_slots = Moves::max_slots;
  static constexpr uint32_t all_slots = 3 * max_slots;
  static constexpr uint32_t retired_buffer = 2;      // It keeps the tables that ones of another size have replaced.
  static constexpr uint32_t standby_slots = 16'384;  // Any other pool has one for each member.
  static constexpr uint32_t all_standby_slots = standby_slots + max_backends;

  // Written before the first packet.
  FlowKey key;
  Ipv4 self;
  uint32_t tracking_buckets;

  // From the set. A packet that is decided just as they change may be dropped.
  Service service;  // The default one.
  Service opening;  // The ports of `service` that take SYNs.
  uint32_t mtu;

  Shared<uint64_t> lease_ns;  // XDP stands aside after this time, by CLOCK_MONOTONIC.
  Shared<uint32_t> stamps;    // Whether gates are writing them.
  Shared<uint32_t> is_deaf;   // Nothing reaches the control port, so the data port takes messages from any node.
  Shared<uint32_t> unfiltered_buckets;  // A starting balancer lacks claims in this many, which are the last.
  Shared<uint32_t> screens;             // Some source is blocked, or SYNs are limited. See Screen.
  Shared<uint32_t> syns_per_source;
  Shared<uint64_t> live_table;
  Shared<uint32_t> is_by_load;      // The live table was built with the controllers' weights by load.
  Shared<uint32_t> may_lack_room;   // Gates may pass SYNs on for a cap or a bound, with or without those weights.
  Shared<uint32_t> is_in_format_1;  // So some balancers may be of release 0.5.0.
  Credits credits[4];               // By Engine, and again for the services that are spared.
  TrustedHosts trusted;
  Shared<uint64_t> routes[max_backends];
  Shared<uint32_t> open_doors[max_backends];  // The bit of each door whose SYNs a backend may be sent.
  Shared<uint8_t> surplus[max_backends];      // How many of every 256 SYNs a backend is to pass on. See ShareKeeper.
  Shared<bool> ignores_drain[max_backends];   // It is draining, but by its last answer it still takes connections.
  Shared<bool> is_overdue[max_backends];      // It has missed a poll or a knock, and may be about to fall silent.
  // The open backends by weight, for when most of the table is not among them. Each is a StandbySlot.
  Shared<uint64_t> standby[DoorIndex::count][all_standby_slots];
  Shared<BackendId> maglev[3][all_slots];
  Shared<uint16_t> pool_of[max_backends];
  Shared<uint64_t> pool_slots[2][pool_numbers];  // With the next, each a Stretch.
  Shared<uint64_t> pool_standby[pool_numbers];
  DoorTable doors;
  Split splits[DoorTable::numbers];
  // A SYN that a full pool turns away goes to the split's other pools. It is sent to the full one first all the same,
  // so that every copy meets the same gate.
  Split overflows[DoorTable::numbers];
  Shared<uint32_t> full_doors[pool_numbers];
  Shared<bool> is_capped[pool_numbers];  // All that serve are near their caps, so it can fill between two polls.
  Shared<uint16_t> service_at[DoorTable::numbers];
  Shared<bool> is_closed[DoorTable::numbers];  // Its connections are carried, but it takes no SYNs.
  ServiceLoads loads;
  Shared<uint64_t> lives[max_backends];  // With the next, the Sealing that each gate last told of.
  Shared<uint16_t> periods[max_backends];
  TurnedAway turned_away;
  SynSieve syn_sieve;
  ForeignFlows foreign_flows;
  ClaimTables claims;
  RecentSyns recent_syns;
  Moves moves;
  PathTable paths;
  Deputies deputies;
  Sampler sampler;
  Tap tap;
  RouterProbes router_probes;
  UdpTables udp;

  [[nodiscard]] HOVER_INLINE Sealing sealing(BackendId id) const {
    const uint64_t index = bounded(index_of(id), max_backends);
    return {lives[index].get(), periods[index].get()};
  }
  void set_sealing(BackendId id, const Sealing& sealing) {
    lives[index_of(id)].set(sealing.life);
    periods[index_of(id)].set(sealing.period);
  }

  [[nodiscard]] HOVER_INLINE bool is_unfiltered(FlowHash hash) const {
    return Claim::bucket_for(~hash.high()) < unfiltered_buckets.get();
  }

  [[nodiscard]] HOVER_INLINE Route route(BackendId id) const {
    return Route::unpack(routes[bounded(index_of(id), max_backends)].get());
  }

  [[nodiscard]] HOVER_INLINE Stretch slots_of(uint32_t pool, LiveTable live) const {
    return pool == 0 ? Stretch{0, live.size}
                     : Stretch::unpack(pool_slots[live.buffer][bounded(pool, pool_numbers)].get());
  }
  [[nodiscard]] HOVER_INLINE BackendId in_slot(uint32_t buffer, uint32_t slot) const {
    return maglev[buffer][bounded(slot, all_slots)].get();
  }
  [[nodiscard]] HOVER_INLINE Stretch standby_of(uint32_t pool) const {
    return pool == 0 ? Stretch{0, standby_slots} : Stretch::unpack(pool_standby[bounded(pool, pool_numbers)].get());
  }
  [[nodiscard]] HOVER_INLINE BackendId on_standby(DoorIndex door, uint32_t bits) const {
    const Stretch slots = standby_of(door.pool);
    const uint32_t slot = slots.first + (slots.size != 0 ? bits % slots.size : 0);
    return StandbySlot::draw(standby[bounded(door.value, DoorIndex::count)][bounded(slot, all_standby_slots)].get(),
                             bits);
  }
  [[nodiscard]] HOVER_INLINE bool is_in(uint32_t pool, BackendId id) const {
    return pool_of[index_of(id)].get() == pool;
  }
  // A table that is out of date may name a backend that has moved to another pool.
  [[nodiscard]] HOVER_INLINE bool is_open(DoorIndex door, BackendId id) const {
    return (open_doors[index_of(id)].get() & door.bit()) != 0 && is_in(door.pool, id);
  }

  [[nodiscard]] HOVER_INLINE bool is_full(DoorIndex door) const {
    return (full_doors[bounded(door.pool, pool_numbers)].get() & door.bit()) != 0;
  }

  // Whether any service has the address, or the address and the port.
  [[nodiscard]] HOVER_INLINE bool serves(const Address& address) const {
    return service.has_address(address) || doors.find(DoorTable::key_of(address, 0)) != DoorTable::absent;
  }
  [[nodiscard]] HOVER_INLINE bool serves(const Address& address, uint16_t port) const {
    return (service.has_address(address) && service.has_port(port)) ||
           (port != 0 && doors.find(DoorTable::key_of(address, port)) != DoorTable::absent);
  }
  [[nodiscard]] HOVER_INLINE uint32_t called_at(const Address& address) const {
    return service.has_address(address) ? 0 : called_name(address);
  }

  // The number of a door of the default service's.
  // Past the first port it does not branch, or the BPF verifier would follow the rest of a SYN's way once for each.
  [[nodiscard]] HOVER_INLINE DoorIndex door_at(uint16_t port, bool ipv6) const {
    if (opening.ports[0] == port && port != 0) return {ipv6 ? 1U : 0U};
    uint32_t places_from_end = 0;
    for (uint32_t place = 0; place < Service::max_ports; ++place) {
      places_from_end += detail::is_zero(opening.ports[place] ^ port) * (Service::max_ports - place);
    }
    return {2 * (Service::max_ports - places_from_end) + (ipv6 ? 1 : 0)};
  }

  [[nodiscard]] HOVER_INLINE Destination destination_of(const Flow& flow, FlowHash hash) const {
    const bool ipv6 = !flow.client.is_ipv4();
    uint32_t number = flow.called == 0 ? door_at(flow.service_port, ipv6).value : DoorIndex::count;
    if (number >= DoorIndex::count) {
      const uint32_t name = flow.called != 0 ? flow.called : called_name(ipv6 ? service.ipv6 : service.ipv4);
      number = doors.find(DoorTable::key_of(name, ipv6, flow.service_port));
      if (number == DoorTable::absent || number == DoorTable::unnumbered) return {{DoorIndex::count}};
    }
    const uint64_t place = bounded(number, DoorTable::numbers);
    if (is_closed[place].get()) return {{DoorIndex::count}, service_at[place].get()};
    return {splits[place].is_set() ? splits[place].draw(hash) : DoorIndex{number}, service_at[place].get(),
            static_cast<uint16_t>(number)};
  }

  [[nodiscard]] HOVER_INLINE Credits& credits_of(Engine engine, uint32_t service_number) {
    return credits[bounded(static_cast<uint32_t>(engine) + (loads.is_spared(service_number) ? 2 : 0), 4)];
  }
};

// How user space sees the tables. XDP has a type of its own with the same functions, over BPF maps.
struct TableView {
  Tables* fixed = nullptr;
  TrackingBucket* tracking = nullptr;
  ClaimBlock* claims = nullptr;

  [[nodiscard]] Tables& tables() const { return *fixed; }
  [[nodiscard]] Credits& credits(uint32_t service = 0) const { return fixed->credits_of(Engine::sockets, service); }
  [[nodiscard]] TrackingBucket& bucket(uint32_t index) const { return tracking[index]; }
  [[nodiscard]] const ClaimBlock* claim_block(uint32_t index) const { return &claims[index]; }
  [[nodiscard]] ClaimCell find_claim(FlowHash hash) const { return search_claims(*this, hash); }
};

}  // namespace hover
