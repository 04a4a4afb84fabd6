// What a balancer records of the routers' packets, once it has decided them. XDP and the threads both run it.
#pragma once

#include "packet/tap.hpp"

namespace hover {

enum class Fate : uint8_t {
  forwarded,
  dropped,
  held,  // For a lookup, or by a peer.
};

// Takes every packet while there are few, and halves that share whenever it has taken `per_period`. So a flood that
// starts within one period is thinned at once.
class Sampler {
 public:
  static constexpr uint32_t per_period = 512;

  struct Note {
    uint32_t weight = 0;  // How many packets it stands for.
    BackendId backend = {};
    Fate fate = Fate::forwarded;
    uint8_t unused = 0;
  };

  // `number` counts one core's packets. Multiples of the golden ratio keep in step with no pattern in the traffic.
  [[nodiscard]] HOVER_INLINE bool picks(uint32_t number) const { return picks(number, halvings_.get()); }

  template <typename Copy>
  HOVER_INLINE void offer(uint32_t number, Fate fate, BackendId backend, uint64_t length, Copy copy) {
    const uint32_t halvings = halvings_.get();
    if (!picks(number, halvings)) return;
    ring_.add({1U << halvings % 32, backend, fate}, length, copy);
    if (taken_.increment() % per_period == per_period - 1 && halvings < most_halvings) halvings_.set(halvings + 1);
  }

  void take(auto visit) { ring_.take(visit); }

  // Takes a larger share again, if the period that ends now had room for that.
  void end_period() {
    uint32_t halvings = halvings_.get();
    for (uint64_t taken = taken_.get() + 1; halvings > 0 && 3 * taken < per_period; taken *= 2) --halvings;
    if (halvings != halvings_.get()) halvings_.set(halvings);
    taken_.set(0);
  }

 private:
  static constexpr uint32_t most_halvings = 12;

  HOVER_INLINE static bool picks(uint32_t number, uint32_t halvings) {
    return uint64_t{number * 0x9e3779b9U} << halvings >> 32 == 0;
  }

  Shared<uint32_t> halvings_;
  alignas(64) Shared<uint64_t> taken_;
  PacketRing<Note, 1U << 19, 64> ring_;
};

// Shows both the sampler and the tap a packet that starts at `ip`. `clock()` gives the time for the tap.
template <typename Copy, typename Clock>
HOVER_INLINE void observe(Sampler& sampler, Tap& tap, uint32_t number, Fate fate, BackendId backend, const uint8_t* ip,
                          const uint8_t* end, uint64_t length, Copy copy, Clock clock) {
  if (ip + Tap::shortest_packet > end) return;
  if (tap.wants(Tap::Way::from_client, ip, end)) tap.ring.add({clock(), length}, length, copy);
  sampler.offer(number, fate, backend, length, copy);
}

}  // namespace hover
