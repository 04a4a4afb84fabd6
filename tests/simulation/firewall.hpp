#pragma once

#include "simulation/tcp_socket.hpp"

namespace hover::sim {

// A backend's stateful firewall, between the gate's programs and TCP. It picks up no connection in mid-stream. So a
// client's segment passes only if the firewall has seen a handshake on its 5-tuple, and the segment's numbers fit that.
// All that the host sends passes. Entries never expire.
class Firewall {
 public:
  [[nodiscard]] bool admits(const Packet& packet) {
    Entry& entry = entries_[packet.inbound_flow()];
    if (packet.opens()) {
      entry.syn = packet.seq;  // The last connection stays until the host answers this.
      return true;
    }
    if (!entry.sent || !entry.sent->fit(packet)) return false;
    advance(entry.sent->by_client, packet);
    return true;
  }

  void note_reply(const Packet& packet) {
    Entry& entry = entries_[packet.outbound_flow()];
    if (packet.has(tcp::syn)) {
      if (entry.syn == packet.ack - 1) entry.sent = {packet.ack, packet.seq + 1};
    } else if (entry.sent && !packet.has(tcp::rst)) {
      advance(entry.sent->by_host, packet);
    }
  }

 private:
  // How far each end has been seen to send.
  struct Ends {
    uint32_t by_client;
    uint32_t by_host;

    [[nodiscard]] bool fit(const Packet& packet) const {
      constexpr uint32_t window = TcpSocket::receive_window;
      return between(by_client - window, packet.seq, by_client + window) &&
             (!packet.has(tcp::ack) || between(by_host - window, packet.ack, by_host));
    }
  };

  struct Entry {
    std::optional<uint32_t> syn;
    std::optional<Ends> sent;
  };

  static void advance(uint32_t& end, const Packet& packet) {
    if (after(packet.end_seq(), end)) end = packet.end_seq();
  }

  std::map<Flow, Entry, FlowOrder> entries_;
};

}  // namespace hover::sim
