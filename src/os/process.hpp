#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "fleet/base/time.hpp"

namespace hover {

// A program that cannot outlive this object, nor the thread that made it. It shares only the standard streams.
class ChildProcess {
 public:
  static constexpr Duration stop_patience = 2s;

  // The first argument is the path of the program. It gets no environment but the NAME=VALUE strings given.
  ChildProcess(std::vector<std::string> arguments, std::vector<std::string> environment);
  // Sends SIGTERM, and SIGKILL after `stop_patience`.
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  // Once it has ended: its status, as waitpid() gives it.
  [[nodiscard]] std::optional<int> ended();
  // Sends SIGKILL, and returns once it has ended.
  void kill_now();

 private:
  pid_t pid_ = 0;
  std::optional<int> status_;
};

// An `argv` that points into the strings.
[[nodiscard]] std::vector<char*> c_strings(std::vector<std::string>& strings);

// The executable of this name on the PATH, or an empty string.
[[nodiscard]] std::string find_program(const std::string& name);

}  // namespace hover
