#pragma once

#include "fleet/set/backend_set.hpp"
#include "simulation/survey.hpp"
#include "simulation/verdict.hpp"

namespace hover::sim {

inline constexpr Duration propagation_time = 3s;

// Holds the second and fourth promises, from what the operator asked and was told. Any method may throw Violation.
class ChangeChecker {
 public:
  ChangeChecker(const Timeline& time, const Plan& plan, const Survey& survey)
      : time_(time), survey_(survey), deadline_(plan.drain_deadline) {}

  // From the operator. A removal is a drain too, and an undrain or an add is a return.
  void drain_requested(Ipv4 backend, std::optional<Duration> deadline = {}, Duration spread = {});
  void drain_acknowledged(Ipv4 backend, bool confirmed);
  // By force, or because its removal's deadline has passed.
  void given_up(Ipv4 backend) { drains_.at(number_of(backend)).back().shortest = {}; }
  void return_requested(Ipv4 backend);
  void return_acknowledged(Ipv4 backend);
  void deadline_requested(Duration deadline);
  void deadline_acknowledged() { deadline_ = next_deadline_; }
  void second_port_requested(bool open);
  void second_port_acknowledged(bool open) { (open ? port_opened_ : port_closed_) = time_.now(); }
  void acknowledged(const Version& version) { acknowledged_.push_back({time_.now(), version}); }

  // From a controller, as a request for a rebalance reaches it.
  void rebalance_requested(uint32_t rate);

  // From the store, as it answers a call.
  void quorum_met() { quorum_met_ = time_.now(); }

  // From backends.
  void took_syn(Ipv4 backend, uint16_t port) const;
  // Returns what allowed it, for the tally.
  const char* closed_by_gate(Ipv4 backend);
  // Overdue, for this much longer, with a way to a quorum.
  void held_connections(Ipv4 backend, Duration duration);
  void gate_lost_disk(Ipv4 backend);

  // The counter on what a balancer forwards. It is asked often.
  void forwards_by(Ipv4 balancer, uint32_t counter) const;

  // Whether a quorum can lately have found a drain of this backend standing, and past its deadline.
  [[nodiscard]] bool is_past_deadline(Ipv4 backend) const;
  // Also if only the word for a paced drain is still good when the deadline comes.
  [[nodiscard]] bool may_close_all(Ipv4 backend) const;
  // Whether a drain is in force that is certainly past it.
  [[nodiscard]] bool is_overdue(Ipv4 backend) const;
  [[nodiscard]] bool is_active_since(Ipv4 backend, Instant since) const;
  // Whether every node that is in touch must take SYNs for it.
  [[nodiscard]] bool is_second_port_open() const;

 private:
  static constexpr Instant never = Instant::max();

  struct Drain {
    Instant requested = never;
    Instant acknowledged = never;
    Instant return_requested = never;
    Instant return_acknowledged = never;
    Duration shortest{};  // It keeps the fleet's deadline of the moment that it began, which is not always known.
    Duration longest{};
    Duration spread{};
    Duration overdue_for{};
    bool confirmed = false;  // By the gate, which still has the disk that it had then.
    bool has_own_deadline = false;
  };

  struct Acknowledgement {
    Instant at;
    Version version;
  };

  [[nodiscard]] bool may_have_word(Instant from, Instant until) const;
  [[nodiscard]] bool may_spread(const Drain& drain) const;
  void closed_by_rebalance(Ipv4 backend);
  [[nodiscard]] const Drain* drain_in_force(Ipv4 backend) const;
  [[nodiscard]] bool had_time(Ipv4 node, Instant since, Duration allowed) const;

  const Timeline& time_;
  const Survey& survey_;
  Duration deadline_;
  Duration next_deadline_ = deadline_;  // It differs until the change is acknowledged.
  std::array<std::vector<Drain>, max_hosts> drains_;
  std::vector<Acknowledgement> acknowledged_;
  Instant quorum_met_;
  Instant rebalance_until_ = Instant::min();
  uint32_t rebalance_rate_ = 0;
  std::array<std::vector<Instant>, max_hosts> rebalanced_;  // Each backend's closes of the last second.
  Instant port_opened_ = never;
  Instant port_closed_;
};

}  // namespace hover::sim
