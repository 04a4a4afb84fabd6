#include "cli/views/views.hpp"

#include <fmt/ranges.h>

#include <map>
#include <regex>
#include <sstream>

#include "cli/views/json_text.hpp"
#include "cli/views/service_views.hpp"
#include "cli/views/text_table.hpp"
#include "control/inspect/client_search.hpp"
#include "fleet/base/text.hpp"
#include "fleet/messages/checkup.hpp"

namespace hover {
namespace {

namespace json = boost::json;

std::string member_text(const json::value& member) {
  return member.is_null() ? "absent" : cell(member.at("state")) + " weight " + cell(member.at("weight"));
}

std::string on_or_off(const json::value& enabled) { return enabled.as_bool() ? "on" : "off"; }

std::string settings_change(const json::value& effect) {
  const json::value* text = effect.as_object().if_contains("settings");
  return text != nullptr ? cell(*text) : "";
}

std::string unhealthy_backends(const json::array& backends) {
  std::map<std::string, std::vector<std::string>> by_health;
  for (const json::value& backend : backends) {
    if (backend.at("health") == "up") continue;
    const json::value why = field(backend, "why");
    by_health[cell(backend.at("health")) + (why.is_null() ? "" : " (" + cell(why) + ")")].push_back(
        cell(backend.at("address")));
  }
  std::string text;
  for (const auto& [health, names] : by_health) text += fmt::format("  {}: {}\n", health, some_of(names));
  return text;
}

std::string relaying_backends(const json::array& backends) {
  std::vector<std::string> names;
  for (const json::value& backend : backends) {
    if (field(backend, "relays_replies") == true) names.push_back(cell(backend.at("address")));
  }
  return names.empty() ? "" : fmt::format("  {}: {}\n", some_of(names), relayed_replies);
}

std::string ports_text(const json::value& ports) {
  std::string text;
  for (const json::value& port : ports.is_array() ? ports.get_array() : json::array()) {
    text += fmt::format("Port {}, {}: served by {}.\n", port_cell(port), port.at("family") == "ipv6" ? "IPv6" : "IPv4",
                        port.at("serving") == 0 ? "NO BACKEND" : cell(port.at("serving")));
  }
  return text;
}

std::string releases_text(const json::array& backends) {
  std::map<std::string, size_t> counts;
  for (const json::value& backend : backends) {
    const json::value release = field(backend, "release");
    ++counts[release.is_null() ? "unknown" : cell(release)];
  }
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [release, count] : counts) parts.push_back(fmt::format("{} on {}", release, count));
  return parts.empty() ? "" : fmt::format("Gates' releases: {}.\n", fmt::join(parts, ", "));
}

std::string balancer_faults(const json::array& balancers) {
  std::string text;
  for (const json::value& balancer : balancers) {
    const std::string name = cell(balancer.at("address"));
    if (const json::value fault = field(balancer, "fault"); !fault.is_null()) {
      text += fmt::format("{} cannot forward: {}\n", name, cell(fault));
    }
    if (const json::value paths = field(balancer, "sick_paths"); paths.is_array()) {
      for (const json::value& path : paths.get_array()) text += fmt::format("{}: {}\n", name, cell(path.at("text")));
    }
    if (const json::value blocked = field(balancer, "blocked_backends");
        blocked.is_array() && !blocked.get_array().empty()) {
      text += fmt::format("{} cannot reach the data port of {}\n", name,
                          some_of(json::value_to<std::vector<std::string>>(blocked)));
    }
  }
  return text;
}

// The default pool alone needs no name.
std::string of_pools(const json::value& pools) {
  if (pools.is_null() || pools == json::array{"default"}) return "";
  return " of the pool " + some_of(json::value_to<std::vector<std::string>>(pools));
}

std::string silence_text(const json::value& silence) {
  if (silence.is_null()) return "";
  const auto names = [&](const char* list) {
    return some_of(json::value_to<std::vector<std::string>>(silence.at(list)));
  };
  std::string text;
  if (!names("backends").empty()) {
    text += fmt::format("SILENT: {} clients wait on {}. Not evicted, since {}{}.\n  If those hosts are dead, run: {}\n",
                        cell(silence.at("waiting_clients")), names("backends"), cell(silence.at("why")),
                        silence.at("witness") == true ? ", and the witness has not found them off" : "",
                        cell(silence.at("command")));
  }
  if (!names("evicted").empty()) text += fmt::format("EVICTED: {}. Each returns when it serves.\n", names("evicted"));
  if (silence.at("untold_clients") != 0)
    text +=
        fmt::format("Clients of removed backends that have yet to be reset: {}.\n", cell(silence.at("untold_clients")));
  return text;
}

// What a join of two histories has left for an operator to look at.
std::string joined_text(const json::value& joined) {
  if (joined.is_null()) return "";
  const auto names = [&](const char* list) {
    return some_of(json::value_to<std::vector<std::string>>(joined.at(list)));
  };
  std::string text;
  if (!names("held").empty()) {
    text += fmt::format("HELD: the drain or removal of {} turned up late, and resets nothing. Repeat it, or undrain.\n",
                        names("held"));
  }
  if (joined.at("emptied") == true) {
    text += fmt::format("NO BACKEND{} IS ACTIVE since those turned up. Undrain one.\n",
                        of_pools(field(joined, "emptied_pools")));
  }
  if (!names("contested_ids").empty()) {
    text +=
        fmt::format("CONTESTED ID: {} has connections under a former id, which lookups place. Drain it to end that.\n",
                    names("contested_ids"));
  }
  for (const json::value& line : joined.at("refused_copies").as_array())
    text += fmt::format("TOO OLD: {}.\n", cell(line));
  return text;
}

std::string upgrade_text(const json::value& is_finished) {
  return is_finished == true ? "" : "Run `hover upgrade finish` once every node is upgraded.\n";
}

// What a balancer does with a packet of this connection that carries no stamp, and on what evidence.
std::string rescue_text(const json::value& balancer, const json::array& holders) {
  if (!balancer.at("answered").as_bool()) return "unknown: it did not answer";
  if (!balancer.at("tracked").is_null()) return cell(balancer.at("tracked")) + ", by its tracking entry";
  auto asked = json::value_to<std::vector<std::string>>(balancer.at("claimants"));
  const std::string table = cell(balancer.at("table"));
  if (!balancer.at("table").is_null() && std::ranges::count(asked, table) == 0) asked.push_back(table);
  std::vector<std::string> owners;
  for (const json::value& holder : holders) {
    if (std::ranges::count(asked, cell(holder.at("address"))) != 0) owners.push_back(cell(holder.at("address")));
  }
  return fmt::format("{}, after asking {}", owners.empty() ? "nowhere" : fmt::to_string(fmt::join(owners, " or ")),
                     asked.empty() ? "nobody" : some_of(asked));
}

std::string flow_view(const json::value& flow) {
  const json::array& holders = flow.at("holders").as_array();
  std::string text = fmt::format("{} to port {}\n", cell(flow.at("client")), cell(flow.at("port")));
  if (holders.empty()) text += "No backend that answered holds this connection.\n";
  for (const json::value& holder : holders) {
    text += fmt::format("Held by {} (id {}), {}, {}.\n", cell(holder.at("address")), cell(holder.at("id")),
                        cell(holder.at("connection")),
                        holder.at("stamped") == true
                            ? "stamped: every balancer sends its stamped packets there without asking"
                            : "not stamped");
  }
  if (const auto silent = json::value_to<std::vector<std::string>>(flow.at("silent_gates")); !silent.empty()) {
    text += fmt::format("No answer from the gate of {}.\n", some_of(silent));
  }
  std::vector<TextRow> rows = {{"BALANCER", "ITS TABLE SENDS A SYN TO", "A PACKET WITHOUT A STAMP GOES TO"}};
  for (const json::value& balancer : flow.at("balancers").as_array()) {
    rows.push_back({cell(balancer.at("address")), cell(balancer.at("table")), rescue_text(balancer, holders)});
  }
  return text + "\n" + text_table(rows) + "\n";
}

}  // namespace

