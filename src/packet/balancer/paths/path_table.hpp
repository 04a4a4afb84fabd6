// Which path each packet takes to its gate (packet/paths.hpp). PathWatch writes this table. Zeroed memory is valid: it
// spreads the flows over all paths, and counts nothing.
#pragma once

#include "packet/hash.hpp"
#include "packet/paths.hpp"
#include "packet/shared.hpp"

namespace hover {

struct PathTable {
  // Every packet reads its gate's, so it is kept small enough for all to stay in the cache.
  struct Gate {
    Shared<uint32_t> steady_until;  // Flows keep their paths until this turn.
    Credit samples;                 // How many more packets are counted. The rest write to no shared memory.
  };

  // What is done about a sick path.
  struct Remedy {
    Shared<uint64_t> swaps;   // Four bits for each path. XORed with it, they give the path to take instead.
    Shared<uint32_t> relay;   // The peer that is to carry the packets, if any.
    Shared<uint32_t> splits;  // Whether large packets must be split.
  };

  Shared<uint32_t> turn;  // Rises once in TCP's shortest timeout.
  Shared<uint64_t>
      remedied[max_backends / 64];  // A bit for each gate that has one. Its flows keep to each path's first port.
  Gate gates[max_backends];
  Remedy remedies[max_backends];
  alignas(64) Shared<uint32_t> sent[max_backends][path_counters];  // A cache line for each size.

  [[nodiscard]] HOVER_INLINE Gate& to(BackendId id) { return gates[bounded(index_of(id), max_backends)]; }

  [[nodiscard]] HOVER_INLINE bool has_remedy(BackendId id) const {
    return (remedied[bounded(index_of(id) / 64, max_backends / 64)].get() >> index_of(id) % 64 & 1) != 0;
  }
  [[nodiscard]] HOVER_INLINE const Remedy& remedy(BackendId id) const {
    return remedies[bounded(index_of(id), max_backends)];
  }

  // Only the paths' first ports can be tried and avoided, so `narrows` is a remedy by itself.
  void set_remedy(BackendId id, uint64_t swaps, Ipv4 relay, bool splits, bool narrows = false) {
    remedies[index_of(id)].swaps.set(swaps);
    remedies[index_of(id)].relay.set(relay.value);
    remedies[index_of(id)].splits.set(splits ? 1 : 0);
    Shared<uint64_t>& word = remedied[index_of(id) / 64];
    const uint64_t bit = uint64_t{1} << index_of(id) % 64;
    word.set(swaps != 0 || relay || splits || narrows ? word.get() | bit : word.get() & ~bit);
  }

  // Unless the gate has lately confirmed that all arrives, each flow moves on by one path at every turn. So a repeated
  // segment takes another path than the lost one, and nothing is remembered of either.
  [[nodiscard]] HOVER_INLINE uint32_t path_for(BackendId id, FlowHash hash) {
    const Gate& gate = to(id);
    const uint32_t now = turn.get();
    const uint32_t path = (hash.high() + (now < gate.steady_until.get() ? 0 : now)) % path_count;
    return has_remedy(id) ? (path ^ remedy(id).swaps.get() >> 4 * path) % path_count : path;
  }

  // The source port for a flow that takes `path`. Threads have sockets for the first ports alone.
  [[nodiscard]] HOVER_INLINE uint32_t port_for(BackendId id, FlowHash hash, uint32_t path) const {
    const uint32_t rank = has_remedy(id) ? 0 : hash.high() / path_count % ports_per_path;
    return first_path_port + rank * path_count + path;
  }

  // Counts and marks a labelled packet that is about to go straight to its gate.
  HOVER_INLINE void count(BackendId id, uint32_t path, uint32_t packet_size, uint8_t* label) {
    sent[bounded(index_of(id), max_backends)][bounded(counter_for(path, packet_size), path_counters)].increment();
    CountMark::write(label, path);
  }

  // Counts a packet whose label has been written at `written`, if it is a sample.
  HOVER_INLINE void depart(const Label& label, uint32_t path, uint32_t packet_size, uint8_t* written) {
    if (label.leg == Leg::to_gate && to(label.backend).samples.spend())
      count(label.backend, path, packet_size, written);
  }

  // XDP neither detours nor splits.
  [[nodiscard]] HOVER_INLINE bool needs_a_thread(BackendId id, uint32_t packet_size) const {
    return has_remedy(id) && (remedy(id).relay.get() != 0 || must_split(id, packet_size));
  }

  [[nodiscard]] HOVER_INLINE bool must_split(BackendId id, uint32_t packet_size) const {
    return packet_size > largest_small_packet && remedy(id).splits.get() != 0;
  }
};

}  // namespace hover
