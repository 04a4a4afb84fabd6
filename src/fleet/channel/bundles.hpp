// Messages from or to endpoints. They travel between nodes, as many in one datagram as fit, so a node with a hundred
// endpoints still has one session with each balancer, and gets one MAC for a round of their polls.
#pragma once

#include <absl/container/btree_map.h>

#include "fleet/base/codec.hpp"
#include "fleet/channel/ways.hpp"

namespace hover {

// In an envelope's type. A bundle's messages are all of the type that the other bits give, so it keeps their lane.
inline constexpr uint8_t bundle_bit = 0x80;

// Comes before each message of a bundle.
struct BundleHeading {
  static constexpr size_t wire_size = 10;

  Ipv4 from;  // Each is an alias, or the address of the envelope's node.
  Ipv4 to;
  uint16_t size = 0;
};

// The bundles that are yet to be sealed.
class Bundles {
 public:
  struct Destination {
    Ipv4 node;
    uint8_t type = 0;
    Way way;

    friend bool operator<(const Destination& left, const Destination& right) {
      return std::tie(left.node, left.type, left.way.relay, left.way.port) <
             std::tie(right.node, right.type, right.way.relay, right.way.port);
    }
  };

  // A message of `room` bytes fits one bundle. `seal(destination, bytes)` takes any that has no room for this one.
  void add(const Destination& destination, Ipv4 from, Ipv4 to, ByteView body, size_t room, auto seal) {
    Bytes& bundle = open_[destination];
    if (!bundle.empty() && bundle.size() + body.size() > room) seal(destination, std::exchange(bundle, {}));
    Writer(bundle).write(BundleHeading{from, to, static_cast<uint16_t>(body.size())});
    bundle.insert(bundle.end(), body.begin(), body.end());
  }

  void seal_all(auto seal) {
    for (const auto& [destination, bundle] : open_) seal(destination, bundle);
    open_.clear();
  }

 private:
  absl::btree_map<Destination, Bytes> open_;
};

// Calls `visit(heading, body)` for each message. Returns false if the bundle is malformed.
[[nodiscard]] bool for_each_bundled(ByteView bundle, auto visit) {
  while (!bundle.empty()) {
    Reader reader(bundle);
    BundleHeading heading;
    reader.read(heading);
    if (!reader.ok() || reader.rest().size() < heading.size) return false;
    visit(heading, reader.rest().first(heading.size));
    bundle = reader.rest().subspan(heading.size);
  }
  return true;
}

}  // namespace hover
