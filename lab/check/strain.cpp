#include "lab/check/strain.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <cmath>
#include <numeric>
#include <set>

namespace hover::lab {
namespace {

namespace json = boost::json;

constexpr std::array<std::string_view, 5> place_names{"routers", "tunnel", "phones", "devices", "backlog"};
constexpr size_t places_that_time_holds = 3;
constexpr Micros notable_hold = 200 * one_millisecond;  // TCP sends the packet again.
constexpr size_t machines_named = 3;                    // For each reason to name one.

int64_t percent(float share) { return std::lround(100 * share); }

}  // namespace

void Strain::Second::add(const Second& other) {
  for (size_t place = 0; place < place_count; ++place) {
    dropped[place] += other.dropped[place];
    longest_hold[place] = std::max(longest_hold[place], other.longest_hold[place]);
  }
  busy = std::max(busy, other.busy);
  stolen = std::max(stolen, other.stolen);
}

uint64_t Strain::Second::all_dropped() const { return std::reduce(dropped.begin(), dropped.end()); }

Micros Strain::Second::longest() const { return std::ranges::max(longest_hold); }

bool Strain::Second::hindered() const { return all_dropped() > 0 || longest() >= notable_hold; }

std::string Strain::Second::describe() const {
  std::vector<std::string> places;
  for (size_t place = 0; place < place_count; ++place) {
    if (dropped[place] > 0) places.push_back(fmt::format("{} {}", place_names[place], dropped[place]));
  }
  const auto slowest = static_cast<size_t>(std::ranges::max_element(longest_hold) - longest_hold.begin());
  return fmt::format("dropped {}, held one for {} ms ({}); at worst {}% busy and {}% stolen",
                     places.empty() ? "no packet" : fmt::format("{} ({})", all_dropped(), fmt::join(places, ", ")),
                     longest() / one_millisecond, place_names[slowest], percent(busy), percent(stolen));
}

Strain::Strain(int machines, Micros began, std::span<const Hindrance> hindrances, std::span<const MachineLoad> loads)
    : began_(began), machines_(static_cast<size_t>(machines)) {
  // A record covers the second before it.
  const auto covered_by = [&](const auto& record) { return second_of(record.at - one_second / 2); };
  int64_t last_second = -1;
  for (const MachineLoad& load : loads) {
    first_second_ = std::min(first_second_, covered_by(load));
    last_second = std::max(last_second, covered_by(load));
  }
  for (Machine& machine : machines_) machine.seconds.resize(static_cast<size_t>(last_second + 1 - first_second_));

  const auto note = [&](const auto& record, const Second& part) {
    if (covered_by(record) < first_second_ || covered_by(record) > last_second) return;
    Machine& machine = machines_.at(record.machine);
    machine.seconds[static_cast<size_t>(covered_by(record) - first_second_)].add(part);
    machine.whole.add(part);
  };
  for (const MachineLoad& load : loads) note(load, {.busy = load.busy, .stolen = load.stolen});
  for (const Hindrance& hindrance : hindrances) {
    Second part;
    part.dropped.at(static_cast<size_t>(hindrance.place)) = hindrance.dropped;
    part.longest_hold.at(static_cast<size_t>(hindrance.place)) = hindrance.longest_hold;
    note(hindrance, part);
  }
}

int64_t Strain::second_of(Micros time) const {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::microseconds(time - began_)).count();
}

void Strain::add(const LongWait& wait) {
  bool hindered = false;
  for (size_t role = 0; role < wait.machines.size(); ++role) {
    if (wait.machines[role] < 0) continue;
    Machine& machine = machines_.at(static_cast<size_t>(wait.machines[role]));
    ++machine.long_waits[role];
    const auto at = [&](int64_t second) {
      return machine.seconds.begin() + std::clamp<int64_t>(second - first_second_, 0, std::ssize(machine.seconds));
    };
    hindered |= std::any_of(at(second_of(wait.from)), at(second_of(wait.to) + 1), std::mem_fn(&Second::hindered));
  }
  ++long_waits_;
  long_waits_hindered_ += hindered ? 1 : 0;
}

json::object Strain::to_json() const {
  json::array machines;
  for (const Machine& machine : machines_) {
    const auto column = [&](auto value_of) {
      json::array values;
      for (const Second& second : machine.seconds) values.push_back(value_of(second));
      return values;
    };
    json::object dropped;
    json::object holds;
    for (size_t place = 0; place < place_count; ++place) {
      dropped[place_names[place]] = column([&](const Second& second) { return second.dropped[place]; });
      if (place >= places_that_time_holds) continue;
      holds[place_names[place]] =
          column([&](const Second& second) { return second.longest_hold[place] / one_millisecond; });
    }
    const auto [clients, balancers, backends] = machine.long_waits;
    machines.push_back({{"dropped", std::move(dropped)},
                        {"longest_hold_ms", std::move(holds)},
                        {"busy_percent", column([](const Second& second) { return percent(second.busy); })},
                        {"stolen_percent", column([](const Second& second) { return percent(second.stolen); })},
                        {"long_waits", {{"phone", clients}, {"balancer", balancers}, {"backend", backends}}}});
  }
  return {{"first_s", first_second_},
          {"long_waits", long_waits_},
          {"long_waits_hindered", long_waits_hindered_},
          {"machines", std::move(machines)}};
}

std::string Strain::describe(const Machine& machine) const {
  std::string text = machine.whole.describe();
  std::vector<int64_t> hindered;
  for (int64_t index = 0; index < std::ssize(machine.seconds); ++index) {
    if (machine.seconds[static_cast<size_t>(index)].hindered()) hindered.push_back(first_second_ + index);
  }
  if (!hindered.empty()) {
    text +=
        fmt::format("; in {} of the seconds from {} s to {} s", hindered.size(), hindered.front(), hindered.back() + 1);
  }
  const auto [clients, balancers, backends] = machine.long_waits;
  if (clients + balancers + backends > 0) {
    text += fmt::format("; it had the phone of {} long waits, the balancer of {} and the backend of {}", clients,
                        balancers, backends);
  }
  return text;
}

std::string Strain::to_text() const {
  Second all;
  for (const Machine& machine : machines_) all.add(machine.whole);
  std::string text = fmt::format("  {:22}{}\n", "lab_itself", all.describe());

  std::set<size_t> named;
  const auto name_worst = [&](auto badness_of) {
    std::vector<size_t> order(machines_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, std::greater(), [&](size_t index) { return badness_of(machines_[index]); });
    order.resize(std::min(order.size(), machines_named));
    std::ranges::copy_if(order, std::inserter(named, named.end()),
                         [&](size_t index) { return badness_of(machines_[index]) > 0; });
  };
  name_worst([](const Machine& machine) { return machine.whole.all_dropped(); });
  name_worst([](const Machine& machine) { return machine.whole.longest() - notable_hold + 1; });
  name_worst([](const Machine& machine) { return std::reduce(machine.long_waits.begin(), machine.long_waits.end()); });
  for (const size_t index : named) text += fmt::format("    machine {:<12}{}\n", index, describe(machines_[index]));
  if (long_waits_ == 0) return text;
  return text +
         fmt::format(
             "    during {} of the {} long waits, the lab dropped some packet or held one for {} ms on a machine "
             "that the connection crossed. That excuses none\n",
             long_waits_hindered_, long_waits_, notable_hold / one_millisecond);
}

}  // namespace hover::lab
