// `hover block` and `hover exempt`, which keep two lists of prefixes in the same way.
#include <thread>

#include "cli/api_command.hpp"
#include "cli/prefix_list.hpp"
#include "cli/views/json_text.hpp"
#include "cli/views/text_table.hpp"
#include "control/changes/block_edit.hpp"
#include "fleet/records/blocks.hpp"
#include "os/text_file.hpp"

namespace hover {
namespace {

namespace json = boost::json;

constexpr size_t max_list_mib = 128;
constexpr Duration balancer_patience = 3s;

struct Edit {
  Op op;
  std::vector<std::string> words;
  std::string file;
  uint32_t for_s = 0;
  bool dry_run = false;

  [[nodiscard]] std::vector<Prefix> prefixes() const {
    std::vector<Prefix> all;
    if (!file.empty()) all = parse_prefix_list(read_text(file == "-" ? "/dev/stdin" : file, max_list_mib), file);
    for (const std::string& word : words) all.push_back(parse_prefix(word));
    std::ranges::sort(all);
    all.erase(std::ranges::unique(all).begin(), all.end());
    if (all.empty()) throw Error("no prefix is given; name one, or a --file with one on each line");
    if (all.size() > max_prefixes) throw Error("{} prefixes are given, and {} is the most", all.size(), max_prefixes);
    return all;
  }

  [[nodiscard]] json::object request(std::span<const Prefix> part, bool is_dry) const {
    json::object object{{"op", to_string(op)}, {"dry_run", is_dry}};
    if (for_s != 0) object["for_s"] = for_s;
    json::array& list = object["prefixes"].emplace_array();
    for (const Prefix& prefix : part) list.emplace_back(to_string(prefix));
    return object;
  }
};

// A balancer takes a version whole, so a change of the backends must not find megabytes of prefixes ahead of it.
void let_balancers_catch_up(ApiClient& api) {
  const auto lags = [](const json::value& balancer) { return balancer.at("up") == true && balancer.at("lag") != 0; };
  for (const Instant deadline = now() + balancer_patience; now() < deadline; std::this_thread::sleep_for(20ms)) {
    const std::optional<json::object> status = api.get_if_current("/v1/status", {{"backends", "false"}});
    if (status && std::ranges::none_of(status->at("balancers").as_array(), lags)) return;
  }
}

// A long list goes in parts. All are tried first, so that a list that is refused changes nothing.
json::object send(ApiClient& api, const Edit& edit) {
  const std::vector<Prefix> all = edit.prefixes();
  const auto part_at = [&](size_t at) {
    return std::span(all).subspan(at, std::min(max_prefixes_per_change, all.size() - at));
  };
  const bool is_long = all.size() > max_prefixes_per_change;
  json::array parts;
  const bool is_rehearsed = edit.dry_run || (is_long && (edit.op == Op::block || edit.op == Op::exempt));
  for (size_t at = 0, added = 0; at < all.size() && is_rehearsed; at += max_prefixes_per_change) {
    json::object request = edit.request(part_at(at), true);
    if (added != 0) request["added_before"] = added;
    parts.push_back(api.change(std::move(request)));
    if (const json::value* more = parts.back().as_object().if_contains("added")) added += more->to_number<size_t>();
  }
  if (!edit.dry_run) parts.clear();
  for (size_t at = 0; at < all.size() && !edit.dry_run; at += max_prefixes_per_change) {
    try {
      parts.push_back(api.change(edit.request(part_at(at), false)));
    } catch (const Error& error) {
      if (at == 0) throw;
      throw Error("{}\nOnly the {} prefixes below {} are done. It is safe to run this again.", error.what(), at,
                  to_string(all[at]));
    }
    if (is_long) let_balancers_catch_up(api);
  }
  json::object answer = parts.back().as_object();
  answer["op"] = to_string(edit.op);
  answer["parts"] = std::move(parts);
  return answer;
}

std::string edit_view(const json::object& answer) {
  const json::value& op = answer.at("op");
  const char* verb = op == "block" ? "Blocked" : op == "exempt" ? "Exempted" : "Removed";
  std::string text;
  for (const json::value& part : answer.at("parts").as_array())
    text += fmt::format("{} {}.\n", verb, part.at("settings").as_string().c_str());
  return text + (answer.at("dry_run").as_bool() ? "Dry run: nothing has changed.\n" : "");
}

std::string list_view(const json::object& answer) {
  std::vector<TextRow> rows = {{"PREFIX", "EXPIRES IN"}};
  for (const json::value& entry : answer.at("prefixes").as_array()) {
    const json::value& left = entry.at("left_s");
    rows.push_back({entry.at("prefix").as_string().c_str(), left.is_null() ? "never" : json::serialize(left) + " s"});
  }
  const size_t more = answer.at("count").to_number<size_t>() + 1 - rows.size();
  return staleness(answer) + text_table(rows) +
         (more == 0 ? "" : fmt::format("and {} more; raise --limit, or name a prefix\n", more));
}

CLI::App& add_edit(CLI::App& parent, const char* name, const char* purpose, const std::shared_ptr<Edit>& edit) {
  CLI::App& command =
      add_api_command(parent, name, purpose, edit_view, [edit](ApiClient& api) { return send(api, *edit); });
  command.add_option("PREFIX", edit->words, "Such as 203.0.113.0/24, 2001:db8::/32 or one address")->delimiter(',');
  command.add_option("-f,--file", edit->file, "A file with a prefix on each line, or - for the standard input")
      ->type_name("FILE");
  command.add_flag("--dry-run", edit->dry_run, "Check the request, and change nothing");
  return command;
}

void add_list(CLI::App& parent) {
  const auto query = std::make_shared<std::map<std::string, std::string>>();
  const std::string path = parent.get_name() == "block" ? "/v1/blocks" : "/v1/exemptions";
  CLI::App& command = add_api_command(parent, "list", "List the prefixes, the latest first", list_view,
                                      [=](ApiClient& api) { return api.get(path, *query); });
  const auto parameter = [&](const char* option, const char* name, const char* meaning) {
    return command.add_option_function<std::string>(
        option, [=](const std::string& text) { (*query)[name] = text; }, meaning);
  };
  parameter("PREFIX", "prefix", "Only those that overlap this address or prefix");
  parameter("--limit", "limit", "How many to show; the default is 1000")->transform(whole_number(1, max_prefixes));
}

// Returns the option --for-s.
CLI::Option* add_commands(CLI::App& app, Op adding, Op removing, const char* purpose) {
  CLI::App& parent = *app.add_subcommand(to_string(adding), purpose)->group("Operate the fleet")->require_subcommand(1);
  const auto addition = std::make_shared<Edit>(adding);
  CLI::App& add = add_edit(parent, "add", "Add prefixes, or give them a new expiry", addition);
  add_list(parent);
  add_edit(parent, "remove", "Remove exactly these prefixes", std::make_shared<Edit>(removing));
  return add.add_option("--for-s", addition->for_s, "They expire after this many seconds")
      ->transform(whole_number(1, max_block_s));
}

}  // namespace

void add_block_commands(CLI::App& app) {
  add_commands(app, Op::block, Op::unblock, "Drop all packets from some addresses, at the balancers")->required();
  add_commands(app, Op::exempt, Op::unexempt, "Spare some addresses, such as a carrier's NAT, from --syns-per-source");
}

}  // namespace hover
