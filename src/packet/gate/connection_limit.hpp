// SPDX-License-Identifier: MIT OR GPL-2.0
// How many more connections a gate may open, and how many it would like to. The programs count each socket before they
// make it, and give its place back as it ends, so both hold on every core at once, and between the ticks of the
// process. Zeroed memory sets no limit.
#pragma once

#include "packet/shared.hpp"
#include "packet/tunnel.hpp"

namespace hover {

// Keeps an exact limit. A capped gate has one for its sockets, and one for the SYNs that it answers.
class ConnectionLimit {
 public:
  [[nodiscard]] HOVER_INLINE bool is_full() const { return is_beyond(passed_.get(), limit_.get()); }

  // Counts one socket, and returns whether it may be made.
  [[nodiscard]] HOVER_INLINE bool admit() {
    const uint32_t limit = limit_.get();
    return limit == 0 || (!is_beyond(passed_.get(), limit) && !is_beyond(passed_.increment(), limit));
  }

  // Counts one that passes whatever the limit.
  HOVER_INLINE void push_through() {
    if (limit_.get() != 0) passed_.increment();
  }

  // Makes room for one more. If other cores keep coming first, the process does that later.
  HOVER_INLINE void give_back() {
    for (int tries = 0; tries < 4; ++tries) {
      if (const uint32_t limit = limit_.get(); limit == 0 || limit_.replace(limit, limit + 2)) return;
    }
  }

  // The rest is for the process. The count wraps.
  [[nodiscard]] uint32_t passed() const { return passed_.get(); }
  [[nodiscard]] uint32_t room_after(uint32_t count) const {
    return is_beyond(count, limit_.get()) ? 0 : (limit_.get() - (count << 1)) >> 1;
  }
  void stop_at(uint32_t count) { limit_.set(count << 1 | 1); }
  void extend_to(uint32_t count) {
    if (is_beyond(count, limit_.get())) stop_at(count);
  }
  void cut_to(uint32_t count) {
    if (!is_beyond(count, limit_.get())) stop_at(count);
  }
  void lift_cap() { limit_.set(0); }

 private:
  HOVER_INLINE static bool is_beyond(uint32_t count, uint32_t limit) {
    return limit != 0 && static_cast<int32_t>((count - (limit >> 1)) << 1) >= 0;
  }

  Shared<uint32_t> passed_;
  Shared<uint32_t> limit_;  // | the count at which to stop: 31 | capped: 1 |
};

// How far the backend is over the bound that the controllers advise, with the handshakes under way. For each step that
// it is over, it passes on the SYNs of one more round. So a SYN ends at one of the emptier gates that it meets, even if
// all are over their bounds.
class Crowding {
 public:
  [[nodiscard]] HOVER_INLINE bool passes_on(const Label& syn) const {
    if (!syn.may_be_passed_on()) return false;
    const uint32_t step = step_.get();
    return step != 0 && static_cast<int32_t>(excess_.get() - syn.round() * step) > 0;
  }
  HOVER_INLINE void count_answer() {
    if (step_.get() != 0) excess_.increment();
  }

  // A step of zero means that there is no bound.
  void set(int32_t excess, uint32_t step) {
    excess_.set(excess);
    step_.set(step);
  }

 private:
  Shared<uint32_t> excess_;  // It is signed.
  Shared<uint32_t> step_;
};

}  // namespace hover
