// hover-sim: the real balancer, gate and controller in a simulated world. docs/testing.md describes it.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <future>
#include <mutex>
#include <thread>

#include "simulation/trial.hpp"

namespace hover::sim {
namespace {

struct Campaign {
  uint64_t first_seed = 1;
  uint64_t seeds = 1;
  Settings settings;
  unsigned jobs = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
};

// Each way of breaking the product on purpose, and the promise that the checker must then report.
struct SabotageCase {
  const char* name;
  Sabotage sabotage;
  int promise;
};
constexpr std::array<SabotageCase, 11> sabotages = {{
    {"trusting-gate", Sabotage::trusting_gate, 1},
    {"deaf-gate", Sabotage::deaf_gate, 2},
    {"hasty-deadline", Sabotage::hasty_deadline, 2},
    {"lone-controller", Sabotage::lone_controller, 2},
    {"forgetful-boot", Sabotage::forgetful_boot, 2},
    {"guessing", Sabotage::guessing, 3},
    {"slow-tables", Sabotage::slow_tables, 4},
    {"flat-weights", Sabotage::flat_weights, 5},
    {"eager-retries", Sabotage::eager_retries, Violation::budget},
    {"no-orphans", Sabotage::no_orphans, Violation::liveness},
    {"unspliced", Sabotage::unspliced, Violation::liveness},
}};

thread_local uint64_t current_seed = 0;

// A failed assertion in the product must name its seed too.
void report_abort(int /*signal*/) { fmt::print(stderr, "seed {} aborted\n", current_seed); }

std::string describe(uint64_t seed, const Result& result) {
  const Violation& violation = *result.violation;
  const std::string rule = violation.promise == Violation::liveness ? "liveness"
                           : violation.promise == Violation::budget ? "budget"
                                                                    : fmt::format("promise {}", violation.promise);
  return fmt::format("seed {} at {:.3f} s, {}: {}", seed, to_seconds(result.simulated), rule, violation.what());
}

bool run_campaign(const Campaign& campaign) {
  std::atomic<uint64_t> next = 0;
  std::mutex mutex;
  Result total;
  uint64_t failures = 0;
  const auto work = [&] {
    for (uint64_t index = next++; index < campaign.seeds; index = next++) {
      current_seed = campaign.first_seed + index;
      const Result result = run_trial(current_seed, campaign.settings);
      const std::scoped_lock lock(mutex);
      total.simulated += result.simulated;
      total.fingerprint += result.fingerprint;
      for (const auto& [name, count] : result.tally) total.tally[name] += count;
      if (!result.violation) continue;
      ++failures;
      fmt::print("{}\n", describe(current_seed, result));
      std::fflush(stdout);
    }
  };
  {
    std::vector<std::jthread> workers;
    while (workers.size() < campaign.jobs) workers.emplace_back(work);
  }
  for (const auto& [name, count] : total.tally) fmt::print("{:12} {}\n", count, name);
  fmt::print("{} seeds, {:.1f} simulated hours, fingerprint {:016x}: {} failed\n", campaign.seeds,
             to_seconds(total.simulated) / 3600, total.fingerprint, failures);
  return failures == 0;
}

bool seeds_replay_exactly() {
  constexpr uint64_t seeds = 10;
  for (current_seed = 1; current_seed <= seeds; ++current_seed) {
    if (run_trial(current_seed, {}).fingerprint == run_trial(current_seed, {}).fingerprint) continue;
    fmt::print("seed {} does not replay\n", current_seed);
    return false;
  }
  fmt::print("{} seeds replay exactly\n", seeds);
  return true;
}

bool checker_catches(const SabotageCase& broken) {
  for (current_seed = 1; current_seed <= 2000; ++current_seed) {
    const Result result = run_trial(current_seed, {.sabotage = broken.sabotage});
    if (!result.violation || result.violation->promise != broken.promise) continue;
    fmt::print("{} is caught, as it must be: {}\n", broken.name, describe(current_seed, result));
    return true;
  }
  fmt::print("{} was not caught\n", broken.name);
  return false;
}

// A sabotage can take hundreds of seeds to show, so each is sought on a thread of its own.
bool checker_catches_every_sabotage() {
  std::vector<std::future<bool>> searches;
  searches.reserve(sabotages.size());
  for (const SabotageCase& broken : sabotages)
    searches.push_back(std::async(std::launch::async, checker_catches, broken));
  return std::ranges::all_of(searches, &std::future<bool>::get);
}

int run_command_line(int argc, char** argv) {
  Campaign campaign;
  unsigned hours = 0;
  bool check_replay = false;
  bool check_sabotages = false;
  std::string sabotage;
  std::map<std::string, Sabotage> names;
  for (const SabotageCase& broken : sabotages) names[broken.name] = broken.sabotage;

  CLI::App app("Runs the fleet's state machines in a simulated world. With no arguments it runs 300 seeds.");
  const CLI::Range seed_range(uint64_t{1}, uint64_t{1} << 48);
  app.add_option("--seed", campaign.first_seed, "The first seed")->check(seed_range);
  app.add_option("--seeds", campaign.seeds, "How many to run (default 1)")->check(seed_range);
  app.add_option("--hours", hours, "Run each this long, with real deadlines and silences")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--jobs", campaign.jobs, "Threads (default: the cores, up to 8)")->check(CLI::Range(1, 1024));
  app.add_option("--sabotage", sabotage, "Break the product on purpose")->check(CLI::IsMember(names));
  app.add_flag("--services", campaign.settings.services, "Run two services, with pools, lists, caps and blocks");
  app.add_flag("--endpoints", campaign.settings.endpoints, "Make most backends endpoints on the others' hosts");
  app.add_flag("--moves", campaign.settings.moves, "Let servers move their sockets");
  app.add_flag("--udp", campaign.settings.udp, "Add clients of QUIC and of plain UDP");
  app.add_flag("--deaths", campaign.settings.deaths, "End many boots, by crashes and forced removals");
  app.add_flag("--partition", campaign.settings.partition, "Hold one set of random cuts, and time the phones' waits");
  app.add_flag("--sick-paths", campaign.settings.sick_paths, "Hold a random mix of partial losses, and time the waits");
  app.add_flag("--trace", campaign.settings.trace, "Print every fault, change and packet");
  app.add_flag("--check-replay", check_replay, "Only check that a seed always plays the same way");
  app.add_flag("--check-sabotages", check_sabotages, "Only check that every sabotage is caught");
  CLI11_PARSE(app, argc, argv);
  if (check_replay) return seeds_replay_exactly() ? 0 : 1;
  if (check_sabotages) return checker_catches_every_sabotage() ? 0 : 1;
  if (argc == 1) campaign.seeds = 300;
  campaign.settings.length = hours * 1h;
  if (!sabotage.empty()) campaign.settings.sabotage = names.at(sabotage);
  return run_campaign(campaign) ? 0 : 1;
}

}  // namespace
}  // namespace hover::sim

int main(int argc, char** argv) {
  // Each start of a balancer takes megabytes, which cost more to get from the kernel again than to keep.
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_TOP_PAD, 64 << 20);
  std::signal(SIGABRT, hover::sim::report_abort);
  return hover::sim::run_command_line(argc, argv);
}