std::string status_view(const json::object& status) {
  const json::value& totals = status.at("totals");
  std::string text = staleness(status);
  text += fmt::format("Backend set {} ({}), stamps {}. {}\n", version_text(status.at("version")),
                      cell(status.at("version").at("hash")), on_or_off(status.at("stamps")),
                      status.at("tables_agree").as_bool() ? "All tables agree." : "TABLES DIFFER.");
  text += fmt::format("Backends: {} active, {} draining, {} leaving, {} unhealthy. Connections: {}.\n",
                      cell(totals.at("active")), cell(totals.at("draining")), cell(totals.at("leaving")),
                      cell(totals.at("unhealthy")), cell(totals.at("connections")));
  text += unhealthy_backends(status.at("backends").as_array());
  text += relaying_backends(status.at("backends").as_array()) + ports_text(field(status, "ports"));
  text += services_summary(status);
  if (field(status, "full") == true) {
    text += fmt::format("FULL: every backend{} is at its cap, and takes no new connections.\n",
                        of_pools(field(status, "full_pools")));
  }
  if (const json::value missing = field(status, "loads_missing"); !missing.is_null() && missing != 0)
    text += fmt::format("Backends that report no load, and so are balanced by connections: {}.\n", cell(missing));
  if (const json::value why = field(status, "changes_wait"); why.is_string())
    text += fmt::format("CHANGES WAIT: {}.\n", why.get_string().c_str());
  text += silence_text(field(status, "silence")) + joined_text(field(status, "joined"));
  text += releases_text(status.at("backends").as_array()) + upgrade_text(field(status, "upgrade_finished")) + "\n";
  text += table_of(status.at("controllers").as_array(), {{"CONTROLLER", "address"},
                                                         {"UP", "up"},
                                                         {"READY", "ready"},
                                                         {"LEADER", "leader"},
                                                         {"VERSION", "version"},
                                                         {"LAG", "lag"},
                                                         {"RELEASE", "release"}});
  return text + "\n" +
         table_of(status.at("balancers").as_array(), {{"BALANCER", "address"},
                                                      {"UP", "up"},
                                                      {"READY", "ready"},
                                                      {"VERSION", "version"},
                                                      {"LAG", "lag"},
                                                      {"LAG MS", "lag_ms"},
                                                      {"PACKETS/S", "packets_per_s"},
                                                      {"DROPS/S", "drops_per_s"},
                                                      {"LOOKUPS/S", "lookups_per_s"},
                                                      {"SILENT GATES", "silent_backends"},
                                                      {"RELEASE", "release"},
                                                      {"ENGINE", "engine"}}) +
         balancer_faults(status.at("balancers").as_array());
}

