#include "cli/api_command.hpp"
#include "cli/backup_file.hpp"

namespace hover {
namespace {

namespace json = boost::json;

struct FinishFlags {
  std::string backup = "windhover-before-upgrade.backup";
  bool force = false;
};

json::object finish(ApiClient& api, const FinishFlags& flags) {
  const json::object before = api.get("/v1/status", {{"backends", "false"}});
  if (!before.contains("upgrade_finished"))
    throw Error("a controller is on an earlier release; upgrade every node first");
  json::value backup;
  json::value version = before.at("version");
  if (before.at("upgrade_finished") == false) {
    (void)api.post("/v1/upgrade", json::serialize(json::object{{"force", flags.force}, {"dry_run", true}}));
    backup = save_backup(api, flags.backup).at("file");
    version = api.post("/v1/upgrade", json::serialize(json::object{{"force", flags.force}})).at("version");
  }
  return {{"format", 2}, {"version", version}, {"backup", backup}};
}

std::string finish_view(const json::object& answer) {
  if (answer.at("backup").is_null()) return "The upgrade is already finished.\n";
  return fmt::format("Saved a backup to {}.\nThe upgrade is finished.\n", answer.at("backup").as_string().c_str());
}

}  // namespace

void add_upgrade_command(CLI::App& app) {
  CLI::App& upgrade = *app.add_subcommand("upgrade", "End an upgrade from the last release");
  upgrade.group("Operate the fleet")->require_subcommand(1);
  const auto flags = std::make_shared<FinishFlags>();
  CLI::App& command =
      add_api_command(upgrade, "finish",
                      "Save a backup and turn on what the last release cannot follow. No node can go back after that",
                      finish_view, [flags](ApiClient& api) { return finish(api, *flags); });
  command.add_option("--backup", flags->backup, "Where to write the backup")->capture_default_str();
  command.add_flag("--force", flags->force, "Even if some nodes are silent, and may be on the last release");
}

}  // namespace hover
