#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "balancer/lookups/inquiry.hpp"
#include "balancer/lookups/questions.hpp"
#include "balancer/lookups/socket_knocks.hpp"
#include "balancer/outbox.hpp"
#include "balancer/resets/death_notices.hpp"
#include "balancer/resets/former_ports.hpp"

namespace hover {

// The second-chance lookup. It holds a packet that has no evidence, asks the gates that might own it, and tracks and
// forwards to the one that does. If it can prove that none does, it
// tells the gates that may once have, so that one of them can reset the client. A packet that may be of a boot
// that is over is also shown to that boot's heirs.
//
// The likely owners are asked at once. Every further question draws on a budget, so silence cannot multiply them.
class Lookups {
 public:
  Lookups(const TableView& view, const ClaimIndex& claims, Poller& poller, const Peers& peers, Channel& channel,
          Outbox& outbox);

  void hold(SlowTask slow_task, const Arrival& arrival, ByteView bytes, Instant now);
  void take(BackendId gate, const LookupAnswer& answer, Instant now);
  void take(BackendId gate, const Located& place);
  // Returns whether the datagram was the answer of a gate's programs.
  bool take_knock(Ipv4 source, ByteView datagram, Instant now);
  [[nodiscard]] std::vector<Datagram> take_knocks() { return knocks_.take_outgoing(); }
  void take(const Recalled& memory, bool is_heirs);
  void take(Ipv4 heir, const DeathNotice& death_notice, Instant now) { death_notices_.take(heir, death_notice, now); }
  void answer_recall(const Received& message, const Lookup& question);
  void tick(Duration elapsed, Instant now);

  // Gives the channel the questions that have gathered. While the thread `is_behind` they gather for a little longer,
  // so the busier it is, the less each lookup costs it.
  void send_questions(bool is_behind, Instant now);

  // No set was newer than this balancer's at `time`. When the news came proves nothing, since it may have been delayed.
  void note_vouched(Instant time) { vouched_at_ = std::max(vouched_at_, time); }
  // Whether a proof has waited for that since the last call.
  [[nodiscard]] bool take_wants_vouch() { return std::exchange(wants_vouch_, false); }

  // How many lookups have found an owner or an heir since the last call.
  [[nodiscard]] uint32_t take_rescues() { return std::exchange(rescues_, 0); }

  [[nodiscard]] uint64_t started() const { return started_; }
  // Calls `visit(number, question)` for each lookup under way. It keeps its number when its question changes.
  void for_each(auto visit) const {
    for (const auto& [key, pending] : pending_) visit(pending.number, pending.inquiry.question());
  }

 private:
  // The first packet that joined a lookup.
  struct Latecomer {
    SlowTask slow_task;
    Arrival arrival;
    size_t place;  // Among those held.
  };
  struct Held {
    Bytes bytes;
    Instant came_at;
  };
  // The packets of one connection that wait for one answer.
  struct Pending {
    Inquiry inquiry;
    Address service;
    std::vector<Held> held;
    std::optional<Latecomer> latecomer;
    BackendId likeliest{};  // Whose share of the room it takes.
    uint64_t number = 0;
    Instant began;
    Instant posed_at;
    bool is_extra = false;  // Its flow has had the lookups that are sure of room.
    uint8_t rounds = 0;
    uint8_t awaits_peers_until = 0;  // A round.
    bool has_asked_peers = false;
    bool reserved = false;
    bool is_orphan = false;    // Its likely owners are lost or have denied it, so it takes no live client's room.
    bool is_referred = false;  // To the heirs of a boot that is over.
  };
  using PendingMap = absl::flat_hash_map<uint64_t, Pending>;

  struct Timer {
    Instant due;
    uint64_t key;
    uint64_t number;
    bool is_orphan = false;  // From its start.
  };

  // What pending lookups take up.
  struct Room {
    size_t most_lookups;
    size_t most_bytes;
    size_t lookups = 0;
    size_t bytes = 0;
  };

