#include "lab/check/phases.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <set>

#include "lab/check/records.hpp"

namespace hover::lab {
namespace {

namespace json = boost::json;

constexpr double least_cores_shown = 0.05;

double cores_of(const std::map<std::string, double>& uses, std::string_view use) {
  const auto found = uses.find(std::string(use));
  return found != uses.end() ? found->second : 0;
}

std::string text_of(const Phase::Progress& done) {
  return fmt::format("{:.1f} s; {:.1f} s; {:.1f} s", done.half, done.most, done.last);
}

}  // namespace

json::array to_json(const std::vector<Phase>& phases) {
  json::array all;
  for (const Phase& phase : phases) {
    const auto& [clients, machines] = std::tie(phase.clients_done, phase.machines_done);
    all.push_back({{"name", phase.name},
                   {"clients", phase.clients},
                   {"never_done", phase.never_done},
                   {"limit_s", phase.limit_s},
                   {"clients_done_s", {{"p50", clients.half}, {"p90", clients.most}, {"p999", clients.last}}},
                   {"machines_done_s", {{"p50", machines.half}, {"p90", machines.most}, {"max", machines.last}}},
                   {"connect_s", {{"p50", phase.connect_median_s}, {"p99", phase.connect_slowest_s}}},
                   {"connect_failed", phase.connect_failed},
                   {"core_states", json::value_from(phase.core_states)},
                   {"program_cores", json::value_from(phase.programs)},
                   {"last_machine",
                    {{"number", phase.last_machine},
                     {"clients", phase.last_machines_clients},
                     {"busy", phase.last_machine_busy},
                     {"stolen", phase.last_machine_stolen},
                     {"dropped", phase.last_machine_dropped}}}});
  }
  return all;
}

std::string to_text(const std::vector<Phase>& phases) {
  if (phases.empty()) return "";
  std::string text;
  const auto row = [&](std::string_view title, const auto& cell_of) {
    std::string line = fmt::format("  {:44}", title);
    for (const Phase& phase : phases) line += fmt::format("{:32}", cell_of(phase));
    text += line.substr(0, line.find_last_not_of(' ') + 1) + "\n";
  };
  row("where the time goes", [](const Phase& one) { return one.name; });
  row("  clients; those that never got through",
      [](const Phase& one) { return fmt::format("{}; {}", one.clients, one.never_done); });
  row("  the limit", [](const Phase& one) { return fmt::format("{:.1f} s", one.limit_s); });
  row("  clients done: half; 90%; 99.9%", [](const Phase& one) { return text_of(one.clients_done); });
  row("  machines done: half; 90%; the last", [](const Phase& one) { return text_of(one.machines_done); });
  row("  one connect: median; slowest 1%; failed", [](const Phase& one) {
    return fmt::format("{:.2f} s; {:.2f} s; {:.3g}%", one.connect_median_s, one.connect_slowest_s,
                       100 * one.connect_failed);
  });
  for (const std::string_view state : core_states) {
    row(fmt::format("  cores up to the 90%: {}", state),
        [&](const Phase& one) { return fmt::format("{:.1f}", cores_of(one.core_states, state)); });
  }
  std::set<std::string> programs;
  for (const Phase& phase : phases) {
    for (const auto& [program, cores] : phase.programs) {
      if (cores >= least_cores_shown) programs.insert(program);
    }
  }
  for (const std::string& program : programs) {
    row(fmt::format("  cores of the program {}", program),
        [&](const Phase& one) { return fmt::format("{:.1f}", cores_of(one.programs, program)); });
  }
  row("  the last machine; its clients",
      [](const Phase& one) { return fmt::format("{}; {}", one.last_machine, one.last_machines_clients); });
  row("  it was busy; stolen; dropped packets", [](const Phase& one) {
    return fmt::format("{:.0f}%; {:.0f}%; {}", 100 * one.last_machine_busy, 100 * one.last_machine_stolen,
                       one.last_machine_dropped);
  });
  return text;
}

}  // namespace hover::lab
