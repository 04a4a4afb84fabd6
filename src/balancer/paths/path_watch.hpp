#pragma once

#include <map>
#include <set>

#include "balancer/health/health.hpp"
#include "balancer/outbox.hpp"
#include "balancer/paths/answer_meter.hpp"
#include "balancer/paths/link_load.hpp"
#include "balancer/paths/path_ledger.hpp"
#include "balancer/peers.hpp"

namespace hover {

// Measures what reaches each gate, and keeps the PathTable by choose_response().
//
// Each poll's answer says how many of the clients' packets have arrived. While none is missing, that is all. A loss
// starts a trial: probes of both sizes go by every path, and the next answer shows which were lost. Trials go on while
// a fault is held, since the clients' packets then avoid it.
//
// A new fault also puts a few other gates on trial, the witnesses. What most of them lose is lost on this balancer's
// own link, however many gates there are.
//
// Probes take only what LinkLoad allows them, so a busy way is judged by its clients' packets too. A loss that a full
// link may explain gets no response while the links are congested, and a detour goes only to a peer that has room.
//
// Where polls have priority, a packet in a long queue looks lost until it comes. Once that has happened, a loss must
// last for some seconds to be believed.
class PathWatch {
 public:
  PathWatch(Tables& tables, const Peers& peers, HealthBoard& health, Outbox& outbox)
      : tables_(tables), peers_(peers), health_(health), outbox_(outbox) {}

  // The id has become this gate's, or nobody's.
  void reassign(BackendId id, Ipv4 address, Ipv4 node);
  void note_poll(BackendId id, uint32_t serial);
  // Something that was sent to the gate has drawn no answer, so it is tried even if no client's packet goes there.
  void suspect(BackendId id) { gates_[index_of(id)].is_suspect = true; }
  // For every answer, even one that another has overtaken. What a cut loses is not held against this balancer's link.
  void count_answer(BackendId id, const PollAnswer& answer, bool is_cut);
  void excuse_answers(Duration round) { answers_.excuse(round); }
  // For the newest answer. Returns when the gate should be polled again, if that cannot wait for its turn. Probes are
  // given `patience` to arrive.
  [[nodiscard]] std::optional<Instant> take(BackendId id, const PollAnswer& answer, bool came_directly,
                                            Duration patience, Instant now);
  void hear(Ipv4 peer, const SickPaths& paths, Instant now);
  void set_witnesses(std::vector<BackendId> gates) { witnesses_ = std::move(gates); }
  // A balancer that is starved of CPU sends no probes: they would add to its work, and leave too late to be counted.
  void tick(Duration elapsed, size_t members, bool is_starved, Instant now);

  // Call it about ten times a second. `forwarded` is a running total, and `router_loss` the share lost on the way here.
  void review_load(uint64_t forwarded, double router_loss, Duration round, Instant now);
  [[nodiscard]] const LinkLoad& load() const { return load_; }

  // The gates that should be polled now, so that their trials can begin.
  [[nodiscard]] std::vector<BackendId> take_summoned() { return std::exchange(summoned_, {}); }

  [[nodiscard]] bool is_sick(BackendId id) const { return sick_.contains(id); }
  // The share of packets that this balancer's own link loses, on their way in or out.
  [[nodiscard]] double link_loss() const;
  [[nodiscard]] SickPaths sick_paths() const;
  [[nodiscard]] uint64_t counted() const { return counted_; }
  [[nodiscard]] uint64_t lost() const { return lost_; }
  [[nodiscard]] std::vector<std::string> take_news() { return std::exchange(news_, {}); }

 private:
  struct Watched {
    Ipv4 address;
    Ipv4 node;
    PathLedger ledger;
    FaultMemory faults;
    PathResponse response;
    Ipv4 relay;
    AnswerMeter::Place newest_answer;
    Deliveries unjudged;          // Of clients' packets.
    uint8_t loss_percent = 0;     // When it was last judged, even if that is too little for a fault.
    uint8_t sampled_percent = 0;  // The same by clients' packets alone, at `sampled_at`.
    Instant sampling_since = Instant::min();
    Instant sampled_at = Instant::min();
    bool counts = false;  // A gate of 0.5.0 does not.
    bool is_suspect = false;
    bool is_on_trial = false;
    Instant failing_since = Instant::max();  // Every trial from then on has shown a fault.
    Instant next_trial_at = Instant::min();
    uint8_t wide_losses = 0;  // Recent answers that told of a loss while its flows took every port.
    Instant wide_loss_at = Instant::min();
    Instant narrow_until = Instant::min();

    [[nodiscard]] bool needs_trials() const { return is_suspect || faults.held(); }
  };

  struct Heard {
    SickPaths paths;
    Instant until;
  };

  [[nodiscard]] SentCounts sent_to(BackendId id) const;
  [[nodiscard]] std::vector<uint8_t> witnesses_losses() const;  // In percent, and in order.
  [[nodiscard]] double widespread_loss() const;
  void weigh(BackendId id, const Deliveries& deliveries, bool came_directly, Instant now);
  void judge_trial(BackendId id, const Deliveries& deliveries, Instant now);
  void judge_samples(BackendId id, const Deliveries& deliveries, Instant now);
  void excuse_queue(BackendId id, Instant now);
  void summon(BackendId id);
  [[nodiscard]] bool begin_trial(BackendId id, Instant now);
  void review_link(Instant now);
  void send_probes(BackendId id, uint32_t size, uint32_t copies);
  [[nodiscard]] Ipv4 relay_for(BackendId id, Instant now) const;
  void respond(BackendId id, Instant now);
  void publish(BackendId id, Instant now);
  [[nodiscard]] SickPath describe(BackendId id) const;

  Tables& tables_;
  const Peers& peers_;
  HealthBoard& health_;
  Outbox& outbox_;
  std::vector<Watched> gates_;  // By id.
  std::set<BackendId> sick_;
  std::map<Ipv4, Heard> heard_;
  std::vector<BackendId> witnesses_;
  std::vector<BackendId> summoned_;
  AnswerMeter answers_;
  LinkLoad load_{peers_};
  Budget trials_;
  Budget news_budget_{5, 50};
  std::vector<std::string> news_;
  Instant review_at_;
  Instant queues_are_deep_until_ = Instant::min();
  size_t members_ = 0;
  size_t lossy_ = 0;
  uint64_t counted_ = 0;
  uint64_t lost_ = 0;
  bool is_starved_ = false;
  bool link_loses_large_ = false;
};

}  // namespace hover
