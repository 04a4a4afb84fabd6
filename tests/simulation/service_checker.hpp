#pragma once

#include "packet/parse.hpp"
#include "simulation/change_checker.hpp"
#include "simulation/history.hpp"

namespace hover::sim {

// Holds the promises about services, pools, caps and blocks, from what the operator asked and was told. Any method may
// throw Violation.
class ServiceChecker {
 public:
  using Shares = std::vector<PoolShare>;

  ServiceChecker(const Timeline& time, const Plan& plan, const Survey& survey, const ChangeChecker& changes);

  // The operator writes these.
  std::array<History<Shares>, service_count> splits;  // Of each service's first port.
  std::array<History<MemberTerms>, max_hosts> terms;
  History<std::optional<Duration>> media_removal;  // Its deadline.
  History<bool> is_blocked;

  // From backends.
  void took_syn(Ipv4 backend, const Flow& flow) const;
  void reached_gate(const Packet& packet) const;
  // `connections` includes the new one.
  void accepted(Ipv4 backend, size_t connections) const;

  // Whether a standing removal of the flow's service may be past its deadline.
  [[nodiscard]] bool may_be_closing(const Flow& flow) const;
  [[nodiscard]] bool may_be_gone(const Flow& flow) const;
  // Whether no balancer that is in touch may drop the flow's packets for a block.
  [[nodiscard]] bool passes(const Flow& flow) const;
  // Whether nodes that are in touch must find a backend for its SYN.
  [[nodiscard]] bool has_room_for(const Flow& flow) const;
  [[nodiscard]] bool has_no_cap(Ipv4 backend) const;

 private:
  [[nodiscard]] bool is_overdue_by(const Flow& flow, Duration more, Duration lag) const;
  // The node knows of every change that was acknowledged before this.
  [[nodiscard]] Instant informed_until(Ipv4 node) const;
  [[nodiscard]] Instant lately() const { return time_.now() - propagation_time; }

  const Timeline& time_;
  const Plan& plan_;
  const Survey& survey_;
  const ChangeChecker& changes_;
};

}  // namespace hover::sim
