#include "lab/check/report.hpp"

#include <fmt/ranges.h>

#include <boost/json.hpp>
#include <cmath>

namespace hover::lab {
namespace {

namespace json = boost::json;

json::object object_of(const WaitSummary& wait, std::string_view counted = "messages") {
  return {{"p50", wait.p50}, {"p99", wait.p99}, {"p999", wait.p999}, {"max", wait.max}, {counted, wait.messages}};
}

json::object object_of(const std::vector<WaitTally>& seconds) {
  const auto column = [&](uint32_t WaitTally::* count) {
    json::array values;
    for (const WaitTally& second : seconds) values.push_back(second.*count);
    return values;
  };
  return {{"messages", column(&WaitTally::messages)},
          {"over_100_ms", column(&WaitTally::over_100_ms)},
          {"over_1_s", column(&WaitTally::over_1_s)},
          {"fresh", column(&WaitTally::fresh)},
          {"fresh_over_1_s", column(&WaitTally::fresh_over_1_s)}};
}

json::object object_of(const QuicReport& quic) {
  if (quic.connected + quic.not_connected == 0) return {};
  return {{"connections", quic.connections},
          {"connected", quic.connected},
          {"not_connected", quic.not_connected},
          {"rebound", quic.rebound},
          {"broken", quic.broken},
          {"closed_at_deadline", quic.closed_at_deadline},
          {"longest_wait_ms", object_of(quic.longest_wait_ms, "connections")}};
}

json::object rows_of(const Report& report) {
  return {
      {"connections", report.connections},
      {"packets_per_s", std::llround(report.packets_per_s)},
      {"flood_flows", report.flood_flows},
      {"surge_connections", report.surge_connections},
      {"broken", report.broken},
      {"strays", report.strays},
      {"new_on_draining", report.new_on_draining},
      {"closed_at_deadline", report.closed_at_deadline},
      {"open_past_deadline", report.open_past_deadline},
      {"lost_changes", report.lost_changes},
      {"worst_propagation_ms", report.worst_propagation_ms},
      {"worst_share_error", report.worst_share_error},
      {"connect_success", report.connect_success},
      {"first_try", report.first_try},
      {"moved", report.moved},
      {"moved_without_lookup", report.moved_without_lookup},
      {"false_withdrawals", report.false_withdrawals},
      {"added_wait_ms", object_of(report.added_wait_ms)},
      {"moved_wait_ms", object_of(report.moved_wait_ms)},
      {"offline_ms", object_of(report.offline_ms, "phones")},
      {"after_removal_ms", object_of(report.after_removal_ms, "phones")},
      {"never_back", report.never_back},
      {"accept_wait_ms", object_of(report.accept_wait_ms, "phones")},
      {"peak_load", report.peak_load},
      {"over_cap", report.over_cap},
      {"closed_ahead_of_pace", report.closed_ahead_of_pace},
      {"closed_by_rebalance", report.closed_by_rebalance},
      {"left_uneven", report.left_uneven},
      {"reconnects_per_s",
       json::object{{"mean", report.reconnects_per_s.mean}, {"peak", report.reconnects_per_s.peak}}},
      {"quic", object_of(report.quic)},
      {"calls", report.calls},
      {"least_packets_per_s", std::llround(report.least_packets_per_s)},
      {"lost_with_backend", report.lost_with_backend},
      {"lookups", report.lookups},
      {"share_pools", report.share_pools},
      {"broken_by_cause", json::value_from(report.broken_by_cause)},
      {"resets_by_cause", json::value_from(report.resets_by_cause)},
      {"costs", json::value_from(report.costs)},
  };
}

std::string text_of(const json::value& value) {
  if (value.is_double()) return fmt::format("{:.6g}", value.get_double());
  if (!value.is_object()) return json::serialize(value);
  std::string text;
  for (const auto& entry : value.get_object()) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", entry.key_c_str(), text_of(entry.value()));
  }
  return text;
}

}  // namespace

int Report::exit_code() const {
  if (!lost_machines.empty()) return 2;
  if (!broken_promises.empty()) return 1;
  return shortfalls.empty() ? 0 : 2;
}

std::string to_json(const Report& report) {
  json::object object{{"name", report.name}, {"ok", report.ok()}};
  for (const auto& row : rows_of(report)) object[row.key()] = row.value();
  object["waits_by_second"] = object_of(report.waits_by_second);
  json::array services;
  for (const ServiceReport& service : report.services) {
    services.push_back({{"broken", service.broken},
                        {"connect_success", service.connect_success()},
                        {"added_wait_ms", object_of(service.added_wait_ms)}});
  }
  object["services"] = std::move(services);
  object["growth"] = to_json(report.growth);
  object["lab_itself"] = report.lab_itself.to_json();
  object["phases"] = to_json(report.phases);
  object["lost_machines"] = json::value_from(report.lost_machines);
  object["broken_promises"] = json::value_from(report.broken_promises);
  object["shortfalls"] = json::value_from(report.shortfalls);
  object["examples"] = json::value_from(report.examples);
  return json::serialize(object) + "\n";
}

std::string to_text(const Report& report) {
  std::string text;
  for (const auto& row : rows_of(report)) {
    const std::string value = text_of(row.value());
    if (!value.empty()) text += fmt::format("  {:22}{}\n", row.key_c_str(), value);
  }
  text += to_text(report.growth) + report.lab_itself.to_text() + to_text(report.phases);
  for (const std::string& line : report.examples) text += fmt::format("  for example, {}\n", line);
  for (const std::string& line : report.shortfalls) text += fmt::format("NOT REACHED: {}\n", line);
  for (const std::string& line : report.broken_promises) text += fmt::format("FAILED: {}\n", line);
  if (!report.lost_machines.empty()) {
    text +=
        fmt::format("NO VERDICT: machine {} was lost with its records, so these figures may blame the fleet for it\n",
                    fmt::join(report.lost_machines, ", "));
  }
  if (report.ok()) text += "OK: every promise held\n";
  return text;
}

std::string to_summary(const Report& report) {
  if (!report.ok()) return to_text(report);
  return fmt::format(
      "\nUp to {} connections were open at once, and {} had to move to another balancer. None broke.\n"
      "Of their messages, 99.9% waited at most {:.0f} ms beyond their round trip.\n"
      "Every change to the backends reached every balancer within {:.0f} ms.\n"
      "OK: every promise held\n",
      report.connections, report.moved, std::ceil(report.added_wait_ms.p999),
      std::floor(report.worst_propagation_ms) + 1);
}

}  // namespace hover::lab
