// A range of clients' addresses, such as 203.0.113.0/24.
#pragma once

#include <compare>
#include <string>
#include <string_view>
#include <tuple>

#include "packet/address.hpp"

namespace hover {

// Prefixes sort by family and then by address, and each comes before those that it contains.
struct Prefix {
  bool is_ipv6 = false;
  uint8_t length = 0;
  uint64_t high = 0;  // With `low`, the first address as a number. An IPv4 address fills the top 32 bits.
  uint64_t low = 0;

  // Of that address alone.
  [[nodiscard]] static Prefix of(const Address& address);

  // The prefix of that many of its leading bits.
  [[nodiscard]] Prefix cut_to(uint8_t bits) const;
  [[nodiscard]] bool contains(const Prefix& other) const {
    return length <= other.length && other.cut_to(length) == *this;
  }
  // The bits of `high` and of `low` that come after the prefix.
  [[nodiscard]] uint64_t free_high() const { return length >= 64 ? 0 : UINT64_MAX >> length; }
  [[nodiscard]] uint64_t free_low() const {
    return length >= 128 ? 0 : length <= 64 ? UINT64_MAX : UINT64_MAX >> (length - 64);
  }

  friend bool operator==(const Prefix&, const Prefix&) = default;
  friend std::strong_ordering operator<=>(const Prefix& left, const Prefix& right) {
    return std::tie(left.is_ipv6, left.high, left.low, left.length) <=>
           std::tie(right.is_ipv6, right.high, right.low, right.length);
  }

  template <typename State>
  friend State AbslHashValue(State state, const Prefix& prefix) {
    return State::combine(std::move(state), prefix.high, prefix.low, prefix.length, prefix.is_ipv6);
  }
};

[[nodiscard]] bool is_link_local(const Address& address);

// Reads a prefix or a bare address. Throws Error, with the text and the fix.
[[nodiscard]] Prefix parse_prefix(std::string_view text);
[[nodiscard]] std::string to_string(const Prefix& prefix);

}  // namespace hover
