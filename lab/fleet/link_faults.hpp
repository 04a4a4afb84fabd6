#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "lab/fleet/facts.hpp"
#include "lab/fleet/lag_device.hpp"
#include "lab/fleet/shortcuts.hpp"

namespace hover::lab {

// Which of a link's packets are lost.
struct PacketLoss {
  double share = 1;
  int over_bytes = 0;    // Only IP packets longer than this.
  bool by_path = false;  // The share is of paths, which a hash of addresses and ports picks, as in a real fabric.

  [[nodiscard]] LossKind kind() const;
};

// A link that loses what exceeds its rate, beyond a short queue. It gives BFD priority, as routers do.
struct RateLimit {
  std::int64_t packets_per_s = 0;
  bool inbound = false;
};

// Partitions, losses, limits and lags, as nftables rules in the fabric. They may overlap. Every packet of a host
// crosses the fabric of its own machine, so that one alone need hold the rule. Safe to share between threads.
class LinkFaults {
 public:
  using Id = int;

  LinkFaults(FactLog& facts, Shortcuts& shortcuts) : facts_(facts), shortcuts_(shortcuts) {}

  Id cut(const std::vector<Node>& hosts, const std::vector<Node>& from, bool one_way);
  // With no receivers, it applies to all that the hosts send.
  Id lose(const std::vector<Node>& hosts, const std::vector<Node>& receivers, PacketLoss loss);
  // Delays what the controllers send to the hosts.
  Id lag(const std::vector<Node>& hosts, Duration delay);
  // Neither of these two is noted as a fact, so neither excuses a wait.
  Id limit(const std::vector<Node>& hosts, RateLimit limit);
  Id hold(const std::map<Node, Bursts>& stalls);
  void lift(Id id);
  void lift_cuts() { lift_each(false); }
  void lift_lags() { lift_each(true); }

 private:
  // A cut, unless one of the last four says otherwise. `loss` makes it partial.
  struct Fault {
    std::vector<Node> hosts;
    std::vector<Node> peers;
    bool one_way = false;
    std::optional<Duration> delay;
    std::optional<PacketLoss> loss;
    std::optional<RateLimit> limit;
    std::map<Node, Bursts> stalls;
  };

  Id impose(Fault fault);
  void lift_each(bool lags);
  void note(const Fault& fault, bool begins);
  void apply();

  FactLog& facts_;
  Shortcuts& shortcuts_;
  std::mutex mutex_;
  Id next_id_ = 0;
  std::map<Id, Fault> faults_;
  std::unique_ptr<LagDevice>
      lag_device_;  // Made when first needed, since its routing rule slows every packet a little.
};

}  // namespace hover::lab
