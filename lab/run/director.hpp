#pragma once

#include <atomic>
#include <future>

#include "lab/run/lab.hpp"
#include "lab/run/rollout.hpp"

namespace hover::lab {

// Turns events into deeds, for the nodes of this machine. Safe to share between threads.
class Director {
 public:
  explicit Director(Lab& lab) : lab_(lab), rollout_(lab) {}

  // Plays the scenario's events on time, and returns when its duration is over.
  void play();
  // Returns once the event has begun, or for a backend change once it is acknowledged. Throws Error if it cannot be.
  void perform(const Event& event);
  // After `play`: returns when no deploy will make another change.
  void settle() { rollout_.settle(); }
  // Ends the pauses that have no end of their own, of one kind of node.
  void wake(NodeKind kind);

 private:
  // The future is valid for a backend change.
  std::shared_future<void> begin(Event event, Instant start);
  void begin_on_time(const Event& event);
  void begin_on_leader(Event event);
  // With the leader's number in place of `control:leader`, if there is a leader.
  [[nodiscard]] Event resolved(Event event);
  void shut_down(const Event& event, Instant start);
  void pause(const Event& event, Instant start);
  void starve(const Event& event, Instant start);
  void stall(const Event& event, Instant start);
  void limit(const Event& event, Instant start);
  void break_links(const Event& event, Instant start);
  void lose(const Event& event, Instant start);
  void patch(const Event& event, Instant start);

  Lab& lab_;
  Rollout rollout_;
  std::atomic<bool> over_ = false;
  std::mutex mutex_;
  std::vector<Hosts::Marks> endless_pauses_;
};

}  // namespace hover::lab
