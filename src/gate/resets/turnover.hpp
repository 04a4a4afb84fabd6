#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "fleet/set/pool_doors.hpp"
#include "packet/gate/tables.hpp"

namespace hover {

// Counts the connections that open and close, by service and by who ended them.
class Turnover {
 public:
  static constexpr std::array causes = {"client_closed", "client_reset", "server_closed", "server_reset",
                                        "hung_up",       "unused",       "drain",         "other"};

  struct Counts {
    uint64_t opened = 0;
    std::array<uint64_t, causes.size()> closed{};
  };

  void note_opened(const Flow& flow) { ++at(flow).opened; }
  // For the notice at which a connection ceases to count. `is_closing` says that the gate is ending connections itself.
  void note_closed(const Notice& notice, bool is_closing);

  // The services of `doors` are listed even with no connection.
  [[nodiscard]] std::map<std::string, Counts> by_service(const Services& services,
                                                         std::span<const PoolDoor> doors) const;

 private:
  [[nodiscard]] Counts& at(const Flow& flow) {
    return counts_[{flow.service_port, !flow.client.is_ipv4(), flow.called}];
  }

  absl::btree_map<std::tuple<uint16_t, bool, uint32_t>, Counts> counts_;  // By Door.
};

}  // namespace hover
