#pragma once

#include <array>
#include <map>

#include "packet/paths.hpp"
#include "simulation/plan.hpp"

namespace hover::sim {

enum class Port : uint8_t { data, control };

// What a network does to packets.
struct Weather {
  double loss = 0;
  double duplication = 0;
  Duration jitter{};  // A packet may be this much later, and so be overtaken.

  [[nodiscard]] bool fair() const { return loss == 0 && jitter == Duration{}; }

  // Calls `deliver(delay)` for each copy of a packet that arrives.
  void carry(Dice& dice, auto deliver) const {
    if (fair()) return deliver(Duration{});
    if (!dice.chance(loss)) deliver(dice.spell(jitter));
    if (dice.chance(duplication)) deliver(dice.spell(4 * jitter));
  }
};

// Everything but a balancer's packets and probes keeps its ports, and so takes one path more.
inline constexpr uint8_t messages_path = path_count;

// What one link loses, one way.
struct Flaw {
  uint32_t dead_paths = 0;    // A bit for each.
  uint32_t narrow_paths = 0;  // These lose large packets.
  double loss = 0;

  [[nodiscard]] bool loses(Dice& dice, uint8_t path, size_t size) const {
    const uint32_t unfit = size > label_size + largest_small_packet ? dead_paths | narrow_paths : dead_paths;
    return (unfit >> path & 1) != 0 || dice.chance(loss);
  }
};

// The fleet's own network.
class Network {
 public:
  using Receiver = std::function<void(Port port, Ipv4 source, Bytes bytes)>;

  Network(Timeline& time, Dice& dice) : time_(time), dice_(dice) {}

  void attach(Ipv4 address, Receiver receiver) { receivers_.at(number_of(address)) = std::move(receiver); }
  // From then on the alias stands for its node, but nothing may be sent to it.
  void put_on(Ipv4 node, Ipv4 alias) { nodes_.at(number_of(alias)) = node; }
  void send(Ipv4 from, Ipv4 to, Port port, Bytes bytes, uint8_t path = messages_path);

  [[nodiscard]] Flaw& flaw(Ipv4 from, Ipv4 to) { return flaws_[{node_of(from), node_of(to)}]; }
  void mend_flaws() { flaws_.clear(); }
  [[nodiscard]] bool is_fair() const { return weather.fair() && flaws_.empty(); }

  // Cuts are one-way, and counted so that they can overlap.
  void cut(Ipv4 from, Ipv4 to) { ++cuts_.at(number_of(node_of(from))).at(number_of(node_of(to))); }
  void heal(Ipv4 from, Ipv4 to) { --cuts_.at(number_of(node_of(from))).at(number_of(node_of(to))); }
  [[nodiscard]] bool passes(Ipv4 from, Ipv4 to) const {
    return cuts_.at(number_of(node_of(from))).at(number_of(node_of(to))) == 0;
  }
  [[nodiscard]] bool joins(Ipv4 one, Ipv4 other) const { return passes(one, other) && passes(other, one); }

  // Of every byte that was sent, and when.
  [[nodiscard]] uint64_t fingerprint() const { return fingerprint_; }

  Weather weather;

 private:
  [[nodiscard]] Ipv4 node_of(Ipv4 member) const { return is_alias(member) ? nodes_.at(number_of(member)) : member; }

  Timeline& time_;
  Dice& dice_;
  std::array<Receiver, max_hosts> receivers_;
  std::array<Ipv4, max_hosts> nodes_{};
  std::array<std::array<int, max_hosts>, max_hosts> cuts_{};
  std::map<std::pair<Ipv4, Ipv4>, Flaw> flaws_;
  uint64_t fingerprint_ = 0;
};

}  // namespace hover::sim
