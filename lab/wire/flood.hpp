// Floods. A router decides how many fakes go to which balancer, and sends that as an order to the balancer's machine,
// where they are made (floods.hpp). So a fake crosses between machines only on its way to a backend.
#pragma once

#include <vector>

#include "fleet/base/codec.hpp"
#include "lab/check/records.hpp"
#include "lab/scenario/random.hpp"

namespace hover::lab {

// On each machine's operator host, which no fault cuts off.
inline constexpr uint16_t fake_orders_port = 6092;

// For one packet each of `count` new fake flows.
struct FakeOrder {
  static constexpr uint32_t most = 128;

  Micros at = 0;
  uint64_t seed = 0;
  uint32_t balancer = 0;  // 0 if ECMP is empty.
  uint32_t count = 0;
  FloodKind kind = FloodKind::syn;
  int service = 0;
};

// One router's part of a flood, spread evenly over its span and over the members of ECMP.
class Flood {
 public:
  Flood(FloodKind kind, int64_t flows, Micros start, Micros span, Random random, int service = 0)
      : kind_(kind), flows_(flows), start_(start), span_(span), random_(random), service_(service) {}

  // What has fallen due since the last call. It does not run late to make up a shortfall.
  [[nodiscard]] std::vector<FakeOrder> take_due(Micros now, std::span<const uint32_t> members);
  [[nodiscard]] bool is_over() const { return taken_ == flows_; }

 private:
  FloodKind kind_;
  int64_t flows_;
  Micros start_;
  Micros span_;
  Random random_;
  int service_;
  int64_t taken_ = 0;
};

// Fakes that are later than this are left out.
inline constexpr Micros longest_fake_delay = 500 * one_millisecond;

// A packet of a new fake flow. Half are IPv6, and half carry a random timestamp.
[[nodiscard]] Bytes build_flood_packet(FloodKind kind, Random& random, int service = 0);

}  // namespace hover::lab
