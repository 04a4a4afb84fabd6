#pragma once

#include <fmt/format.h>

#include <map>
#include <stdexcept>
#include <string>

namespace hover::sim {

// What a checker throws.
class Violation : public std::runtime_error {
 public:
  // The five promises by their numbers, and these.
  static constexpr int liveness = 0;  // The fleet does not get its work done.
  static constexpr int budget = 6;    // Trouble makes it work harder.

  template <typename... Args>
  Violation(int broken, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), promise(broken) {}

  int promise;
};

// How often each thing happened, by names that are string literals. It shows that the trials reached what they are
// meant to test.
using Tally = std::map<std::string_view, uint64_t>;

}  // namespace hover::sim
