// A small fleet's constants, and valid packets for it.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <functional>

#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"
#include "fleet/channel/channel.hpp"
#include "fleet/channel/message_body.hpp"
#include "fleet/fleet_config.hpp"
#include "fuzz/field_filler.hpp"
#include "fuzz/input.hpp"
#include "lab/fleet/made_set.hpp"

namespace hover::fuzz {

inline constexpr Ipv4 router{1};
inline constexpr Ipv4 controller{2};
inline constexpr Ipv4 balancer{3};
inline constexpr Ipv4 other_balancer{4};
inline constexpr Ipv4 backend{5};
inline constexpr SigningKey signing{{6}};

inline const FleetConfig config{.service = {*parse_address("192.0.2.1"), *parse_address("2001:db8::1"), {443}},
                                .drain_deadline = 1s,
                                .controllers = {controller},
                                .balancers = {balancer, other_balancer},
                                .routers = {router},
                                .tracked_connections = 8,
                                .fleet_connections = 8};
inline const NodeKeys keys{{7, 8}, {ControlKey{{9}}}, {verifying_key(signing)}};
inline const SharedSet backend_set = sign_set({1, 1, {}, {{.address = backend, .changed_at = 1}}}, signing);

inline Segment sample_segment(bool ipv4, uint8_t flags) {
  const Address client = *parse_address(ipv4 ? "198.51.100.7" : "2001:db8:1::7");
  const Bytes options = {tcp_option::window_scale, 3, 7, tcp_option::fast_open, 2};
  return {client, config.service.address_for({client}), 50'000, 443, 1, 1, flags, 100, {{1, 1}}, options, Bytes(24)};
}

inline Segment reversed(Segment segment) {
  std::swap(segment.source, segment.destination);
  std::swap(segment.source_port, segment.destination_port);
  return segment;
}

// A segment, an ICMP "too big" or a fragment, of either family, on its way to the service.
inline Bytes sample_packet(FuzzedDataProvider& input) {
  const bool ipv4 = input.ConsumeBool();
  const Segment segment = sample_segment(ipv4, input.ConsumeIntegral<uint8_t>() ^ tcp::ack);
  const int kind = input.ConsumeIntegralInRange(0, 2);
  if (kind == 0) return build_segment(segment);
  if (kind == 1) {
    Bytes icmp = build_segment(reversed(segment));
    icmp.insert(icmp.begin(), {static_cast<uint8_t>(ipv4 ? 3 : 2), 4, 0, 0, 0, 0, 5, 0});
    return build_ip(segment.source, segment.destination, ipv4 ? protocol::icmp : protocol::icmpv6, icmp);
  }

  const Bytes whole = build_segment(segment);
  const ByteView payload = std::span(whole).subspan(ipv4 ? 20 : 40);
  const bool first = input.ConsumeBool();
  const ByteView half = first ? payload.first(32) : payload.subspan(32);
  Bytes piece(half.begin(), half.end());
  if (!ipv4) piece.insert(piece.begin(), {protocol::tcp, 0, 0, static_cast<uint8_t>(first ? 1 : 32), 0, 0, 0, 0});
  Bytes fragment = build_ip(segment.source, segment.destination, ipv4 ? protocol::tcp : protocol::fragment, piece);
  if (ipv4) store16(&fragment[6], first ? 0x2000 : 32 / 8);
  return fragment;
}

inline Message any_message(FuzzedDataProvider& input) {
  FieldFiller fill{[&](uint64_t most) { return input.ConsumeIntegralInRange<uint64_t>(0, most); },
                   [&] { return input.ConsumeIntegralInRange<size_t>(0, 40); }};
  constexpr size_t types = std::variant_size_v<Message>;
  return boost::mp11::mp_with_index<types>(input.ConsumeIntegralInRange<size_t>(0, types - 1), [&](auto index) {
    std::variant_alternative_t<index, Message> body;
    if constexpr (requires { body.fields(body, fill); }) {
      fill(0, body);
    } else {
      body = any<decltype(body)>(input);
    }
    return Message(body);
  });
}

inline Bytes body_of(const Message& message) {
  Bytes body;
  append_body(body, message);
  return body;
}

// A node that has the fleet's keys and sends nonsense. It has a link with its target, so all that it sends is read.
class Insider {
 public:
  // `exchange(source, bytes)` gives the target a datagram, and returns what the target sends.
  using Exchange = std::function<std::vector<Datagram>(Ipv4 source, ByteView bytes)>;

  Insider(Ipv4 self, Ipv4 target, Exchange exchange)
      : self_(self), target_(target), exchange_(std::move(exchange)), channel_(self, keys.control, self.value) {
    send(Status{});
  }

  // Any message at all, or a mangled one whose MAC is therefore wrong.
  void send_any(FuzzedDataProvider& input) {
    const Message message = any_message(input);
    if (body_of(message).size() > 1300) return;
    channel_.send(target_, message);
    const Bytes datagram = edited(channel_.take_outgoing().front().bytes, input);
    std::ignore = peek(datagram);
    deliver(datagram);
  }

  void send(const Message& message) {
    channel_.send(target_, message);
    deliver(channel_.take_outgoing().front().bytes);
  }

 private:
  void deliver(ByteView bytes) {
    for (const Datagram& answer : exchange_(self_, bytes)) {
      require(answer.bytes.size() <= max_message_size && peek(answer.bytes));
      if (answer.to == self_) std::ignore = channel_.receive(target_, answer.bytes);
    }
  }

  Ipv4 self_;
  Ipv4 target_;
  Exchange exchange_;
  Channel channel_;
};

}  // namespace hover::fuzz
