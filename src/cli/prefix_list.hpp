#pragma once

#include <vector>

#include "fleet/base/prefix.hpp"

namespace hover {

// Reads a file that has a prefix on each line. A comment starts with `#` or `;`, as in published lists. Throws Error,
// naming the line.
[[nodiscard]] std::vector<Prefix> parse_prefix_list(std::string_view text, std::string_view file_name);

}  // namespace hover
