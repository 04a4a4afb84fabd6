#pragma once

#include <deque>

#include "simulation/client.hpp"
#include "simulation/process.hpp"

namespace hover::sim {

// The router, which spreads flows over the balancers that greet it as ready, and the internet behind it.
class Router : public Process {
 public:
  explicit Router(World& shared);

  void rehash() { key_.first = world.dice.next(); }
  // Sends a fake SYN, ACK or RST.
  void forge(uint8_t flags);

  void carry_datagram(const Flow& flow, Bytes packet);

  [[nodiscard]] std::deque<Client>& clients() { return clients_; }
  [[nodiscard]] std::vector<Ipv4> members() const;
  // None if no balancer is ready.
  [[nodiscard]] Ipv4 next_hop(const Flow& flow) const;

 private:
  void begin(Disk /*disk*/) override {}
  void receive(Port port, Ipv4 source, Bytes& bytes) override;
  void cross_internet(uint16_t client_port, const Action& arrive);
  void carry_in(const Segment& segment);
  void spread(const Flow& flow, Bytes packet);

  Channel channel_;
  FlowKey key_;
  uint16_t identification_ = 0;  // The clients share an address, so their fragments must not share one.
  std::map<Ipv4, Instant> ready_until_;
  std::deque<Client> clients_;
};

}  // namespace hover::sim
