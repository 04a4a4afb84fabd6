#include "lab/bench/bench.hpp"

#include <bpf/bpf.h>
#include <sched.h>

#include <boost/json.hpp>
#include <fstream>
#include <future>
#include <list>

#include "embedded/balancer_loss_toml.hpp"
#include "embedded/gate_dense_toml.hpp"
#include "embedded/gate_kestrel_toml.hpp"
#include "embedded/graceful_patch_toml.hpp"
#include "embedded/reflector_bpf.hpp"
#include "embedded/small_fleet_toml.hpp"
#include "lab/bench/backend_bench.hpp"
#include "lab/bench/fleet_runs.hpp"
#include "lab/bench/socket_bench.hpp"
#include "lab/bench/upload_bench.hpp"
#include "lab/bench/veth_loop.hpp"
#include "lab/bench/whole_path/timed_backend.hpp"
#include "lab/fleet/child.hpp"
#include "lab/traffic/sockets.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t one_balancers_flows = 187'500;
constexpr uint32_t fleets_flows = 9'000'000;
constexpr double uneven = 0.8;
constexpr uint32_t packets_per_round = 400'000;
constexpr Duration time_per_round = 400ms;
constexpr unsigned rounds_for_each_fleet = 9;  // A whole fleet takes a minute or more.

struct Entrant {
  std::string name;
  std::function<double()> measure;
};

