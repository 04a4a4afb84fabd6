#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "control/changes/change.hpp"
#include "control/health/arrival_check.hpp"
#include "control/health/heir_reports.hpp"
#include "control/health/silence_view.hpp"
#include "fleet/messages/messages.hpp"

namespace hover {

// Removes dead backends by force, so that their heirs reset their clients.
//
// A backend is silent if neither this controller, nor any balancer, nor an heir hears its gate, or even its programs.
// That alone proves nothing. It is evicted once a witness has found its host to be off, or once it has been silent for
// longer than the operator allows.
//
// Both are off by default. A witness is safe, but is the operator's own program. A time limit gets the clients of any
// dead backend back, but also resets those of one that is cut off from every node, which would have outlasted the cut.
// Turn it on where there is no witness, and a minute offline is worse than a reconnect
// (journal/resets/dead-or-cut-off.md).
class Eviction {
 public:
  static constexpr Duration witness_patience = 10s;

  struct Outlook {
    size_t balancers = 0;  // All that may be running, heard or not.
    size_t evicted = 0;    // Lately, and not yet back.
    bool has_quorum = true;
  };

  void hear(Ipv4 balancer, const Status& status, Instant now);
  void hear(Ipv4 gate, const PollAnswer& answer, Instant now);

  // The next silent host whose power state should be read, if any. `random` spreads the controllers over them.
  [[nodiscard]] std::optional<Ipv4> ask_witness(uint64_t random, Instant now);
  void hear_witness(Ipv4 host, bool is_off, Instant now);

  // The removals that are due. Call it about twice a second.
  [[nodiscard]] std::vector<Change> tick(const SharedSet& set, const Outlook& outlook, Instant now);

  // For the polls of the gates.
  [[nodiscard]] uint16_t sample_size() const { return sample_size_; }
  [[nodiscard]] const HeirReports& heirs() const { return heirs_; }
  [[nodiscard]] SilenceView view(Instant now) const;

 private:
  struct Silence {
    Ipv4 host;
    Duration whole{};
    Duration counted{};  // While nothing held eviction back.
    Hold hold = Hold::none;
    std::optional<Instant> asked_at;  // The witness is at work.
    Instant ask_at = Instant::min();
    Instant is_off_until = Instant::min();

    [[nodiscard]] bool counts() const;
  };

  // What holds for all the silent backends.
  struct Judgement {
    Hold hold = Hold::none;
    Duration allowed{};
    bool starts_over = false;
  };

  void hear(BackendId id);
  void count_silences(Duration elapsed);
  [[nodiscard]] Judgement judge(const Outlook& outlook, Instant now);
  [[nodiscard]] Hold check_arrivals(bool is_large, size_t survivors, Duration longest, Instant now);
  [[nodiscard]] static bool weigh(Silence& silence, const Judgement& judgement, bool is_whole_pool);
  [[nodiscard]] std::string command_for(const std::vector<Ipv4>& silent) const;

  SharedSet set_;
  absl::flat_hash_map<Ipv4, Instant> reported_at_;
  absl::flat_hash_map<Ipv4, Silence> silences_;
  absl::flat_hash_map<Ipv4, uint32_t> connections_;  // As each gate last said.
  std::vector<Ipv4> to_ask_;
  absl::flat_hash_set<Ipv4> asked_hosts_;  // One at a time for each, so that no answer is older than its question.
  HeirReports heirs_;
  ArrivalCheck arrivals_;
  uint16_t sample_size_ = 0;
  bool was_large_ = false;
  bool has_witness_ = false;
  Instant last_tick_;
};

}  // namespace hover
