#pragma once

#include "gate/adoption.hpp"
#include "gate/opener.hpp"
#include "gate/stamper.hpp"
#include "gate/sweeper.hpp"

namespace hover {

// Stands between the network and the kernel's TCP, and knows by sequence numbers which connections are this host's.
// The safety of the whole fleet rests on two rules here: the kernel is handed a mid-stream packet only for a connection
// that it owns, and its RST leaves only for one.
class Owner {
 public:
  Owner(const Service& service, const FlowKey& key, const GateState& state, LoanTable loans, Host& host,
        uint64_t log_id);

  // Judges a mid-stream packet from a phone. Drop::none lets it in, and Drop::no_owner means that it is not ours.
  [[nodiscard]] Drop admit(const Packet& packet, std::span<uint8_t> bytes, Instant now);

  // Learns from a segment that the kernel sends, and judges whether it may leave.
  [[nodiscard]] Drop release(const Packet& packet, FlowHash hash, std::span<uint8_t> bytes, Instant now);

  // None while the socket has yet to answer a probe. The balancer then holds its packets, and asks again.
  [[nodiscard]] std::optional<LookupAnswer> answer(const Lookup& lookup);

  // Adds packets to `for_kernel`. Returns whether more work is due at once.
  bool tick(Sweeper::Pace pace, Duration elapsed, Instant now, std::vector<Bytes>& for_kernel);
  [[nodiscard]] std::vector<Bytes> take_for_phones();

  void stamp_with(StampChoice stamp);
  void trust(Ipv4 balancer) const { lender_.trust(balancer); }
  [[nodiscard]] Opener& opener() { return opener_; }
  [[nodiscard]] const Opener& opener() const { return opener_; }
  [[nodiscard]] Adoption& adoption() { return adoption_; }
  [[nodiscard]] const ConnectionTable& table() const { return table_; }
  // Sockets that have yet to be adopted count too, or a deploy would take the backend for empty.
  [[nodiscard]] uint32_t connections() const { return std::max(table_.live(), adoption_.unheard()); }
  [[nodiscard]] uint64_t closed_at_deadline() const { return sweeper_.closed_at_deadline(); }

 private:
  [[nodiscard]] Connection* find_fitting(const Lookup& numbers);
  void lend(Connection& connection, FlowHash hash);
  [[nodiscard]] bool outlived_its_socket(const Connection& connection, const Packet& packet);
  void spoil_cookie(const Packet& packet, std::span<uint8_t> bytes);
  [[nodiscard]] Drop release_reset(Connection* connection, const Packet& packet, FlowHash hash, Instant now);
  [[nodiscard]] Connection* note_segment(Connection* connection, const Packet& packet, FlowHash hash, Instant now);
  [[nodiscard]] Connection* note_syn_ack(Connection* known, const Packet& packet, FlowHash hash, ByteView bytes,
                                         Instant now);
  [[nodiscard]] Connection* adopt(Connection* known, const Packet& packet, FlowHash hash, Instant now);
  [[nodiscard]] bool adopt_handshake(Connection* known, const Packet& packet, FlowHash hash, std::span<uint8_t> bytes,
                                     Instant now);
  void stamp(Connection& connection, const Packet& packet, FlowHash hash, std::span<uint8_t> bytes);

  FlowKey key_;
  Host& host_;
  Lender lender_;
  ConnectionTable table_;
  Sweeper sweeper_;
  Opener opener_;
  Adoption adoption_;
  Stamper stamper_;
};

}  // namespace hover
