#include "lab/bench/scale.hpp"

#include <boost/json.hpp>
#include <fstream>

#include "cli/keyring.hpp"
#include "lab/bench/scale_subject.hpp"
#include "lab/fleet/sandbox.hpp"

namespace hover::lab {

int run_scale_bench(const ScaleOptions& options) {
  const std::map<std::string, decltype(&measure_gate)> measures = {{"balancer", measure_balancer},
                                                                   {"newcomer", measure_newcomer},
                                                                   {"zone", measure_lost_zone},
                                                                   {"gate", measure_gate},
                                                                   {"controller", measure_controller}};
  const Folder folder{std::filesystem::temp_directory_path() / fmt::format("hover-scale-{:x}", random_seed())};
  return Sandbox::run(folder, Sandbox::Files::removed, [&](Sandbox& /*sandbox*/) {
    std::ofstream file(options.report.empty() ? "/dev/null" : options.report);
    if (!file) throw Error("--report: cannot write {}", options.report.string());
    ScaleFleet::take_addresses();
    const std::filesystem::path root = folder.root / "fleet";
    create_fleet(root, options.fleet.config());
    boost::json::object report;
    for (const std::string& role : options.roles) {
      const boost::json::object figures = measures.at(role)(options.fleet, root);
      for (const auto& [name, value] : figures)
        fmt::print("{:11}{:24}{:14.3f}\n", role, std::string_view(name), value.to_number<double>());
      std::fflush(stdout);
      report[role] = figures;
    }
    file << report << '\n' << std::flush;
    return 0;
  });
}

}  // namespace hover::lab
