#include "lab/scenario/event.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <cmath>

#include "control/placement/rebalancer.hpp"
#include "fleet/set/backend_set.hpp"
#include "lab/scenario/targets.hpp"

namespace hover::lab {
namespace {

using Keys = std::vector<std::string_view>;

// What an action is called, and the keys that it takes.
struct Form {
  std::string_view name;
  Keys required;
  Keys optional;
  std::optional<NodeKind> only_for;
};

// In the order of Action.
const std::vector<Form>& forms() {
  static const std::vector<Form> all{
      {"kill", {"target"}, {"for_s", "disk"}},
      {"crash", {"target"}, {"for_s", "disk"}},
      {"stop", {"target"}, {"for_s", "disk"}},
      {"start", {"target"}, {"disk"}},
      {"pause", {"target"}, {"for_s"}},
      {"starve", {"target", "cpu"}, {"for_s"}},
      {"stall", {"target", "share", "every_s", "for_s"}, {}},
      {"partition", {"target", "from"}, {"for_s", "one_way"}},
      {"lose", {"target"}, {"from", "share", "over_bytes", "by_path", "for_s"}},
      {"limit", {"target", "packets_per_s"}, {"inbound", "for_s"}},
      {"lag", {"target", "delay_s"}, {"for_s"}},
      {"add", {"target"}, {}, NodeKind::backend},
      {"drain", {"target"}, {"spread_s"}, NodeKind::backend},
      {"undrain", {"target"}, {}, NodeKind::backend},
      {"remove", {"target"}, {"force", "spread_s"}, NodeKind::backend},
      {"weight", {"target", "weight"}, {}, NodeKind::backend},
      {"deploy", {"target", "percent_per_min", "step_s"}, {"replace", "spread_s"}, NodeKind::backend},
      {"patch", {"target", "every_s"}, {}, NodeKind::balancer},
      {"rehash", {}, {}},
      {"flood", {"kind", "flows", "for_s"}, {"service"}},
      {"surge", {"connections", "for_s"}, {"service"}},
      {"rebalance", {"rate"}, {}},
      {"rebind", {"share"}, {}},
  };
  return all;
}

constexpr std::array<std::string_view, 4> flood_kinds{"syn", "ack", "rst", "initial"};

// Every key that some action takes.
Keys action_keys() {
  std::set<std::string_view> keys;
  for (const Form& form : forms()) {
    keys.insert(form.required.begin(), form.required.end());
    keys.insert(form.optional.begin(), form.optional.end());
  }
  return {keys.begin(), keys.end()};
}

Action read_action(const TomlTable& table) {
  Keys names;
  for (const Form& form : forms()) names.push_back(form.name);
  const size_t action = table.at("do").choice(names);

  const Form& form = forms()[action];
  Keys taken = form.required;
  taken.insert(taken.end(), form.optional.begin(), form.optional.end());
  for (const std::string_view key : action_keys()) {
    const auto value = table.find(key);
    if (value && std::ranges::count(taken, key) == 0) {
      value->refuse(fmt::format("{} does not take this key; remove it", form.name));
    }
  }
  for (const std::string_view key : form.required) std::ignore = table.at(key);
  return static_cast<Action>(action);
}

// One target or a list of them. `from`, and the target of a loss, may also name the router.
std::vector<Node> read_nodes(const std::vector<TomlValue>& values, Action action, bool router_too, const Lineup& lineup,
                             Random& random) {
  std::set<Node> nodes;
  for (const TomlValue& value : values) {
    const auto named = value.parse([&](std::string_view text) {
      if (router_too && text == "router") return std::vector<Node>{{NodeKind::router, 0}};
      return resolve_target(text, action, lineup, random);
    });
    nodes.insert(named.begin(), named.end());
  }
  return {nodes.begin(), nodes.end()};
}

void read_amounts(const TomlTable& table, Event& event) {
  constexpr double least = 0.001;
  if (auto value = table.find("for_s")) event.for_s = value->number(0, max_seconds);
  if (auto value = table.find("disk")) event.disk = static_cast<DiskState>(value->choice({"kept", "empty", "old"}));
  if (auto value = table.find("cpu")) event.cpu = value->number(least, 1);
  if (auto value = table.find("one_way")) event.one_way = value->boolean();
  if (auto value = table.find("share")) event.share = value->number(0, 1);
  if (auto value = table.find("over_bytes")) event.over_bytes = static_cast<int>(value->integer(0, UINT16_MAX));
  if (auto value = table.find("by_path")) event.by_path = value->boolean();
  if (auto value = table.find("packets_per_s")) event.packets_per_s = value->integer(1, max_count);
  if (auto value = table.find("inbound")) event.inbound = value->boolean();
  if (auto value = table.find("delay_s")) event.delay_s = value->number(0, max_seconds);
  if (auto value = table.find("weight")) event.weight = static_cast<int>(value->integer(1, max_weight));
  if (auto value = table.find("percent_per_min")) event.percent_per_min = value->number(least, 1e6);
  if (auto value = table.find("step_s")) event.step_s = value->number(least, max_seconds);
  if (auto value = table.find("replace")) event.replace = value->boolean();
  if (auto value = table.find("force")) event.force = value->boolean();
  if (auto value = table.find("spread_s")) event.spread_s = static_cast<int>(value->integer(0, UINT16_MAX));
  if (auto value = table.find("every_s"))
    event.every_s = value->number(event.action == Action::stall ? 0.05 : 0, max_seconds);
  if (auto value = table.find("flows")) event.flows = value->integer(1, max_count);
  if (auto value = table.find("connections")) event.connections = value->integer(1, max_count);
  if (auto value = table.find("rate")) event.rate = value->integer(1, RebalanceRequest::max_rate);
  if (auto value = table.find("kind")) {
    event.kind = static_cast<FloodKind>(value->choice({flood_kinds.begin(), flood_kinds.end()}));
  }
}

std::string quoted(std::string_view text) {
  if (!std::ranges::all_of(text, [](char letter) { return letter >= ' ' && letter != '\''; })) {
    throw Error("an argument holds a quote or a control character; remove it");
  }
  return fmt::format("'{}'", text);
}

// The TOML line that says what `KEY=VALUE` says.
std::string as_toml(std::string_view key, const std::string& value) {
  if (key == "from") {
    std::vector<std::string> nodes;
    boost::split(nodes, value, boost::is_any_of(","));
    std::ranges::transform(nodes, nodes.begin(), [](std::string_view node) { return quoted(node); });
    return fmt::format("from = [{}]\n", fmt::join(nodes, ", "));
  }
  const bool numeric = !value.empty() && value.find_first_not_of("0123456789._") == std::string::npos;
  const bool bare = numeric || value == "true" || value == "false";
  return fmt::format("{} = {}\n", quoted(key), bare ? value : quoted(std::string_view(value)));
}

}  // namespace

TomlTable open_event(const TomlValue& value) {
  Keys keys = action_keys();
  keys.insert(keys.end(), {"at_s", "do"});
  return value.table(keys);
}

Event read_event(const TomlTable& table, const Lineup& lineup, Random random) {
  Event event{.action = read_action(table)};
  read_amounts(table, event);
  if (auto value = table.find("service")) event.service = static_cast<int>(value->integer(0, lineup.services - 1));
  if (const auto target = table.find("target")) {
    event.targets = read_nodes({*target}, event.action, event.action == Action::lose, lineup, random);
    const auto only_for = forms()[static_cast<size_t>(event.action)].only_for;
    if (only_for && target->text().starts_with("zone:")) {
      std::erase_if(event.targets, [&](Node node) { return node.kind != *only_for; });
    }
    if (only_for && !event.targets.empty() && event.targets.front().kind != *only_for) {
      target->refuse(fmt::format("{} needs a target such as {}", name_of(event.action), name_of(Node{*only_for, 0})));
    }
  }
  if (const auto from = table.find("from")) {
    if (from->list().empty()) from->refuse("must name at least one node");
    event.from = read_nodes(from->list(), event.action, true, lineup, random);
  }
  return event;
}

Event parse_event(const std::vector<std::string>& words, const Lineup& lineup, uint64_t seed) {
  std::string text;
  for (size_t position = 0; position < words.size(); ++position) {
    const std::string& word = words[position];
    const size_t equals = word.find('=');
    if (equals != std::string::npos) {
      text += as_toml(word.substr(0, equals), word.substr(equals + 1));
    } else if (position < 2) {
      text += as_toml(position == 0 ? "do" : "target", word);
    } else {
      throw Error("cannot read \"{:.64}\"; write KEY=VALUE", word);
    }
  }
  const TomlTable table = open_event(parse_toml(text, "argument"));
  if (const auto time = table.find("at_s")) time->refuse("the event happens at once; remove this key");
  return read_event(table, lineup, Random(seed, 0));
}

double deploy_offset_s(const Event& deploy, size_t position) {
  const double due_per_step =
      static_cast<double>(deploy.targets.size()) * deploy.percent_per_min * deploy.step_s / 6000;
  // The slack keeps a total of exactly N from being rounded below it.
  return std::ceil((static_cast<double>(position + 1) / due_per_step) - 1e-9) * deploy.step_s;
}

std::string_view name_of(Action action) { return forms()[static_cast<size_t>(action)].name; }

std::string_view name_of(FloodKind kind) { return flood_kinds.at(static_cast<size_t>(kind)); }

}  // namespace hover::lab
