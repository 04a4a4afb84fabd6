#pragma once

#include <functional>
#include <string>

#include "packet/address.hpp"

namespace hover {

// The host to examine. What is left empty is worked out from the configuration and the routes.
struct Patient {
  std::string config_path;
  Ipv4 address;
  std::string role;
};

// The outcome of each check, in order.
class Findings {
 public:
  // `check` returns what it found, or throws an Error that says what is wrong and how to fix it.
  bool add(std::string_view subject, const std::function<std::string()>& check);
  // For what works, but not as well as the manual says. Nothing is noted if `advice` is empty.
  void warn(std::string_view subject, std::string_view advice);

  [[nodiscard]] const std::string& text() const { return text_; }
  [[nodiscard]] unsigned faults() const { return faults_; }

 private:
  std::string text_;
  unsigned faults_ = 0;
};

// Changes nothing, and is safe beside running nodes. It contacts only the nodes in the configuration.
[[nodiscard]] Findings examine(Patient patient);

}  // namespace hover
