#include "lab/fleet/light_link.hpp"

#include "os/sockets/socket.hpp"
#include "packet/bytes.hpp"

namespace hover::lab {
namespace {

constexpr int first_port = 20'000;
constexpr size_t datagram_bytes = 60'000;
constexpr int queue_bytes = 32 << 20;

uint16_t port_of_end(int end) { return static_cast<uint16_t>(first_port + end); }

}  // namespace

LightLink::LightLink(uint32_t router_address, int end)
    : address_(router_address), socket_(Ipv4{address_}, port_of_end(end)), buffer_(datagram_bytes) {
  set_option(socket_.fd(), SOL_SOCKET, SO_RCVBUFFORCE, queue_bytes);
}

void LightLink::add(int to, ByteView packet) {
  Bytes& packets = unsent_[to];
  if (packets.size() + packet.size() > datagram_bytes) send(to, packets);
  packets.insert(packets.end(), packet.begin(), packet.end());
}

void LightLink::flush() {
  for (auto& [to, packets] : unsent_) {
    if (!packets.empty()) send(to, packets);
  }
}

void LightLink::send(int to, Bytes& packets) {
  const sockaddr_in peer = socket_address(Ipv4{address_}, port_of_end(to));
  checked(
      sendto(socket_.fd(), packets.data(), packets.size(), 0, reinterpret_cast<const sockaddr*>(&peer), sizeof peer),
      "pass on light phones' packets");
  packets.clear();
}

const std::vector<std::span<uint8_t>>& LightLink::receive() {
  received_.clear();
  sockaddr_in peer{};
  socklen_t peer_size = sizeof peer;
  const ssize_t size = recvfrom(socket_.fd(), buffer_.data(), buffer_.size(), MSG_DONTWAIT,
                                reinterpret_cast<sockaddr*>(&peer), &peer_size);
  if (size <= 0) return received_;
  unsent_.try_emplace(ntohs(peer.sin_port) - first_port);
  constexpr size_t least_packet = 20;
  for (auto rest = std::span(buffer_).first(size); rest.size() >= least_packet;) {
    const size_t length = rest[0] >> 4U == 4 ? load16(&rest[2]) : 40 + load16(&rest[4]);
    received_.push_back(rest.first(std::clamp(length, least_packet, rest.size())));
    rest = rest.subspan(received_.back().size());
  }
  return received_;
}

}  // namespace hover::lab
