#include "fleet/channel.hpp"

#include "packet/hash.hpp"

namespace hover {
namespace {

constexpr size_t mac_size = sizeof(Digest);

struct Opened {
  Envelope envelope;
  ByteView body;
};

std::optional<Opened> open_envelope(ByteView datagram) {
  if (datagram.size() < mac_size || datagram.size() > max_message_size) return std::nullopt;
  Reader reader(datagram.first(datagram.size() - mac_size));
  Envelope envelope;
  reader.read(envelope);
  if (!reader.ok() || envelope.format != Envelope::current_format) return std::nullopt;
  return Opened{envelope, reader.rest()};
}

std::optional<Message> decode_message(const Opened& opened) {
  constexpr size_t types = std::variant_size_v<Message>;
  if (opened.envelope.type >= types) return std::nullopt;
  return boost::mp11::mp_with_index<types>(opened.envelope.type, [&](auto type) -> std::optional<Message> {
    return decode<std::variant_alternative_t<type, Message>>(opened.body);
  });
}

Lane lane_of(const Envelope& envelope, Ipv4 self) {
  if (envelope.to != self) return Lane::relays;
  if (envelope.type == message_type<PollAnswer> || envelope.type == message_type<Checkup>) return Lane::poll_answers;
  const bool is_for_lookup = envelope.type == message_type<LookupAnswer> || envelope.type == message_type<Recall> ||
                             envelope.type == message_type<Recalled>;
  return is_for_lookup ? Lane::lookup_answers : Lane::changes;
}

}  // namespace

Lane lane_of(ByteView datagram, Ipv4 self) {
  const auto opened = open_envelope(datagram);
  return opened ? lane_of(opened->envelope, self) : Lane::changes;
}

std::optional<Received> peek(ByteView datagram) {
  const auto opened = open_envelope(datagram);
  if (!opened) return std::nullopt;
  auto message = decode_message(*opened);
  if (!message) return std::nullopt;
  return Received{opened->envelope.from, {}, std::move(*message)};
}

bool Channel::Window::admit(uint64_t counter) {
  constexpr uint64_t window = 64;
  if (counter > newest) {
    seen = counter - newest < window ? seen << (counter - newest) : 0;
    newest = counter;
  }
  const uint64_t age = newest - counter;
  if (age >= window || (seen >> age & 1) != 0) return false;
  seen |= uint64_t{1} << age;
  return true;
}

Channel::Channel(Ipv4 self, std::vector<ControlKey> keys, uint64_t seed)
    : self_(self), keys_(std::move(keys)), nonce_(seed), session_(next_nonce()) {}

void Channel::send(Ipv4 to, const Message& message, Ipv4 via, uint16_t port) {
  seal(to, via, message, link_to(to).echo, port);
}

std::optional<Received> Channel::receive(Ipv4 source, ByteView datagram, uint16_t hello_port) {
  const auto opened = open_envelope(datagram);
  if (!opened || !authentic(datagram)) return drop(Drop::bad_message);
  const Envelope& envelope = opened->envelope;
  const Ipv4 via = source == envelope.from ? Ipv4{} : source;

  if (envelope.to != self_) {
    if (via || !linked(source)) return drop(Drop::untrusted_source);
    const std::optional<uint16_t> port = relay_rule_(envelope);
    if (!port) return drop(Drop::over_budget);
    outgoing_.push_back({envelope.to, Bytes(datagram.begin(), datagram.end()), *port});
    return std::nullopt;
  }
  if (via && !linked(via)) return drop(Drop::untrusted_source);

  auto message = decode_message(*opened);
  if (!message) return drop(Drop::bad_message);

  Link& link = link_to(envelope.from);
  if (envelope.session != link.session) {
    if (envelope.echo != link.offer) {
      if (!std::holds_alternative<Hello>(*message)) seal(envelope.from, via, Hello{}, envelope.offer, hello_port);
      return std::nullopt;
    }
    // What the session sent before this was meant for an earlier process at this address, and may have reached it.
    link = {.sent = link.sent, .offer = next_nonce(), .session = envelope.session};
    link.windows.fill({.newest = envelope.counter - 1, .seen = UINT64_MAX});
  }
  Window& window = link.windows.at(static_cast<size_t>(lane_of(envelope, self_)));
  if (!window.admit(envelope.counter)) return drop(Drop::replayed_message);
  if (envelope.counter == std::ranges::max(link.windows, {}, &Window::newest).newest) link.echo = envelope.offer;
  // Answers have a lane of their own, and overtake a backlog of hellos. A node that has answered since needs no more.
  const uint64_t last_answer = link.windows.at(static_cast<size_t>(Lane::poll_answers)).newest;
  if (std::holds_alternative<Hello>(*message) && envelope.counter < last_answer) return std::nullopt;
  return Received{envelope.from, via, std::move(*message)};
}

bool Channel::authentic(ByteView datagram) const {
  return std::ranges::any_of(keys_, [&](const ControlKey& key) {
    return mac_matches(key, datagram.first(datagram.size() - mac_size), datagram.last<mac_size>());
  });
}

bool Channel::linked(Ipv4 node) const {
  const auto found = links_.find(node);
  return found != links_.end() && found->second.session != 0;
}

Channel::Link& Channel::link_to(Ipv4 node) {
  auto [found, fresh] = links_.try_emplace(node);
  if (fresh) found->second.offer = next_nonce();
  return found->second;
}

// Nonces travel under the MAC, so they need only be unique, not secret.
uint64_t Channel::next_nonce() {
  nonce_ = remix(nonce_);
  return nonce_ | 1;
}

void Channel::seal(Ipv4 to, Ipv4 via, const Message& message, uint64_t echo, uint16_t port) {
  Link& link = link_to(to);
  Bytes bytes;
  bytes.reserve(256);
  Writer writer(bytes);
  writer.write(Envelope{.type = static_cast<uint8_t>(message.index()),
                        .from = self_,
                        .to = to,
                        .session = session_,
                        .counter = ++link.sent,
                        .offer = link.offer,
                        .echo = echo});
  std::visit([&](const auto& body) { writer.write(body); }, message);
  writer.write(mac(keys_.front(), bytes));
  assert(bytes.size() <= max_message_size);
  outgoing_.push_back({via ? via : to, std::move(bytes), port});
}

std::nullopt_t Channel::drop(Drop reason) {
  drops_.count(reason);
  return std::nullopt;
}

}  // namespace hover
