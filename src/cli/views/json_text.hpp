// Pieces of the API's answers as text for a terminal.
#pragma once

#include <boost/json.hpp>
#include <string>
#include <vector>

namespace hover {

struct Column {
  std::string title;
  std::string_view key;
};

// Null if it is missing, as it is from a controller that has yet to be upgraded.
[[nodiscard]] boost::json::value field(const boost::json::value& object, std::string_view key);

[[nodiscard]] std::string cell(const boost::json::value& value);
[[nodiscard]] std::string version_text(const boost::json::value& version);
[[nodiscard]] std::string table_of(const boost::json::array& items, const std::vector<Column>& columns);
// A warning if no quorum has confirmed the answer.
[[nodiscard]] std::string staleness(const boost::json::object& answer);

}  // namespace hover