std::string backends_view(const json::object& listing) {
  const json::array& backends = listing.at("backends").as_array();
  if (backends.empty()) return staleness(listing) + "No backends. Add some with `hover backend add ADDRESS`.\n";
  std::vector<Column> columns = {{"BACKEND", "address"},         {"STATE", "state"},
                                 {"WEIGHT", "weight"},           {"HEALTH", "health"},
                                 {"CONNECTIONS", "connections"}, {"DEADLINE IN S", "drain_left_s"},
                                 {"RELEASE", "release"}};
  const auto has_own_pool = [](const json::value& backend) {
    return field(backend, "pool").is_string() && backend.at("pool") != "default";
  };
  if (std::ranges::any_of(backends, has_own_pool)) columns.push_back({"POOL", "pool"});
  for (const Column& optional : {Column{"ZONE", "zone"}, Column{"CAP", "max_connections"}}) {
    const auto has_it = [&](const json::value& backend) { return !field(backend, optional.key).is_null(); };
    if (std::ranges::any_of(backends, has_it)) columns.push_back(optional);
  }
  columns.push_back({"NOT SERVED", "why"});
  return staleness(listing) + table_of(backends, columns);
}

std::string settings_view(const json::object& answer) {
  const json::value& settings = answer.at("settings");
  if (settings.is_null())
    return staleness(answer) + "No settings. Give them with `hover settings --ipv4 ADDRESS --add-ports PORT`.\n";
  std::vector<TextRow> rows;
  for (const auto& [name, value] : settings.as_object()) {
    std::vector<std::string> cells;
    for (const json::value& one : value.is_array() ? value.get_array() : json::array(1, value))
      cells.push_back(cell(one));
    const std::string text = fmt::to_string(fmt::join(cells, ", "));
    rows.push_back({name, text.empty() ? "-" : text});
  }
  return staleness(answer) + text_table(rows);
}

