#include "lab/run/run.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <fstream>
#include <random>
#include <sstream>
#include <thread>

#include "embedded/demo_toml.hpp"
#include "fleet/base/text.hpp"
#include "lab/check/parcels.hpp"
#include "lab/check/report.hpp"
#include "lab/fleet/tasks.hpp"
#include "lab/run/costs.hpp"
#include "lab/run/director.hpp"
#include "lab/run/footprints.hpp"
#include "lab/run/strain_meter.hpp"
#include "lab/run/transfer.hpp"

namespace hover::lab {
namespace {

namespace fs = std::filesystem;

constexpr Duration final_check_patience = 5min;  // The clients themselves give up after two.
constexpr Duration control_patience = 60s;

// One run of a scenario, from the moment when its fleet serves.
class Run {
 public:
  explicit Run(Lab& lab) : lab_(lab), director_(lab) {}

  // Plays the scenario. Only the first machine's report is whole.
  Report play_and_judge();

 private:
  void meter_strain(const std::stop_token& stop);
  // Samples until it is stopped, and once more then.
  [[nodiscard]] std::jthread meter_costs();
  void play();
  void take_footprints();
  void show_progress();
  void final_check();
  void restore_control_plane();
  void list_backends();
  Report judge();

  Lab& lab_;
  Director director_;
  CostMeter costs_{lab_.folder, lab_.plan.machine, lab_.link()};
  std::map<std::string, double> figures_;
};

Report Run::play_and_judge() {
  const Instant serving = steady_now();
  figures_["most_start_s"] = to_seconds(lab_.clock.now());
  if (lab_.plan.machine == 0)
    lab_.say(fmt::format("the fleet serves; opening {} connections", lab_.scenario.traffic.connections));
  std::jthread metering([this](const std::stop_token& stop) { meter_strain(stop); });
  {
    const std::jthread sampling = meter_costs();
    lab_.begin();
  }
  figures_["most_open_s"] = to_seconds(steady_now() - serving);
  play();
  const Instant played = steady_now();
  final_check();
  metering = {};
  const Instant checked = steady_now();
  restore_control_plane();
  list_backends();
  const Instant listed = steady_now();
  Report report = judge();
  report.costs = {{"final_check_s", to_seconds(checked - played)},
                  {"settling_s", to_seconds(listed - checked)},
                  {"verdict_s", to_seconds(steady_now() - listed)}};
  return report;
}

void Run::meter_strain(const std::stop_token& stop) try {
  StrainMeter meter(lab_.folder, lab_.plan.machine, lab_.link());
  for (Instant next = steady_now(); !stop.stop_requested(); meter.sample()) {
    next = std::max(next + 1s, steady_now() + 500ms);  // The kernel's counts are too coarse for a shorter time.
    std::this_thread::sleep_until(next);
  }
} catch (const std::exception& error) {
  Sandbox::fail(error);
}

std::jthread Run::meter_costs() {
  return std::jthread([this](const std::stop_token& stop) {
    const Duration every = lab_.local(NodeKind::backend).size() < 500 ? 1s : 5s;
    try {
      while (!await(every, [&] { return stop.stop_requested(); })) costs_.sample();
      costs_.sample();
    } catch (const std::exception& error) {
      Sandbox::fail(error);
    }
  });
}

void Run::play() {
  costs_.restart();
  std::jthread sampling = meter_costs();
  auto footprints = std::async(std::launch::async, [this] { take_footprints(); });
  in_background([this] {
    for (;; std::this_thread::sleep_for(250ms)) lab_.look_for_crashes();
  });
  if (lab_.plan.machine == 0) in_background([this] { show_progress(); });
  try {
    director_.play();
  } catch (const std::exception& error) {
    Sandbox::fail(error);
  }
  sampling.request_stop();
  if (lab_.plan.machine == 0) lab_.facts.note({.kind = FactKind::finish});
  lab_.links.lift_cuts();
  director_.wake(NodeKind::backend);
  director_.wake(NodeKind::gate);
  lab_.tell("finish");
  if (lab_.plan.machines > 1) figures_["most_clock_error_ms"] = to_seconds(lab_.machines->clock_error()) * 1000;
  figures_["crashes"] = static_cast<double>(lab_.crashes().size());
  sampling.join();
  costs_.save(figures_);
  footprints.get();
}

// Each minute, or more often in a short run, and at the end.
void Run::take_footprints() {
  const double duration_s = lab_.scenario.duration_s;
  const int steps = std::max(2, static_cast<int>(std::ceil(duration_s / 60)));
  RecordWriter<Footprint> records(lab_.folder.records());
  for (int step = 0; step <= steps; ++step) {
    const double at_s = duration_s * step / steps;
    std::this_thread::sleep_until(lab_.instant_of(at_s));
    write_footprints(records, lab_.plan.machine, at_s);
  }
}

// What the operator sees. The checker takes no notice of it.
void Run::show_progress() {
  const double every_s = std::max(3.0, std::round(lab_.scenario.duration_s / 30));
  for (double at_s = 0; at_s < lab_.scenario.duration_s; at_s += every_s) {
    if (steady_now() > lab_.instant_of(at_s + 1)) continue;
    std::this_thread::sleep_until(lab_.instant_of(at_s + 0.5));
    const auto status = lab_.api->status();
    if (!status) continue;
    int ready = 0;
    std::int64_t packets_per_s = 0;
    for (const auto& balancer : status->at("balancers").as_array()) {
      if (balancer.at("up") != true || balancer.at("ready") != true) continue;
      ++ready;
      if (balancer.at("packets_per_s").is_number()) packets_per_s += balancer.at("packets_per_s").to_number<int>();
    }
    const auto total = [&](std::string_view key) { return status->at("totals").at(key).to_number<std::int64_t>(); };
    lab_.say(fmt::format(
        "    {} connections, {} packets/s, {} balancers; backends: {} active, {} draining, {} unhealthy",
        total("connections"), packets_per_s, ready, total("active"), total("draining"), total("unhealthy")));
  }
}

void Run::final_check() {
  if (lab_.plan.machine == 0) lab_.say("final check: every open connection must answer");
  for (RoleProcess& clients : lab_.clients) clients.expect("done", final_check_patience);
  for (RoleProcess& router : lab_.routers()) router.expect("done", final_check_patience);
  lab_.machines->reach(Stage::checked);
}

// Overdue drains may have been waiting for it. Once their servers hold nothing, there is nothing more to see.
void Run::restore_control_plane() {
  director_.wake(NodeKind::control);
  lab_.links.lift_lags();
  lab_.hosts.start(lab_.local(NodeKind::control));
  if (lab_.plan.machine == 0) lab_.facts.note({.kind = FactKind::restored});
  director_.settle();
  if (!await(control_patience, [&] { return lab_.api->is_idle(); })) lab_.say("a change was never acknowledged");
  lab_.machines->reach(Stage::settled);
  const auto all_closed = [&, restored = lab_.clock.now()] {
    return !holds_overdue(lab_.scenario, lab_.folder, restored);
  };
  await(time_to_close, all_closed, 500ms);
}

void note_evicted(Lab& lab) {
  const boost::json::object status = lab.api->status().value_or(boost::json::object());
  if (!status.contains("silence")) return;
  for (const boost::json::value& text : status.at("silence").at("evicted").as_array()) {
    const std::string name(text.as_string());  // An endpoint's begins with its host's address.
    const std::uint32_t address = parse_ipv4(name.substr(0, name.find('/'))).value().value;
    lab.facts.note({.kind = FactKind::evicted, .node = host_at(address).value(), .address = address});
  }
}

// Notes what the control plane holds at the end.
void Run::list_backends() {
  if (lab_.plan.machine == 0) {
    std::optional<std::map<std::uint32_t, Listing>> listed;
    if (!await(control_patience, [&] { return (listed = lab_.api->list()).has_value(); })) {
      lab_.say("the control plane does not answer, so it has lost every change");
    }
    for (const auto& [address, listing] : listed.value_or(std::map<std::uint32_t, Listing>())) {
      const ChangeKind change = listing.state == "active"    ? ChangeKind::add
                                : listing.state == "leaving" ? ChangeKind::remove
                                                             : ChangeKind::drain;
      lab_.facts.note({.kind = FactKind::listed,
                       .node = host_at(address).value(),
                       .address = address,
                       .change = change,
                       .weight = static_cast<std::uint32_t>(listing.weight)});
    }
    note_evicted(lab_);
  }
  lab_.machines->reach(Stage::listed);
}

// The routers go first, so that no server sees the clients hang up.
Report Run::judge() {
  for (auto* roles : {&lab_.wire, &lab_.clients}) {
    for (RoleProcess& role : *roles) role.dismiss();
    for (RoleProcess& role : *roles) role.await_exit();
  }
  Transfers& transfers = *lab_.transfers;
  transfers.watch(lab_.machines->lost());
  const fs::path records = lab_.folder.records();
  transfers.gather(records, is_history_file);
  transfers.spread(records, is_history_file);
  lab_.hosts.abandon();  // Now that no machine has a router left to see its balancers go.
  condense_waits(lab_.scenario, lab_.folder);
  transfers.gather(records, is_summary_file);
  if (lab_.plan.machines > 1) {
    pack_parcels(lab_.plan, records, lab_.folder.parcels());
    transfers.deal(lab_.folder.parcels(), records);
  }
  Report report = check(lab_.scenario, lab_.folder, transfers);
  report.lost_machines.assign(transfers.lost().begin(), transfers.lost().end());
  transfers.part();
  return report;
}

int announce(Report report, Lab& lab, std::ofstream& json, Detail detail) {
  report.costs.merge(read_costs(lab.folder));
  report.growth = measure_growth(read_records<Footprint>(lab.folder.records()));
  for (const std::string& crash : lab.crashes()) report.examples.push_back(crash);
  fmt::print("{}", detail == Detail::table ? to_text(report) : to_summary(report));
  if (json.is_open() && !(json << to_json(report) << std::flush)) throw Error("--report: cannot write the file");
  return report.exit_code();
}

}  // namespace

int run_scenario(const fs::path& file, LabOptions options, const fs::path& report, Detail detail) {
  const Scenario scenario = load_scenario(file, options.scale);
  const bool temporary = options.dir.empty();
  if (temporary) options.dir = fs::temp_directory_path() / fmt::format("hover-lab-{:08x}", std::random_device()());
  const Programs programs = plan_lab(options, scenario, true);
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();

  return Sandbox::run(programs.folder, temporary ? Sandbox::Files::removed : Sandbox::Files::kept,
                      [&](Sandbox& sandbox) {
                        std::ofstream json;
                        if (!report.empty() && options.machine == 0) json.open(report);
                        if (!json) throw Error("--report: cannot write {}", report.string());
                        std::ofstream(programs.folder.scenario()) << text.str();
                        Lab& lab = make_lasting<Lab>(programs, scenario);
                        lab.start(sandbox, options);
                        Report verdict = make_lasting<Run>(lab).play_and_judge();
                        return options.machine == 0 ? announce(std::move(verdict), lab, json, detail) : 0;
                      });
}

int run_demo() {
  fmt::print(stderr,
             "Starting a small fleet in network namespaces. Phones will hold real TCP connections through it while\n"
             "backends are added and drained and balancers are killed. A checker then judges every connection.\n\n");
  const Fd file(checked(::memfd_create("demo", MFD_CLOEXEC), "make a temporary file"));
  write_all(file.get(), embedded::demo_toml());
  return run_scenario(fmt::format("/proc/self/fd/{}", file.get()), {}, {}, Detail::summary);
}

}  // namespace hover::lab
