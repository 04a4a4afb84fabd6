#pragma once

#include <deque>

#include "fleet/messages/list_messages.hpp"

namespace hover {

// One edition of one part of a gate's list, as an heir holds it.
class HeldLines {
 public:
  void amend(const Amendment& amendment);
  // The client has shown its true numbers.
  void correct(uint32_t line, const Orphan& orphan);

  [[nodiscard]] size_t size() const { return entries_.size(); }
  [[nodiscard]] const ListEntry& operator[](uint32_t line) const { return entries_[line]; }
  // Whether its numbers have ever changed, so that they may well be out of date.
  [[nodiscard]] bool has_moved(uint32_t line) const { return has_moved_[line]; }
  [[nodiscard]] uint32_t connections(bool is_odd) const { return connections_.at(is_odd ? 1 : 0); }
  [[nodiscard]] uint32_t connections() const { return connections_[0] + connections_[1]; }

 private:
  std::deque<ListEntry> entries_;
  std::vector<bool> has_moved_;
  std::array<uint32_t, 2> connections_{};  // On even lines, and on odd ones.
};

// In what order an heir resets a dead backend's clients, and when it stops (journal/resets/passes.md).
//
// The first pass goes through the heir's own half of the lines, and the second through its partner's. So each client
// is tried twice, from two hosts. Nothing comes back from a client that has been reset, but one that was missed answers
// a repeat with a challenge. Further passes follow only while a pass finds some, or if no client was ever heard.
class ResetPlan {
 public:
  enum class Answer : uint8_t { now, later };

  ResetPlan(const HeldLines& lines, bool has_odd_lines) : lines_(lines), has_odd_lines_(has_odd_lines) {}

  // Without one, it does the other half as its own.
  void set_partner(bool has_partner) { has_partner_ = has_partner; }
  // Ends a pass or a rest, if it is time.
  void tick(Instant now);
  // The next line to reset, unless it is resting or done.
  [[nodiscard]] std::optional<uint32_t> next();
  // The line's client has sent a segment. One that has yet to be tried goes first, but within the pace.
  [[nodiscard]] Answer hear(uint32_t line);

  // Whether the line has had a reset before this one, from either heir.
  [[nodiscard]] bool is_repeating() const { return pass_ > (has_partner_ ? 0 : 1); }
  // The lines that are left in the present pass. Zero while it rests.
  [[nodiscard]] uint32_t untold() const;
  [[nodiscard]] bool is_in_first_pass() const { return pass_ == 0 && !rests_until_; }
  [[nodiscard]] bool is_done() const { return is_done_; }

 private:
  struct Mark {
    uint8_t tries : 4 = 0;  // The last pass in which it was tried, counted from 1.
    bool is_waiting : 1 = false;
    bool was_found : 1 = false;  // In that pass.
  };

  [[nodiscard]] Mark& mark_of(uint32_t line);
  [[nodiscard]] bool is_in_pass(bool is_odd) const;
  [[nodiscard]] bool is_due(uint32_t line);
  [[nodiscard]] bool seek();
  [[nodiscard]] uint32_t choose(uint32_t line);
  [[nodiscard]] bool needs_another_pass() const;

  const HeldLines& lines_;
  bool has_odd_lines_;
  bool has_partner_ = true;
  std::vector<Mark> marks_;
  std::deque<uint32_t> waiting_;
  uint8_t pass_ = 0;
  bool takes_only_moved_ = false;  // A repeat first sweeps up those.
  uint32_t cursor_ = 0;
  uint32_t tried_ = 0;  // In this pass,
  uint32_t found_ = 0;  // and how many of those were still connected.
  bool has_heard_answer_ = false;
  std::optional<Instant> rests_until_;
  bool is_done_ = false;
};

}  // namespace hover
