#pragma once

#include <deque>

#include "fleet/channel/channel.hpp"

namespace hover {

// Holds back the lines of one will until a balancer has said that no live gate has a connection on their 5-tuples.
// A client may have dialled again from the same port, and a reset that it has not asked for could end that connection.
class ResetChecks {
 public:
  // `secret` is as for PermitSeeker.
  explicit ResetChecks(uint64_t secret) : serial_(remix(secret)) {}

  [[nodiscard]] bool has_room() const { return batches_.size() < most_batches; }
  [[nodiscard]] bool is_empty() const { return batches_.empty() && doubted_.empty(); }

  void add(uint32_t line, const Flow& flow);
  // The questions that are due.
  [[nodiscard]] std::vector<AskResetCheck> take_questions(Instant now);
  void take(const ResetCheck& answer);
  // The lines that may be reset at once. It stops when it has `enough`.
  [[nodiscard]] std::vector<std::pair<uint32_t, Flow>> take_cleared(size_t enough, Instant now);

 private:
  static constexpr size_t most_batches = 64;

  struct Batch {
    AskResetCheck question;
    std::vector<uint32_t> lines;
    std::optional<ResetCheck> answer;
    Instant good_until = Instant::min();  // An answer is, whichever copy of the question drew it.
    Instant ask_at = Instant::min();
  };

  struct Doubted {
    Instant ask_at;
    uint32_t line;
    Flow flow;
  };

  uint64_t serial_;
  std::deque<Batch> batches_;
  std::deque<Doubted> doubted_;  // A gate that claims each has not answered.
};

}  // namespace hover
