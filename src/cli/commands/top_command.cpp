#include "cli/api_command.hpp"
#include "cli/views/text_table.hpp"
#include "fleet/messages/traffic.hpp"

namespace hover {
namespace {

namespace json = boost::json;

// With fewer samples than this, a row that stands for more packets may be there by chance.
constexpr uint64_t few_samples = 10;

std::string rate_text(double rate) { return fmt::format("{:.{}f}", rate, rate < 10 && rate > 0 ? 1 : 0); }

std::string rates_table(const json::value& entries, const char* title, std::string_view key) {
  std::vector<TextRow> rows = {{title, "PACKETS/S", "KBIT/S", "SYNS/S", "DROPS/S"}};
  for (const json::value& entry : entries.as_array()) {
    const auto figure = [&](const char* name) { return entry.at(name).to_number<double>(); };
    const double samples = figure("samples");
    const bool is_rough = samples < few_samples && figure("packets_per_s") * TrafficSummary::window_s > samples + 0.5;
    rows.push_back({entry.at(key).is_null() ? "(no service)" : entry.at(key).as_string().c_str(),
                    (is_rough ? "~" : "") + rate_text(figure("packets_per_s")),
                    rate_text(figure("bytes_per_s") * 8 / 1000), rate_text(figure("syns_per_s")),
                    rate_text(figure("drops_per_s"))});
    if (const json::value* connections = entry.as_object().if_contains("connections")) {
      rows.back().push_back(connections->is_null() ? "-" : json::serialize(*connections));
      rows.front().resize(rows.back().size(), "CONNECTIONS");
    }
  }
  return text_table(rows);
}

std::string top_view(const json::object& top) {
  const auto silent = json::value_to<std::vector<std::string>>(top.at("silent_balancers"));
  return fmt::format("From phones, over the last {} s.{}\n\n{}\n{}\n{}", json::serialize(top.at("window_s")),
                     silent.empty() ? "" : fmt::format(" This leaves out {}, which gave no answer.", some_of(silent)),
                     rates_table(top.at("services"), "SERVICE", "name"),
                     rates_table(top.at("backends"), "BACKEND", "address"),
                     rates_table(top.at("sources"), "SOURCE", "address"));
}

}  // namespace

void add_top_command(CLI::App& app) {
  const auto limit = std::make_shared<unsigned>(10);
  add_api_command(app, "top", "Show the busiest services, backends and sources", top_view,
                  [limit](ApiClient& api) { return api.get("/v1/top", {{"limit", std::to_string(*limit)}}); })
      .add_option("--limit", *limit, "How many of each")
      ->transform(whole_number(1, TrafficSummary::max_backends))
      ->capture_default_str();
}

}  // namespace hover
