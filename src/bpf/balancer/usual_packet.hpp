// The layouts that nearly every packet has. This accepts only what decide_packet() does, and keeps so little of it that
// BPF's ten registers suffice. It never says why not: any other packet is parsed in full.
#pragma once

#include "packet/balancer/tables.hpp"

namespace hover {

// A whole SYN, ACK or RST for a service, with no IP options or extension headers. Unless it is a SYN, it has a
// timestamp in the usual place or no room for one.
struct UsualPacket {
  const uint8_t* tcp = nullptr;
  uint64_t length = 0;
  FlowWords flow;
  uint32_t called = 0;  // As in Flow.
  uint32_t timestamp_echo = 0;

  [[nodiscard]] HOVER_INLINE bool read(const Tables& tables, const uint8_t* ip, const uint8_t* end) {
    const Service& service = tables.service;
    if (ip + 40 > end || !(ip[0] == 0x45 ? read_ipv4(service, ip) : read_ipv6(service, ip, end))) return false;
    if (length > static_cast<uint64_t>(end - ip)) return false;
    if (called != 0 || service_port() != service.ports[0] || service_port() == 0) [[unlikely]] {
      if (!is_served(tables)) return false;
    }
    if (tcp[12] < 0x50 || (tcp[12] >> 4) * 4U + tcp_at() > length) return false;
    if (opens()) [[unlikely]]
      return (tcp[13] & (tcp::ack | tcp::rst | tcp::fin)) == 0;
    if ((tcp[13] & (tcp::ack | tcp::rst)) == 0) return false;
    if (tcp[12] < 0x80) [[unlikely]]
      return true;
    if (tcp + 32 > end || load32(tcp + 20) != detail::usual_timestamp_head) return false;
    timestamp_echo = load32(tcp + 28);
    return true;
  }

  [[nodiscard]] HOVER_INLINE uint32_t tcp_at() const { return flow.is_ipv4() ? 20 : 40; }
  [[nodiscard]] HOVER_INLINE uint16_t service_port() const { return load16(tcp + 2); }
  [[nodiscard]] HOVER_INLINE Numbers numbers() const {
    return {(tcp[13] & tcp::ack) != 0 ? Proof::seq_and_ack : Proof::seq, load32(tcp + 4), load32(tcp + 8)};
  }
  [[nodiscard]] HOVER_INLINE bool opens() const { return (tcp[13] & tcp::syn) != 0; }

 private:
  [[nodiscard]] HOVER_INLINE bool is_served(const Tables& tables) const {
    if (service_port() == 0) return false;
    uint32_t name = called;
    if (name == 0) {
      if (tables.service.has_port(service_port())) return true;
      name = called_name(flow.is_ipv4() ? tables.service.ipv4 : tables.service.ipv6);
    }
    return tables.doors.find(DoorTable::key_of(name, !flow.is_ipv4(), service_port())) != DoorTable::absent;
  }

  HOVER_INLINE bool read_ipv4(const Service& service, const uint8_t* ip) {
    constexpr uint32_t fragment_and_protocol = 0x3fff'00ff;
    if ((load32(ip + 6) & fragment_and_protocol) != protocol::tcp) return false;
    if (const Address to = Address::from_ipv4(ip + 16); to.tail != service.ipv4.tail) [[unlikely]]
      called = called_name(to);
    tcp = ip + 20;
    length = load16(ip + 2);
    flow = FlowWords::of_ipv4(load<uint32_t>(ip + 12), load16(tcp), service_port());
    return true;
  }

  HOVER_INLINE bool read_ipv6(const Service& service, const uint8_t* ip, const uint8_t* end) {
    if (ip + 60 > end || ip[0] >> 4 != 6 || ip[6] != protocol::tcp) return false;
    const Address to = Address::from_ipv6(ip + 24);
    if (to.head == 0) return false;
    if (to != service.ipv6) [[unlikely]]
      called = called_name(to);
    tcp = ip + 40;
    length = 40U + load16(ip + 4);
    flow = FlowWords::of_ipv6(Address::from_ipv6(ip + 8), load16(tcp), service_port());
    return flow.head != 0;  // Otherwise it might be an IPv4 address in disguise.
  }
};

// Fills in all of a packet that UsualPacket has accepted.
[[nodiscard]] HOVER_INLINE bool parse_usual(const uint8_t* ip, const uint8_t* end, Packet& packet) {
  if (ip + 40 > end) return false;
  const bool ipv4 = ip[0] == 0x45;
  packet.source = ipv4 ? Address::from_ipv4(ip + 12) : Address::from_ipv6(ip + 8);
  packet.destination = ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24);
  packet.length = ipv4 ? load16(ip + 2) : 40 + load16(ip + 4);
  packet.transport_at = ipv4 ? 20 : 40;
  return detail::parse_tcp(ip + (ipv4 ? 20 : 40), end, packet, Seek::usual_place) == Drop::none;
}

}  // namespace hover
