#include "os/sockets/udp.hpp"

#include <linux/filter.h>
#include <linux/sock_diag.h>

#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "os/sockets/socket.hpp"

namespace hover {
namespace {

// A limit, not an allocation. Each neighbour that does not answer ARP holds up to 208 KiB of it, and a socket at its
// limit sends to nobody. Linux doubles this, which then covers the 1,024 neighbours that it keeps by default.
constexpr int send_allowance_bytes = 128 << 20;

mmsghdr header_for(sockaddr_in& address, iovec& vector) {
  return {.msg_hdr = {.msg_name = &address, .msg_namelen = sizeof address, .msg_iov = &vector, .msg_iovlen = 1}};
}

std::array<uint32_t, SK_MEMINFO_VARS> memory_of(int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  checked(getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size), "measure a socket's queue");
  return memory;
}

void enlarge_buffers(const Fd& socket) {
  // The kernel caps the plain options at net.core.rmem_max and wmem_max: 208 KiB on Debian 12.
  // The forced ones pass the cap, and are refused without CAP_NET_ADMIN.
  const auto enlarge = [&](int capped, int forced, int bytes) {
    set_option(socket.get(), SOL_SOCKET, capped, bytes);
    std::ignore = setsockopt(socket.get(), SOL_SOCKET, forced, &bytes, sizeof bytes);
  };
  enlarge(SO_RCVBUF, SO_RCVBUFFORCE, socket_buffer_bytes);
  enlarge(SO_SNDBUF, SO_SNDBUFFORCE, send_allowance_bytes);
}

}  // namespace

UdpSocket::UdpSocket(Ipv4 address, uint16_t port, Sharing sharing)
    : fd_(checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a UDP socket")) {
  enlarge_buffers(fd_);
  set_option(fd_.get(), SOL_SOCKET, SO_REUSEPORT, sharing == Sharing::between_threads ? 1 : 0);
  set_option(fd_.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  const sockaddr_in local = socket_address(address, port);
  checked(bind(fd(), reinterpret_cast<const sockaddr*>(&local), sizeof local),
          fmt::format("bind UDP {}:{}, which must be free and on this host", address, port));
}

double UdpSocket::queue_share() const {
  const auto memory = memory_of(fd());
  return static_cast<double>(memory[SK_MEMINFO_RMEM_ALLOC]) / memory[SK_MEMINFO_RCVBUF];
}

uint32_t UdpSocket::drops() const { return memory_of(fd())[SK_MEMINFO_DROPS]; }

std::vector<UdpSocket> open_lanes(Ipv4 address, uint16_t port) {
  // Shared sockets would bind beside another process's, and this one does not.
  std::ignore = UdpSocket(address, port);
  std::vector<UdpSocket> lanes;
  while (lanes.size() < lane_count) lanes.emplace_back(address, port, UdpSocket::Sharing::between_threads);

  // lane_of() in classic BPF. A datagram too short for it goes to the first lane.
  constexpr uint32_t type_at = 1;
  constexpr uint32_t to_at = 6;
  const auto choose = [](Lane lane) { return sock_filter BPF_STMT(BPF_RET | BPF_K, static_cast<uint32_t>(lane)); };
  std::vector<sock_filter> steps{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, to_at),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, address.value, 1, 0),
      choose(Lane::relays),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, type_at),
  };
  for (uint32_t type = 0; type <= UINT8_MAX; ++type) {
    if (lane_of(type) == Lane::changes) continue;
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, type, 0, 1));
    steps.push_back(choose(lane_of(type)));
  }
  steps.push_back(choose(Lane::changes));
  set_option(lanes.front().fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
             sock_fprog{static_cast<uint16_t>(steps.size()), steps.data()}, "sort the control port's messages");
  return lanes;
}

ReceiveBatch::ReceiveBatch() {
  for (size_t i = 0; i < batch_size; ++i) {
    vectors_[i] = {buffers_[i].data(), buffers_[i].size()};
    headers_[i] = header_for(sources_[i], vectors_[i]);
    headers_[i].msg_hdr.msg_control = &notes_[i];
  }
}

uint8_t ReceiveBatch::tos(size_t i) const {
  const cmsghdr* note = CMSG_FIRSTHDR(&headers_[i].msg_hdr);
  return note != nullptr && note->cmsg_level == IPPROTO_IP && note->cmsg_type == IP_TOS ? *CMSG_DATA(note) : 0;
}

unsigned ReceiveBatch::device(size_t i) const {
  const cmsghdr* note = CMSG_FIRSTHDR(&headers_[i].msg_hdr);
  if (note == nullptr || note->cmsg_level != IPPROTO_IP || note->cmsg_type != IP_PKTINFO) return 0;
  return load<unsigned>(CMSG_DATA(note) + offsetof(in_pktinfo, ipi_ifindex));
}

size_t ReceiveBatch::receive(const UdpSocket& socket) {
  for (mmsghdr& header : headers_) header.msg_hdr.msg_controllen = sizeof(Note);
  return std::max(0, recvmmsg(socket.fd(), headers_.data(), batch_size, 0, nullptr));
}

SendBatch::SendBatch(int socket) : fd_(socket) {
  for (size_t i = 0; i < batch_size; ++i) headers_[i] = header_for(destinations_[i], vectors_[i]);
}

void SendBatch::add(Ipv4 to, uint16_t port, ByteView bytes) {
  destinations_[size_] = socket_address(to, port);
  vectors_[size_] = {const_cast<uint8_t*>(bytes.data()), bytes.size()};
  if (++size_ == batch_size) flush();
}

void SendBatch::flush() {
  // sendmmsg stops at the first datagram that fails. One unreachable host must not hold up the others.
  for (size_t done = 0; done < size_;) {
    const int sent = sendmmsg(fd_, &headers_[done], size_ - done, 0);
    failures_ += sent > 0 ? 0 : 1;
    done += std::max(sent, 1);
  }
  size_ = 0;
}

void SendBatch::send(std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) add(datagram.to, datagram.port, datagram.bytes);
  flush();
}

}  // namespace hover
