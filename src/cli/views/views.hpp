#pragma once

#include <boost/json.hpp>
#include <string>

// The API's answers as text for a terminal. docs/api.md describes each answer.
namespace hover {

[[nodiscard]] std::string status_view(const boost::json::object& status);
[[nodiscard]] std::string backends_view(const boost::json::object& listing);
[[nodiscard]] std::string settings_view(const boost::json::object& answer);
[[nodiscard]] std::string change_view(const boost::json::object& outcome);
[[nodiscard]] std::string log_view(const boost::json::object& log);
[[nodiscard]] std::string explain_view(const boost::json::object& explanation);
[[nodiscard]] std::string restore_view(const boost::json::object& outcome);

}  // namespace hover
