#pragma once

#include <spdlog/spdlog.h>

#include "fleet/base/error.hpp"

namespace hover {

// Logs a fault when it begins or changes, and says when it has ended.
class Alarm {
 public:
  // Each line begins with `subject`.
  explicit Alarm(std::string_view all_clear, std::string subject = {})
      : all_clear_(all_clear), subject_(std::move(subject)) {}

  void set(std::string_view fault) {
    if (fault == fault_) return;
    fault_ = fault;
    fault.empty() ? spdlog::info("{}{}", subject_, all_clear_) : spdlog::error("{}{}", subject_, fault);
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
  std::string subject_;
  std::string fault_;
};

}  // namespace hover
