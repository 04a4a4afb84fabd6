#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "gate/host.hpp"
#include "gate/resets/reset_checks.hpp"
#include "gate/resets/reset_plan.hpp"

namespace hover {

// Resets the clients on one list of a boot that is over, at the pace that the balancers give.
// A client that has not spoken is reset only once a balancer has found that no live gate has its 5-tuple.
class Resetter {
 public:
  // What all of one gate's resetters share.
  struct Means {
    GateView gate;
    Host& host;
    Channel& channel;
    Ipv4 balancer;  // The last that polled this gate, and its relay if it had one.
    Ipv4 via;
    uint64_t told = 0;
  };

  // `secret` is as for PermitSeeker.
  Resetter(Means& means, const ConnectionList& terms, HeldLines& lines, uint64_t secret, Instant now);

  // A segment that no live gate owns. Its client is reset if it fits a line. If it is `tracked`, every member has
  // denied it, and a line's 5-tuple, the boot's stamp or a balancer's entry is enough. So those that the backend
  // accepted in its last moments are reset too.
  void take(const Orphan& orphan, FlowHash hash);
  void take(const ResetCheck& answer) { checks_.take(answer); }
  void take(const ResetPace& pace, Instant now);

  // Call it at each tick. The balancers learn where to send the clients' segments, and how many are left.
  void announce(const absl::btree_set<Ipv4>& balancers, bool has_permit, Instant now);
  // Call it at each tick while there is a permit. It stops soon after `most` clients, and returns how many it reset.
  size_t work(size_t most, Instant permitted_until, Duration elapsed, Instant now);

  [[nodiscard]] bool lists(const Flow& flow) const;
  [[nodiscard]] uint32_t never_told() const { return plan_.is_repeating() ? 0 : plan_.untold(); }
  [[nodiscard]] bool is_done() const { return plan_.is_done() && speakers_.empty() && checks_.is_empty(); }
  [[nodiscard]] Instant began_at() const { return began_at_; }

 private:
  struct Reset {
    Flow flow;
    uint32_t number = 0;
    std::optional<uint32_t> second_number;
  };

  [[nodiscard]] std::optional<uint32_t> line_for(const Flow& flow, FlowHash hash) const;
  [[nodiscard]] double per_second(Instant now) const;
  void index();
  void choose_lines(Duration elapsed, Instant now);
  void send(std::span<const Reset> resets, Instant permitted_until);

  Means& means_;
  HeldLines& lines_;
  ResetPlan plan_;
  ResetChecks checks_;
  DeathNotice notice_;  // As all the balancers last had it.
  Instant began_at_;
  absl::flat_hash_map<uint64_t, uint32_t> line_by_hash_;
  size_t indexed_ = 0;  // So many lines are in that.
  std::deque<Reset> speakers_;
  std::optional<uint32_t> pace_;
  std::optional<Instant> paced_at_;
  double allowance_ = 0;
  Instant announced_at_ = Instant::min();
  Instant ask_pace_at_ = Instant::min();
};

}  // namespace hover
