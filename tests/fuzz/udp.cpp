// No run of packets, from clients or from a server, makes a gate's UDP table read or write out of bounds. And a packet
// that the parser takes lies within what it was given.
#include <cstdlib>

#include "support/udp_programs.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  testing::UdpPrograms programs(1);
  programs.make_rows();
  UdpState& state = *programs.rows().state;
  state.ports_end.set(1);
  UdpPort& port = state.ports[0];
  port.is_open.set(true);
  port.id_field = {1, 2};
  uint32_t now_s = 0;
  // Each packet follows a byte that says how it comes, and its length.
  for (ByteView rest(data, size); rest.size() >= 2 && rest.size() >= 2U + rest[1]; rest = rest.subspan(2 + rest[1])) {
    const Bytes bytes(rest.begin() + 2, rest.begin() + 2 + rest[1]);
    if (bytes.empty()) continue;
    const uint8_t* end = bytes.data() + bytes.size();
    std::ignore = parse_quic<QuicSender::client>(bytes.data(), end).id.hash({}, rest[0]);
    std::ignore = parse_quic<QuicSender::server>(bytes.data(), end);
    Packet packet;
    if (!parse_udp(bytes.data(), end, std::ssize(bytes), packet)) continue;
    if (packet.payload_at > packet.length || packet.length > bytes.size()) std::abort();

    const bool is_reply = (rest[0] & 1) != 0;
    port.address = is_reply ? packet.source : packet.destination;
    port.number.set(is_reply ? packet.source_port : packet.destination_port);
    port.is_quic.set((rest[0] & 2) != 0);
    now_s += rest[0] >> 5;
    if (is_reply) programs.note_reply({}, bytes, now_s);
    if (!is_reply) std::ignore = programs.admit({}, bytes, static_cast<Fit>(rest[0] >> 2 & 7), true, now_s);
  }
  return 0;
}
