#include <fmt/ranges.h>

#include <thread>

#include "cli/api_command.hpp"
#include "cli/backend_list.hpp"
#include "cli/backend_wait.hpp"
#include "cli/views/service_views.hpp"
#include "cli/views/views.hpp"
#include "daemon/controller/api/api_fields.hpp"
#include "fleet/set/service_settings.hpp"

namespace hover {
namespace {

namespace json = boost::json;

constexpr Duration removal_poll_interval = 500ms;

// A subcommand, and the request that its options fill in.
struct ServiceCommand {
  CLI::App& app;
  std::shared_ptr<json::object> request;

  void add_flag(const char* option, const char* field, const char* meaning) const {
    app.add_flag_callback(option, [asked = request, field] { (*asked)[field] = true; }, meaning);
  }
  CLI::Option* add_text(const char* option, const char* field, const char* meaning) const {
    const auto fill = [asked = request, field](const std::string& text) { (*asked)[field] = text; };
    return app.add_option_function<std::string>(option, fill, meaning);
  }
};

void add_ports(const ServiceCommand& command, const char* meaning) {
  const auto fill = [asked = command.request](const std::vector<ServicePort>& ports) {
    (*asked)["ports"] = ports_json(ports);
  };
  add_ports_option(command.app, "--ports,--port", meaning, fill)->allow_extra_args(false);
}

void wait_until_gone(ApiClient& api, const json::value& name) {
  const auto is_it = [&](const json::value& service) { return service.at("name") == name; };
  for (Instant heard = now();; std::this_thread::sleep_for(removal_poll_interval)) {
    const std::optional<json::object> listing = api.get_if_current("/v1/services");
    if (!listing && now() - heard > longest_silence)
      throw Error("the control plane has not answered for {} s. The removal stands", longest_silence / 1s);
    if (!listing) continue;
    heard = now();
    const json::array& services = listing->at("services").as_array();
    const json::value* service = std::ranges::find_if(services, is_it);
    if (service == services.end()) return;
    if (service->at("state") == "open") throw Error("the removal has been called off");
    if (service->at("held") == true) throw Error("the removal is held since a recovery; ask for it again");
  }
}

ServiceCommand add_change(CLI::App& parent, const char* name, const char* op, const char* purpose) {
  const auto request = std::make_shared<json::object>();
  (*request)["op"] = op;
  const auto call = [request](ApiClient& api) {
    for (const char* family : {"ipv4", "ipv6"}) {
      if (request->contains(family) && request->at(family) == "none") request->at(family) = nullptr;
    }
    const bool waits = request->erase("wait") > 0 && !request->contains("dry_run");
    json::object outcome = api.change(*request);
    if (waits) {
      wait_until_gone(api, request->at("service"));
      strike_confirmed(api, json::value_to<std::set<std::string>>(outcome.at("unconfirmed")), outcome);
    }
    check_in_force(outcome);
    return outcome;
  };
  ServiceCommand command{add_api_command(parent, name, purpose, change_view, call), request};
  command.add_text("NAME", "service", "The service")->required();
  command.add_flag("--dry-run", "dry_run", "Show the difference, and change nothing");
  return command;
}

}  // namespace

void add_service_commands(CLI::App& app) {
  CLI::App& service = *app.add_subcommand("service", "Add, split, remove or list services");
  service.group("Operate the fleet")->require_subcommand(1);

  const ServiceCommand add =
      add_change(service, "add", "add_service", "Add or change a service, or cancel its removal");
  add.add_text("--ipv4", "ipv4", "The IPv4 address that clients call")->type_name("ADDRESS|none");
  add.add_text("--ipv6", "ipv6", "The IPv6 address that clients call")->type_name("ADDRESS|none");
  add_ports(add, "All its ports, such as 443,443/quic,53/udp");
  add.add_text("--pool", "pool", "The pool that gets its new connections")->type_name("POOL");
  add.add_flag("--force", "force", "Even if it breaks connections, or the pool is empty");

  const ServiceCommand split = add_change(service, "split", "split", "Share a service's new connections between pools");
  const auto fill_split = [asked = split.request](const std::vector<std::string>& shares) {
    (*asked)["split"] = split_json(fmt::to_string(fmt::join(shares, " ")));
  };
  split.app.add_option_function<std::vector<std::string>>("SHARES", fill_split, "Such as stable=95 canary=5")
      ->required();
  add_ports(split, "Only these of its ports");
  split.add_flag("--force", "force", "Even if a pool has no active backend");

  const ServiceCommand remove = add_change(service, "remove", "remove_service", "Drain a service, and then remove it");
  const auto fill_deadline = [asked = remove.request](unsigned seconds) { (*asked)["deadline_s"] = seconds; };
  remove.app
      .add_option_function<unsigned>("--deadline-s", fill_deadline,
                                     "Close what is left after this long, not the fleet's deadline")
      ->transform(whole_number(1, max_drain_deadline_s));
  remove.add_flag("--force", "force", "Close its connections at once");
  remove.add_flag("--wait", "wait", "Return once it has gone");

  add_api_command(service, "list", "List the services and their pools", services_view,
                  [](ApiClient& api) { return api.get("/v1/services"); });
}

}  // namespace hover
