#pragma once

#include "balancer/health/poller.hpp"

namespace hover {

// Gathers lookups' questions by gate. A datagram costs both hosts several times what a question in it does.
class Questions {
 public:
  // So many fit in one datagram, even with IPv6 clients.
  static constexpr size_t per_datagram = 24;

  explicit Questions(Poller& poller) : poller_(poller) {}

  // A datagram that is full leaves at once.
  void add(BackendId gate, const Lookup& question) {
    uint32_t& place = places_[index_of(gate)];
    if (place >= batches_.size() || batches_[place].gate != gate) {
      place = batches_.size();
      batches_.push_back({gate});
    }
    Batch& batch = batches_[place];
    batch.questions.push_back(question);
    if (batch.questions.size() == per_datagram) send(batch);
  }

  void send_all() {
    for (Batch& batch : batches_) send(batch);
    batches_.clear();
  }

 private:
  struct Batch {
    BackendId gate;
    std::vector<Lookup> questions;
  };

  void send(Batch& batch) {
    if (!batch.questions.empty())
      poller_.send(batch.gate, Query{.lookups = std::exchange(batch.questions, {})}, Aim::first_try);
  }

  Poller& poller_;
  std::vector<Batch> batches_;
  std::vector<uint32_t> places_ = std::vector<uint32_t>(max_backends);  // Of each gate's batch, if it has one.
};

}  // namespace hover
