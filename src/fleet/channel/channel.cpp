#include "fleet/channel/channel.hpp"

#include "fleet/channel/message_body.hpp"
#include "packet/hash.hpp"
#include "packet/tcp/socket_knock.hpp"

namespace hover {
namespace {

constexpr size_t mac_size = sizeof(Digest);
constexpr size_t overhead = Knock::envelope_size + mac_size;

struct Opened {
  Envelope envelope;
  ByteView body;
  bool is_bundle = false;
};

std::optional<Opened> open_envelope(ByteView datagram) {
  if (datagram.size() < mac_size || datagram.size() > max_message_size + BundleHeading::wire_size) return std::nullopt;
  Reader reader(datagram.first(datagram.size() - mac_size));
  Envelope envelope;
  reader.read(envelope);
  if (!reader.ok() || envelope.format != Envelope::current_format) return std::nullopt;
  const bool is_bundle = (envelope.type & bundle_bit) != 0;
  envelope.type &= ~bundle_bit;
  if (!is_bundle && datagram.size() > max_message_size) return std::nullopt;
  return Opened{envelope, reader.rest(), is_bundle};
}

std::optional<Message> decode_message(const Opened& opened) {
  return opened.is_bundle ? std::nullopt : read_body(opened.envelope.type, opened.body);
}

// A balancer that starts with its control port shut would never hear a hello there.
bool tells_of_deafness(const Opened& opened) {
  const auto message = decode_message(opened);
  const auto* status = message ? std::get_if<Status>(&*message) : nullptr;
  return status != nullptr && status->is_deaf;
}

// A gate's programs pass one up if no socket owns its numbers. It has no MAC.
bool is_socket_knock(ByteView datagram) { return datagram.size() == sizeof(SocketKnock) && datagram[1] == Knock::type; }

}  // namespace

Lane lane_of(uint8_t type) {
  type &= ~bundle_bit;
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

std::vector<Message> peek_all(ByteView datagram) {
  std::vector<Message> messages;
  const auto opened = open_envelope(datagram);
  const auto take = [&](const BundleHeading& /*heading*/, ByteView body) {
    if (auto message = read_body(opened->envelope.type, body)) messages.push_back(std::move(*message));
  };
  if (opened && opened->is_bundle) std::ignore = for_each_bundled(opened->body, take);
  if (opened && !opened->is_bundle) take({}, opened->body);
  return messages;
}

Channel::Channel(Ipv4 self, std::vector<ControlKey> keys, uint64_t seed)
    : self_(self), keys_(std::move(keys)), nonce_(seed), session_(next_nonce()) {}

void Channel::send(Ipv4 to, const Message& message, Ipv4 via, Aim aim) {
  if (node_ != nullptr || is_alias(to)) {
    Channel& node = node_ != nullptr ? *node_ : *this;
    return node.bundle(self_, to, is_alias(to) ? node.node_of_(to) : to, message, via, aim);
  }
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

void Channel::reply(const Received& request, const Message& message) {
  if (!request.node && !request.to) return send(request.from, message, request.via);
  Channel& node = node_ != nullptr ? *node_ : *this;
  node.bundle(request.to ? request.to : self_, request.from, request.origin(), message, request.via, Aim::arrive);
}

void Channel::bundle(Ipv4 from, Ipv4 to, Ipv4 node, const Message& message, Ipv4 via, Aim aim) {
  if (!node) return drops_.count(Drop::send_failed);
  const Bundles::Destination destination{node, type_of(message), choose_way(aim, via, path_to_(to))};
  body_.clear();
  append_body(body_, message);
  ByteView rest = body_;
  do {
    const size_t share = next_share(message, rest, max_message_size - overhead);
    bundles_.add(destination, from, to, rest.first(share), max_message_size - overhead,
                 std::bind_front(&Channel::seal_bundle, this));
    rest = rest.subspan(share);
  } while (!rest.empty());
}

void Channel::seal_bundle(const Bundles::Destination& destination, ByteView bundle) {
  Link& link = link_to(destination.node);
  const uint8_t type = destination.type | bundle_bit;
  seal({.type = type, .to = destination.node, .session = session_, .echo = link.echo}, link, destination.way, bundle);
}

std::vector<Datagram> Channel::take_outgoing() {
  bundles_.seal_all(std::bind_front(&Channel::seal_bundle, this));
  return std::exchange(outgoing_, {});
}

// A node speaks only for itself and for endpoints, and not for one that is known to be elsewhere.
std::optional<Received> Channel::unbundle(const Envelope& envelope, Ipv4 via, ByteView bundle) {
  const auto take = [&](const BundleHeading& heading, ByteView body) {
    const Ipv4 node = is_alias(heading.from) ? node_of_(heading.from) : heading.from;
    std::optional<Message> message = read_body(envelope.type, body);
    if (!message || !heading.from || (node && node != envelope.from) || (heading.to != self_ && !is_alias(heading.to)))
      return drops_.count(Drop::bad_message);
    Received& received = unbundled_.emplace_back(heading.from, via, std::move(*message));
    if (is_alias(heading.from)) received.node = envelope.from;
    if (is_alias(heading.to)) received.to = heading.to;
  };
  if (!for_each_bundled(bundle, take)) drops_.count(Drop::bad_message);
  return receive_next();
}

std::optional<Received> Channel::receive_next() {
  if (unbundled_.empty()) return std::nullopt;
  Received next = std::move(unbundled_.front());
  unbundled_.pop_front();
  return next;
}

std::optional<Received> Channel::receive(Ipv4 source, ByteView datagram, Aim hello_aim) {
  unbundled_.clear();
  const auto opened = open_envelope(datagram);
  if (!opened || !authentic(datagram)) return drop(is_socket_knock(datagram) ? Drop::no_owner : Drop::bad_message);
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

  if (opened->is_bundle) return unbundle(envelope, via, opened->body);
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
  assert(bytes.size() <= max_message_size + ((envelope.type & bundle_bit) != 0 ? BundleHeading::wire_size : 0));
  outgoing_.push_back({way.relay ? way.relay : envelope.to, std::move(bytes), way.port});
}

std::nullopt_t Channel::drop(Drop reason) {
  drops_.count(reason);
  return std::nullopt;
}

}  // namespace hover
