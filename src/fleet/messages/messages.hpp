// Every control message. To add a field, give it the next tag in its struct's fields() (fleet/base/tagged.hpp). Older
// nodes skip it, and in what they send it reads as zero.
#pragma once

#include <bit>
#include <cmath>
#include <variant>

#include "fleet/messages/claim_messages.hpp"
#include "fleet/messages/list_messages.hpp"
#include "fleet/messages/permit.hpp"
#include "fleet/messages/query.hpp"
#include "fleet/messages/status.hpp"
#include "fleet/records/copy_messages.hpp"
#include "packet/knock.hpp"

namespace hover {

// The channel's own: a link to the sender has just come up, so whatever was sent before was not accepted.
struct Hello {
  static constexpr uint8_t type = 0;

  static void fields(auto& /*self*/, auto& /*field*/) {}
};

// ---- The backend set ----

// Asks a node that has a later version than `since` to announce it. The fields are not tagged.
struct NewsRequest {
  static constexpr uint8_t type = 3;

  Version since;
  std::array<uint8_t, sizeof(Version) + 2> padding{};
};

// ---- Polls ----

// How long a node has known of a drain, on its own clock. The longest that anyone has known is a lower bound on the
// drain's age, so a gate that lost its state still closes on time and never early.
struct DrainAge {
  uint64_t drain = 0;
  uint32_t milliseconds = 0;

  static DrainAge since(uint64_t drain, Instant began, Instant now) {
    const int64_t age = drain == 0 ? 0 : (now - began) / 1ms;
    return {drain, static_cast<uint32_t>(std::clamp<int64_t>(age, 0, UINT32_MAX))};
  }

  // Moves `began` back if this is the older socket entry. HealthGossip is discounted by 0.2%, so that two clocks that
  // run at different rates cannot leapfrog each other.
  void backdate(Instant& began, Instant now) const {
    began = std::min(began, now - std::chrono::microseconds(uint64_t{milliseconds} * 998));
  }

  static void fields(auto& self, auto& field) {
    field(1, self.drain);
    field(2, self.milliseconds);
  }
};

struct Poll {
  static constexpr uint8_t type = 5;

  static constexpr Duration longest_round = times::longest_poll_round;

  uint32_t serial = 0;
  Version version;
  uint64_t concerns = 0;  // The counter of the last change to this gate's entry or to the fleet's settings.
  uint16_t members = 0;   // How many backends share the fleet's budget for claims of handshakes.
  DrainAge drain;
  bool wants_claims = false;
  ClaimCursor cursor;
  Sealing sealing;              // The last that this gate told of, in case it has rebooted with an empty disk.
  uint64_t confirmed_life = 0;  // A quorum has vouched for the sender's set since this life of the gate's began.
  uint32_t doors_behind = 0;    // A bit for each door at which it serves far fewer new clients than its pool.
  bool is_overfull = false;     // The sender runs a rebalance, in which the gate should ask for its part.
  uint32_t bound = 0;           // With more connections than this, the gate should pass SYNs on. Zero is no news.
  uint8_t early_pages = 0;      // So many pages of claims may come ahead of the answer.
  std::vector<ReadinessProbe> readiness_probes;

  uint32_t doors_left_behind = 0;  // As in Laggards.
  bool clears = false;             // The sender answers AskResetCheck, which a balancer of 0.6.0 does not.
  bool is_controllers = false;     // The gate's fleet.toml may be older than the sender.
  uint16_t sample_size = 0;        // A controller wants a ClientSample of so many.
  bool reads_numbers = false;      // It reads ClaimPage::changes, which a balancer of 0.6.1 does not.

