#include "cli/api_command.hpp"
#include "cli/views.hpp"
#include "control/upgrade/ledger.hpp"
#include "os/base64.hpp"
#include "os/text_file.hpp"

namespace hover {
namespace {

constexpr size_t max_backup_mib = 8;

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
}

// Empty if the document is no intact backup.
Record record_in(const boost::json::value& document) {
  std::error_code error;
  const boost::json::value* data = document.find_pointer("/data", error);
  if (data == nullptr || !data->is_string()) return {};
  return decode<Record>(from_base64(data->get_string()).value_or(Bytes{})).value_or(Record{});
}

// After a loss of the store, the file may be all that is left of the set.
void check_replaces_no_later_backup(const std::string& file, const boost::json::object& backup) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(file, error) || std::filesystem::file_size(file, error) > max_backup_mib << 20)
    return;
  const boost::json::value former = boost::json::parse(read_text(file, max_backup_mib), error);
  const auto field = [&](const boost::json::value& document, const char* name) {
    const boost::json::value* found = document.find_pointer(fmt::format("/version/{}", name), error);
    return found != nullptr ? *found : boost::json::value();
  };
  const auto version = [&](const boost::json::value& document) {
    return std::pair(field(document, "epoch").to_number<uint64_t>(error),
                     field(document, "counter").to_number<uint64_t>(error));
  };
  const boost::json::value latest = backup;
  const bool is_stranger = field(former, "fleet").is_string() && field(former, "fleet") != field(latest, "fleet");
  if (is_stranger) return;
  if (version(former) > version(latest)) {
    throw Error(
        "{} is a backup of version {}.{}, and the controllers have only {}.{}; restore it, or save to another file",
        file, version(former).first, version(former).second, version(latest).first, version(latest).second);
  }
  // A recovery opens a later epoch.
  if (has_lost_changes(record_in(latest), record_in(former)))
    throw Error("{} logs changes that the controllers have lost; restore it, or save to another file", file);
}

void add_backup_and_restore(CLI::App& app) {
  const auto file = std::make_shared<std::string>();
  const View saved = [](const boost::json::object& answer) {
    return fmt::format("{}Saved {} bytes to {}.\n",
                       answer.at("stale").as_bool() ? "NO QUORUM: this is the newest that any controller gave.\n" : "",
                       answer.at("bytes").to_number<size_t>(), answer.at("file").as_string().c_str());
  };
  const auto backup = [file](ApiClient& api) -> boost::json::object {
    boost::json::object answer = api.get_newest("/v1/backup");
    const bool stale = answer.erase("stale") > 0;
    const std::string document = boost::json::serialize(answer);
    check_replaces_no_later_backup(*file, answer);
    write_private_file(*file, document);
    return {{"file", *file}, {"bytes", document.size()}, {"stale", stale}};
  };
  add_api_command(app, "backup", "Save the backend set and the log", saved, backup)
      .add_option("FILE", *file, "Where to write it")
      ->required();
  add_api_command(app, "restore", "Bring back what a backup has and the fleet has lost", restore_view,
                  [file](ApiClient& api) { return api.post("/v1/restore", read_text(*file, max_backup_mib)); })
      .add_option("FILE", *file, "What `hover backup` wrote")
      ->required();
}

}  // namespace

void add_fleet_commands(CLI::App& app) {
  add_api_command(app, "status", "Show each node's version, lag, readiness and load", status_view,
                  [](ApiClient& api) { return api.get("/v1/status"); });
  add_explain(app);
  add_log(app);
  add_backup_and_restore(app);
}

}  // namespace hover
