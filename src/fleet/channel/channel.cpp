#include "fleet/channel/channel.hpp"

#include "fleet/channel/message_body.hpp"
#include "packet/hash.hpp"

namespace hover {
namespace {

constexpr size_t mac_size = sizeof(Digest);
constexpr size_t overhead = Knock::envelope_size + mac_size;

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

std::optional<Message> decode_message(const Opened& opened) { return read_body(opened.envelope.type, opened.body); }

// A balancer that starts with its control port shut would never hear a hello there.
bool tells_of_deafness(const Opened& opened) {
  const auto message = decode_message(opened);
  const auto* status = message ? std::get_if<Status>(&*message) : nullptr;
  return status != nullptr && status->is_deaf;
}

}  // namespace

Lane lane_of(uint8_t type) {
  if (type == PollAnswer::type || type == Knock::type) return Lane::poll_answers;
  return type == Query::type || type == Answers::type ? Lane::queries : Lane::changes;
}

Lane lane_of(ByteView datagram, Ipv4 self) {
  const auto opened = open_envelope(datagram);
  if (!opened) return Lane::changes;
  return opened->envelope.to == self ? lane_of(opened->envelope.type) : Lane::relays;
}

std::optional<Received> peek(ByteView datagram) {
  const auto opened = open_envelope(datagram);
  if (!opened) return std::nullopt;
  auto message = decode_message(*opened);
  if (!message) return std::nullopt;
  return Received{opened->envelope.from, {}, std::move(*message)};
}

Channel::Channel(Ipv4 self, std::vector<ControlKey> keys, uint64_t seed)
    : self_(self), keys_(std::move(keys)), nonce_(seed), session_(next_nonce()) {}

void Channel::send(Ipv4 to, const Message& message, Ipv4 via, Aim aim) {
  const Way way = choose_way(aim, via, path_to_(to));
  Link& link = link_to(to);
  body_.clear();
  append_body(body_, message);
  ByteView rest = body_;
  do {
    const size_t share = next_share(message, rest, max_message_size - overhead);
    seal({.type = type_of(message), .to = to, .session = session_, .echo = link.echo}, link, way, rest.first(share));
    rest = rest.subspan(share);
  } while (!rest.empty());
}

std::optional<Received> Channel::receive(Ipv4 source, ByteView datagram, Aim hello_aim) {
  const auto opened = open_envelope(datagram);
  if (!opened || !authentic(datagram)) return drop(Drop::bad_message);
  const Envelope& envelope = opened->envelope;
  if (envelope.to != self_) return relay(envelope, source, datagram);
  const Ipv4 via = source == envelope.from ? Ipv4{} : source;
  if (via && !linked(via)) return drop(Drop::untrusted_source);

  Link& link = link_to(envelope.from);
  if (envelope.session != link.session) {
    if (envelope.echo != link.offer) {
      const Aim aim = tells_of_deafness(*opened) ? Aim::data_path : hello_aim;
      if (envelope.type != Hello::type) greet_stranger(envelope, link, choose_way(aim, via, {}));
      return std::nullopt;
    }
    // What the session sent before this was meant for an earlier process at this address, and may have reached it.
    link = {.sent = link.sent, .offer = next_nonce(), .session = envelope.session};
    link.windows.fill({ReplayWindow::least_width, envelope.counter - 1});
    link.windows.at(static_cast<size_t>(Lane::queries)) = {query_window_, envelope.counter - 1};
  }
  ReplayWindow& window = link.windows.at(static_cast<size_t>(lane_of(envelope.type)));
  if (!window.admit(envelope.counter)) return drop(Drop::replayed_message);
  if (envelope.counter == std::ranges::max(link.windows, {}, &ReplayWindow::newest).newest())
    link.echo = envelope.offer;
  // Answers have a lane of their own, and overtake a backlog of hellos. A node that has answered since needs no more.
  const uint64_t last_answer = link.windows.at(static_cast<size_t>(Lane::poll_answers)).newest();
  if (envelope.type == Hello::type && envelope.counter < last_answer) return std::nullopt;

  auto message = decode_message(*opened);
  if (!message) return drop(Drop::bad_message);
  return Received{envelope.from, via, std::move(*message)};
}

std::nullopt_t Channel::relay(const Envelope& envelope, Ipv4 source, ByteView datagram) {
  if (source != envelope.from || !linked(source)) return drop(Drop::untrusted_source);
  if (!may_relay_(envelope)) return drop(Drop::over_budget);
  const bool tests_path = envelope.type == Poll::type || envelope.type == Knock::type;
  const Way way = choose_way(tests_path ? Aim::data_path : Aim::last_hop, {}, path_to_(envelope.to));
  outgoing_.push_back({envelope.to, Bytes(datagram.begin(), datagram.end()), way.port});
  return std::nullopt;
}

void Channel::greet_stranger(const Envelope& theirs, Link& link, Way way) {
  seal({.type = Hello::type, .to = theirs.from, .session = session_, .echo = theirs.offer}, link, way, {});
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

// Nonces travel under the MAC, so they need only be unique, not secret. They are never zero, and they are
// even, since 0.6.1 takes an odd one for a sign of 0.5.0.
uint64_t Channel::next_nonce() {
  nonce_ = remix(nonce_);
  return nonce_ << 2 | 2;
}

void Channel::seal(Envelope envelope, Link& link, Way way, ByteView body) {
  envelope.from = self_;
  envelope.counter = ++link.sent;
  envelope.offer = link.offer;
  Bytes bytes;
  bytes.reserve(overhead + body.size());
  Writer writer(bytes);
  writer.write(envelope);
  bytes.insert(bytes.end(), body.begin(), body.end());
  writer.write(mac(keys_.front(), bytes));
  assert(bytes.size() <= max_message_size);
  outgoing_.push_back({way.relay ? way.relay : envelope.to, std::move(bytes), way.port});
}

std::nullopt_t Channel::drop(Drop reason) {
  drops_.count(reason);
  return std::nullopt;
}

}  // namespace hover
