#include <iostream>
#include <thread>

#include "cli/api_command.hpp"
#include "cli/backup_file.hpp"

namespace hover {
namespace {

namespace json = boost::json;

constexpr Duration handover_patience = 60s;
constexpr Duration status_interval = 200ms;

struct FinishFlags {
  std::string backup = "windhover-format-1.backup";
  bool force = false;
};

bool has_finished(const json::object& status) { return status.contains("format") && status.at("format") == 2; }

// The controllers restart in the new format, and answer nothing meanwhile.
json::object wait_for_handover(ApiClient& api) {
  for (const Instant deadline = now() + handover_patience; now() < deadline;) {
    try {
      json::object status = api.get("/v1/status", {{"backends", "false"}});
      if (has_finished(status) && status.at("stale") == false) return status;
    } catch (const HttpFailure&) {
      std::cerr << "Waiting for the controllers.\n";
    }
    std::this_thread::sleep_for(status_interval);
  }
  throw Error("the controllers have no quorum in format 2 yet; start any that are down, and run this again");
}

json::object finish(ApiClient& api, const FinishFlags& flags) {
  const json::object before = api.get("/v1/status", {{"backends", "false"}});
  if (!before.contains("format")) throw Error("a controller is on an earlier release; upgrade every node first");
  json::value backup;
  if (!has_finished(before)) {
    (void)api.post("/v1/upgrade", json::serialize(json::object{{"force", flags.force}, {"dry_run", true}}));
    backup = save_backup(api, flags.backup).at("file");
    (void)api.post("/v1/upgrade", json::serialize(json::object{{"force", flags.force}}), handover_patience);
  }
  return {{"format", 2}, {"version", wait_for_handover(api).at("version")}, {"backup", backup}};
}

std::string finish_view(const json::object& answer) {
  if (answer.at("backup").is_null()) return "The fleet is already in format 2.\n";
  return fmt::format("Saved a backup to {}.\nThe fleet is in format 2.\n", answer.at("backup").as_string().c_str());
}

}  // namespace

void add_upgrade_command(CLI::App& app) {
  CLI::App& upgrade = *app.add_subcommand("upgrade", "End an upgrade from the last release");
  upgrade.group("Operate the fleet")->require_subcommand(1);
  const auto flags = std::make_shared<FinishFlags>();
  CLI::App& command =
      add_api_command(upgrade, "finish", "Save a backup and move the fleet to format 2. No node can go back after that",
                      finish_view, [flags](ApiClient& api) { return finish(api, *flags); });
  command.add_option("--backup", flags->backup, "Where to write the backup")->capture_default_str();
  command.add_flag("--force", flags->force, "Even if some nodes are silent, and may be on the last release");
}

}  // namespace hover
