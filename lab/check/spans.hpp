#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <vector>

#include "lab/check/records.hpp"

namespace hover::lab {

// Far enough out to stand for always and never, and near enough to add a delay to.
inline constexpr Micros end_of_time = std::numeric_limits<Micros>::max() / 4;
inline constexpr Micros start_of_time = -end_of_time;

// The times from `from` up to, and not including, `to`.
struct Span {
  Micros from = start_of_time;
  Micros to = end_of_time;

  bool operator==(const Span&) const = default;
};

// A set of times, held as spans that are in order and do not touch.
class Spans {
 public:
  Spans() = default;
  explicit Spans(std::vector<Span> spans);
  Spans(Micros from, Micros to) : Spans(std::vector<Span>{{from, to}}) {}

  [[nodiscard]] Spans operator|(const Spans& other) const;
  [[nodiscard]] Spans operator&(const Spans& other) const { return ~(~*this | ~other); }
  [[nodiscard]] Spans operator~() const;
  bool operator==(const Spans&) const = default;
  // Each span lasts `extra` longer.
  [[nodiscard]] Spans extended(Micros extra) const;

  // The first span that holds a time from `from` to `to`, both included.
  [[nodiscard]] std::optional<Span> first_within(Micros from, Micros to) const;
  [[nodiscard]] bool overlaps(Micros from, Micros to) const { return first_within(from, to).has_value(); }
  [[nodiscard]] bool contains(Micros time) const { return overlaps(time, time); }
  // When a stopwatch that starts at `from`, and runs only outside these spans, reads `duration`.
  [[nodiscard]] Micros after_outside(Micros from, Micros duration) const;

  [[nodiscard]] auto begin() const { return spans_.begin(); }
  [[nodiscard]] auto end() const { return spans_.end(); }

 private:
  std::vector<Span> spans_;
};

// Turns a condition's changes, told in order of time, into the times when it held.
class SpanRecorder {
 public:
  void set(Micros time, bool holds);
  // For a condition with several causes, each of which is raised and later lowered.
  void raise(Micros time) { set(time, ++causes_ > 0); }
  void lower(Micros time) {
    causes_ = std::max(causes_ - 1, 0);
    set(time, causes_ > 0);
  }

  [[nodiscard]] Spans spans() const { return Spans(spans_); }

 private:
  std::vector<Span> spans_;
  int causes_ = 0;
};

}  // namespace hover::lab
