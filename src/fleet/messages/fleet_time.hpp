// The controllers' time, by which blocks expire.
#pragma once

#include "fleet/records/signed.hpp"

namespace hover {

struct FleetTime {
  static constexpr std::string_view purpose = "Windhover: the time, in answer to one question\n";

  Digest nonce{};  // The asker's. No other node can foresee it, so none can keep an answer for later.
  uint64_t unix_ms = 0;

  static void fields(auto& self, auto& field) {
    field(1, self.nonce);
    field(2, self.unix_ms);
  }
};

}  // namespace hover