  static void fields(auto& self, auto& field) {
    field(1, self.serial);
    field(2, self.version);
    field(3, self.concerns);
    field(4, self.members);
    field(5, self.drain);
    field(6, self.wants_claims);
    field(7, self.cursor);
    field(8, self.sealing);
    field.fixed(9, self.confirmed_life);
    field(30, self.is_overfull);
    field(40, self.bound);
    field(20, self.doors_behind);
    field(21, self.doors_left_behind);
    field(22, self.clears);
    field(23, self.is_controllers);
    field(110, self.sample_size);
    field(50, self.early_pages);
    field(120, self.reads_numbers);
    field(60, self.readiness_probes, ReadinessProbe::max_asked);
  }
};

struct GateStatus {
  bool accepting = false;  // It is active and its server listens.
  bool listening = false;
  uint64_t applied = 0;  // The `concerns` that it acts on. A change is in force at the gate once this has reached it.
  DrainAge drain;
  uint32_t connections = 0;
  uint32_t handshakes = 0;
  uint32_t opened = 0;          // Handshakes that this process has seen finish. It wraps.
  uint64_t life = 0;            // Changes when the host restarts or the gate loses its state.
  std::optional<BackendId> id;  // The one that it stamps with.
  // Until a poll has confirmed this life: how long it is known to have lasted.
  std::optional<uint32_t> unconfirmed_ms;
  bool is_counting = false;      // Its process has just started, so `connections` is too low.
  uint32_t rebalanced = 0;       // Connections that this process has closed for rebalances.
  bool is_full = false;          // It is at its cap.
  uint32_t load = 0;             // What its server reports, in thousandths. Zero if it reports none.
  bool is_booked = false;        // It will be at its cap once the handshakes under way have finished.
  std::vector<uint32_t> served;  // Of `opened`, those that the host and the server took up, by door.
  bool relays_replies = false;   // Its replies go through balancers, since they are lost on the direct way.
  bool is_unwatched = false;     // No controller is polling it.
  // If it began to serve under a slow start: how long ago that was.
  std::optional<uint32_t> warming_ms;
  uint64_t exact_load = 0;  // The same as `load`, but as the bits of a double, in the server's own unit.
  // Like `served`, for those that a one-way server may or may not have taken up. Empty if there are none.
  std::vector<uint32_t> maybe_served;
  std::optional<uint32_t> answered;  // SYNs that this process has seen answered, without their copies. It wraps.
  uint32_t doors_that_reply = 0;     // A bit for each at which the server answers most of the connections that last.
  Intake intake;
  uint32_t quic_id_lengths = 0;  // A bit for each length that its servers' connection IDs have.

  [[nodiscard]] double reported_load() const {
    const auto exact = std::bit_cast<double>(exact_load);
    return std::isnormal(exact) && exact > 0 ? exact : load / 1000.0;
  }
  void set_load(double reported) {
    load = reported > 0 ? static_cast<uint32_t>(std::clamp<double>(1000 * reported, 1, UINT32_MAX)) : 0;
    exact_load = std::bit_cast<uint64_t>(reported);
  }

  static void fields(auto& self, auto& field) {
    field(1, self.accepting);
    field(2, self.listening);
    field(3, self.applied);
    field(4, self.drain);
    field(5, self.connections);
    field(6, self.handshakes);
    field(7, self.opened);
    field.fixed(8, self.life);
    field(9, self.id);
    field(12, self.unconfirmed_ms);
    field(30, self.is_counting);
    field(31, self.rebalanced);
    field(40, self.is_full);
    field(41, self.load);
    field(42, self.is_booked);
    field.fixed(20, self.served, 2 * Service::max_ports);
    field(21, self.relays_replies);
    field(22, self.is_unwatched);
    field(23, self.warming_ms);
    field.fixed(25, self.maybe_served, 2 * Service::max_ports);
    field(26, self.doors_that_reply);
    field.fixed(27, self.exact_load);
    field(47, self.answered);
    field(110, self.intake);
    field(160, self.quic_id_lengths);
  }
};

struct PollAnswer {
  static constexpr uint8_t type = 6;

  uint32_t serial = 0;
  Version version;  // Of the set that the gate can serve.
  GateStatus status;
  ClaimPage claims;
  std::optional<Checkup> checkup;  // Without one, the last still holds.
  std::optional<ArrivalCounts> arrivals;
  bool is_early_page = false;            // Then only `claims` counts, and the answer itself follows.
  std::optional<GateFindings> findings;  // In place of claims.

