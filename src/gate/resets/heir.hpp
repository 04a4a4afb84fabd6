#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <ranges>

#include "gate/drain/permit_seeker.hpp"
#include "gate/host.hpp"
#include "gate/resets/reset_checks.hpp"
#include "gate/resets/succession.hpp"

namespace hover {

// Holds other gates' wills (gate/resets/list_sender.hpp), and resets their clients when their boots are over.
//
// Silence only makes it ask. It sends a reset only while it has a quorum's fresh word that the backend has left the set
// or has booted again. It asks about a removal while that boot is silent, or says that nobody polls it. It asks about a
// reboot only while that boot is silent, and the gate that now has the address is on the same machine.
// A client that has not spoken is reset only once a balancer has cleared its 5-tuple.
class Heir {
 public:
  // `secret` is as for PermitSeeker.
  Heir(FleetConfig config, const GateView& gate, Host& host, Channel& channel, uint64_t secret)
      : config_(std::move(config)),
        gate_(gate),
        tables_(*gate.tables),
        host_(host),
        channel_(channel),
        secret_(secret) {}

  void handle(const Received& received, std::span<const VerifyingKey> keys, Instant now);
  // A segment that no live gate owns. Its client is reset if it fits a line of an ended boot's will. If it is
  // `tracked`, every member has denied it, and that boot's stamp or the line's 5-tuple is enough.
  void take(const Orphan& orphan);
  // For a datagram that the channel refused. That is all that comes from a host whose address a clone has taken.
  void overhear(Ipv4 source, ByteView datagram);
  void tick(const absl::btree_set<Ipv4>& balancers, Duration elapsed, Instant now);

  // Up to `most` of the gates that it still hears from, those that nobody polls first.
  [[nodiscard]] std::vector<Ipv4> heard(size_t most) const;
  // Whether it has work for an early tick.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  [[nodiscard]] uint64_t told() const { return told_; }

 private:
  using Boot = std::pair<Ipv4, uint64_t>;

  // One edition of a boot's will, and how far it has been carried out.
  struct Estate {
    PermitSeeker removal;  // Either of these ends the boot.
    PermitSeeker reboot;
    ResetChecks reset_checks;
    Succession succession;
    ConnectionList terms;  // The latest, without its amendments.
    uint64_t first_serial = 0;
    std::deque<ListEntry> lines;
    size_t connections = 0;
    Duration silent_for{};  // Counted only while this process runs.
    Instant ask_at = Instant::min();
    bool has_rebooted = false;  // Another boot of the same machine was the last to answer.

    std::optional<Instant> ended_at;
    absl::flat_hash_map<uint64_t, uint32_t> line_by_hash;
    size_t indexed = 0;  // So many lines are in that.
    std::deque<Orphan> speakers;
    uint32_t pass = 0;  // Each goes through every other line.
    size_t step = 0;
    double tellings_due = 0;
    Instant announce_at = Instant::min();

    [[nodiscard]] const PermitSeeker& word() const {
      return removal.good_until() > reboot.good_until() ? removal : reboot;
    }
  };

  [[nodiscard]] auto estates_of(const Boot& boot) {
    const auto [first, last] = estates_.equal_range(boot);
    return std::ranges::subrange(first, last) | std::views::values;
  }
  [[nodiscard]] Instant host_time() const { return Instant{host_.clock_ms() * 1ms}; }
  // Null if there is no room.
  [[nodiscard]] Estate* estate_for(const Boot& boot, const ConnectionList& will);
  void take(Ipv4 from, const ConnectionList& will, Instant now);
  void take(Ipv4 from, const Successor& successor, Instant now);
  void note_poll(const Received& message, const Poll& poll, Instant now);
  void recall(const Received& message, const Lookup& question);
  void inquire(const Boot& boot, Estate& estate, Instant now);
  void index(Estate& estate) const;
  void announce(Estate& estate, const absl::btree_set<Ipv4>& balancers, Instant now);
  [[nodiscard]] const ListEntry* line_for(const Estate& estate, const Flow& flow) const;
  void choose_lines(Estate& estate, Duration elapsed, Instant now);
  void tell_clients(Estate& estate, size_t most, Instant now);
  void reset(const Flow& flow, std::initializer_list<uint32_t> numbers);

  FleetConfig config_;
  GateView gate_;
  const GateTables& tables_;
  Host& host_;
  Channel& channel_;
  uint64_t secret_;
  uint64_t opened_ = 0;
  std::multimap<Boot, Estate> estates_;
  Ipv4 balancer_;  // The last that polled this gate, and its relay if it had one.
  Ipv4 via_;
  Instant clears_until_ = Instant::min();
  bool has_only_old_balancers_ = false;  // Those of 0.6.0 clear nothing, so every line passes for cleared.
  uint64_t told_ = 0;
  bool is_busy_ = false;
};

}  // namespace hover
