// What an operator may ask for beyond the defaults: for a whole service, and for one of its members.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "fleet/set/services.hpp"

namespace hover {

// How new connections are shared.
enum class Balance : uint8_t { weight, connections, load };
constexpr Balance last_of(Balance /*tag*/) { return Balance::load; }
inline constexpr std::array balance_names = {"weight", "connections", "load"};
[[nodiscard]] inline const char* to_string(Balance balance) { return balance_names.at(static_cast<size_t>(balance)); }

struct Policy {
  static constexpr uint32_t max_seconds = 24 * 3600;
  static constexpr uint32_t max_syns_per_source = 10'000;
  static constexpr uint32_t max_redials_per_s = 1'000'000;

  Balance balance = Balance::weight;
  uint32_t slow_start_s = 0;  // Zero turns off this and the next.
  uint32_t evict_silent_after_s = 0;
  uint32_t syns_per_source = 0;  // In a second, at each balancer. Zero means no limit.
  uint32_t redials_per_s = 0;    // The most of a dead backend's clients to reset for each survivor. Zero is automatic.

  friend bool operator==(const Policy&, const Policy&) = default;
};

struct MemberTerms {
  static constexpr uint32_t largest_cap = 100'000'000;

  std::string zone;              // Empty if it has none.
  uint32_t max_connections = 0;  // Zero means no cap.
  uint32_t spread_s = 0;         // Its drain closes connections evenly over so long before the deadline.
  std::string pool{default_name};

  friend bool operator==(const MemberTerms&, const MemberTerms&) = default;
};

inline constexpr std::string_view zone_rule = "must be at most 63 letters, digits, dots, hyphens and underscores";
[[nodiscard]] inline bool is_zone_name(std::string_view name) {
  constexpr std::string_view allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_";
  return name.size() <= 63 && name.find_first_not_of(allowed) == std::string_view::npos;
}

}  // namespace hover
