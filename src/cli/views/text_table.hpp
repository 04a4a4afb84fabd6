#pragma once

#include <string>
#include <vector>

#include "fleet/base/some_of.hpp"

namespace hover {

using TextRow = std::vector<std::string>;

// Lines the rows up in columns.
[[nodiscard]] std::string text_table(const std::vector<TextRow>& rows);

// Replaces control characters other than line ends, so that text from elsewhere cannot steer the terminal.
[[nodiscard]] std::string printable(std::string text);

}  // namespace hover