  [[nodiscard]] Drop begin(uint64_t key, SlowTask slow_task, const Arrival& arrival, ByteView bytes, Instant came_at,
                           Instant now);
  void locate(const Arrival& arrival);
  [[nodiscard]] Drop admit(const Pending& pending, SlowTask slow_task, uint32_t service);
  void join(Pending& pending, SlowTask slow_task, const Arrival& arrival, ByteView bytes, Instant now);
  bool keep(Pending& pending, ByteView bytes, Instant came_at);
  [[nodiscard]] std::vector<Held> release(PendingMap::iterator found);
  [[nodiscard]] bool may_yet_own(const Inquiry::Candidate& one) const;
  [[nodiscard]] bool may_ask_long_odds(const Pending& pending);
  [[nodiscard]] bool put_question(BackendId gate, const Lookup& question, bool is_repeat);
  void ask(Pending& pending);
  [[nodiscard]] uint8_t& lookups_begun(FlowHash hash, bool is_reset);
  [[nodiscard]] Room& room_of(const Pending& pending) {
    return pending.is_orphan ? orphans_room_ : rooms_.at(pending.reserved);
  }
  [[nodiscard]] bool is_of_lost_backend(const Inquiry& inquiry) const;
  [[nodiscard]] bool is_denied_orphan(const Inquiry& inquiry) const;
  [[nodiscard]] bool admit_orphan(Pending& pending);
  bool refer_to_heirs(Inquiry& inquiry, bool is_proved = false);
  [[nodiscard]] bool set_aside(Pending& pending);
  void show_to_closed_record(Inquiry& inquiry);
  [[nodiscard]] bool may_prove_orphan(const Inquiry& inquiry) const;
  void widen(Pending& pending);
  void seek_evidence(Pending& pending);
  void ask_peers(const Inquiry& inquiry);
  [[nodiscard]] bool awaits_peers(Pending& pending);
  void play_rounds(std::deque<Timer>& timers, size_t most, Instant now);
  [[nodiscard]] bool play_round(Pending& pending);
  [[nodiscard]] bool waits_on(Pending& pending);
  bool finish_if_settled(PendingMap::iterator found, Instant now);
  void expire(PendingMap::iterator found, Instant now);
  void finish(PendingMap::iterator found, std::optional<BackendId> owner, Instant now);
  [[nodiscard]] uint64_t next_serial(uint64_t key);
  [[nodiscard]] bool is_silent(BackendId gate) const { return view_.tables().route(gate).silent; }

  TableView view_;
  const ClaimIndex& claims_;
  Poller& poller_;
  const Peers& peers_;
  Channel& channel_;
  Outbox& outbox_;
  DeathNotices death_notices_{channel_, view_.tables().key};
  FormerPorts former_ports_{view_.tables(), claims_, poller_};
  PendingMap pending_;
  Questions questions_{poller_};
  SocketKnocks knocks_{view_.tables(), poller_};
  Instant questions_sent_at_;
  std::array<std::deque<Timer>, 2> timers_;  // Live clients', orphans'.
  std::vector<Timer> unstarted_timers_;      // A lookup's first round begins when its questions leave.
  std::array<Room, 2> rooms_;                // Best effort, reserved.
  Room orphans_room_{32'768, 8 << 20};
  std::vector<uint16_t> by_gate_;  // Pending lookups, by their likeliest owner.
  std::vector<uint8_t> by_flow_;   // Lookups begun in this second, by part of the flow's hash.
  Instant next_second_;
  Budget repeats_;
  Budget impatience_;
  Budget proofs_;
  Budget long_shots_;
  Budget recalls_;
  Budget leaps_;
  Instant vouched_at_ = Instant::min();
  uint64_t started_ = 0;
  uint32_t rescues_ = 0;
  uint8_t edition_ = 0;
  bool wants_vouch_ = false;
};

}  // namespace hover
