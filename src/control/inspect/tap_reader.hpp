#pragma once

#include <deque>

#include "fleet/channel/channel.hpp"

namespace hover {

// Reads one stream (fleet/messages/tap_messages.hpp) from each of many nodes. It asks at a pace that leaves room for
// the controller's other messages: about 8 MB a second at most.
class TapReader {
 public:
  struct Node {
    std::optional<TapReport::State> state;  // Nothing until it has answered.
    uint64_t size = 0;
    uint64_t received = 0;
    uint64_t lost = 0;
    Bytes bytes;  // The caller may take these.
    Instant ask_at;
    int unanswered = 0;
    bool is_queued = false;
    std::optional<Signed<TapPermit>> permit;
    bool has_gap = false;  // Its stream began late, or began again.

    [[nodiscard]] bool is_silent() const { return unanswered > tries_until_silent; }
    [[nodiscard]] bool has_ended() const { return state > TapReport::State::open && received >= size; }
  };

  TapReader(Channel& channel, const SigningKey& key, uint64_t stream, const Flow& flow)
      : channel_(channel), key_(key), order_{stream, flow} {}

  void include(std::span<const Ipv4> nodes);
  void stop();
  void handle(Ipv4 from, const TapReport& report);
  void tick(Instant now);

  [[nodiscard]] absl::flat_hash_map<Ipv4, Node>& nodes() { return nodes_; }
  // For a capture, these include the nodes that were silent for a part of it.
  [[nodiscard]] std::vector<Ipv4> silent_nodes() const;
  // These two leave out the silent.
  [[nodiscard]] bool have_all_answered() const;
  [[nodiscard]] bool have_all_ended() const;

 private:
  static constexpr int tries_until_silent = 4;

  void ask(Ipv4 address, Node& node, uint8_t reports, Instant now);

  Channel& channel_;
  const SigningKey& key_;
  TapOrder order_;
  absl::flat_hash_map<Ipv4, Node> nodes_;
  std::deque<Ipv4> queue_;  // Those that have bytes to send, or to be told that theirs have come.
  Instant turn_at_;
};

}  // namespace hover
