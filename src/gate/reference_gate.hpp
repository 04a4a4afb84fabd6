#pragma once

#include <absl/container/btree_map.h>

#include "fleet/channel/channel.hpp"

namespace hover {

// What balancers tell a gate of themselves. From that the gate tells one that cannot hear its peers how many of them
// deliver more, as a controller does, and answers one whose control port is shut at its data port.
class ReferenceGate {
 public:
  explicit ReferenceGate(Channel& channel) : channel_(channel) {
    channel.set_path_finder([this](Ipv4 node) { return KnownPath{.carries_packets = deaf_until_.contains(node)}; });
  }
  ReferenceGate(const ReferenceGate&) = delete;
  ReferenceGate& operator=(const ReferenceGate&) = delete;

  void hear(const Received& message, const Status& status, Instant now) {
    if (status.is_deaf) deaf_until_[message.from] = now + lifetime;
    if (status.fitness) balancers_[message.from] = {*status.fitness, now + lifetime};
    if (!status.losses) return;
    Betters betters;
    for (const auto& [balancer, heard] : balancers_) {
      if (balancer != message.from && now < heard.good_until && heard.fitness.is_ready)
        betters.consider(&heard.fitness, *status.losses);
    }
    channel_.reply(message, Status{.better_balancers = betters.all, .better_with_room = betters.with_room});
  }

  void tick(Instant now) {
    absl::erase_if(deaf_until_, [&](const auto& entry) { return now >= entry.second; });
    absl::erase_if(balancers_, [&](const auto& entry) { return now >= entry.second.good_until; });
  }

 private:
  static constexpr Duration lifetime = 2s;

  struct Heard {
    Fitness fitness;
    Instant good_until;
  };

  Channel& channel_;
  absl::btree_map<Ipv4, Heard> balancers_;
  absl::btree_map<Ipv4, Instant> deaf_until_;
};

}  // namespace hover
