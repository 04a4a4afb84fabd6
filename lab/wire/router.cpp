#include "lab/wire/router.hpp"

#include <iostream>
#include <sstream>
#include <thread>

#include "lab/wire/forwarder.hpp"

namespace hover::lab {
namespace {

// Reads "KIND FLOWS SECONDS SERVICE", and takes this router's share.
Flood read_flood(std::istream& words, const RoleSetup& role, Random random) {
  std::string kind;
  int64_t flows = 0;
  double seconds = 0;
  int service = 0;
  words >> kind >> flows >> seconds >> service;
  FloodKind named{};
  while (name_of(named) != kind) named = FloodKind(static_cast<int>(named) + 1);
  return {named, (flows + role.index) / role.plan.routers, micros(role.clock.now()), micros(seconds), random, service};
}

}  // namespace

int run_router(const RoleSetup& role) {
  const Scenario scenario = load_scenario(role.folder.scenario(), role.plan.scale);
  Forwarder forwarder(role, scenario);
  const std::jthread forwarding([&](const std::stop_token& stop) { forwarder.run(stop); });
  Random flood_seeds(scenario.seed, role.index);
  std::cout << "ready\n" << std::flush;

  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream words(line);
    std::string verb;
    words >> verb;
    if (verb == "rehash") forwarder.rehash();
    if (double share = 0; verb == "rebind" && words >> share) forwarder.quic().rebind(share);
    if (verb == "open") {
      forwarder.quic().open();
      std::cout << "open\n" << std::flush;
    }
    if (verb == "finish") {
      forwarder.stop_dropping();
      forwarder.quic().finish();
      std::cout << "done\n" << std::flush;
    }
    if (verb == "flood") forwarder.add_flood(read_flood(words, role, Random(flood_seeds.next(), 0)));
  }
  return 0;
}

}  // namespace hover::lab
