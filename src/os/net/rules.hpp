// The host's routing rules. Failures throw Error.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "packet/address.hpp"

namespace hover {

struct Rule {
  bool ipv4 = true;
  uint32_t table = 0;
  uint32_t priority = 0;

  // What it takes. Whatever is left out takes all.
  Address source;
  Address destination;
  std::string in_device;    // `lo` stands for what the host itself sends.
  std::string out_device;   // That the sender has asked for.
  bool needs_port = false;  // A source port. Linux lets no rule name 65535.
  uint32_t mark = 0;
  bool is_inverted = false;

  // The question passes on to the next rule if the route is by a device of this group, or has no longer a prefix.
  std::optional<uint32_t> skipped_group;
  std::optional<uint32_t> skipped_length;
  uint32_t jumps_to = 0;  // If set, the priority at which the search goes on. `table` then only shows whose rule it is.

  friend bool operator==(const Rule&, const Rule&) = default;
};

// In their order. Selectors that a Rule lacks are left out.
[[nodiscard]] std::vector<Rule> list_rules();

// A rule that is there already, or gone already, is no error. Linux removes the earliest that has all that is named.
void add_rule(const Rule& rule);
void remove_rule(const Rule& rule);

// For a rule of `table` that is to come after the one for the host's own addresses, and before all others.
[[nodiscard]] uint32_t leading_priority(bool ipv4, uint32_t table, std::span<const Rule> rules);

}  // namespace hover
