#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>
#include <vector>

namespace hover {

// Lines for the log. Few are kept between takings, since a cut can change the health of thousands of nodes at once.
class News {
 public:
  static constexpr size_t max_lines = 100;

  void add(std::string line) {
    if (++count_ <= max_lines) lines_.push_back(std::move(line));
  }

  [[nodiscard]] std::vector<std::string> take() {
    if (count_ > max_lines) lines_.push_back(fmt::format("and {} more changes of health", count_ - max_lines));
    count_ = 0;
    return std::exchange(lines_, {});
  }

 private:
  std::vector<std::string> lines_;
  size_t count_ = 0;
};

}  // namespace hover
