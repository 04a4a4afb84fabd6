#pragma once

#include <absl/container/flat_hash_map.h>

#include "fleet/base/time.hpp"
#include "fleet/messages/checkup.hpp"

namespace hover {

// Tells a zone that is dead from one that is only cut off, by where the clients' packets arrive
// (journal/resets/dead-or-cut-off.md).
//
// When balancers die, the routers move their share of the packets to the others. When they are only cut off from the
// rest of the fleet, they keep it. So the gates that answer send keepalives to some of their own clients. No more of
// those can get through than the reporting balancers' former share, unless the packets have moved.
class ArrivalCheck {
 public:
  enum class Verdict : uint8_t { pending, too_few_clients, here, elsewhere };

  // For each of so many gates.
  [[nodiscard]] static uint16_t sample_size(size_t gates);
  // With a larger share, the packets that are missing could not be told from clients that have vanished.
  static constexpr double largest_telling_share = 0.85;

  void hear(Ipv4 gate, ClientSample sample, Instant now) { samples_[gate] = {sample, now}; }
  // `share` is that of the reporting balancers, among those that ran before the silence.
  [[nodiscard]] Verdict judge(double share, Instant now);

 private:
  absl::flat_hash_map<Ipv4, std::pair<ClientSample, Instant>> samples_;
};

}  // namespace hover
