// A stand-in for QUIC that has its headers and its order of packets, and no cryptography. The lab and the simulation
// both speak it. Each packet ends with a plain body that says whose it is, so a stray shows wherever it arrives.
#pragma once

#include <optional>

#include "fleet/base/codec.hpp"
#include "packet/udp/quic.hpp"

namespace hover::lab {

struct ModelPacket {
  QuicKind kind = QuicKind::invalid;  // Which stands for plain UDP.
  uint64_t call = 0;
  uint32_t server = 0;  // The one that has answered the call, or zero.
  uint32_t serial = 0;  // A reply repeats it.
  uint16_t id = 0;      // Which of the server's IDs it is sent to. Only the first is ever given out in the clear.

  // What `own` says to it. A server that gets another's packet has none to give.
  [[nodiscard]] std::optional<ModelPacket> reply_from(uint32_t own) const;

  // A datagram's payload. Servers' IDs have 4, 8 or 18 bytes, as quic-go's, aioquic's and ngtcp2's do.
  [[nodiscard]] Bytes write(QuicSender sender) const;
  [[nodiscard]] static std::optional<ModelPacket> read(ByteView payload);
};

class ModelClient {
 public:
  // Half of the calls never echo the handshake's ID, as quic-go does not with Caddy.
  ModelClient(uint64_t call, bool is_quic)
      : next_{.kind = is_quic ? QuicKind::initial : QuicKind::invalid, .call = call} {}

  [[nodiscard]] ModelPacket send() { return ++next_.serial, next_; }
  // Returns false if it is of another call or server.
  bool take(const ModelPacket& reply);

  // A gate can follow a change of address or of ID, but not both at once. So each waits until this holds.
  [[nodiscard]] bool is_settled() const { return is_open() && answered_ > changed_at_; }
  void change_id() { ++next_.id, note_new_address(); }
  void note_new_address() { changed_at_ = next_.serial; }

  [[nodiscard]] bool is_open() const { return next_.server != 0 && next_.kind <= QuicKind::one_rtt; }
  [[nodiscard]] bool is_quic() const { return next_.kind != QuicKind::invalid; }
  [[nodiscard]] uint32_t server() const { return next_.server; }
  [[nodiscard]] uint32_t sent() const { return next_.serial; }
  [[nodiscard]] uint32_t answered() const { return answered_; }

 private:
  ModelPacket next_;
  uint32_t answered_ = 0;
  uint32_t changed_at_ = 0;
};

// A whole IP packet with correct checksums.
[[nodiscard]] Bytes build_udp(const Address& source, uint16_t source_port, const Address& destination,
                              uint16_t destination_port, ByteView payload);

}  // namespace hover::lab
