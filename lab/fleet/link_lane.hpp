#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>

#include "fleet/base/codec.hpp"
#include "lab/fleet/lab_clock.hpp"

namespace hover::lab {

// A queue of packets that have come from other machines, between the thread that sorts them and one that delivers them.
// It is deep, so that a machine whose host takes its cores away for a while loses nothing.
class LinkLane {
 public:
  // What waits longer is dropped. A client outlasts two such waits, but not a few losses in a row.
  static constexpr Duration patience = 4s;

  struct Batch {
    Bytes packets;  // A bundle.
    std::int64_t count = 0;
    LabTime sent = LabTime::max();  // When the oldest entered the tunnel.
    Instant arrived{};
  };

  // For the sorting thread. Packets gather until hand_over(), which returns how many old ones it dropped.
  void add(ByteView packet, LabTime sent);
  [[nodiscard]] std::int64_t hand_over(Instant now);

  // For the delivering thread. Waits for the oldest batch.
  [[nodiscard]] Batch take();

 private:
  Batch gathering_;
  std::mutex mutex_;
  std::condition_variable filled_;
  std::deque<Batch> waiting_;
};

}  // namespace hover::lab
