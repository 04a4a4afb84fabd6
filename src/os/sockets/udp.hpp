// UDP in batches.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>

#include "fleet/channel/channel.hpp"
#include "os/fd.hpp"

namespace hover {

inline constexpr size_t batch_size = 64;
inline constexpr int socket_buffer_bytes = 4 << 20;

// Room for one batch of packets, each with space before it for a label.
class PacketBuffers {
 public:
  static constexpr size_t headroom = 16;
  static constexpr size_t capacity = 9'300;  // A jumbo frame and a label.

  [[nodiscard]] std::span<uint8_t> operator[](size_t i) { return std::span((*slots_)[i]).subspan(headroom); }

 private:
  using Slots = std::array<std::array<uint8_t, headroom + capacity>, batch_size>;

  std::unique_ptr<Slots> slots_ = std::make_unique_for_overwrite<Slots>();
};

// A bound socket. The kernel fragments what does not fit the network, so that no full-size packet is lost.
class UdpSocket {
 public:
  enum class Sharing : uint8_t { alone, between_threads };

  // Port 0 picks a free one. Shared sockets split the traffic by its source address and port.
  UdpSocket(Ipv4 address, uint16_t port, Sharing sharing = Sharing::alone);

  [[nodiscard]] int fd() const { return fd_.get(); }

  // How full the receive queue is, from 0 to 1.
  [[nodiscard]] double queue_share() const;

  // How many datagrams the kernel has dropped instead of queueing them. It wraps.
  [[nodiscard]] uint32_t drops() const;

 private:
  Fd fd_;
};

// Binds a control port as one socket for each Lane, in that order. The kernel sorts what comes, so senders need not
// know, and a lane that overflows costs the others nothing.
[[nodiscard]] std::vector<UdpSocket> open_lanes(Ipv4 address, uint16_t port);

// Datagrams read by one system call. They stay valid, and may be changed, until the next read.
class ReceiveBatch {
 public:
  ReceiveBatch();
  ReceiveBatch(const ReceiveBatch&) = delete;
  ReceiveBatch& operator=(const ReceiveBatch&) = delete;

  // Does not block. Returns how many there are.
  size_t receive(const UdpSocket& socket);

  [[nodiscard]] std::span<uint8_t> bytes(size_t i) { return buffers_[i].first(headers_[i].msg_len); }
  [[nodiscard]] Ipv4 source(size_t i) const { return {ntohl(sources_[i].sin_addr.s_addr)}; }

  // The IP header's type of service. Zero unless the socket has IP_RECVTOS.
  [[nodiscard]] uint8_t tos(size_t i) const;

  // The index of the device that it came in by. Zero unless the socket has IP_PKTINFO, and not IP_RECVTOS.
  [[nodiscard]] unsigned device(size_t i) const;

 private:
  struct alignas(cmsghdr) Note {
    std::array<uint8_t, CMSG_SPACE(sizeof(in_pktinfo))> bytes;
  };

  std::array<Note, batch_size> notes_{};
  PacketBuffers buffers_;
  std::array<sockaddr_in, batch_size> sources_{};
  std::array<iovec, batch_size> vectors_{};
  std::array<mmsghdr, batch_size> headers_{};
};

// Datagrams to be sent by one system call. The bytes are borrowed until flush(). Never blocks.
class SendBatch {
 public:
  explicit SendBatch(int socket);
  explicit SendBatch(const UdpSocket& socket) : SendBatch(socket.fd()) {}
  SendBatch(const SendBatch&) = delete;
  SendBatch& operator=(const SendBatch&) = delete;

  void add(Ipv4 to, uint16_t port, ByteView bytes);
  void flush();

  // Sends a channel's datagrams.
  void send(std::span<const Datagram> datagrams);

  // How many the kernel has refused since the last call.
  [[nodiscard]] uint64_t take_failures() { return std::exchange(failures_, 0); }

 private:
  int fd_;
  size_t size_ = 0;
  uint64_t failures_ = 0;
  std::array<sockaddr_in, batch_size> destinations_{};
  std::array<iovec, batch_size> vectors_{};
  std::array<mmsghdr, batch_size> headers_{};
};

}  // namespace hover
