#include "daemon/balancer/engines/reply_sender.hpp"

#include <cstring>

#include "os/sockets/socket.hpp"
#include "packet/gate/tcp/examination.hpp"

namespace hover {
namespace {

bool send_raw(const Fd& socket, ByteView packet, const auto& toward) {
  return sendto(socket.get(), packet.data(), packet.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&toward),
                sizeof toward) >= 0;
}

}  // namespace

ReplySender::ReplySender(Ipv4 address, std::vector<Ipv4> routers) : routers_(std::move(routers)), socket_(address, 0) {
  if (!routers_.empty()) return;
  ipv4_ = Fd(socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_RAW));
  ipv6_ = Fd(socket(AF_INET6, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_RAW));
}

void ReplySender::add(const Arrival& reply, ByteView bytes) {
  if (!routers_.empty()) return batch_.add(routers_[scale(reply.hash.low(), routers_.size())], data_port, bytes);
  const Address toward = routed_as(reply.packet);
  sockaddr_in6 ipv6{.sin6_family = AF_INET6};
  std::memcpy(&ipv6.sin6_addr, &toward, sizeof toward);
  const bool sent = toward.is_ipv4() ? send_raw(ipv4_, bytes, socket_address({load32(toward.data())}, 0))
                                     : send_raw(ipv6_, bytes, ipv6);
  if (!sent) ++refused_;
}

void ReplySender::send_probes(const std::vector<Bytes>& probes) {
  for (const Bytes& bytes : probes) {
    Arrival probe;
    if (parse(bytes.data(), bytes.data() + bytes.size(), probe.packet) != Drop::none) continue;
    probe.hash = {remix(probe.packet.source_port)};
    add(probe, bytes);
  }
  flush();
}

uint64_t ReplySender::flush() {
  batch_.flush();
  return batch_.take_failures() + std::exchange(refused_, 0);
}

}  // namespace hover
