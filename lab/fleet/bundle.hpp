// Bundles: whole IPv4 packets end to end in one datagram, by which routers and the tunnel between machines hand each
// other their packets. That spares each packet a socket, a route and the tunnel's device. It also passes by the rules
// of this machine's partitions, which is right: a router's peers on other machines are cut off there.
#pragma once

#include "os/sockets/udp.hpp"

namespace hover::lab {

// On each router's address, and for the tunnel on fabric_address. Read it with a ReceiveBatch.
inline constexpr uint16_t bundle_port = 6091;

// Calls `visit(ByteView)` for each packet.
template <typename Visit>
void for_each_packet(ByteView bundle, Visit visit) {
  constexpr size_t least_size = 20;
  while (bundle.size() >= least_size) {
    const size_t size = load16(&bundle[2]);
    if (size < least_size || size > bundle.size()) return;
    visit(bundle.first(size));
    bundle = bundle.subspan(size);
  }
}

// For one thread. Make it in the fabric.
class BundleSender {
 public:
  explicit BundleSender(Ipv4 to) : to_(to) {}

  // Copies one packet, which may come in two parts.
  void add(ByteView start, ByteView rest = {}) {
    if (waiting_.size() + start.size() + rest.size() > PacketBuffers::capacity) flush();
    waiting_.insert(waiting_.end(), start.begin(), start.end());
    waiting_.insert(waiting_.end(), rest.begin(), rest.end());
  }

  // Never blocks. A bundle that finds no room counts among the drops of the socket that it was for.
  void flush() {
    if (waiting_.empty()) return;
    batch_.add(to_, bundle_port, waiting_);
    batch_.flush();
    waiting_.clear();
  }

 private:
  Ipv4 to_;
  UdpSocket socket_{Ipv4{}, 0};
  SendBatch batch_{socket_};
  Bytes waiting_;
};

}  // namespace hover::lab