std::string change_view(const json::object& outcome) {
  std::vector<TextRow> rows;
  for (const json::value& change : outcome.at("changed").as_array()) {
    rows.push_back(
        {cell(change.at("address")), member_text(change.at("before")), "->", member_text(change.at("after"))});
  }
  std::ranges::sort(rows, {}, [](const TextRow& row) { return parse_ipv4(row[0]).value_or(Ipv4{}).value; });
  const json::value& stamps = outcome.at("stamps");
  if (stamps.at("before") != stamps.at("after")) {
    rows.push_back({"stamps", on_or_off(stamps.at("before")), "->", on_or_off(stamps.at("after"))});
  }
  std::string text = text_table(rows);
  const size_t count = outcome.at("count").to_number<size_t>();
  const size_t unlisted = count - outcome.at("changed").as_array().size();
  if (unlisted != 0) text += fmt::format("and {} more\n", unlisted);
  // Each service gets a line. So do the backends' terms, which begin with an address and are counted already.
  size_t changes = rows.size() + unlisted;
  std::istringstream lines(std::regex_replace(settings_change(outcome), std::regex("; (service |[0-9])"), "\n$1"));
  for (std::string line; std::getline(lines, line); text += line + "\n") {
    if (!parse_ipv4(line.substr(0, line.find(' ')))) ++changes;
  }
  if (outcome.at("dry_run").as_bool()) return text + fmt::format("Dry run: {} would change.\n", changes);
  text += fmt::format("{} version {}.\n", text.empty() ? "Already so, at" : "Committed as",
                      version_text(outcome.at("version")));
  if (const auto silent = json::value_to<std::vector<std::string>>(outcome.at("unconfirmed")); !silent.empty()) {
    text += fmt::format("Not yet confirmed by the gate of {}.\n", some_of(silent));
  }
  return text;
}

std::string log_view(const json::object& log) {
  std::vector<TextRow> rows = {{"TIME", "VERSION", "WHO", "CHANGE", "BACKENDS"}};
  for (const json::value& entry : log.at("log").as_array()) {
    std::vector<std::string> names;
    for (const json::value& change : entry.at("changed").as_array()) {
      names.push_back(fmt::format("{} ({})", cell(change.at("address")), member_text(change.at("after"))));
    }
    const json::value& stamps = entry.at("stamps");
    std::vector parts = {some_of(names, entry.at("count").to_number<std::size_t>()),
                         stamps.at("before") != stamps.at("after") ? "stamps " + on_or_off(stamps.at("after")) : "",
                         settings_change(entry)};
    std::erase(parts, "");
    rows.push_back({cell(entry.at("time")), version_text(entry), cell(entry.at("who")),
                    cell(entry.at("op")) + (entry.at("force").as_bool() ? " --force" : ""),
                    fmt::to_string(fmt::join(parts, "; "))});
  }
  return staleness(log) + text_table(rows);
}

std::string explain_view(const json::object& explanation) {
  const json::array& flows = explanation.at("flows").as_array();
  std::string text = explanation.contains("stale") ? staleness(explanation) : "";
  if (const json::value blocks = field(explanation, "blocks"); blocks.is_array() && !blocks.get_array().empty()) {
    text += fmt::format("BLOCKED: balancers drop every packet from {}. What follows holds once the block ends.\n",
                        cell(blocks.get_array().front().at("prefix")));
  }
  if (const json::value others = field(explanation, "other_services"); !others.is_null() && others != 0)
    text +=
        fmt::format("Only the service {} was searched; --service names another.\n", cell(explanation.at("service")));
  const json::value unreached = field(explanation, "unreached_gates");
  const bool is_whole = unreached.is_null() || unreached.as_array().empty();
  if (!is_whole) {
    text += fmt::format("NOT HEARD: no balancer reaches the gate of {}, so connections there may be missing.\n",
                        some_of(json::value_to<std::vector<std::string>>(unreached)));
  }
  if (flows.empty())
    return text + fmt::format("No {}backend holds a connection of this phone.\n", is_whole ? "" : "other ");
  for (const json::value& flow : flows) text += flow_view(flow);
  if (flows.size() == ClientSearch::max_flows)
    return text + "The search stops at so many; give the phone's port to find another.\n";
  return text.substr(0, text.size() - 1);
}

std::string restore_view(const json::object& outcome) {
  std::string text = fmt::format("Restored as version {}. The newest backend set was the {}'s.\n",
                                 version_text(outcome.at("version")), cell(outcome.at("source")));
  if (const json::value* count = outcome.if_contains("count"); count != nullptr && *count != 0) {
    text += fmt::format("Backends that it changed: {}. `hover log` shows them.\n", cell(*count));
  }
  const json::value& silent = outcome.at("silent_balancers");
  if (silent.as_array().empty()) return text;
  return text + fmt::format("NOT HEARD: balancer {}. A newer set there is merged when it answers.\n",
                            some_of(json::value_to<std::vector<std::string>>(silent)));
}

}  // namespace hover
