#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace hover {

// A fault that a person must put right. The message names the field and the fix.
class Error : public std::runtime_error {
 public:
  template <typename... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

}  // namespace hover
