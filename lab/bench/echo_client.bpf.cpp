// Plays the clients at the egress of a backend's device. It checks each frame that leaves, and turns it into what the
// client would send next, so the backend's core does almost nothing but the backend's work.
#include "lab/bench/echo_client.hpp"
#include "bpf/gate/buffer.hpp"

using namespace hover;
using namespace hover::lab;

extern "C" {
[[gnu::section(".maps")]] MappedValue script_map;
}

namespace {

struct Client {
  uint32_t address;
  uint16_t port;

  [[nodiscard]] HOVER_INLINE uint32_t isn() const { return address * 0x9e3779b1 + port; }
};

// A reply to the client, or its next segment.
struct Segment {
  Client client;
  uint32_t seq;
  uint32_t ack;
  uint32_t timestamp;  // In the client's, the echo.
};

HOVER_INLINE bool become(__sk_buff* buffer, const ClientFrame& frame, const Segment& segment) {
  const uint64_t size = bounded(frame.size - 1, sizeof frame.bytes) + 1;
  if (buffer->len != size && call<long>(BPF_FUNC_skb_change_tail, buffer, size, 0ULL) != 0) return false;
  if (!overwrite(buffer, 0, frame.bytes, size)) return false;
  const Frame written(buffer);
  uint8_t* ip = written.begin + bounded(frame.packet_at, 64);
  uint8_t* echo = written.begin + bounded(frame.echo_at, 128);
  if (ip + 40 > written.end || echo + 4 > written.end) return false;
  store32(ip + 12, segment.client.address);
  store16(ip + 10, with_word_replaced(load16(ip + 10), 0, segment.client.address));
  store16(ip + 20, segment.client.port);
  store32(ip + 24, segment.seq);
  store32(ip + 28, segment.ack);
  store32(echo, segment.timestamp);
  const uint64_t sum =
      uint64_t{segment.client.address} + segment.client.port + segment.seq + segment.ack + segment.timestamp;
  store16(ip + 36, with_word_replaced(load16(ip + 36), 0, fold((sum >> 16) + (sum & 0xffff))));
  return true;
}

// The kernel's own frames leave their checksum to the card, and would arrive as if that had been checked. So may these.
HOVER_INLINE int send(__sk_buff* buffer, const ClientFrame& frame, const Segment& segment) {
  return become(buffer, frame, segment) ? call<int>(BPF_FUNC_redirect, buffer->ifindex, uint64_t{BPF_F_INGRESS})
                                        : TC_ACT_SHOT;
}

HOVER_INLINE void send_first(__sk_buff* buffer, const ClientFrame& frame, const Segment& segment) {
  if (become(buffer, frame, segment))
    call<long>(BPF_FUNC_clone_redirect, buffer, buffer->ifindex, uint64_t{BPF_F_INGRESS});
}

HOVER_INLINE uint64_t clock_ns() { return call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns); }

HOVER_INLINE uint8_t& unanswered_syns(ClientScript& script, const Client& client) {
  return script.unanswered_syns[bounded(client.port % ClientScript::ports, ClientScript::ports)];
}

HOVER_INLINE int start_client(__sk_buff* buffer, ClientScript& script, uint64_t now_ns) {
  if (now_ns >= script.stops_at_ns) return TC_ACT_SHOT;
  const uint64_t bits = remix(++script.started);
  const Client client{ClientScript::first_address | static_cast<uint32_t>(bits >> 42),
                      static_cast<uint16_t>(bits | ClientScript::ports)};
  ++unanswered_syns(script, client);
  return send(buffer, script.frame[ClientScript::syn], {client, client.isn(), 0, 0});
}

HOVER_INLINE int replace_client(__sk_buff* buffer, ClientScript& script) {
  const uint64_t now_ns = clock_ns();
  ++script.finished;
  if (now_ns >= script.timed_from_ns && now_ns < script.stops_at_ns) ++script.finished_in_time;
  return start_client(buffer, script, now_ns);
}

}  // namespace

extern "C" [[gnu::section("tc")]] int play_clients(__sk_buff* buffer) {
  constexpr uint32_t message = ClientScript::message_size;
  auto* script = only_value<ClientScript>(&script_map);
  if (script == nullptr) return TC_ACT_SHOT;
  if (buffer->protocol == __builtin_bswap16(ClientScript::starter_ethertype)) {
    call<long>(BPF_FUNC_skb_change_type, buffer, PACKET_HOST);
    return start_client(buffer, *script, clock_ns());
  }
  const Frame frame(buffer);
  const uint8_t* ip = frame.begin + ethernet_size;
  if (ip + 52 > frame.end || ip[0] != 0x45 || ip[9] != protocol::tcp) return TC_ACT_SHOT;
  if (load32(ip + 12) == load32(ip + 16)) return TC_ACT_SHOT;  // A gate's probe of its replies' way is for no client.
  const uint8_t flags = ip[33];
  const uint32_t payload = load16(ip + 2) - 20 - (ip[32] >> 4) * 4;
  Segment reply{{load32(ip + 16), load16(ip + 22)}, load32(ip + 24), load32(ip + 28), load32(ip + 44)};
  const Client client = reply.client;
  const uint32_t first = client.isn() + 1;

  if ((flags & tcp::syn) != 0 && reply.ack == first && ip + 56 <= frame.end) {
    uint8_t& unanswered = unanswered_syns(*script, client);
    if (unanswered == 0) return TC_ACT_SHOT;
    --unanswered;
    if (script->only_syns != 0) {
      // A gate answers in the SYN's own buffer, which would otherwise creep forward by a tunnel's headers each time.
      const uint32_t tunnel = script->frame[0].packet_at - ethernet_size;
      if (tunnel != 0) call<long>(BPF_FUNC_skb_change_head, buffer, tunnel, 0ULL);
      return replace_client(buffer, *script);
    }
    const Segment next{client, first, reply.seq + 1, load32(ip + 48)};
    send_first(buffer, script->frame[ClientScript::ack], next);
    return send(buffer, script->frame[ClientScript::message], next);
  }
  if (payload == message && reply.ack == first + message) {
    return send(buffer, script->frame[ClientScript::fin], {client, reply.ack, reply.seq + message, reply.timestamp});
  }
  if ((flags & tcp::fin) != 0 && reply.ack == first + message + 1) {
    send_first(buffer, script->frame[ClientScript::ack], {client, reply.ack, reply.seq + 1, reply.timestamp});
    return replace_client(buffer, *script);
  }
  if (flags != tcp::ack || payload != 0) ++script->wrong;
  return TC_ACT_SHOT;
}
