#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "balancer/peers.hpp"
#include "fleet/channel/channel.hpp"

namespace hover {

// A balancer's way to the control plane: which controllers there are, and the quickest path to one that has a quorum.
// It relays gates' questions about their drains along that path, and the signed answers back.
//
// It probes the controllers twice a second and, only while none answers promptly, its peers too. Each peer answers with
// its own path, so a chain of balancers finds its way round any partition that leaves one.
class Uplink {
 public:
  Uplink(Ipv4 self, const std::vector<Ipv4>& controllers, Channel& channel, const Peers& peers);

  // Give it every message. It ignores those that are not its own.
  void handle(const Received& message, Instant now);
  // While `hurried` it probes the controllers ten times a second.
  void tick(Instant now, bool hurried = false);

  // When a path's `newest` was the newest, or earlier, on this balancer's clock. A time that has yet to come is
  // another boot's, and says nothing.
  [[nodiscard]] static Instant time_of(const QuorumPath& path, Instant now) {
    if (std::cmp_greater(path.sent_at, now.time_since_epoch() / 1ms)) return Instant::min();
    return Instant(std::chrono::milliseconds(path.sent_at)) - path.confirmed_ms_ago * 1ms;
  }

  // The last time, on this balancer's clock, at which a quorum knew of no set newer than `held`.
  [[nodiscard]] Instant vouched_at(const Version& held) const { return newest_ <= held ? newest_at_ : Instant::min(); }

  // The configured ones, and any other that has greeted this balancer.
  [[nodiscard]] std::vector<Ipv4> controllers() const;

 private:
  struct Path {
    std::vector<Ipv4> nodes;  // From the next hop to the controller.
    Duration round_trip{};
    Instant good_until;
  };

  void probe_controllers(Instant now);
  [[nodiscard]] QuorumPath offer_for(const SeekQuorum& probe, const Path& path, Instant now) const;
  void note_newest(const QuorumPath& offer, Instant now);
  void learn(Ipv4 neighbour, const QuorumPath& offer, Instant now);
  void relay(Ipv4 from, AskDrain ask, Instant now);
  void relay(DrainStands word);
  [[nodiscard]] const Path* best_path(Instant now) const;

  Ipv4 self_;
  Channel& channel_;
  const Peers& peers_;
  std::map<Ipv4, Instant> controllers_;          // When each is forgotten.
  std::map<Ipv4, Path> paths_;                   // By next hop.
  absl::flat_hash_map<Ipv4, uint32_t> relayed_;  // For each gate, since the last probe.
  Version newest_;
  Instant newest_at_ = Instant::min();
  Instant probe_at_;
  Instant hurry_at_;
};

}  // namespace hover
