#include "cli/api_command.hpp"
#include "cli/views/views.hpp"
#include "daemon/controller/api/api_fields.hpp"
#include "fleet/set/policy.hpp"
#include "fleet/set/service_settings.hpp"

namespace hover {

// Each option fills in its field of the request, so a request that is still empty only asks.
void add_settings_command(CLI::App& app) {
  namespace json = boost::json;
  const auto request = std::make_shared<json::object>();
  const View view = [](const json::object& answer) {
    return answer.contains("changed") ? change_view(answer) : settings_view(answer);
  };
  CLI::App& command =
      add_api_command(app, "settings", "Show or change the service's addresses, ports, balancing, deadline and MTU",
                      view, [request](ApiClient& api) {
                        if (request->empty()) return api.get("/v1/settings");
                        request->emplace("op", "settings");
                        return api.change(*request);
                      });
  const auto address = [&](const char* option, const char* field, const char* meaning) {
    const auto fill = [=](const std::string& text) {
      (*request)[field] = text == "none" ? json::value() : json::value(text);
    };
    command.add_option_function<std::string>(option, fill, meaning)->type_name("ADDRESS|none");
  };
  const auto ports = [&](const char* option, const char* field, const char* meaning) {
    add_ports_option(command, option, meaning,
                     [=](const std::vector<ServicePort>& list) { (*request)[field] = ports_json(list); });
  };
  const auto number = [&](const char* option, const char* field, const char* meaning) {
    return command.add_option_function<unsigned>(option, [=](unsigned value) { (*request)[field] = value; }, meaning);
  };
  const auto flag = [&](const char* option, const char* field, const char* meaning) {
    command.add_flag_callback(option, [=] { (*request)[field] = true; }, meaning);
  };
  ports("--add-ports,--add-port", "add_ports", "Ports that phones may call, such as 443,443/quic,53/udp");
  ports("--remove-ports,--remove-port", "remove_ports", "These take no new connections, and keep those that they have");
  number("--drain-deadline-s", "drain_deadline_s", "For drains that begin from now on")
      ->transform(whole_number(1, max_drain_deadline_s));
  number("--mtu", "mtu", "Of the fleet's own network")->transform(whole_number(least_mtu, UINT16_MAX));
  command
      .add_option_function<std::string>(
          "--balance", [=](const std::string& way) { (*request)["balance"] = way; }, "How new connections are shared")
      ->check(CLI::IsMember(std::vector<std::string>(balance_names.begin(), balance_names.end())));
  number("--slow-start-s", "slow_start_s",
         "A backend that begins to serve gets its full share only after this long; 0 is off")
      ->transform(whole_number(0, Policy::max_seconds));
  number("--evict-silent-after-s", "evict_silent_after_s",
         "Remove a backend by force once it is silent for this long, and at least 5 s; 0 is off")
      ->transform(whole_number(0, Policy::max_seconds));
  number("--syns-per-source", "syns_per_source",
         "Each balancer lets in so many SYNs a second from one address; 0 is off")
      ->transform(whole_number(0, Policy::max_syns_per_source));
  number("--redials-per-s", "redials_per_s",
         "Reset at most so many of a dead backend's clients a second for each survivor; 0 is automatic")
      ->transform(whole_number(0, Policy::max_redials_per_s));
  address("--ipv4", "ipv4", "The IPv4 address that phones call");
  address("--ipv6", "ipv6", "The IPv6 address that phones call");
  flag("--force", "force", "Even if it breaks connections, as replacing an address does");
  flag("--dry-run", "dry_run", "Show the difference, and change nothing");
}

}  // namespace hover
