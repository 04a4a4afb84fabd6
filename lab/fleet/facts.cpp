#include "lab/fleet/facts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "fleet/base/error.hpp"

namespace hover::lab {
namespace {

constexpr std::string_view file_prefix = "facts-";
constexpr std::array<std::string_view, 23> kind_names{
    "begin",     "finish",       "killed",   "stopping", "stopped",     "started",    "lost_disk", "paused",
    "resumed",   "cut",          "healed",   "losing",   "mended",      "lagged",     "unlagged",  "rehashed",
    "requested", "acknowledged", "restored", "listed",   "rebalancing", "rebalanced", "evicted"};
constexpr std::array<std::string_view, 6> change_names{"-", "add", "drain", "undrain", "remove", "weight"};

template <typename Enum>
Enum named(const auto& names, std::string_view name) {
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) throw Error("the records hold an unknown word, '{}'", name);
  return static_cast<Enum>(found - names.begin());
}

Fact parse_fact(const std::string& line) {
  std::istringstream words(line);
  Fact fact;
  std::int64_t time = 0;
  std::string kind;
  std::string node;
  std::string change;
  words >> time >> kind >> node >> fact.address >> change >> fact.weight >> fact.value >> fact.one_way >> fact.forced;
  if (!words) throw Error("the records hold a damaged fact: '{}'", line);
  fact.time = LabTime(time);
  fact.kind = named<FactKind>(kind_names, kind);
  fact.node = node_named(node).value();
  fact.change = named<ChangeKind>(change_names, change);
  while (words >> node) fact.peers.push_back(node_named(node).value());
  return fact;
}

}  // namespace

std::string_view name_of(ChangeKind change) { return change_names.at(static_cast<std::size_t>(change)); }

FactLog::FactLog(const Folder& folder, int machine)
    : clock_(folder), file_(folder.records() / fmt::format("{}{}.txt", file_prefix, machine)) {}

void FactLog::note(Fact fact) {
  if (fact.time == LabTime{}) fact.time = clock_.now();
  const std::scoped_lock lock(mutex_);
  file_ << fmt::format("{} {} {} {} {} {} {} {:d} {:d}", fact.time.count(),
                       kind_names.at(static_cast<std::size_t>(fact.kind)), name_of(fact.node), fact.address,
                       name_of(fact.change), fact.weight, fact.value, fact.one_way, fact.forced);
  for (const Node peer : fact.peers) file_ << ' ' << name_of(peer);
  file_ << '\n' << std::flush;
  if (!file_) throw Error("cannot write the lab's records; is the disk full?");
}

bool is_facts_file(std::string_view name) { return name.starts_with(file_prefix); }

std::vector<Fact> read_facts(const Folder& folder) {
  std::vector<Fact> facts;
  for (const auto& entry : std::filesystem::directory_iterator(folder.records())) {
    if (!is_facts_file(entry.path().filename().string())) continue;
    std::ifstream file(entry.path());
    for (std::string line; std::getline(file, line);) facts.push_back(parse_fact(line));
  }
  std::ranges::stable_sort(facts, {}, &Fact::time);
  return facts;
}

}  // namespace hover::lab
