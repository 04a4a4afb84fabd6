// How balancers compare themselves, so that one leaves its clients only to others that get traffic and can deliver it.
// Each tells its peers, the controllers and a few gates.
#pragma once

#include <algorithm>
#include <utility>

#include "fleet/base/time.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover {

// What has lately shown a balancer that a router sends to it. Only 0.5.0 tells the signs apart.
enum class RouterSign : uint8_t { none, bfd, packets, bgp };
constexpr RouterSign last_of(RouterSign /*tag*/) { return RouterSign::bgp; }
constexpr RouterSign stand_in_for(RouterSign /*tag*/) { return RouterSign::none; }

// What a balancer fails to deliver. It asks controllers and gates how many balancers do better.
struct Losses {
  static constexpr size_t max_gates = 200;
  static constexpr uint8_t least_percent = 8;  // A smaller loss counts as none.

  Version members_since;         // No backend has joined in a later set.
  std::vector<BackendId> gates;  // Those to which it has no way, in order. At most `max_gates`.
  uint16_t more_gates = 0;       // How many did not fit.
  uint16_t members = 0;
  uint8_t loss_percent = 0;  // Of the packets for the gates that it does reach.
  bool is_sampled = false;   // That figure is measured on a sample, so it is noisy. Otherwise it stands for a fault.
  // If it would leave only to peers that have room, how many more packets a second each would get. Otherwise zero.
  uint32_t packets_per_peer = 0;

  [[nodiscard]] bool any() const { return !gates.empty() || loss_percent != 0; }
  [[nodiscard]] double delivered() const { return delivered_with(gates.size() + more_gates, loss_percent); }
  // Whether it loses most packets, without counting a noisy figure.
  [[nodiscard]] bool are_most() const {
    return delivered_with(gates.size() + more_gates, is_sampled ? 0 : loss_percent) < 0.5;
  }

  // The share of packets that a balancer of the same fleet delivers, if it has these losses.
  [[nodiscard]] double delivered_with(size_t lost_gates, uint8_t percent) const {
    const size_t all = members != 0 ? members : max_backends;
    const double reached = 1 - static_cast<double>(std::min(lost_gates, all)) / static_cast<double>(all);
    return percent < least_percent ? reached : reached * (1 - percent / 100.0);
  }

  [[nodiscard]] bool may_include(BackendId gate) const {
    return std::ranges::binary_search(gates, gate) || (more_gates != 0 && !gates.empty() && gate > gates.back());
  }

  static void fields(auto& self, auto& field) {
    field(1, self.members_since);
    field(2, self.gates);
    field(3, self.more_gates);
    field(4, self.members);
    field(5, self.loss_percent);
    field(6, self.is_sampled);
    field(140, self.packets_per_peer);
  }
};

struct Fitness {
  static constexpr Duration lifetime = 5s;

  RouterSign router = RouterSign::none;
  bool is_sound = false;      // It loses nothing itself, and `unproven` is complete.
  bool still_relays = false;  // It has withdrawn only because others do better.
  Version version;
  std::vector<BackendId> unproven;  // In order: the gates that have not lately answered by the way that packets take.
  // As in Losses. None until its host has been tried, or if `unproven` is incomplete.
  std::optional<uint8_t> loss_percent;
  bool is_ready = false;
  uint16_t more_unproven = 0;    // How many did not fit.
  uint8_t loss_beside_more = 0;  // Then this stands for `loss_percent`, with which 0.6.0 would take the list for whole.
  bool has_room = false;         // It gets so few packets that any host could carry them.
  // How many more its link would carry. Zero while that loses packets, and none if it has not lately lost any.
  std::optional<uint32_t> spare_packets_per_s;

  [[nodiscard]] bool can_take(uint32_t packets_per_s) const {
    return spare_packets_per_s.value_or(packets_per_s) >= packets_per_s;
  }

  // Cuts `unproven` to what a message holds. Call it last.
  void cut_to_fit() {
    if (unproven.size() <= Losses::max_gates) return;
    more_unproven = unproven.size() - Losses::max_gates;
    unproven.resize(Losses::max_gates);
    loss_beside_more = std::exchange(loss_percent, std::nullopt).value_or(100);
    is_sound = false;
  }

  // Whether it gets traffic, and delivers more than the other. A small lead counts only if it reaches all the other's
  // gates and more. A lead is large if it delivers most packets and the other does not, or if all that it loses is
  // under half of what the other loses by its own fault.
  [[nodiscard]] bool does_better_than(const Losses& other) const {
    const std::optional<uint8_t> measured = more_unproven != 0 ? loss_beside_more : loss_percent;
    if (router == RouterSign::none || (!is_sound && !measured) || version < other.members_since) return false;
    if (!can_take(other.packets_per_peer)) return false;
    // A sound balancer that does not measure its loss may lose as much as the other.
    const uint8_t percent = measured.value_or(other.is_sampled ? other.loss_percent : 0);
    const size_t lost = unproven.size() + more_unproven;
    const double delivered = other.delivered_with(lost, percent);
    if (delivered <= other.delivered()) return false;
    if (delivered >= 0.5 && other.are_most()) return true;
    // A gate that both have lost counts against neither.
    const size_t lost_alone =
        std::ranges::count_if(unproven, [&](BackendId gate) { return !other.may_include(gate); }) +
        std::max(more_unproven - other.more_gates, 0);
    const double percent_in_all = percent + 100 * (1 - other.delivered_with(lost_alone, 0));
    return 2 * percent_in_all < other.loss_percent || (lost_alone == 0 && lost < other.gates.size() + other.more_gates);
  }

  static void fields(auto& self, auto& field) {
    field(1, self.router);
    field(2, self.is_sound);
    field(3, self.still_relays);
    field(4, self.version);
    field(5, self.unproven);
    field(6, self.loss_percent);
    field(7, self.is_ready);
    field(8, self.more_unproven);
    field(9, self.loss_beside_more);
    field(10, self.has_room);
    field(140, self.spare_packets_per_s);
  }
};

// How many balancers do better than one that has some losses.
struct Betters {
  uint16_t all = 0;
  uint16_t with_room = 0;

  // For each balancer in service. `fitness` is null if it has not lately said.
  void consider(const Fitness* fitness, const Losses& losses) {
    if (fitness == nullptr || !fitness->does_better_than(losses)) return;
    ++all;
    if (fitness->has_room) ++with_room;
  }
  [[nodiscard]] Betters at_least(const Betters& other) const {
    return {std::max(all, other.all), std::max(with_room, other.with_room)};
  }
};

// A balancer's last word on its fitness.
class HeardFitness {
 public:
  void hear(Fitness fitness, Instant now) {
    fitness_ = std::move(fitness);
    good_until_ = now + Fitness::lifetime;
  }

  // Null if it has not lately said.
  [[nodiscard]] const Fitness* at(Instant now) const { return now < good_until_ ? &fitness_ : nullptr; }

  [[nodiscard]] bool lacks_router(Instant now) const {
    return at(now) != nullptr && fitness_.router == RouterSign::none;
  }

 private:
  Fitness fitness_;
  Instant good_until_ = Instant::min();
};

}  // namespace hover
