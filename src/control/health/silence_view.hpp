#pragma once

#include <string>
#include <vector>

#include "packet/address.hpp"

namespace hover {

// Why the silent backends have not been evicted.
enum class Hold : uint8_t {
  none,  // There are none.
  off,
  too_early,
  no_quorum,
  few_balancers,
  no_survivor,
  most_are_lost,
  packets_elsewhere,
  unproven,
};

// A word for metrics and JSON, and a phrase for people.
[[nodiscard]] const char* to_string(Hold hold);
[[nodiscard]] const char* explain(Hold hold);

// The backends that no node hears, and their clients.
struct SilenceView {
  std::vector<Ipv4> silent;
  uint64_t waiting_clients = 0;
  Hold hold = Hold::none;
  std::string command;          // It removes them.
  std::vector<Ipv4> evicted;    // These are out, and return when they serve.
  uint64_t untold_clients = 0;  // Of backends that have left, and not yet reset.
  bool has_witness = false;
};

}  // namespace hover
