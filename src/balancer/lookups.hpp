#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "balancer/outbox.hpp"
#include "balancer/poller.hpp"

namespace hover {

// The second-chance lookup. It holds a packet that has no evidence, asks every gate that might own it, and tracks and
// forwards to the one that does. This is the only thing that makes tracking entries.
class Lookups {
 public:
  Lookups(const TableView& view, const ClaimIndex& claims, Poller& poller, Outbox& outbox)
      : view_(view), claims_(claims), poller_(poller), outbox_(outbox) {}

  void hold(const Arrival& arrival, ByteView bytes, Instant now);
  void take(BackendId gate, const LookupAnswer& answer);
  void tick(Instant now);

  [[nodiscard]] uint64_t started() const { return started_; }

 private:
  struct Asked {
    BackendId gate;
    bool answered = false;
  };

  // The packets of one connection that wait for one answer.
  struct Pending {
    Lookup question;
    FlowHash hash;
    std::vector<Bytes> held;
    std::vector<Asked> asked;
    std::optional<BackendId> named_by_stamp;
    std::optional<BackendId> half_open_owner;
    Instant began;
    Instant asked_at;
    uint32_t rounds = 0;
    bool reserved = false;
    bool tracks = false;  // RSTs and ICMP errors are not followed by more, and make no entry.

    [[nodiscard]] bool all_answered() const { return std::ranges::all_of(asked, &Asked::answered); }
  };
  using PendingMap = absl::flat_hash_map<uint64_t, Pending>;

  struct Timer {
    Instant due;
    Instant began;
    uint64_t serial;
  };

  [[nodiscard]] bool has_room(bool reserved) const;
  [[nodiscard]] bool may_hold_more(const Pending& pending) const;
  [[nodiscard]] bool looks_real(const Arrival& arrival) const;
  void ask(Pending& pending, Instant now);
  void finish(PendingMap::iterator found, std::optional<BackendId> owner);

  TableView view_;
  const ClaimIndex& claims_;
  Poller& poller_;
  Outbox& outbox_;
  PendingMap pending_;  // By the question's serial.
  std::deque<Timer> timers_;
  std::array<size_t, 2> count_{};       // Of pending lookups: best effort, reserved.
  std::array<size_t, 2> held_bytes_{};  // Likewise.
  uint64_t started_ = 0;
};

}  // namespace hover
