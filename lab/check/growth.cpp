#include "lab/check/growth.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <tuple>

namespace hover::lab {
namespace {

namespace json = boost::json;

struct Measure {
  std::string_view name;
  double Resources::* of;
  int decimals;
};

constexpr std::array<Measure, 5> measures{{{"resident_mb", &Resources::resident_mb, 1},
                                           {"descriptors", &Resources::descriptors, 0},
                                           {"bpf_maps", &Resources::bpf_maps, 0},
                                           {"bpf_entries", &Resources::bpf_entries, 0},
                                           {"bpf_mb", &Resources::bpf_mb, 1}}};

}  // namespace

GrowthByProgram measure_growth(std::vector<Footprint> footprints) {
  std::ranges::sort(footprints, {}, &Footprint::scenario_s);
  GrowthByProgram programs;
  std::map<std::tuple<std::string, int, int>, std::pair<Resources, Resources>> lives;  // First and last.
  for (const Footprint& footprint : footprints) {
    const std::string program = footprint.program.data();
    const Resources& now = footprint.held;
    lives.try_emplace({program, footprint.machine, footprint.pid}, now, now).first->second.second = now;
    Growth::Sample& sample = programs[program].samples[footprint.scenario_s];
    ++sample.processes;
    for (const Measure& measure : measures) {
      sample.mean.*measure.of += (now.*measure.of - sample.mean.*measure.of) / sample.processes;
      sample.most.*measure.of = std::max(sample.most.*measure.of, now.*measure.of);
    }
  }
  for (const auto& [process, life] : lives) {
    Resources& gained = programs[std::get<std::string>(process)].most_gained;
    for (const Measure& measure : measures) {
      gained.*measure.of = std::max(gained.*measure.of, life.second.*measure.of - life.first.*measure.of);
    }
  }
  return programs;
}

json::object to_json(const GrowthByProgram& programs) {
  json::object all;
  for (const auto& [program, growth] : programs) {
    const auto column = [&](auto value_of) {
      json::array values;
      for (const auto& [at_s, sample] : growth.samples) values.push_back(value_of(at_s, sample));
      return values;
    };
    json::object object{{"at_s", column([](double at_s, const auto&) { return at_s; })},
                        {"processes", column([](double, const auto& sample) { return sample.processes; })}};
    for (const Measure& measure : measures) {
      object[measure.name] = {{"mean", column([&](double, const auto& sample) { return sample.mean.*measure.of; })},
                              {"most", column([&](double, const auto& sample) { return sample.most.*measure.of; })},
                              {"most_gained", growth.most_gained.*measure.of}};
    }
    all[program] = std::move(object);
  }
  return all;
}

std::string to_text(const GrowthByProgram& programs) {
  if (programs.empty()) return "";
  std::string text =
      fmt::format("  {:22}the mean process at the start, half way and at the end (most that one gained)\n", "growth");
  for (const auto& [program, growth] : programs) {
    const Resources& first = growth.samples.begin()->second.mean;
    const Resources& middle = std::next(growth.samples.begin(), std::ssize(growth.samples) / 2)->second.mean;
    const Resources& last = growth.samples.rbegin()->second.mean;
    std::vector<std::string> parts;
    for (const auto& [name, of, decimals] : measures) {
      if (first.*of == 0 && last.*of == 0) continue;
      parts.push_back(fmt::format("{1} {2:.{0}f} {3:.{0}f} {4:.{0}f} (+{5:.{0}f})", decimals, name, first.*of,
                                  middle.*of, last.*of, growth.most_gained.*of));
    }
    text += fmt::format("    {:20}{}\n", program, fmt::join(parts, ", "));
  }
  return text;
}

}  // namespace hover::lab
