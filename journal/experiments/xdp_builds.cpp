// Times builds of the balancer's XDP program against each other, for journal/syns-and-path-rows.md.
//
//   experiment-xdp_builds syn|ack|tracked|stamped|mix ROUNDS balancer.bpf.o...
//
// Where tables and code happen to lie in memory moves a time by more than most changes do. So all builds share this
// tree's tables, each is loaded several times, and they take short turns. Every packet's backend is checked.
#include <bpf/bpf.h>
#include <sched.h>

#include <fstream>
#include <future>
#include <iostream>
#include <map>
#include <sstream>

#include "fleet/base/error.hpp"
#include "lab/bench/contender.hpp"
#include "packet/balancer/floods/screen.hpp"

namespace hover::lab {
namespace {

constexpr int copies = 4;
constexpr uint32_t packets_per_turn = 10'000;

struct Build {
  std::string path;
  std::vector<std::shared_future<BpfObject>> loaded;
  std::vector<double> times, ratios;  // By round. The ratios are to the first build.
};

Workload workload_named(const std::string& name) {
  if (name == "syn" || name == "ack") return {name == "syn" ? Work::syn_flood : Work::ack_flood, 0, 0};
  const std::map<std::string, Work> works = {
      {"tracked", Work::tracked}, {"stamped", Work::stamped}, {"mix", Work::mix}};
  return {works.at(name), 187'500, name == "mix" ? 0.8 : 0};
}

BpfObject load_beside(const ShippedProgram& shipped, const std::string& path) {
  const std::string elf = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
  const XdpConstants constants{shipped.tables().tracking_buckets, 0};
  return load_object(elf, [&](BpfObject& object) {
    for (const char* name : {"tables_map", "claims_map", "pulse_map", "counts_map", "syn_counts_map", "ranges_map"}) {
      if (const auto map = map_of_program(program_id(shipped.program_fd()), name)) object.reuse(name, *map);
    }
    object.set_constants({reinterpret_cast<const uint8_t*>(&constants), sizeof constants});
  });
}

uint32_t verifier_steps(const BpfObject& object) {
  bpf_prog_info info{};
  uint32_t size = sizeof info;
  checked(bpf_obj_get_info_by_fd(object.program_fd("hover_balance"), &info, &size), "ask about a program");
  return info.verified_insns;
}

std::string quartiles(std::vector<double> values, int decimals) {
  std::ranges::sort(values);
  const size_t size = values.size();
  return fmt::format("{1:.{0}f} ({2:.{0}f}-{3:.{0}f})", decimals, values[size / 2], values[size / 4],
                     values[size * 3 / 4]);
}

void race(const std::string& work, int rounds, std::vector<Build>& builds) {
  Workload workload = workload_named(work);
  const ShippedProgram shipped(workload);
  for (int copy = 0; copy < copies; ++copy) {
    for (Build& build : builds)
      build.loaded.emplace_back(std::async(std::launch::async, load_beside, std::cref(shipped), build.path));
  }
  for (const Build& build : builds) {
    for (const auto& copy : build.loaded) copy.wait();
  }
  pin_to_cpu(sched_getcpu());
  for (int round = 0; round < rounds; ++round) {
    for (Build& build : builds) build.times.push_back(0);
    for (int copy = 0; copy < copies; ++copy) {
      for (Build& build : builds) {
        Contender contender(Contender::Kind::windhover, build.loaded[copy].get().program_fd("hover_balance"), workload);
        build.times.back() += contender.time_packets(packets_per_turn) / copies;
      }
    }
    for (Build& build : builds) build.ratios.push_back(build.times.back() / builds[0].times.back());
  }
  for (const Build& build : builds)
    fmt::print("{:<8}{:<12}{} ns  {}  {} steps\n", work, build.path, quartiles(build.times, 0),
               quartiles(build.ratios, 2), verifier_steps(build.loaded[0].get()));
}

}  // namespace
}  // namespace hover::lab

int main(int count, char** arguments) try {
  if (count < 4) throw hover::Error("give a kind of traffic, a number of rounds and the BPF objects");
  std::vector<hover::lab::Build> builds;
  for (int i = 3; i < count; ++i) builds.push_back({arguments[i]});
  hover::lab::race(arguments[1], std::max(1, std::stoi(arguments[2])), builds);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
