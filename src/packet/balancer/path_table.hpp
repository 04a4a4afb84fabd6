// Which path each packet takes to its gate (packet/paths.hpp). PathWatch writes this table. Zeroed memory is valid: it
// spreads the flows over all paths, and counts nothing.
#pragma once

#include "packet/hash.hpp"
#include "packet/paths.hpp"
#include "packet/shared.hpp"

namespace hover {

struct PathTable {
  struct Gate {
    Shared<uint64_t> swaps;         // Four bits for each path. XORed with it, they give the path to take instead.
    Shared<uint32_t> steady_until;  // Flows keep their paths until this turn.
    Credit samples;                 // How many more packets are counted. The rest write to no shared memory.
    Shared<uint32_t> relay;         // The peer that is to carry the packets, if any.
    Shared<uint32_t> splits;        // Whether large packets must be split.
  };

  Shared<uint32_t> turn;  // Rises once in TCP's shortest timeout.
  Gate gates[max_backends];
  Shared<uint32_t> sent[max_backends][path_counters];

  [[nodiscard]] HOVER_INLINE Gate& to(BackendId id) { return gates[bounded(index_of(id), max_backends)]; }

  // Unless the gate has lately confirmed that all arrives, each flow moves on by one path at every turn. So a repeated
  // segment takes another path than the lost one, and nothing is remembered of either.
  [[nodiscard]] HOVER_INLINE uint32_t path_for(BackendId id, FlowHash hash) {
    const Gate& gate = to(id);
    const uint32_t now = turn.get();
    const uint32_t path = (hash.high() + (now < gate.steady_until.get() ? 0 : now)) % path_count;
    return (path ^ gate.swaps.get() >> 4 * path) % path_count;
  }

  // Counts and marks a labelled packet that is about to go straight to its gate.
  HOVER_INLINE void count(BackendId id, uint32_t path, uint32_t packet_size, uint8_t* label) {
    sent[bounded(index_of(id), max_backends)][bounded(counter_for(path, packet_size), path_counters)].increment();
    CountMark::write(label, path);
  }

  // Returns the path for a packet whose label has been written at `written`, and counts the packet if it is a sample.
  [[nodiscard]] HOVER_INLINE uint32_t depart(const Label& label, FlowHash hash, uint32_t packet_size,
                                             uint8_t* written) {
    const uint32_t path = path_for(label.backend, hash);
    if (label.leg == Leg::to_gate && to(label.backend).samples.spend())
      count(label.backend, path, packet_size, written);
    return path;
  }

  // XDP neither detours nor splits.
  [[nodiscard]] HOVER_INLINE bool needs_a_thread(BackendId id, uint32_t packet_size) {
    return to(id).relay.get() != 0 || must_split(id, packet_size);
  }

  [[nodiscard]] HOVER_INLINE bool must_split(BackendId id, uint32_t packet_size) {
    return packet_size > largest_small_packet && to(id).splits.get() != 0;
  }
};

}  // namespace hover
