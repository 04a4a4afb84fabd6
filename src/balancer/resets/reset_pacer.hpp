#pragma once

#include <absl/container/btree_map.h>

#include "balancer/resets/redial_rate.hpp"
#include "fleet/messages/messages.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Tells heirs how fast to reset a dead backend's clients. The survivors' answers to polls set a rate for its pool, and
// each heir gets a share by what it has left, so that all finish together. Every balancer hears all the heirs, and
// comes to nearly the same answer by itself.
class ResetPacer {
 public:
  explicit ResetPacer(const Tables& tables) : tables_(tables) {}

  void hear(BackendId gate, const GateStatus& status, Instant now);
  // Returns the answer, if the heir wants one.
  [[nodiscard]] std::optional<ResetPace> take(Ipv4 heir, const DeathNotice& notice, const SignedSet& set, Instant now);
  void tick(Instant now);

 private:
  struct Survivor {
    Intake intake;
    uint32_t connections = 0;
    bool has_room = false;
    Instant heard_at = Instant::min();
  };

  // One heir's list.
  struct Job {
    DeathNotice notice;
    Instant heard_at;

    [[nodiscard]] bool is_live(Instant now) const;
    [[nodiscard]] double weight() const;
  };
  using Jobs = absl::btree_map<std::tuple<BackendId, uint32_t, uint32_t>, Job>;  // By backend, heir and list.

  struct Pool {
    Jobs jobs;
    double weight = 0;  // Of them all.
    std::optional<RedialRate> rate;
    bool is_repeating = false;
    Instant busy_at = Instant::min();
    Instant reviewed_at = Instant::min();
    std::optional<double> per_second;  // For all its survivors, if it has any.
    double best_accepted = 0;          // By a typical survivor, in this storm.
  };

  // What one survivor would show if its weight were the mean.
  struct Sample {
    double per_second = 0;
    double queue_s = 0;
    Instant heard_at;
  };

  void review(const std::string& name, Pool& pool, const SignedSet& set, Instant now) const;
  [[nodiscard]] static RedialRate::Reading read_jobs(Pool& pool, double survivors, Instant now);
  [[nodiscard]] static Sample summarise(std::vector<Sample> samples, Pool& pool, Instant now);

  const Tables& tables_;
  std::vector<Survivor> survivors_;  // By id.
  std::map<std::string, Pool, std::less<>> pools_;
  Instant forget_at_;
};

}  // namespace hover
