#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "lab/run/lab.hpp"

namespace hover::lab {

// Changes this machine's backends through the control plane, and carries out rolling deploys of them. Safe to share
// between threads.
class Rollout {
 public:
  explicit Rollout(Lab& lab);

  // `weight` is for weight.
  std::shared_future<void> change(ChangeKind change, const Nodes& backends, int weight = 0, Manner manner = {});
  // Takes the steps of a deploy that began at `start`, and returns after the last. The restarts follow by themselves.
  void deploy(const Event& event, Instant start);
  // No further step or restart begins.
  void stop() { stopped_ = true; }
  // Returns when no backend is in mid-restart.
  void settle();

  // Those that the lab has put in the set, and has not removed.
  [[nodiscard]] Nodes members(Nodes backends);

 private:
  // A backend that a deploy has drained.
  struct Turn {
    std::shared_future<void> drain;
    bool replace = false;
    std::optional<Instant> deadline{};
    bool restarting = false;
  };

  void step(const Nodes& backends, const Event& deploy);
  void watch_drains();
  [[nodiscard]] std::vector<FabricHost> draining();
  void restart(const Nodes& backends);
  [[nodiscard]] std::vector<Subject> subjects(const Nodes& backends);

  Lab& lab_;
  std::recursive_mutex mutex_;
  std::atomic<bool> stopped_ = false;
  std::once_flag watching_;
  std::map<Node, int> weights_;
  std::set<Node> outside_;
  std::map<Node, Turn> turns_;
};

}  // namespace hover::lab
