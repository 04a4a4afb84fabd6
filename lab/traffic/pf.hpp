// The rule for timestamps of BSD's firewall, pf, with `reassemble tcp`.
#pragma once

#include <chrono>

#include "packet/parse.hpp"

namespace hover::lab {

// It takes a clock to tick at most 1,100 times a second, and the last segment to have been held up for 30 s.
inline bool is_too_far_for_pf(uint32_t last, uint32_t next, std::chrono::nanoseconds since) {
  using namespace std::chrono_literals;
  return after(next, last + static_cast<uint32_t>((since + 30s) / 1ms * 11 / 10));
}

}  // namespace hover::lab
