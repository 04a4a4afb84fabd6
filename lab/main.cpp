// hover-lab: the test bed. docs/lab.md describes its commands.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <span>

#include "fleet/set/backend_set.hpp"
#include "lab/bench/bench.hpp"
#include "lab/bench/scale.hpp"
#include "lab/fleet/role.hpp"
#include "lab/fleet/sandbox.hpp"
#include "lab/rivals/rivals.hpp"
#include "lab/run/client.hpp"
#include "lab/run/run.hpp"
#include "lab/run/session.hpp"
#include "lab/scenario/event.hpp"
#include "lab/traffic/chat.hpp"
#include "lab/traffic/clients.hpp"
#include "lab/wire/floods.hpp"
#include "lab/wire/observer.hpp"
#include "lab/wire/router.hpp"

namespace hover::lab {
namespace {

// The processes that a lab starts for itself (role.hpp).
constexpr std::pair<const char*, int (*)(const RoleSetup&)> roles[] = {
    {"router", run_router},         {"floods", run_floods}, {"observer", run_observer},
    {"phones", run_clients},        {"chat", run_chat},     {"rival-balancer", run_rival_balancer},
    {"rival-gate", run_rival_gate},
};

// All that the command line says, and the command's result.
struct Arguments {
  LabOptions lab;
  BenchOptions bench;
  FleetPlan fleet;
  TrafficPlan path;
  ScaleOptions scale;
  std::filesystem::path scenario;
  std::filesystem::path report;
  std::string node;
  std::vector<std::string> words;
  int index = 0;
  int exit_code = 0;
};

// A decimal number in a range. CLI11 alone would read 010 as 8, and let NaN through.
template <typename Number>
CLI::Validator between(Number low, Number high) {
  const auto check = [=](std::string& text) {
    Number value{};
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error == std::errc{} && end == text.data() + text.size() && value >= low && value <= high) {
      text = fmt::format("{}", value);
      return std::string();
    }
    return fmt::format("must be a {}number from {} to {}", std::is_integral_v<Number> ? "whole " : "", low, high);
  };
  return {check, ""};
}

CLI::App* add_lab_command(CLI::App& app, Arguments& given, const std::string& name, const std::string& purpose) {
  CLI::App* command = app.add_subcommand(name, purpose);
  command->add_option("--dir", given.lab.dir, "The lab's folder")->required();
  return command;
}

void add_product_flags(CLI::App& command, LabOptions& lab) {
  command.add_option("--stamps", lab.stamps, "Stamps in TCP timestamps")->check(CLI::IsMember({"on", "off"}));
  command.add_option("--engine", lab.engine, "How balancers forward (default xdp)")
      ->check(CLI::IsMember({"xdp", "udp"}));
  command.add_option("--rival", lab.rival, "A rival design in place of Windhover")
      ->check(CLI::IsMember({std::string(maglev_rival), std::string(previous_owner_rival)}));
}

void add_up(CLI::App& app, Arguments& given) {
  CLI::App* up = add_lab_command(app, given, "up", "Start a fleet, and return when it serves");
  FleetPlan& fleet = given.fleet;
  up->add_option("--balancers", fleet.balancers)->required()->transform(between(1, max_lab_balancers));
  up->add_option("--backends", fleet.backends)->required()->transform(between(1, max_lab_backends));
  up->add_option("--spare-balancers", fleet.spare_balancers, "Not running until a `start`")
      ->transform(between(0, max_lab_balancers));
  up->add_option("--spare-backends", fleet.spare_backends, "Running, but outside the set until an `add`")
      ->transform(between(0, max_lab_backends));
  up->add_option("--endpoints", fleet.endpoints, "Each backend is a node with so many, each with its own chat server")
      ->transform(between(0, most_endpoints));
  up->add_option("--weights", fleet.weights, "Repeated over the backends in order, such as 1,2")
      ->delimiter(',')
      ->transform(between<int>(1, max_weight));
  up->add_option("--drain-deadline-s", fleet.drain_deadline_s, "Default 600")
      ->transform(between<double>(1, max_seconds));
  up->add_option("--hello-ms", fleet.hello_ms, "The router drops a balancer that misses three hellos. Default 100")
      ->transform(between(least_hello_ms, most_hello_ms));
  up->add_option("--rtt-ms", given.path.rtt_ms.high, "Every phone's round trip")->transform(between<double>(0, 5000));
  up->add_option("--loss", given.path.loss, "The share of packets lost between phones and router, each way")
      ->transform(between<double>(0, 1));
  up->add_option("--serve", given.lab.serve, "A shell command to run on each backend in place of the chat server");
  add_product_flags(*up, given.lab);
  up->callback([&] { given.exit_code = bring_up(given.fleet, given.path, given.lab); });
}

void add_requests(CLI::App& app, Arguments& given) {
  CLI::App* exec = add_lab_command(app, given, "exec", "Run a program on a node: exec --dir D NODE -- CMD...");
  exec->add_option("node", given.node, "phone, phone-no-timestamps, backend:N or operator")->required();
  exec->callback([&] {
    if (given.words.empty()) throw Error("exec needs a program: exec --dir D NODE -- CMD...");
    given.exit_code = exec_on({given.lab.dir}, given.node, given.words);
  });

  CLI::App* event = add_lab_command(app, given, "do", "Make one event happen");
  event->add_option("event", given.words, "ACTION [TARGET] [KEY=VALUE...]")->required();
  event->callback([&] { do_event({given.lab.dir}, given.words); });

  add_lab_command(app, given, "down", "Stop everything")->callback([&] { take_down({given.lab.dir}); });
}

void add_run(CLI::App& app, Arguments& given) {
  CLI::App* run = app.add_subcommand("run", "Run a scenario and check it");
  LabOptions& lab = given.lab;
  run->add_option("file", given.scenario, "The scenario")->required();
  run->add_option("--scale", lab.scale, "Multiplies connections, packet rate, floods and surges")
      ->transform(between(0.000001, 1000.0));
  run->add_option("--report", given.report, "Write the report here, as JSON");
  run->add_option("--dir", lab.dir, "Keep the logs and records in this folder");
  add_product_flags(*run, lab);
  run->add_option("--routers", lab.routers, "Router processes on a machine (default: by the load)")
      ->transform(between(1, max_lab_routers));
  run->add_option("--balancer-threads", lab.balancer_threads, "Packet threads of each balancer (default: by the load)")
      ->transform(between(1, 256));
  CLI::Option* machines = run->add_option("--machines", lab.machines,
                                          "The IPv4 addresses of several machines, each given this same command")
                              ->delimiter(',')
                              ->allow_extra_args(false);
  machines->needs(run->add_option("--machine", lab.machine, "This machine's place in that list, from 0")
                      ->needs(machines)
                      ->transform(between(0, max_lab_balancers - 1)));
  run->add_option("--balancer-machines", lab.balancer_machines, "The first so many machines hold only a balancer each")
      ->needs(machines)
      ->transform(between(0, max_lab_balancers));
  run->add_option("--tunnel-port", lab.tunnel_port, "The machines' UDP port (default 6090)")
      ->needs(machines)
      ->transform(between(1, 65535));
  run->callback([&] { given.exit_code = run_scenario(given.scenario, given.lab, given.report); });

  app.add_subcommand("demo", "Show a small fleet keeping its connections through changes and crashes")->callback([&] {
    given.exit_code = run_demo();
  });
}

void add_bench(CLI::App& app, BenchOptions& options) {
  CLI::App* bench = app.add_subcommand("bench", "Measure both engines, the gate and the waits, checking every answer");
  bench->add_option("--report", options.report, "Write the figures here, as JSON");
  bench
      ->add_option("--rounds", options.rounds,
                   "Each figure is the median of so many (default 9); a fleet runs once for each 9")
      ->transform(between(1, 99));
  bench->add_flag("--quick", options.quick,
                  "Only 187,500 flows, even traffic and one core. No fleet, but a small one for --only");
  bench->add_option("--only", options.only, "Only these groups of rows")
      ->delimiter(',')
      ->check(CLI::IsMember(bench_groups()));
  bench->add_option("--work", options.work, "Only these kinds of work in the group whole-path")
      ->delimiter(',')
      ->check(CLI::IsMember(whole_path_works()));
  CLI::Option* beside =
      bench->add_option("--beside", options.beside, "Another balancer's pinned XDP program, to time in turn with ours");
  bench->add_option("--beside-in-floods", options.beside_in_floods, "Its program for the floods, if that differs")
      ->needs(beside);
  bench->add_option("--beside-stateless", options.beside_stateless, "One that reads the backend from a TCP option");
  bench->add_option("--beside-gate", options.beside_gates,
                    "Other builds of `hover`, whose gates are timed in turn with ours");
  bench->callback([&] { run_bench(options); });
}

void add_bench_scale(CLI::App& app, Arguments& given) {
  CLI::App* bench = app.add_subcommand("bench-scale", "Measure one real process of each role in a fleet of puppets");
  ScaleFleet& fleet = given.scale.fleet;
  bench->add_option("--balancers", fleet.balancers, "Default 48")->transform(between(2, 500));
  bench->add_option("--backends", fleet.backends, "Default 1800")->transform(between(100, 16'000));
  bench->add_option("--connections", fleet.connections, "Default 9000000")->transform(between(100'000, 1'000'000'000));
  bench->add_option("--threads", fleet.threads, "Of the balancer. Default 1")->transform(between(1, 16));
  bench->add_option("--round-trip-ms", fleet.round_trip_ms, "To the puppets. Default 0")->transform(between(0, 200));
  bench->add_option("--zone-load", fleet.zone_load, "Multiplies the clients that speak in a lost zone. Default 3")
      ->transform(between(1, 20));
  bench->add_option("--roles", given.scale.roles, "Default balancer,newcomer,zone,gate,controller")
      ->delimiter(',')
      ->check(CLI::IsMember(given.scale.roles));
  bench->add_option("--report", given.scale.report, "Write the figures here, as JSON");
  bench->callback([&] { given.exit_code = run_scale_bench(given.scale); });
}

void add_roles(CLI::App& app, Arguments& given) {
  for (const auto& [name, entry] : roles) {
    CLI::App* role = add_lab_command(app, given, name, "")->group("");
    role->add_option("--index", given.index)->required();
    role->callback([&given, run_role = entry] {
      const Folder folder{given.lab.dir};
      given.exit_code = run_role({folder, given.index, Plan::load(folder), LabClock(folder)});
    });
  }
}

int run_command_line(std::span<char*> words) {
  Arguments given;
  CLI::App app("Runs Windhover's fleet in network namespaces, makes faults happen and checks the promises.",
               "hover-lab");
  app.require_subcommand(1);
  add_up(app, given);
  add_requests(app, given);
  add_run(app, given);
  add_bench(app, given.bench);
  add_bench_scale(app, given);
  add_roles(app, given);

  // CLI11 would split a program's argument that looks like "[a,b]", so it never sees those.
  if (words.size() > 1 && words[1] == std::string_view("exec")) {
    const auto dashes = std::ranges::find(words, std::string_view("--"));
    if (dashes != words.end()) given.words.assign(dashes + 1, words.end());
    words = {words.begin(), dashes};
  }
  try {
    app.parse(static_cast<int>(words.size()), words.data());
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : cannot_run;
  }
  return given.exit_code;
}

}  // namespace
}  // namespace hover::lab

int main(int argc, char** argv) {
  try {
    return hover::lab::run_command_line({argv, static_cast<std::size_t>(argc)});
  } catch (const std::exception& error) {
    fmt::print(stderr, "hover-lab: {}\n", error.what());
    return hover::lab::cannot_run;
  }
}
