#pragma once

#include <spdlog/spdlog.h>

#include "fleet/base/error.hpp"

namespace hover {

// Logs a fault when it begins or changes, and says when it has ended.
class Alarm {
 public:
  explicit Alarm(std::string_view all_clear) : all_clear_(all_clear) {}

  void set(std::string_view fault) {
    if (fault == fault_) return;
    fault_ = fault;
    fault.empty() ? spdlog::info("{}", all_clear_) : spdlog::error("{}", fault);
  }

  // Returns whether `work` threw no Error.
  bool attempt(auto work) {
    try {
      work();
      set({});
    } catch (const Error& error) {
      set(error.what());
    }
    return fault_.empty();
  }

 private:
  std::string_view all_clear_;
  std::string fault_;
};

}  // namespace hover
