#include <boost/algorithm/string.hpp>
#include "cli/api_command.hpp"
#include "cli/backend_list.hpp"
#include "cli/backend_wait.hpp"
#include "cli/views/text_table.hpp"
#include "cli/views/views.hpp"
#include "daemon/config.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/backend_set.hpp"
#include "fleet/set/service_settings.hpp"

namespace hover {
namespace {

namespace json = boost::json;

// The command line of any change to the backend set. Each command offers the flags that its change uses.
struct ChangeFlags {
  std::vector<std::string> backends;
  std::string file;
  unsigned weight = 0;
  unsigned deadline_s = 0;
  std::optional<unsigned> spread_s;
  std::optional<unsigned> max_connections;
  std::optional<std::string> pool;
  std::optional<std::string> zone;        // To put the backends in.
  std::optional<std::string> whole_zone;  // In place of addresses.
  std::optional<std::string> netns;       // This and the next three are an endpoint's.
  std::vector<std::string> target_ports;
  std::optional<std::string> ready_check;
  std::optional<std::string> on_drain;
  unsigned timeout_s = 60;
  bool force = false;
  bool dry_run = false;
  bool wait = false;
};

std::set<std::string> members_of_zone(ApiClient& api, const std::string& zone) {
  const json::object listing = api.get("/v1/backends");
  if (listing.at("stale") == true) throw Error("--zone: the controllers have no quorum, so its members are not known");
  std::set<std::string> addresses;
  for (const json::value& backend : listing.at("backends").as_array()) {
    const json::value* its_zone = backend.as_object().if_contains("zone");
    if (its_zone != nullptr && *its_zone == json::string(zone)) addresses.emplace(backend.at("address").as_string());
  }
  if (addresses.empty()) throw Error("--zone: no backend is in it; `hover backend list` shows the zones");
  return addresses;
}

std::set<std::string> backend_names(const std::vector<std::string>& values) try {
  std::set<std::string> names;
  for (const std::string& value : values) {
    std::vector<std::string> parts;
    for (const std::string& part : boost::split(parts, value, boost::is_any_of(","))) {
      if (const std::string text = boost::trim_copy(part); !text.empty()) names.insert(to_string(backend_name(text)));
    }
  }
  if (names.empty() && !values.empty()) throw Error("is empty; give an address such as 10.1.0.7");
  return names;
} catch (const Error& error) {
  throw Error("ADDRESS: {}", error.what());
}

json::array targets_for(const std::set<std::string>& addresses, const ChangeFlags& flags) {
  json::array targets;
  for (const std::string& address : addresses) {
    json::object target = {{"address", address}};
    if (flags.zone) target["zone"] = *flags.zone;
    if (flags.max_connections) target["max_connections"] = *flags.max_connections;
    if (flags.netns) target["netns"] = *flags.netns;
    if (!flags.target_ports.empty()) target["target_ports"] = target_ports_json(flags.target_ports);
    if (flags.ready_check) target["ready_check"] = *flags.ready_check;
    if (flags.on_drain) target["on_drain"] = *flags.on_drain;
    targets.push_back(target.size() == 1 ? json::value(address) : json::value(std::move(target)));
  }
  return targets;
}

json::object make_change(ApiClient& api, const std::string& op, const ChangeFlags& flags) {
  std::set<std::string> addresses = backend_names(flags.backends);
  if (flags.whole_zone) addresses = members_of_zone(api, *flags.whole_zone);
  json::object request = {{"op", op}, {"dry_run", flags.dry_run}};
  if (op == "apply") {
    const TomlValue document = read_toml(flags.file);
    request["backends"] = parse_backend_list(document);
    if (auto services = parse_service_list(document)) request["services"] = std::move(*services);
  } else {
    request["backends"] = targets_for(addresses, flags);
  }
  if (flags.pool) request["pool"] = *flags.pool;
  if (flags.weight != 0) request["weight"] = flags.weight;
  if (flags.deadline_s != 0) request["deadline_s"] = flags.deadline_s;
  if (flags.spread_s) request["spread_s"] = *flags.spread_s;
  if (flags.force) request["force"] = true;
  json::object outcome = api.change(std::move(request));
  if (flags.dry_run) return outcome;
  if (flags.wait && (op == "add" || op == "undrain")) {
    wait_until_serving(api, addresses, flags.timeout_s * 1s);
  } else if (flags.wait) {
    strike_confirmed(api, wait_until_empty(api, addresses), outcome);
  }
  check_in_force(outcome);
  return outcome;
}

// A subcommand, and the flags that it fills in.
struct ChangeCommand {
  CLI::App& app;
  ChangeFlags& flags;
};

ChangeCommand add_change(CLI::App& parent, const std::string& op, const std::string& purpose) {
  const auto flags = std::make_shared<ChangeFlags>();
  CLI::App& command = add_api_command(parent, op, purpose, change_view,
                                      [op, flags](ApiClient& api) { return make_change(api, op, *flags); });
  command.add_flag("--dry-run", flags->dry_run, "Show the difference, and change nothing");
  return {command, *flags};
}

ChangeCommand add_backend_change(CLI::App& parent, const std::string& op, const std::string& purpose) {
  const ChangeCommand command = add_change(parent, op, purpose);
  command.app.add_option("ADDRESS", command.flags.backends, "The backends' IPv4 addresses, or endpoints as NODE/NAME")
      ->required();
  return command;
}

void add_whole_zone(const ChangeCommand& command) {
  CLI::Option* addresses = command.app.get_option("ADDRESS");
  command.app.add_option("--zone", command.flags.whole_zone, "Every backend of this zone, in place of addresses")
      ->excludes(addresses)
      ->each([addresses](const std::string&) { addresses->required(false); });
}

void add_deadline(const ChangeCommand& command) {
  command.app
      .add_option("--deadline-s", command.flags.deadline_s,
                  "Close what is left after this long, not the fleet's deadline")
      ->transform(whole_number(1, max_drain_deadline_s));
  command.app
      .add_option("--spread-s", command.flags.spread_s,
                  "Close the connections evenly over this long before the deadline")
      ->transform(whole_number(0, max_drain_deadline_s));
}

void add_wait_for_service(const ChangeCommand& command) {
  CLI::Option* wait =
      command.app.add_flag("--wait", command.flags.wait, "Return once they serve, or fail with the reason");
  command.app.add_option("--timeout-s", command.flags.timeout_s, "How long to wait")
      ->transform(whole_number(1, max_drain_deadline_s))
      ->needs(wait)
      ->capture_default_str();
}

void add_endpoint_terms(const ChangeCommand& command) {
  const auto& [app, flags] = command;
  CLI::Option* netns =
      app.add_option("--netns", flags.netns, "An endpoint's network namespace, on its node")->type_name("PATH");
  app.add_option("--target-port", flags.target_ports, "Its server listens for the service's PORT at TARGET")
      ->type_name("PORT=TARGET")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(netns);
  app.add_option("--ready-check", flags.ready_check, "As for `hover gate`, but called within the namespace")
      ->type_name("URL")
      ->needs(netns);
  app.add_option("--on-drain", flags.on_drain, "Likewise")->type_name("URL")->needs(netns);
}

void add_backend_group(CLI::App& app) {
  CLI::App& backend = *app.add_subcommand("backend", "Add, drain, weigh, remove or list backends");
  backend.group("Operate the fleet")->require_subcommand(1);

  const auto add = add_backend_change(backend, "add", "Make backends active members");
  add.app.add_option("--weight", add.flags.weight, "By default a member keeps its own, and a newcomer gets 1")
      ->transform(whole_number(1, max_weight));
  add.app.add_option("--pool", add.flags.pool, "The one pool that each is to be in. A member keeps its connections");
  add.app.add_flag("--force", add.flags.force, "Even if they leave a service without a backend");
  add.app.add_option("--zone", add.flags.zone, "Names the backends that may fail together");
  add.app.add_option("--max-connections", add.flags.max_connections, "Each takes no more than this; 0 is no cap")
      ->transform(whole_number(0, MemberTerms::largest_cap));
  add_endpoint_terms(add);
  add_wait_for_service(add);

  const auto drain = add_backend_change(backend, "drain", "Send backends no new connections");
  drain.app.add_flag("--wait", drain.flags.wait, "Show what is left until there is nothing");
  drain.app.add_flag("--force", drain.flags.force, "Even if no other backend serves one of their ports");
  add_deadline(drain);
  add_whole_zone(drain);

  const auto undrain = add_backend_change(backend, "undrain", "Cancel a drain or a removal");
  add_wait_for_service(undrain);
  add_whole_zone(undrain);

  const auto weight = add_backend_change(backend, "weight", "Set a backend's share of new connections");
  weight.app.get_option("ADDRESS")->expected(1)->allow_extra_args(false);
  weight.app.add_option("WEIGHT", weight.flags.weight, "Relative to the other backends' weights")
      ->transform(whole_number(1, max_weight))
      ->required();

  const auto remove = add_backend_change(backend, "remove", "Drain backends, and remove each once it is empty");
  remove.app.add_flag("--force", remove.flags.force, "Remove them at once, losing their connections");
  remove.app.add_flag("--wait", remove.flags.wait, "Show what is left until the backends have gone");
  add_deadline(remove);
  add_whole_zone(remove);

  add_api_command(backend, "list", "List the backends", backends_view,
                  [](ApiClient& api) { return api.get("/v1/backends"); });
}

}  // namespace

void add_backend_commands(CLI::App& app) {
  add_backend_group(app);

  const auto apply = add_change(app, "apply", "Make the backend set match a file, as one change");
  apply.app.add_option("FILE", apply.flags.file, "A TOML list of every backend, and perhaps of every service")
      ->required();
  apply.app.add_option("--pool", apply.flags.pool, "The file lists only this pool's backends");
  apply.app.add_flag("--force", apply.flags.force,
                     "Even if it takes away over half of the capacity, a port or a service");

  add_service_commands(app);
  add_settings_command(app);

  const auto setting = std::make_shared<std::string>();
  add_api_command(app, "stamps", "Switch stamps on or off for new connections", change_view,
                  [setting](ApiClient& api) { return api.change({{"op", "stamps"}, {"enabled", *setting == "on"}}); })
      .add_option("SETTING", *setting)
      ->check(CLI::IsMember({"on", "off"}))
      ->required();
}

}  // namespace hover
