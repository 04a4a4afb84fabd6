// A backend that a test can send packets to, whether its host is a model or the real kernel, and a client that does so.
#pragma once

#include <gmock/gmock.h>

#include "bpf/frame.hpp"
#include "support/model_host.hpp"
#include "unit/call.hpp"
#include "unit/frames.hpp"

namespace hover::testing {

using Fate = ModelHost::Fate;

inline constexpr Fate bounced{Action::bounce}, delivered{Action::deliver}, opened{Action::open},
    answered{Action::answer}, reset{Action::reset};
constexpr Fate dropped(Drop reason) { return {Action::drop, reason}; }

// A gate's programs and a server, with no gate process.
class Bench {
 public:
  static constexpr Ipv4 self{0x0a00'0001}, balancer{0x0a00'0002}, router{0x0a00'0003};
  static constexpr BackendId id = backend_id(77);

  virtual ~Bench() = default;

  [[nodiscard]] virtual GateView view() const = 0;
  [[nodiscard]] GateTables& tables() const { return *view().tables; }
  [[nodiscard]] virtual uint64_t clock_ms() = 0;
  virtual void pass(Duration time) = 0;
  [[nodiscard]] virtual SocketView socket(const Flow& flow) = 0;
  [[nodiscard]] virtual std::vector<Notice> take_notices() = 0;

  // Takes a labelled packet, and leaves there what bounced. The fate is `opened` if the server got a connection.
  virtual Fate take_in(Ipv4 source, Bytes& datagram) = 0;
  [[nodiscard]] virtual std::vector<Bytes> take_sent() = 0;

  virtual void set_listener(Listener listener) = 0;
  virtual void set_options(const HostOptions& options) = 0;
  virtual void follow_rfc_1337(bool on) = 0;

  // The server's side of the flow's latest connection.
  [[nodiscard]] virtual std::string received(const Flow& flow) = 0;
  virtual void write(const Flow& flow, std::string_view text) = 0;
  virtual void finish(const Flow& flow) = 0;
  virtual void abort(const Flow& flow) = 0;
  virtual void vanish(const Flow& flow) = 0;  // With no packet.

  // Leaves an active backend that remembers nothing, on a host with Linux's defaults.
  void begin() {
    std::memset(static_cast<void*>(&tables()), 0, view().layout.size());
    tables().is_tended.set(1);
    std::memset(static_cast<void*>(view().overflow), 0, Overflow::size_for(view().layout.rows));
    GateTables& fresh = tables();
    fresh.key = {3, 4};
    fresh.life = 5;
    fresh.service = test_service;
    fresh.self = self;
    fresh.mtu = 1500 - tunnel_overhead;
    fresh.stamps = fresh.has_id = fresh.counts_stalls = true;
    fresh.id = id;
    fresh.answers_until_ms.set(UINT64_MAX);
    fresh.syn_notices.set(100);
    fresh.balancers.add(balancer);
    set_listener(Listener::ready);
    set_options({});
    follow_rfc_1337(false);
    std::ignore = take_notices();
    std::ignore = take_sent();
  }

  // As after a flood that has overrun the overflow too.
  void lose_handshakes() {
    for (SynRow& row : std::span(view().syn_rows(), view().layout.rows)) row.clear();
    view().be_unsure_until(clock_ms() + cookie_lifetime_ms);
  }
};

class ModelBench final : public Bench {
 public:
  [[nodiscard]] GateView view() const override { return host.view(); }
  uint64_t clock_ms() override { return host.clock_ms(); }
  void pass(Duration time) override { now += time; }
  SocketView socket(const Flow& flow) override { return host.socket({}, flow); }
  std::vector<Notice> take_notices() override { return host.take_notices(); }
  Fate take_in(Ipv4 source, Bytes& datagram) override {
    const size_t before = host.opened;
    const Fate fate = host.take_in(source, datagram);
    return host.opened != before ? opened : fate;
  }
  std::vector<Bytes> take_sent() override { return std::exchange(host.sent, {}); }

  void set_listener(Listener listener) override { host.listener = listener; }
  void set_options(const HostOptions& options) override { tables().host = options; }
  void follow_rfc_1337(bool on) override { host.follows_rfc_1337 = on; }

  std::string received(const Flow& flow) override {
    const Bytes& bytes = host.sockets.at(flow).received;
    return {bytes.begin(), bytes.end()};
  }
  void write(const Flow& flow, std::string_view text) override {
    host.transmit(flow, tcp::ack, {text.begin(), text.end()});
  }
  void finish(const Flow& flow) override { host.transmit(flow, tcp::fin | tcp::ack); }
  void abort(const Flow& flow) override { host.destroy_socket({}, flow); }
  void vanish(const Flow& flow) override { host.sockets.erase(flow); }

  Instant now = Instant{} + 100h;
  ModelHost host{now};
};

// Zero if the TCP checksum is right.
inline uint16_t checksum_error(ByteView bytes) {
  const Packet packet = parsed(bytes);
  const uint32_t size = packet.length - packet.transport_at;
  const uint32_t pseudo = pseudo_header_sum(packet.source, packet.destination, protocol::tcp, size);
  return checksum(add_words(pseudo, &bytes[packet.transport_at], size));
}

inline Offer offer_in(ByteView syn) {
  Packet packet = parsed(syn);
  SynHeader header;
  std::copy(syn.begin() + packet.transport_at, syn.begin() + packet.payload_at, header.bytes);
  return header.read_offer(packet);
}

// Sends what its test tells it to, through no balancer. It checks the checksum of all that it hears.
struct Client : Call {
  Client(Bench& its_bench, uint32_t number, bool with_timestamps = true)
      : Call(number, with_timestamps), bench(its_bench) {}

