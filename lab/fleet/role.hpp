#pragma once

// The lab's own processes are hidden subcommands: `hover-lab ROLE --dir D --index I`.
//
// A role prints the line "ready" when it works, and logs to its standard error. It is then told things, one line at a
// time, on its standard input. When that ends, it completes its records and exits 0; any other exit spoils the run.
//
// | Role     | One for each | Runs in       | Descriptors 3 and 4                                                |
// | router   | router       | router:I      | the TUNs of its clients with and without timestamps: bare IP        |
// | clients   | router       | router:I      | the namespaces of those clients. It forks the workers that it needs |
// | chat     | backend      | backend:I     | none. It is told nothing, and is killed or gets SIGTERM            |
// | floods   | machine      | the fabric    | the operator's namespace                                           |
// | observer | machine      | the fabric    | none                                                               |
//
// Routers hold the QUIC clients, so they too answer "open" and "done". All but chat servers hear the same lines, and
// skip those that are not for them. Counts are for the whole lab and already scaled, so each process takes its own
// share.
//
//   open                      open the starting connections; clients answer "open"
//   begin NANOSECONDS         the scenario's time 0, as a LabTime
//   rehash
//   rebind SHARE
//   flood KIND FLOWS SECONDS
//   surge CONNECTIONS SECONDS
//   finish                    the duration is over: routers stop dropping; clients make the final check and answer
//   "done"

#include "lab/fleet/lab_clock.hpp"
#include "lab/fleet/layout.hpp"
#include "lab/fleet/plan.hpp"

namespace hover::lab {

// What a role's entry point is given.
struct RoleSetup {
  Folder folder;
  int index = 0;
  Plan plan;
  LabClock clock;
};

inline constexpr int with_timestamps_fd = 3;
inline constexpr int without_timestamps_fd = 4;
inline constexpr int router_space_fd = 5;  // For clients, whose light ones talk to the router there.
inline constexpr int operator_space_fd = 3;

}  // namespace hover::lab
