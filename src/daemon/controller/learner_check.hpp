// A release before 0.5.0 recovers from the last disk with etcd's --force-new-cluster, which cuts the end off the log
// and leaves its effect in the database. Whoever replays that log lacks records, and fails every later
// compare-and-swap. So the first to join a lone voter puts the missing records into the log, where those that join
// later find them too.
#pragma once

#include "os/etcd.hpp"

namespace hover {

// For one run of a learner. Ask again until it says yes.
class LearnerCheck {
 public:
  // Whether the learner has the chain of the cluster's only voter, and follows it. If not, hands it what it lacks. The
  // voter's copy is never altered. Throws HttpFailure.
  [[nodiscard]] bool is_in_step(EtcdClient& learner, EtcdClient& voter);

 private:
  std::optional<uint64_t> handed_;  // The sequence of the last record that the learner may have had from hand_down().
};

}  // namespace hover
