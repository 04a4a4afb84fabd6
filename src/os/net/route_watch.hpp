#pragma once

#include "os/fd.hpp"

namespace hover {

// Hears from the kernel of whatever can change a packet's way: links, addresses, filters, rules and routes.
class RouteWatch {
 public:
  RouteWatch();

  // Whether anything has changed since the last call. True at the first. Never blocks.
  [[nodiscard]] bool changed();

 private:
  Fd socket_;
  bool asked_ = false;
};

}  // namespace hover
