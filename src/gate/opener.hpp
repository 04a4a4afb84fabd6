#pragma once

#include <deque>

#include "gate/handshakes.hpp"
#include "gate/offer.hpp"
#include "gate/sweeper.hpp"

namespace hover {

// Sees a connection from its SYN until the kernel has taken its ACK.
//
// A phone that has had a SYN-ACK believes that it is connected. Linux forgets the handshake after 63 s, or 7 s in a
// flood, and would then reset the phone. The gate's record lasts longer, and holds all that it takes to begin again,
// if this gate saw the SYN and the kernel is not too old.
class Opener {
 public:
  Opener(const Service& service, ConnectionTable& table, Sweeper& sweeper, Host& host);

  void note_syn(const Packet& syn, FlowHash hash, ByteView bytes);

  // Whether the kernel's `segment` must go no further, because it would upset this record's handshake.
  [[nodiscard]] bool intercept(Connection& known, const Packet& segment, Instant now);

  // Whether the kernel's `segment` belongs to this record's handshake, which it brings up to date if so.
  [[nodiscard]] bool note_repeat(Connection& known, const Packet& segment, FlowHash hash, ByteView bytes);

  // Records a new handshake, by the kernel's `segment`. Null if there is no room for it.
  [[nodiscard]] Connection* begin(Connection record, const Packet& segment, FlowHash hash, ByteView bytes);

  // A record holds the numbers of two SYN-ACKs. If `ack` answers one before those, this puts its number back.
  void recall_syn_ack(Connection& connection, uint32_t ack) const;

  // Judges a phone's packet, other than a RST, that fits a connection in its handshake. It may change `bytes`.
  [[nodiscard]] Drop finish(Connection& connection, const Packet& packet, std::span<uint8_t> bytes, Instant now);

  // Adds packets to `for_kernel`. Returns whether more work is due at once.
  bool tick(bool closing, Duration elapsed, Instant now, std::vector<Bytes>& for_kernel);

  // Whether a handshake may have begun that has no record yet, since that is made from the SYN-ACK.
  [[nodiscard]] bool expects_syn_ack() const { return syn_ack_time_left_ > Duration{}; }

  void set_fleet_size(uint32_t backends) { handshakes_.set_fleet_size(backends); }
  [[nodiscard]] Stragglers& stragglers() { return stragglers_; }
  [[nodiscard]] uint32_t opened() const { return opened_; }
  [[nodiscard]] uint64_t revived() const { return revived_; }

 private:
  // The time that a handshake's phone gets to show itself, when another SYN has come from its 5-tuple.
  struct Challenge {
    Instant ends;
    ConnectionRef ref;
  };

  void note_offer(Connection& connection, const Packet& segment, FlowHash hash, ByteView bytes) const;
  void take_earlier_syn_ack(Connection& connection, const Packet& packet, Instant now);
  [[nodiscard]] bool revive(const Connection& connection, const Packet& ack, SocketState& socket);
  [[nodiscard]] Drop hand_over(Connection& connection, const Packet& packet, std::span<uint8_t> bytes, Instant now);
  void dismiss_socket(const Flow& flow, uint32_t received_next);
  void accept(Connection& connection, const Packet& packet, Instant now);

  const Service& service_;
  ConnectionTable& table_;
  Sweeper& sweeper_;
  Host& host_;
  Stragglers stragglers_;
  Handshakes handshakes_;
  bool revives_ = host_.numbers_follow_time_wait();
  RecentOffers syns_{65'536};              // For the moment until each one's SYN-ACK leaves.
  RecentOffers earlier_syn_acks_{16'384};  // Of handshakes that have had another since.
  std::deque<Challenge> challenges_;
  Duration syn_ack_time_left_;
  uint32_t opened_ = 0;
  uint64_t revived_ = 0;
};

}  // namespace hover
