#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "lab/fleet/net_namespace.hpp"
#include "lab/fleet/programs.hpp"
#include "lab/fleet/stream.hpp"

namespace hover::lab {

// A running router, clients or observer: the supervisor's side of role.hpp. A fault in it is thrown as an Error.
class RoleProcess {
 public:
  RoleProcess(const Programs& programs, std::string_view role, int index, const NetNamespace& space,
              const std::vector<int>& descriptors = {});

  // These two are safe from any thread.
  void tell(std::string_view line);
  void check_alive();

  void expect(std::string_view line, Duration patience);
  // Ends its input, upon which it completes its records.
  void dismiss();
  void await_exit();

 private:
  [[noreturn]] void fail(std::string_view what) const;

  std::string name_;
  std::filesystem::path log_;
  std::mutex mutex_;
  Fd input_;
  std::optional<Stream> output_;
  std::optional<Child> child_;
};

}  // namespace hover::lab
