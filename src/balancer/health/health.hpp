#pragma once

#include <map>

#include "balancer/floods/budget.hpp"
#include "balancer/health/stalls.hpp"
#include "balancer/placement/directory.hpp"
#include "balancer/placement/former_choices.hpp"
#include "fleet/messages/messages.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// What a balancer knows of whether one backend would serve a client. Poller keeps it.
struct Condition {
  enum class Contact : uint8_t {
    answers,       // By the way that clients' packets take.
    control_only,  // Its data port is out of reach.
    silent,
  };

  Contact contact = Contact::answers;
  bool doubted = false;  // Peers have given it up.
  bool heard = false;
  bool accepting = false;
  bool listening = true;
  bool unconfirmed = false;  // No quorum has confirmed its entry since it booted, so its disk may be an old one.
  bool is_booked = false;    // It has no place left under its cap.
  bool is_near_cap = false;  // A burst could fill it before the next poll.
  std::vector<Ailment> ailments;

  // What is wrong, for people. Empty if nothing is known to be.
  [[nodiscard]] std::string complaint() const;
  friend bool operator==(const Condition&, const Condition&) = default;
};

// Steers SYNs, for each pool, port and family by itself, and tells of each change in a backend's health.
//
// Each change moves SYNs, which is work for the whole fleet. So a silence that an overload explains is believed only
// once it has lasted, and a backend that keeps stalling gets no SYNs while at least half of its pool is steady.
class HealthBoard {
 public:
  HealthBoard(Tables& tables, const Directory& directory, FormerChoices& former)
      : tables_(tables), directory_(directory), former_(former) {}

  [[nodiscard]] const Condition& of(BackendId id) const { return conditions_[index_of(id)]; }
  [[nodiscard]] const Directory& directory() const { return directory_; }
  void set(const Backend& backend, Condition condition);
  // Too many packets are lost on every way to the gate, so it is to get no SYNs while others can take them.
  void set_shunned(BackendId id, bool is_shunned);
  // For each answer that came by the way of clients' packets, before set(). So many polls have been sent since its own.
  void note_lag(BackendId id, uint32_t polls_behind);
  // Whether this balancer's own link may be losing polls.
  void set_lossy(bool is_lossy) { is_lossy_ = is_lossy; }
  void forget(BackendId id);
  [[nodiscard]] size_t unsteady() const;

  // Call once the directory has followed the set.
  void follow(SharedSet set);
  void tick(Duration elapsed);

  // Every gate has had its chance to answer. Until then, that none is well only means that none has been heard.
  void note_informed();

  // Whether no quorum has lately vouched for this balancer's set, so that it may lack a drain.
  void set_out_of_touch(bool is_out) { stale_ = (std::exchange(is_out_of_touch_, is_out) != is_out && set_) || stale_; }

  // Up to `most` gates that answer on their control port only.
  [[nodiscard]] std::vector<Ipv4> out_of_reach(size_t most) const;

  // Lines for the log. Changes beyond a budget are only counted.
  [[nodiscard]] std::vector<std::string> take_news() { return std::exchange(news_, {}); }

 private:
  struct Best;

  // Kept only for a gate whose answers have lately been late or missing.
  struct Trouble {
    Stalls stalls;
    Instant excused_until = Instant::min();
    bool is_unsteady = false;
  };

  [[nodiscard]] const Condition& believed(BackendId id) const { return believed_[index_of(id)]; }
  [[nodiscard]] bool is_unsteady(BackendId id) const;
  void believe(const Backend& backend);
  void review_troubles();
  void tell(std::string line);
  [[nodiscard]] bool is_mostly_confirmed(std::span<const Backend> backends) const;
  void leave_out_unconfirmed(Best& best) const;
  [[nodiscard]] Best best_at(Door door, std::span<const Backend> pool) const;
  void publish();
  void publish_limits(const Directory::Pool& pool, std::span<const uint32_t> doors_open);

  Tables& tables_;
  const Directory& directory_;
  FormerChoices& former_;
  SharedSet set_;
  std::vector<Condition> conditions_{max_backends};
  std::vector<Condition> believed_{max_backends};  // The same, but for silences that are excused.
  std::map<BackendId, Trouble> troubles_;
  Instant now_;  // The sum of the ticks.
  std::vector<bool> shunned_ = std::vector<bool>(max_backends);
  std::vector<std::string> news_;
  Budget news_budget_{10, 100};
  uint64_t untold_ = 0;
  bool stale_ = false;
  bool is_lossy_ = false;
  bool is_informed_ = false;
  bool is_fleet_confirmed_ = true;
  bool is_out_of_touch_ = true;
};

}  // namespace hover
