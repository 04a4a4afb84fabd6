#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <ranges>

#include "gate/drain/permit_seeker.hpp"
#include "gate/resets/resetter.hpp"
#include "gate/resets/succession.hpp"

namespace hover {

// Holds other gates' lists (gate/resets/list_sender.hpp), and has their clients reset when their boots are over.
//
// Silence only makes it ask. A reset is sent only while it has a quorum's fresh permit, which says that the backend has
// left the set or has booted again. It asks about a removal while that boot is silent, or says that nobody polls it. It
// asks about a reboot only while that boot is silent, and the gate that now has the address is on the same machine.
class Heir {
 public:
  // `secret` is as for PermitSeeker.
  Heir(FleetConfig config, const GateView& gate, Host& host, Channel& channel, uint64_t secret)
      : config_(std::move(config)), means_{gate, host, channel}, secret_(secret) {}

  void handle(const Received& received, std::span<const VerifyingKey> keys, Instant now);
  // As in Resetter.
  void take(const Orphan& orphan);
  // For a datagram that the channel refused. That is all that comes from a host whose address a clone has taken.
  void overhear(Ipv4 source, ByteView datagram);
  void tick(const absl::btree_set<Ipv4>& balancers, Duration elapsed, Instant now);

  // Adds the gates that it still hears, those that nobody polls first, and those that it does not.
  void describe(GateFindings& findings) const;
  // Whether it has work for an early tick,
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  // and whether that should come as soon as the polls and lookups have been answered.
  [[nodiscard]] bool is_behind() const { return is_behind_; }
  [[nodiscard]] uint64_t told() const { return means_.told; }

 private:
  using Boot = std::pair<Ipv4, uint64_t>;

  // One edition of a boot's list.
  struct HeldList {
    HeldList(PermitSeeker of_removal, PermitSeeker of_reboot)
        : removal(std::move(of_removal)), reboot(std::move(of_reboot)) {}

    PermitSeeker removal;  // Either of these ends the boot.
    PermitSeeker reboot;
    Succession succession;
    ConnectionList terms;  // The latest, without its amendments.
    uint64_t first_serial = 0;
    HeldLines lines;
    Duration silent_for{};  // Counted only while this process runs.
    Instant ask_at = Instant::min();
    bool has_rebooted = false;  // Another boot of the same machine was the last to answer.
    Ipv4 hinted_by;             // The last controller to say that it has left the set, since it was heard.
    Instant hinted_at = Instant::min();
    std::optional<Resetter> resetter;  // From the first permit on.

    [[nodiscard]] bool is_silent() const;
    [[nodiscard]] bool may_ask_of_reboot() const { return has_rebooted && !succession.is_disputed(); }
    [[nodiscard]] const PermitSeeker& permit() const {
      return removal.good_until() > reboot.good_until() ? removal : reboot;
    }
  };

  [[nodiscard]] auto lists_of(const Boot& boot) {
    const auto [first, last] = lists_.equal_range(boot);
    return std::ranges::subrange(first, last) | std::views::values;
  }
  [[nodiscard]] Instant host_time() const { return Instant{means_.host.clock_ms() * 1ms}; }
  // Null if there is no room.
  [[nodiscard]] HeldList* list_for(const Boot& boot, const ConnectionList& list);
  void take(Ipv4 from, const ConnectionList& list, Instant now);
  void take(Ipv4 from, const Successor& successor, Instant now);
  void take_hint(Ipv4 controller, Ipv4 gate, Instant now);
  void recall(const Received& message, const Lookup& question);
  void inquire(const Boot& boot, HeldList& held, Instant now);
  void for_each_resetter(const auto& visit) {
    for (auto& [boot, held] : lists_) {
      if (held.resetter) visit(*held.resetter);
    }
  }

  FleetConfig config_;
  Resetter::Means means_;
  uint64_t secret_;
  uint64_t opened_ = 0;
  std::multimap<Boot, HeldList> lists_;
  bool is_busy_ = false;
  bool is_behind_ = false;
};

}  // namespace hover
