#pragma once

#include <map>
#include <set>

#include "balancer/health.hpp"
#include "balancer/outbox.hpp"
#include "balancer/path_ledger.hpp"
#include "balancer/peers.hpp"

namespace hover {

// Measures what reaches each gate, and keeps the PathTable by choose_response().
//
// Each poll's answer says how many of the phones' packets have arrived. While none is missing, that is all. A loss
// starts a trial: probes of both sizes go by every path, and the next answer shows which were lost. Trials go on while
// a fault is held, since the phones' packets then avoid it.
class PathWatch {
 public:
  PathWatch(Tables& tables, const Peers& peers, HealthBoard& health, Outbox& outbox)
      : tables_(tables), peers_(peers), health_(health), outbox_(outbox) {}

  // The id has become this gate's, or nobody's.
  void reassign(BackendId id, Ipv4 address);
  void note_poll(BackendId id, uint32_t serial);
  // Returns whether a trial of a new fault has begun, so that the gate should soon be polled again.
  [[nodiscard]] bool take(BackendId id, const PollAnswer& answer, bool came_directly, Instant now);
  void hear(Ipv4 peer, const SickPaths& paths, Instant now);
  void tick(Duration elapsed, size_t members, Instant now);

  [[nodiscard]] SickPaths sick_paths() const;
  [[nodiscard]] uint64_t counted() const { return counted_; }
  [[nodiscard]] uint64_t lost() const { return lost_; }
  [[nodiscard]] std::vector<std::string> take_news() { return std::exchange(news_, {}); }

 private:
  struct Watched {
    Ipv4 address;
    PathLedger ledger;
    FaultMemory faults;
    PathResponse response;
    bool counts = false;  // A gate of 0.5.0 does not.
    bool is_suspect = false;
    bool is_on_trial = false;
    Instant next_trial_at = Instant::min();
  };

  struct Heard {
    SickPaths paths;
    Instant until;
  };

  [[nodiscard]] SentCounts sent_to(BackendId id) const;
  void weigh(BackendId id, const Deliveries& deliveries, bool came_directly, Instant now);
  void send_probes(BackendId id, uint32_t size, uint32_t copies);
  [[nodiscard]] Ipv4 relay_for(BackendId id, Instant now) const;
  void respond(BackendId id, Instant now);
  [[nodiscard]] SickPath describe(BackendId id) const;

  Tables& tables_;
  const Peers& peers_;
  HealthBoard& health_;
  Outbox& outbox_;
  std::vector<Watched> gates_;  // By id.
  std::set<BackendId> sick_;
  std::map<Ipv4, Heard> heard_;
  Budget trials_{50, 20};
  Budget news_budget_{5, 50};
  std::vector<std::string> news_;
  Instant review_at_;
  size_t members_ = 0;
  size_t lossy_ = 0;
  uint64_t counted_ = 0;
  uint64_t lost_ = 0;
};

}  // namespace hover
