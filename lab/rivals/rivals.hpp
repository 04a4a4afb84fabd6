// Two well-known designs, to compare Windhover with and to show that the checker can fail. They take the places of
// `hover balancer` and `hover gate`, and get the backend set from the real controllers.
//
//   maglev           a Maglev table and an LRU tracking table. The backend takes whatever it is sent. As Katran.
//   previous-owner   no tracking. A packet names two backends, and the first passes it to the second if it has no
//                    socket for it. As GLB and Unimog.
#pragma once

#include <string_view>

#include "lab/fleet/role.hpp"

namespace hover::lab {

inline constexpr std::string_view maglev_rival = "maglev";
inline constexpr std::string_view previous_owner_rival = "previous-owner";

int run_rival_balancer(const RoleSetup& role);
int run_rival_gate(const RoleSetup& role);

}  // namespace hover::lab
