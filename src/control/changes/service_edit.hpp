// What a request does to the records of a service. These are pure functions, and throw Error to refuse it.
#pragma once

#include "control/changes/change.hpp"

namespace hover {

// The rows for the services that `change` names, and for those that its list leaves out. `serial` names any removal
// that it begins.
[[nodiscard]] std::vector<Row> service_rows(const SignedSet& before, const Change& change, const Date& date,
                                            uint64_t serial);

// The rows that give one service the ports in `wanted`. Those that `edit` names are dated even if they do not change.
[[nodiscard]] std::vector<Row> port_rows(std::string_view service, const ServiceSettings& old,
                                         const ServiceSettings& wanted, const SettingsEdit& edit, const Date& date);

// Such as "service chat: pools stable -> stable=95 canary=5". It leaves out what the default service's settings show.
[[nodiscard]] std::string describe_difference(const SharedServices& before, const SharedServices& after, bool in_full);

}  // namespace hover
