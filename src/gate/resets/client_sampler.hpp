#pragma once

#include "fleet/messages/checkup.hpp"
#include "gate/host.hpp"

namespace hover {

// Sends keepalives to some of this backend's clients, and counts those from which a packet then arrives. While part of
// the fleet is silent, that shows a controller whether the routers still send clients' packets there.
class ClientSampler {
 public:
  ClientSampler(const GateView& gate, Host& host) : gate_(gate), host_(host) {}

  // All the controllers share one sample.
  [[nodiscard]] bool may_begin(Instant now) const;
  void begin(std::span<const Flow> flows, Instant now);
  // The latest, unless it is old.
  [[nodiscard]] std::optional<ClientSample> result(Instant now);

 private:
  GateView gate_;
  Host& host_;
  std::vector<SocketName> asked_;
  std::vector<SocketView> before_;
  std::optional<Instant> waiting_since_;
  Instant sampled_at_ = Instant::min();
  ClientSample sample_;
};

}  // namespace hover