  [[nodiscard]] FlowHash hash() const { return hash_flow(bench.tables().key, flow); }
  [[nodiscard]] bool is_ipv4() const { return flow.client.is_ipv4(); }

  // As if the last answer to its 5-tuple were so old that another client's SYN may have one.
  void wait_out_answer() const {
    SynRow& row = bench.view().syns(hash());
    const uint64_t now_ms = bench.clock_ms();
    const auto is_young = [&](const Handshake& held) { return held.age_ms(now_ms) < 4000; };
    while (const Handshake held = row.find_if(Handshake::named(hash(), 0), now_ms, is_young))
      row.change(held, held.in(held.state(), now_ms - 4000));
  }

  // The next client that a NAT gives this 5-tuple.
  [[nodiscard]] Client successor(uint32_t later_by = 1'000'000'000) const {
    Client next = *this;
    next.client_seq += later_by;
    next.echo = 0;
    return next;
  }

  [[nodiscard]] Segment syn() const {
    Segment segment = next({}, tcp::syn);
    segment.ack = 0;
    segment.options = {tcp_option::mss, 4, 0x05, 0xb4, tcp_option::sack_permitted, 2, tcp_option::window_scale, 3, 7};
    return segment;
  }
  [[nodiscard]] Segment next(std::string_view text = {}, uint8_t flags = tcp::ack) const {
    Segment segment = from_client(flags);
    segment.window = 1000;
    segment.payload.assign(text.begin(), text.end());
    return segment;
  }
  [[nodiscard]] Segment shifted(int32_t seq_by, int32_t ack_by, uint8_t flags = tcp::ack) const {
    Segment segment = next({}, flags);
    segment.seq += seq_by;
    segment.ack += ack_by;
    return segment;
  }

  Fate send(const Bytes& packet, const Label& label = {}, Ipv4 source = Bench::balancer) {
    datagram = labelled(label, packet);
    return bench.take_in(source, datagram);
  }
  Fate send(const Segment& segment, const Label& label = {}) { return send(build_segment(segment), label); }
  Fate say(std::string_view text, uint8_t flags = tcp::ack) {
    const Fate fate = send(next(text, flags));
    client_seq += text.size() + (flags & tcp::fin);
    return fate;
  }

  // What the backend has sent it since the last call. Bounces and other clients' packets are lost.
  std::vector<Packet> hear() {
    std::vector<Packet> packets;
    for (Bytes& bytes : bench.take_sent()) {
      if (is_tunnelled(bytes.data(), Bench::balancer) || parsed(bytes).outbound_flow() != flow) continue;
      EXPECT_EQ(checksum_error(bytes), 0);
      packets.push_back(parsed(bytes));
      last_heard = std::move(bytes);
    }
    return packets;
  }
  // The same, but there must be something, and it follows the last.
  Packet listen() {
    const std::vector<Packet> packets = hear();
    const Packet packet = packets.at(packets.size() - 1);
    server_seq = packet.end_seq();
    echo = packet.timestamp;
    return packet;
  }

  // As far as the SYN-ACK, which it returns.
  Packet dial(const Segment& its_syn) {
    EXPECT_EQ(send(its_syn), answered);
    const Packet answer = listen();
    hear_answer(answer);
    return answer;
  }
  Packet dial() { return dial(syn()); }
  void connect() {
    dial();
    EXPECT_EQ(say(""), opened);
  }
  // Leaves the backend in TIME_WAIT.
  void be_hung_up_on() {
    bench.finish(flow);
    listen();
    EXPECT_EQ(say("", tcp::fin | tcp::ack), delivered);
    listen();
    EXPECT_EQ(bench.socket(flow).state, SocketState::time_wait);
  }

  // A router's "too big" about the server's segment at `seq`.
  [[nodiscard]] Bytes too_big(uint32_t seq, uint16_t mtu) const {
    Segment quoted = from_server();
    quoted.seq = seq;
    Bytes icmp = build_segment(quoted);
    icmp.insert(icmp.begin(),
                {static_cast<uint8_t>(is_ipv4() ? 3 : 2), static_cast<uint8_t>(is_ipv4() ? 4 : 0), 0, 0, 0, 0, 0, 0});
    store16(&icmp[6], mtu);
    const uint32_t pseudo = pseudo_header_sum(flow.client, quoted.source, protocol::icmpv6, icmp.size());
    store16(&icmp[2], checksum(add_words(is_ipv4() ? 0 : pseudo, icmp.data(), icmp.size())));
    return build_ip(flow.client, quoted.source, is_ipv4() ? protocol::icmp : protocol::icmpv6, icmp);
  }

  Bench& bench;
  Bytes datagram;  // The last that it caused, or its bounce.
  Bytes last_heard;
};

// Plays `story` in both families, with and without timestamps, each time with a fresh gate and a 5-tuple of its own.
inline void for_each_client(Bench& bench, auto story) {
  for (uint32_t kind = 0; kind < 4; ++kind) {
    bench.begin();
    Client client(bench, 40'000 + 100 * kind + kind % 2, kind < 2);
    SCOPED_TRACE(fmt::format("IPv{}, {} timestamps", client.is_ipv4() ? 4 : 6, client.timestamps ? "with" : "no"));
    story(client, bench);
  }
}

}  // namespace hover::testing
