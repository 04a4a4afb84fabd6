#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>

#include "lab/check/rules.hpp"

namespace hover::lab {

// Judges a run as two machines would, with every other flow on each.
class PanelOfTwo {
 public:
  Report judge(const Scenario& scenario, const RunEvidence& whole) {
    Seat first(up_, down_, true);
    Seat second(up_, down_, false);
    const auto other = std::async(std::launch::async, [&] { return lab::judge(scenario, half_of(whole, 1), second); });
    Report report = lab::judge(scenario, half_of(whole, 0), first);
    other.wait();
    return report;
  }

 private:
  class Mailbox {
   public:
    void put(std::string message) {
      const std::scoped_lock lock(mutex_);
      messages_.push_back(std::move(message));
      filled_.notify_one();
    }

    std::string take() {
      std::unique_lock lock(mutex_);
      filled_.wait(lock, [&] { return !messages_.empty(); });
      std::string message = std::move(messages_.front());
      messages_.pop_front();
      return message;
    }

   private:
    std::mutex mutex_;
    std::condition_variable filled_;
    std::deque<std::string> messages_;
  };

  class Seat final : public Panel {
   public:
    Seat(Mailbox& up, Mailbox& down, bool is_first) : up_(up), down_(down), is_first_(is_first) {}

    std::vector<std::string> to_first(std::string message) override {
      if (is_first_) return {message, up_.take()};
      up_.put(message);
      return {message};
    }

    std::string from_first(std::string message) override {
      if (!is_first_) return down_.take();
      down_.put(message);
      return message;
    }

   private:
    Mailbox& up_;
    Mailbox& down_;
    bool is_first_;
  };

  static RunEvidence half_of(RunEvidence half, int machine) {
    const auto keep_half = [&](auto& by_flow) {
      auto records = by_flow.all();
      std::erase_if(records, [&](const auto& record) { return std::popcount(record.flow) % 2 != machine; });
      by_flow = ByFlow(std::move(records));
    };
    std::apply([&](auto&... each) { (keep_half(each), ...); },
               std::tie(half.calls, half.stalls, half.comebacks, half.syns, half.syn_acks, half.resets, half.moves,
                        half.losses, half.lookups, half.server_events));
    return half;
  }

  Mailbox up_;
  Mailbox down_;
};

}  // namespace hover::lab
