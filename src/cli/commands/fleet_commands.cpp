#include "cli/api_command.hpp"
#include "cli/backup_file.hpp"
#include "cli/views/views.hpp"
#include "os/text_file.hpp"

namespace hover {
namespace {

// The backup may reach several controllers, so it gets an id. One that is no JSON is left for them to refuse.
boost::json::object restore(ApiClient& api, std::string backup) {
  constexpr Duration patience_per_mib = 1s;
  boost::system::error_code fault;
  if (boost::json::value request = boost::json::parse(backup, fault); request.is_object()) {
    request.get_object().emplace("request_id", fmt::format("{:016x}{:016x}", random_seed(), random_seed()));
    backup = boost::json::serialize(request);
  }
  const Duration patience = ApiClient::usual_patience + patience_per_mib * static_cast<int>(backup.size() >> 20);
  return api.post("/v1/restore", std::move(backup), patience);
}

void add_log(CLI::App& app) {
  const auto limit = std::make_shared<unsigned>(20);
  add_api_command(app, "log", "List who changed what", log_view,
                  [limit](ApiClient& api) { return api.get("/v1/log", {{"limit", std::to_string(*limit)}}); })
      .add_option("--limit", *limit, "How many of the latest changes")
      ->transform(whole_number(1, 10'000))
      ->capture_default_str();
}

void add_explain(CLI::App& app) {
  const auto query = std::make_shared<std::map<std::string, std::string>>();
  CLI::App& command =
      add_api_command(app, "explain", "Find a connection, and show what each balancer would do with its packets",
                      explain_view, [query](ApiClient& api) { return api.get("/v1/explain", *query); });
  command
      .add_option("CLIENT", (*query)["client"],
                  "The phone's address, or with its port: 203.0.113.9:51724 or [2001:db8::9]:51724")
      ->required();
  command
      .add_option_function<std::string>(
          "--port", [query](const std::string& port) { (*query)["port"] = port; }, "Only this port of the service")
      ->transform(whole_number(1, 65535));
  command.add_option_function<std::string>(
      "--service", [query](const std::string& name) { (*query)["service"] = name; }, "If not the default one");
}

void add_backup_and_restore(CLI::App& app) {
  const auto file = std::make_shared<std::string>();
  const View saved = [](const boost::json::object& answer) {
    return fmt::format("{}Saved {} bytes to {}.\n",
                       answer.at("stale").as_bool() ? "NO QUORUM: this is the newest that any controller gave.\n" : "",
                       answer.at("bytes").to_number<size_t>(), answer.at("file").as_string().c_str());
  };
  add_api_command(app, "backup", "Save the backend set and the log", saved,
                  [file](ApiClient& api) { return save_backup(api, *file); })
      .add_option("FILE", *file, "Where to write it")
      ->required();
  add_api_command(app, "restore", "Bring back what a backup has and the fleet has lost", restore_view,
                  [file](ApiClient& api) { return restore(api, read_text(*file, max_backup_mib)); })
      .add_option("FILE", *file, "What `hover backup` wrote")
      ->required();
}

}  // namespace

void add_fleet_commands(CLI::App& app) {
  add_api_command(app, "status", "Show each node's version, lag, readiness and load", status_view,
                  [](ApiClient& api) { return api.get("/v1/status"); });
  add_rebalance_command(app);
  add_explain(app);
  add_top_command(app);
  add_capture_command(app);
  add_block_commands(app);
  add_log(app);
  add_backup_and_restore(app);
  add_upgrade_command(app);
}

}  // namespace hover
