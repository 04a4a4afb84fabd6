#pragma once

#include "fleet/backend_set.hpp"
#include "simulation/survey.hpp"
#include "simulation/verdict.hpp"

namespace hover::sim {

// Holds the second and fourth promises, from what the operator asked and was told. Any method may throw Violation.
class ChangeChecker {
 public:
  ChangeChecker(const Timeline& time, const Plan& plan, const Survey& survey)
      : time_(time), deadline_(plan.drain_deadline), survey_(survey) {}

  // From the operator. A removal is a drain too, and an undrain or an add is a return.
  void drain_requested(Ipv4 backend);
  void drain_acknowledged(Ipv4 backend, bool confirmed);
  void return_requested(Ipv4 backend);
  void return_acknowledged(Ipv4 backend);
  void acknowledged(const Version& version) { acknowledged_.push_back({time_.now(), version}); }

  // From backends.
  void took_syn(Ipv4 backend) const;
  void closed_by_gate(Ipv4 backend) const;
  void holds_connections(Ipv4 backend) const;
  void gate_lost_disk(Ipv4 backend);

  // The counter on what a balancer forwards. It is asked often.
  void forwards_by(Ipv4 balancer, uint32_t counter) const;

  [[nodiscard]] bool is_past_deadline(Ipv4 backend) const;

 private:
  static constexpr Instant never = Instant::max();

  struct Drain {
    Instant requested = never;
    Instant acknowledged = never;
    Instant return_requested = never;
    Instant return_acknowledged = never;
    bool confirmed = false;  // By the gate, which still has the disk that it had then.
  };

  struct Acknowledgement {
    Instant at;
    Version version;
  };

  [[nodiscard]] const Drain* drain_in_force(Ipv4 backend) const;
  [[nodiscard]] bool had_time(Ipv4 node, Instant since, Duration allowed) const;

  const Timeline& time_;
  Duration deadline_;
  const Survey& survey_;
  std::array<std::vector<Drain>, max_hosts> drains_;
  std::vector<Acknowledgement> acknowledged_;
};

}  // namespace hover::sim
