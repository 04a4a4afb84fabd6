#pragma once

#include <functional>
#include <map>
#include <set>

#include "packet/tcp/numbers.hpp"
#include "simulation/service_checker.hpp"

namespace hover::sim {

// Names a call, that is one connection of one client. Nothing in the simulation needs a client's window, so every
// segment from a client carries its call's tag in that field. Zero is a segment of no call.
using Tag = uint16_t;

// Holds the first and third promises. It is told what clients and kernels saw and where packets arrived, never what the
// product believes. Any method may throw Violation.
class CallChecker {
 public:
  // Whether a segment's numbers could follow a cookie of one backend's.
  using CookieTest = std::function<bool(const Flow&, const Numbers&)>;

  CallChecker(const Timeline& time, const Plan& plan, const Survey& survey, const ChangeChecker& changes,
              const ServiceChecker& services, Tally& tally)
      : time_(time), plan_(plan), survey_(survey), changes_(changes), services_(services), tally_(tally) {}

  // From clients.
  [[nodiscard]] Tag dialled(const Flow& flow);
  void connected(Tag tag, uint32_t server_isn);
  void progressed(Tag tag) { calls_[tag].calm_tries = 0; }
  // `numbers` are those of the segment that it sends again.
  void timed_out(Tag tag, const Flow& flow, const Numbers& numbers);
  void meddled_with(Tag tag, bool foreign);
  void hung_up(Tag tag) { calls_[tag].over = true; }
  void was_reset(Tag tag);
  void gave_up(Tag tag) { failed(tag, "timed out"); }

  // From backends.
  void answered(Tag tag, Ipv4 backend, uint32_t server_isn);
  void accepted(Tag tag, Ipv4 backend, uint32_t server_isn, bool stamped);
  void reached_gate(const Packet& packet, Ipv4 backend);
  void reached_kernel(const Packet& packet, Ipv4 backend);
  void drew_reset(Tag tag, Ipv4 backend) const;
  void syn_cache_overflowed(Ipv4 backend, CookieTest fits_a_cookie) { overflowed_[backend] = std::move(fits_a_cookie); }
  void socket_ended(Tag tag) { calls_[tag].held = false; }
  void lost_sockets(Ipv4 backend);
  void lost_records(Ipv4 backend);
  void aborted(Tag tag);
  void moved(Tag tag, Duration away_for) { calls_[tag].back_at = time_.now() + away_for; }
  void release(Tag tag) { calls_[tag].released = true; }
  void release_handshakes(Ipv4 backend);
  void crashed(Ipv4 backend);
  // For the calls whose service's removal has got so far.
  void release_for_removals();

  // A socket that is still in its handshake has no tag, so its number names it.
  void closed_on_a_word(Ipv4 backend, uint32_t server_isn);

  // From the operator: a backend's calls, new ones too, are forfeit until it is taken back.
  void give_up(Ipv4 backend);
  void may_lose_id(Ipv4 backend);
  void take_back(Ipv4 backend) { given_up_.at(number_of(backend)) = leaving_.at(number_of(backend)) = false; }

  [[nodiscard]] Ipv4 backend_of(Tag tag) const { return calls_[tag].backend; }
  // Whether the call must not fail. That begins when its client takes a SYN-ACK.
  [[nodiscard]] bool promised(Tag tag) const;
  // Whether its connection is gone, and the fleet has what it takes to prove that.
  [[nodiscard]] bool is_owed_reset(Tag tag) const;
  [[nodiscard]] bool is_awaited(Tag tag) const { return promised(tag) || is_owed_reset(tag); }

 private:
  struct Call {
    Flow flow;
    std::map<uint32_t, Ipv4> answered_by;  // Every SYN-ACK.
    std::map<uint32_t, Ipv4> answers;      // Those that their backends must still honour.
    std::set<uint32_t> forsaken;           // Those of a backend that was given up. Its return may be too late for them.
    std::optional<uint32_t> server_isn;    // Of the SYN-ACK that the client took.
    Ipv4 backend;                          // The one that accepted it.
    Instant accepted_at;
    Instant back_at = Instant::min();  // Its socket is being moved until then.
    bool passed_for_handshake = false;
    int calm_tries = 0;     // Retransmissions in a row that nothing stood in the way of.
    bool released = false;  // A crash, a deadline or the operator has ended the promise.
    bool held = false;      // Its socket is open, on a backend that the fleet has not given up.
    bool crashed = false;
    bool gone = false;      // By an abort or a reboot.
    bool recorded = false;  // Its gate has had time to write it down, and still has that disk.
    bool keeps_id = true;   // Its backend has not been asked to leave the set.
    bool stamped = false;   // By its socket, and no middlebox has meddled.
    bool foreign = false;
    bool over = false;

    [[nodiscard]] bool established() const { return bool{backend}; }
  };

  void release_all(Ipv4 backend);
  void failed(Tag tag, std::string_view how);
  [[nodiscard]] const Call* owned_elsewhere(const Packet& packet, Ipv4 backend) const;
  void end(Call& call);
  [[nodiscard]] bool goes_by_stamp(const Call& call) const;
  [[nodiscard]] bool may_wait_for_a_place(const Call& call) const;
  [[nodiscard]] bool is_calm_for(const Call& call) const;
  [[nodiscard]] bool all_have_lasted(const Streaks& streaks, const std::vector<Ipv4>& nodes) const;

  const Timeline& time_;
  const Plan& plan_;
  const Survey& survey_;
  const ChangeChecker& changes_;
  const ServiceChecker& services_;
  Tally& tally_;
  std::vector<Call> calls_{1};  // By tag.
  std::array<bool, max_hosts> given_up_{};
  std::array<bool, max_hosts> leaving_{};
  Tag last_tag_ = 0;
  std::map<Ipv4, CookieTest> overflowed_;  // Since the backend last booted.
  int gone_unstamped_ = 0;
  int untold_ = 0;
};

}  // namespace hover::sim