// The CPUs that this process may use, the last first: the first ones take most of a machine's interrupts.
std::vector<unsigned> usable_cpus() {
  cpu_set_t allowed{};
  checked(sched_getaffinity(0, sizeof allowed, &allowed), "list the CPUs");
  std::vector<unsigned> cpus;
  for (unsigned cpu = CPU_SETSIZE; cpu-- > 0;) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

Fd open_pinned(const std::filesystem::path& path) {
  if (path.empty()) return {};
  return Fd(checked(bpf_obj_get(path.c_str()), fmt::format("open the pinned XDP program {}", path.string())));
}

using Figure = double (*)(const boost::json::value& report);

double number_at(const boost::json::value& report, const char* pointer) {
  return report.at_pointer(pointer).to_number<double>();
}

double moved_wait(const boost::json::value& report) { return number_at(report, "/moved_wait_ms/p999"); }
double packet_rate(const boost::json::value& report) { return number_at(report, "/packets_per_s"); }

// The process, and its BPF programs if it has any.
double gate_cores(const boost::json::value& report) {
  const bool has_programs = report.at("costs").as_object().contains("gate_bpf_cores");
  return number_at(report, "/costs/gate_cores") + (has_programs ? number_at(report, "/costs/gate_bpf_cores") : 0);
}

class Bench {
 public:
  explicit Bench(const BenchOptions& options)
      : options_(options),
        beside_(open_pinned(options.beside)),
        beside_in_floods_(open_pinned(options.beside_in_floods.empty() ? options.beside : options.beside_in_floods)),
        beside_stateless_(open_pinned(options.beside_stateless)) {
    harness_.set_value_size("loop_map", sizeof(Loop));
    harness_.load();
  }

  using Group = std::pair<const char*, void (Bench::*)()>;

  static std::vector<Group> groups() {
    return {{"mix", &Bench::time_mixes},        {"xdp", &Bench::time_xdp_rows},
            {"veth", &Bench::time_veth},        {"sockets", &Bench::time_sockets},
            {"memory", &Bench::measure_memory}, {"waits", &Bench::measure_waits},
            {"gate", &Bench::measure_gate},     {"backend", &Bench::time_backends},
            {"upload", &Bench::time_uploads},   {"whole-path", &Bench::time_whole_path},
            {"quic", &Bench::time_quic}};
  }

  // The report is written after each group, so that an interrupt or an error loses only the one in hand.
  void run() {
    save_report();
    for (const auto& [name, measure] : groups()) {
      if (!options_.only.empty() && std::ranges::count(options_.only, name) == 0) continue;
      (this->*measure)();
      save_report();
    }
  }

 private:
  void save_report() {
    if (options_.report.empty()) return;
    report_["ns_per_packet"] = ns_per_packet_;
    report_["backend_ns"] = backend_ns_;
    report_["rows"] = rows_;
    report_["failed_runs"] = fleets_.failures();
    if (!(std::ofstream(options_.report) << report_ << '\n' << std::flush)) {
      fail(fmt::format("write --report {}", options_.report.string()));
    }
  }

  [[nodiscard]] unsigned fleet_rounds() const { return (options_.rounds - 1) / rounds_for_each_fleet + 1; }

  // Measures the entrants in turn, round after round, since only interleaved figures can be compared on a shared
  // machine. Returns their medians. With an entrant named "decapsulator", each also gets the median of its ratios to
  // that.
  std::vector<double> race(const std::string& row, const char* unit, const std::vector<Entrant>& entrants,
                           unsigned most_rounds = UINT_MAX) {
    std::vector<std::vector<double>> samples(entrants.size());
    for (unsigned round = 0; round < std::min(options_.rounds, most_rounds); ++round) {
      for (size_t i = 0; i < entrants.size(); ++i) samples[i].push_back(entrants[i].measure());
    }
    const auto base = std::ranges::find(entrants, "decapsulator", &Entrant::name);
    const std::vector<double> base_samples =
        base != entrants.end() ? samples[base - entrants.begin()] : std::vector<double>{};
    std::vector<double> medians;
    boost::json::object results{{"unit", unit}};
    fmt::print("{:<20}", row);
    for (size_t i = 0; i < entrants.size(); ++i) {
      std::vector<double> ratios;
      std::ranges::transform(samples[i], base_samples, std::back_inserter(ratios), std::divides());
      std::ranges::sort(ratios);
      std::ranges::sort(samples[i]);
      const double median = medians.emplace_back(samples[i][samples[i].size() / 2]);
      results[entrants[i].name] = {{"median", median}, {"min", samples[i].front()}, {"max", samples[i].back()}};
      fmt::print("  {} {:.5g} ({:.5g}-{:.5g})", entrants[i].name, median, samples[i].front(), samples[i].back());
      if (ratios.empty()) continue;
      results[entrants[i].name].as_object()["times_decapsulator"] = ratios[ratios.size() / 2];
      fmt::print(" x{:.2f}", ratios[ratios.size() / 2]);
    }
    fmt::print("  {}\n", unit);
    std::fflush(stdout);
    rows_[row] = results;
    return medians;
  }

  // Another balancer may keep its state for each CPU, so all that is done to it is done on one.
  auto on_first_cpu(auto work) const {
    return std::async(std::launch::async,
                      [&] {
                        pin_to_cpu(cpus_.front());
                        return work();
                      })
        .get();
  }

  [[nodiscard]] std::optional<Contender> rival_for(Workload& workload) const {
    const Fd& program = workload.flows().empty() ? beside_in_floods_ : beside_;
    if (!program) return std::nullopt;
    return on_first_cpu([&] { return Contender(Contender::Kind::other, program.get(), workload); });
  }

  void time_mixes() {
    time_xdp("kestrel_mix", {Work::mix, one_balancers_flows, uneven});
    time_xdp("kestrel_mix_foreign", {Work::mix_foreign, one_balancers_flows, uneven});
  }

  void time_xdp_rows() {
    time_xdp("stamped", {Work::stamped, one_balancers_flows, 0});
    time_xdp("tracked", {Work::tracked, one_balancers_flows, 0});
    time_xdp("syn_flood", {Work::syn_flood, 0, 0});
    time_xdp("ack_flood", {Work::ack_flood, 0, 0});
    if (options_.quick) return;
    for (const auto& [name, work] : {std::pair{"stamped", Work::stamped}, {"tracked", Work::tracked}}) {
      time_xdp(fmt::format("{}_uneven", name), {work, one_balancers_flows, uneven});
      time_xdp(fmt::format("{}_9m", name), {work, fleets_flows, 0});
      time_xdp(fmt::format("{}_9m_uneven", name), {work, fleets_flows, uneven});
    }
  }

  void time_xdp(const std::string& row, Workload workload) {
    const ShippedProgram shipped(workload);
    Contender ours(Contender::Kind::windhover, shipped.program_fd(), workload);
    Contender noop(Contender::Kind::noop, harness_.program_fd("do_nothing"), workload);
    std::optional<Contender> other = rival_for(workload);
    const auto timer = [&](Contender& contender) {
      return [&] { return on_first_cpu([&] { return contender.time_packets(packets_per_round); }); };
    };
    std::vector<Entrant> entrants = {{"windhover", timer(ours)}, {"noop", timer(noop)}};
    if (other) entrants.push_back({"beside", timer(*other)});
    Contender stateless(Contender::Kind::stateless, beside_stateless_.get(), workload);
    if (beside_stateless_ && workload.is_mix()) entrants.push_back({"beside_stateless", timer(stateless)});
    const auto medians = race(row, "ns a packet", entrants);
    ns_per_packet_[row] = medians[0];
    ns_per_packet_.emplace("noop", medians[1]);
    if (workload.work() == Work::syn_flood) report_["syn_flood_share_passed_up"] = ours.share_of(XDP_PASS);
    if (workload.work() != Work::ack_flood) return;
    report_["ack_flood_share_forwarded"] = ours.share_of(XDP_TX);
    report_["ack_flood_share_not_dropped"] = 1 - ours.share_of(XDP_DROP);
  }

  void time_veth() {
    Workload workload(Work::stamped, one_balancers_flows, 0);
    const ShippedProgram shipped(workload);
    Contender ours(Contender::Kind::windhover, shipped.program_fd(), workload);
    std::optional<Contender> other = rival_for(workload);
    const auto timer = [&](Contender& contender, size_t cores, Crossings crossings = Crossings::two) {
      return [&, cores, crossings] {
        return forward_over_veth(contender, workload, std::span(cpus_).first(cores), crossings, time_per_round) / 1e6;
      };
    };
    Contender bare(Contender::Kind::bare, harness_.program_fd("forward_barely"), workload);
    const auto xdp_entrants = [&](Crossings crossings) {
      std::vector<Entrant> all = {{"windhover", timer(ours, 1, crossings)}, {"bare", timer(bare, 1, crossings)}};
      if (other) all.push_back({"beside", timer(*other, 1, crossings)});
      return all;
    };
    std::vector<Entrant> entrants = xdp_entrants(Crossings::two);
    Contender nftables(Contender::Kind::nftables, -1, workload);
    if (!options_.quick) entrants.push_back({"nftables", timer(nftables, 1)});
    report_["veth_mpps_per_core"] = race("veth", "M packets/s", entrants)[0];
    race("veth_one_crossing", "M packets/s", xdp_entrants(Crossings::one));
    for (size_t cores = 2; !options_.quick && cores <= 8 && cores <= cpus_.size(); cores *= 2) {
      race(fmt::format("veth_{}_cores", cores), "M packets/s", {{"windhover", timer(ours, cores)}});
    }
  }

  void time_sockets() {
    Workload workload(Work::stamped, one_balancers_flows, uneven);
    const TableLayout layout(workload.config());
    const Mapping memory(layout.size());
    const TableView view = layout.view(memory.bytes());
    workload.fill(view);
    const size_t most_threads = options_.quick ? 1 : std::clamp<size_t>(cpus_.size() / 4, 1, 8);
    for (unsigned threads = 1; threads <= most_threads; threads *= 2) {
      const auto timer = [&](Forwarder forwarder) {
        return [&, forwarder] { return forward_by_sockets(forwarder, workload, view, threads, time_per_round) / 1e6; };
      };
      race(fmt::format("sockets_{}", threads), "M packets/s",
           {{"windhover", timer(Forwarder::windhover)}, {"bare", timer(Forwarder::bare)}});
    }
  }

  void time_backends() {
    for (const auto& [row, work] :
         {std::pair{"fake_syn", BackendWork::fake_syn}, {"connection", BackendWork::connection}}) {
      const auto with = [&](const std::filesystem::path& hover) {
        return [&, hover, job = work] { return time_backend(job, hover, cpus_.front(), time_per_round); };
      };
      std::vector<Entrant> entrants = {{"windhover", with(program_path("hover"))}, {"kernel", with({})}};
      for (const auto& [name, hover] : other_gates()) entrants.push_back({name, with(hover)});
      const auto medians = race(row, "ns of one core", entrants);
      backend_ns_[row] = medians[0];
      backend_ns_[fmt::format("kernel_{}", row)] = medians[1];
    }
  }

  void time_uploads() {
    for (const auto& [row, unit, figure] :
         {std::tuple{"upload", "Gbit/s", &UploadFigures::gigabits},
          {"upload_cost", "ns of a backend per KiB", &UploadFigures::backend_ns_per_kib}}) {
      const auto with = [&, wanted = figure](const std::filesystem::path& hover) {
        return [&, hover, wanted] { return time_upload(hover, cpus_, time_per_round).*wanted; };
      };
      std::vector<Entrant> entrants = {{"windhover", with(program_path("hover"))}, {"direct", with({})}};
      for (const auto& [name, hover] : other_gates()) entrants.push_back({name, with(hover)});
      race(row, unit, entrants);
    }
  }

  // By the names of their columns.
  [[nodiscard]] std::vector<std::pair<std::string, std::filesystem::path>> other_gates() const {
    std::vector<std::pair<std::string, std::filesystem::path>> gates;
    gates.reserve(options_.beside_gates.size());
    for (const auto& hover : options_.beside_gates)
      gates.emplace_back(gates.empty() ? "beside" : fmt::format("beside{}", gates.size() + 1), hover);
    return gates;
  }

  void time_whole_path() {
    for (const bool firewall : {false, true}) on_first_cpu([&] { time_whole_path_behind(firewall); });
  }

  void time_whole_path_behind(bool firewall) {
    using enum TimedBackend::Front;
    const uint32_t connections = std::min<size_t>(options_.quick ? 1000 : 10'000, connection_capacity() * 3 / 4);
    std::list<std::pair<std::string, TimedBackend>> backends;
    const auto add = [&](const std::string& name, TimedBackend::Front front, const std::filesystem::path& hover = {}) {
      backends.emplace_back(
          name, TimedBackend::Setup{front, hover, firewall, connections, cpus_.front(), cpus_.at(1 % cpus_.size())});
    };
    add("windhover", gate, program_path("hover"));
    add("decapsulator", decapsulator);
    for (const auto& [name, hover] : other_gates()) add(name, gate, hover);
    if (!options_.quick) add("floor", floor), add("plain", plain);
    wait_its_turn();
    for (const TimedBackend::Work& work : TimedBackend::works()) {
      const std::string row = fmt::format("path_{}{}", work.name, firewall ? "_firewall" : "");
      if (!options_.work.empty() && std::ranges::count(options_.work, work.name) == 0) continue;
      std::vector<Entrant> entrants;
      for (auto& [name, backend] : backends) {
        if (backend.does(work)) entrants.push_back({name, [&] { return backend.measure(work); }});
        if (backend.does(work) && !work.is_paced) std::ignore = backend.measure(work);  // To warm it up.
      }
      race(row, fmt::format("ns for {}", work.unit).c_str(), entrants);
    }
  }

  void time_quic() {
    Workload quic(Work::quic, one_balancers_flows, 0);
    Workload tcp(Work::tracked, one_balancers_flows, 0);
    const std::array<ShippedProgram, 2> programs{ShippedProgram(quic), ShippedProgram(tcp)};
    const auto timer = [&](const ShippedProgram& program, Workload& workload) {
      return [&] {
        return Contender(Contender::Kind::windhover, program.program_fd(), workload).time_packets(packets_per_round);
      };
    };
    on_first_cpu([&] {
      race("quic", "ns a packet", {{"windhover", timer(programs[0], quic)}, {"tracked_tcp", timer(programs[1], tcp)}});
      const auto setup = [&](TimedBackend::Front front, const std::filesystem::path& hover) {
        return TimedBackend::Setup{front,         hover,         false, options_.quick ? 1000U : 10'000U,
                                   cpus_.front(), cpus_.front(), true};
      };
      TimedBackend gated(setup(TimedBackend::Front::gate, program_path("hover")));
      TimedBackend bare(setup(TimedBackend::Front::decapsulator, {}));
      wait_its_turn();
      const TimedBackend::Work work = TimedBackend::quic_work();
      race("path_quic", fmt::format("ns for {}", work.unit).c_str(),
           {{"windhover", [&] { return gated.measure(work); }}, {"decapsulator", [&] { return bare.measure(work); }}});
    });
  }

  // A quick run has fleets only if their groups are named, and then small ones.
  [[nodiscard]] bool runs_fleets() const { return !options_.quick || !options_.only.empty(); }

  // Runs a scenario on each engine in turn.
  void race_engines(const std::string& row, const char* unit, std::string_view toml, Figure figure) {
    if (options_.quick) toml = embedded::small_fleet_toml();
    const auto on = [&](const std::string& engine) {
      return Entrant{engine, [&, engine] { return figure(fleets_.scenario(toml, engine)); }};
    };
    race(row, unit, {on("xdp"), on("udp")}, fleet_rounds());
  }

  void measure_memory() {
    if (!runs_fleets()) return;
    const auto peak = [&] { return number_at(fleets_.balancer_among_puppets(options_.quick), "/balancer/most_mb"); };
    race("balancer_memory", "MB", {{"windhover", peak}}, fleet_rounds());
  }

  void measure_waits() {
    if (!runs_fleets()) return;
    race_engines("crash_wait", "ms at p99.9", embedded::balancer_loss_toml(), moved_wait);
    race_engines("stop_wait", "ms at p99.9", embedded::graceful_patch_toml(), moved_wait);
  }

  void measure_gate() {
    if (!runs_fleets()) return;
    {
      // The kernel times every BPF program on the machine while this is open, which slows them.
      const Fd timing = options_.quick
                            ? Fd()
                            : Fd(checked(bpf_enable_stats(BPF_STATS_RUN_TIME), "have the kernel time BPF programs"));
      race_engines("gate_kestrel", "cores", embedded::gate_kestrel_toml(), gate_cores);
    }
    race_engines("gate_dense", "packets/s", embedded::gate_dense_toml(), packet_rate);
  }

  const BenchOptions& options_;
  FleetRuns fleets_;
  std::vector<unsigned> cpus_ = usable_cpus();
  Fd beside_;
  Fd beside_in_floods_;
  Fd beside_stateless_;
  BpfObject harness_{embedded::reflector_bpf()};
  boost::json::object ns_per_packet_;
  boost::json::object backend_ns_;
  boost::json::object rows_;
  boost::json::object report_;
};

}  // namespace

std::vector<std::string> bench_groups() {
  std::vector<std::string> names;
  std::ranges::transform(Bench::groups(), std::back_inserter(names), &Bench::Group::first);
  return names;
}

std::vector<std::string> whole_path_works() {
  std::vector<std::string> names;
  std::ranges::transform(TimedBackend::works(), std::back_inserter(names), &TimedBackend::Work::name);
  return names;
}

void run_bench(const BenchOptions& options) { Bench(options).run(); }

}  // namespace hover::lab