  // How many claims fit in the datagram. An ailment takes the room of three, and so do the status's rare fields.
  // An ailment that names the address called takes five.
  [[nodiscard]] size_t room_for_claims() const {
    const size_t rare = (status.is_counting || status.rebalanced != 0 ? 3 : 0) +
                        (status.is_unwatched || status.warming_ms || status.exact_load != 0 ? 6 : 0);
    const auto room_for = [](const std::vector<uint32_t>& counts) { return counts.empty() ? 0 : counts.size() + 2; };
    const size_t for_served = room_for(status.served) + room_for(status.maybe_served) +
                              (status.doors_that_reply != 0 ? 2 : 0) + (status.answered ? 2 : 0) +
                              (status.intake != Intake{} ? 4 : 0);
    constexpr size_t for_arrivals = path_counters / 4 + 4;
    const auto is_named = [](const Ailment& ailment) { return ailment.door.called != 0; };
    const size_t for_ailments =
        checkup ? 3 * checkup->ailments.size() + 2 * std::ranges::count_if(checkup->ailments, is_named) : 0;
    return ClaimPage::max_claims - (arrivals ? for_arrivals : 0) - rare - for_served - for_ailments;
  }

  static void fields(auto& self, auto& field) {
    field(1, self.serial);
    field(2, self.version);
    field(3, self.status);
    field(4, self.claims);
    field(5, self.checkup);
    field(25, self.arrivals);
    field(50, self.is_early_page);
    field(60, self.findings);
  }
};

// ---- Reaching a quorum of controllers ----

// Each balancer that relays it adds the node that it came from.
struct AskDrain {
  DrainQuestion question;
  std::vector<Ipv4> way_back;
  // When the backend was last added, drained or undrained, by the gate's copies. A store with an earlier date has lost
  // that change, and gives no word.
  Date drain_date;

  static void fields(auto& self, auto& field) {
    field(1, self.question);
    field(2, self.way_back);
    field(3, self.drain_date);
  }
};

// A controller's yes. There is no no: a drain that is called off is a change of the set.
struct DrainStands {
  DrainQuestion question;
  Signature signature{};  // Of word_for(question, shedding).
  std::vector<Ipv4> way_back;
  Shedding shedding;

  static void fields(auto& self, auto& field) {
    field(1, self.question);
    field(2, self.signature);
    field(3, self.way_back);
    field(4, self.shedding);
  }
};

// A balancer looks for the quickest way to a controller that has a quorum.
struct SeekQuorum {
  uint64_t sent_at = 0;  // On its own clock.

  static void fields(auto& self, auto& field) { field(1, self.sent_at); }
};

// The answer of such a controller, or of a balancer that knows a way to one.
struct QuorumPath {
  uint64_t sent_at = 0;
  uint16_t round_trip_ms = 0;  // From the sender on.
  std::vector<Ipv4> beyond;
  // Unless it is zero: no set was newer than this, at most so long before the question came.
  Version newest;
  uint32_t confirmed_ms_ago = 0;

  static void fields(auto& self, auto& field) {
    field(1, self.sent_at);
    field(2, self.round_trip_ms);
    field(3, self.beyond);
    field(4, self.newest);
    field(5, self.confirmed_ms_ago);
  }
};

// These are not parts of a Query, since they must not wait behind a flood's lookups.
struct Quorum {
  static constexpr uint8_t type = 12;

  std::optional<AskDrain> ask_drain;
  std::optional<DrainStands> drain_stands;
  std::optional<SeekQuorum> seek;
  std::optional<QuorumPath> path;

  static void fields(auto& self, auto& field) {
    field(1, self.ask_drain);
    field(2, self.drain_stands);
    field(3, self.seek);
    field(4, self.path);
  }
};

// Each has its `type` on the wire. Relays and queues sort by that, so a number is never reused. 2, 4, 9 to 11
// and 13 to 32 are taken too.
using Message = std::variant<Hello, Status, Quorum, Knock, Poll, PollAnswer, Query, Answers, CopyRequest, CopyPart,
                             NewsRequest, ListUpdates>;

// That part of the message, or null if the message lacks it or is of another type.
template <typename Whole, typename Part>
[[nodiscard]] const Part* part_of(const Message& message, std::optional<Part> Whole::* part) {
  const Whole* whole = std::get_if<Whole>(&message);
  if (whole == nullptr) return nullptr;
  const std::optional<Part>& found = whole->*part;
  return found ? &*found : nullptr;
}

// The poll for `backend`, less what only the asker knows.
[[nodiscard]] inline Poll poll_for(const SignedSet& set, const Backend& backend) {
  return {.version = set.version, .concerns = std::max(backend.changed_at, set.set.settings.changed_at)};
}

// Builds a visitor for std::visit from lambdas.
template <typename... Cases>
struct Match : Cases... {
  using Cases::operator()...;
};
template <typename... Cases>
Match(Cases...) -> Match<Cases...>;

}  // namespace hover
