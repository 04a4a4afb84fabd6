#include "cli/views/json_text.hpp"

#include "cli/views/text_table.hpp"

namespace hover {

namespace json = boost::json;

std::string cell(const json::value& value) {
  if (value.is_null()) return "-";
  if (value.is_bool()) return value.get_bool() ? "yes" : "no";
  if (value.is_double()) return fmt::format("{:.0f}", value.get_double());
  return value.is_string() ? std::string(value.get_string()) : json::serialize(value);
}

std::string version_text(const json::value& version) {
  return version.is_null() ? "-" : cell(version.at("epoch")) + "." + cell(version.at("counter"));
}

json::value field(const json::value& object, std::string_view key) {
  const json::value* value = object.as_object().if_contains(key);
  return value != nullptr ? *value : json::value();
}

std::string table_of(const json::array& items, const std::vector<Column>& columns) {
  std::vector<TextRow> rows(1);
  for (const Column& column : columns) rows[0].push_back(column.title);
  for (const json::value& item : items) {
    TextRow& row = rows.emplace_back();
    for (const Column& column : columns) {
      const json::value value = field(item, column.key);
      row.push_back(column.key == "version" ? version_text(value) : cell(value));
    }
  }
  return text_table(rows);
}

std::string staleness(const json::object& answer) {
  return answer.at("stale").as_bool() ? "NO QUORUM: this is the last set that a controller knew.\n" : "";
}

}  // namespace hover
