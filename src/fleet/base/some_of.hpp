#pragma once

#include <fmt/ranges.h>

#include <string>
#include <vector>

namespace hover {

// The first few of `count` things, as in "a, b and 7 more".
template <typename Name>
[[nodiscard]] std::string some_of(const std::vector<Name>& names, size_t count = 0) {
  const size_t shown = std::min<size_t>(names.size(), 6);
  const size_t more = std::max(count, names.size()) - shown;
  return fmt::format("{}{}", fmt::join(names.begin(), names.begin() + shown, ", "),
                     more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace hover
