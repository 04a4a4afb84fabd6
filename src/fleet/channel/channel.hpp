#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <utility>

#include <deque>
#include "fleet/channel/bundles.hpp"
#include "fleet/channel/replay_window.hpp"
#include "fleet/channel/ways.hpp"
#include "fleet/messages/messages.hpp"
#include "packet/drop.hpp"

namespace hover {

inline constexpr size_t max_message_size = 1400;

// The start of every control datagram. The message follows, and then a MAC of both.
struct Envelope {
  static constexpr uint8_t current_format = control_format;

  uint8_t format = current_format;
  uint8_t type = 0;
  Ipv4 from;
  Ipv4 to;
  uint64_t session = 0;  // Names the sender's process.
  uint64_t counter = 0;  // Rises with each datagram to this receiver.
  uint64_t offer = 0;    // What the receiver must echo to prove that a new session of its own is live.
  uint64_t echo = 0;     // The receiver's last offer.
};

// Kinds of datagram that a balancer queues apart, so that none waits behind another.
enum class Lane : uint8_t {
  changes,  // And statuses, and all else that is rare.
  poll_answers,
  queries,  // And their answers.
  relays,   // For another node.
};
inline constexpr size_t lane_count = 4;

// The lane of a message that is for this node.
[[nodiscard]] Lane lane_of(uint8_t type);
// The lane of a datagram that has come to `self`. Nothing in it has been checked yet.
[[nodiscard]] Lane lane_of(ByteView datagram, Ipv4 self);

// Bytes for another node. Gates and relays take messages on their data ports too.
struct Datagram {
  Ipv4 to;
  Bytes bytes;
  uint16_t port = control_port;
  uint8_t path = 0;  // See packet/paths.hpp. A message with zero leaves from the control port instead.
};

struct Received {
  Ipv4 from;
  Ipv4 via;  // The balancer that relayed it, if any.
  Message message;
  Ipv4 node;  // If `from` is an endpoint's alias: the node that sent it.
  Ipv4 to;    // If it is for an endpoint of this node: its alias.

  [[nodiscard]] Ipv4 origin() const { return node ? node : from; }
};

// Decodes a datagram without checking its MAC, for tools that watch the wire.
[[nodiscard]] std::optional<Received> peek(ByteView datagram);

// The same for one that may be a bundle.
[[nodiscard]] std::vector<Message> peek_all(ByteView datagram);

// Unreliable, authenticated messages between nodes, none of which is accepted twice, with no help from clocks or disks.
//
// Within a session, a sliding window refuses repeats. A new session is accepted only if it echoes the receiver's
// current offer, which changes each time that happens. So the first message to a stranger is lost and draws a Hello,
// which is no longer than what drew it; the sender sees the Hello and may try again at once.
//
// A datagram for another node is relayed unchanged, one hop at most. That is how polls and lookups take a detour.
//
// Call send() and receive(), then put take_outgoing() on the wire. Not thread-safe.
class Channel {
 public:
  // The first key signs and all are accepted, so that keys can be rotated. `seed` must differ between starts.
  Channel(Ipv4 self, std::vector<ControlKey> keys, uint64_t seed);

  // An endpoint's way to send. Its messages leave by its node's channel, which also receives for it.
  Channel(Channel& node, Ipv4 alias) : self_(alias), node_(&node) {}

  [[nodiscard]] Ipv4 address() const { return self_; }
  void set_keys(std::vector<ControlKey> keys) { keys_ = std::move(keys); }

  // Says whether a datagram for another node is relayed. Without one, all are.
  using RelayRule = std::function<bool(const Envelope&)>;
  void set_relay_rule(RelayRule rule) { may_relay_ = std::move(rule); }

  // Gives choose_way() what is known of the path to a node. Without one, nothing is.
  using PathFinder = std::function<KnownPath(Ipv4)>;
  void set_path_finder(PathFinder finder) { path_to_ = std::move(finder); }

  // Says on which node an alias is, or none. Without one, only replies reach endpoints.
  using NodeFinder = std::function<Ipv4(Ipv4)>;
  void set_node_finder(NodeFinder finder) { node_of_ = std::move(finder); }

  // Lets so many of a sender's later datagrams overtake its query. Call it before the first receive().
  void widen_query_window(size_t width) { query_window_ = width; }

  // A divisible message that is too long goes in several datagrams. Any other must fit in one.
  void send(Ipv4 to, const Message& message, Ipv4 via = {}, Aim aim = Aim::arrive);
  void reply(const Received& request, const Message& message);

  // `source` is the address that the datagram came from. A Hello that it draws is sent with `hello_aim`.
  [[nodiscard]] std::optional<Received> receive(Ipv4 source, ByteView datagram, Aim hello_aim = Aim::control_path);

  // The next message of the last datagram, which may have been a bundle.
  [[nodiscard]] std::optional<Received> receive_next();

  [[nodiscard]] std::vector<Datagram> take_outgoing();
  [[nodiscard]] const DropCounts& drops() const { return drops_; }

 private:
  struct Link {
    uint64_t sent = 0;
    uint64_t offer = 0;
    uint64_t echo = 0;
    uint64_t session = 0;  // The other side's; zero until it has proved itself.
    // One for each lane that is read here, since lanes overtake each other by any distance.
    std::array<ReplayWindow, lane_count - 1> windows;
  };

  void bundle(Ipv4 from, Ipv4 to, Ipv4 node, const Message& message, Ipv4 via, Aim aim);
  void seal_bundle(const Bundles::Destination& destination, ByteView bundle);
  [[nodiscard]] std::optional<Received> unbundle(const Envelope& envelope, Ipv4 via, ByteView bundle);
  [[nodiscard]] bool authentic(ByteView datagram) const;
  [[nodiscard]] bool linked(Ipv4 node) const;
  [[nodiscard]] Link& link_to(Ipv4 node);
  [[nodiscard]] uint64_t next_nonce();
  std::nullopt_t relay(const Envelope& envelope, Ipv4 source, ByteView datagram);
  void greet_stranger(const Envelope& theirs, Link& link, Way way);
  // Fills in the rest of the envelope.
  void seal(Envelope envelope, Link& link, Way way, ByteView body);
  std::nullopt_t drop(Drop reason);

  Ipv4 self_;
  std::vector<ControlKey> keys_;
  Channel* node_ = nullptr;  // For an endpoint's.
  uint64_t nonce_ = 0;
  uint64_t session_ = 0;
  size_t query_window_ = ReplayWindow::least_width;
  absl::flat_hash_map<Ipv4, Link> links_;
  RelayRule may_relay_ = [](const Envelope& /*envelope*/) { return true; };
  PathFinder path_to_ = [](Ipv4 /*node*/) { return KnownPath{}; };
  NodeFinder node_of_ = [](Ipv4 /*alias*/) { return Ipv4{}; };
  Bundles bundles_;
  std::deque<Received> unbundled_;
  Bytes body_;  // Kept for its capacity.
  std::vector<Datagram> outgoing_;
  DropCounts drops_;
};

}  // namespace hover
