#pragma once

#include <memory>

#include "gate/drain/closer.hpp"

namespace hover {

// Aborts sockets through sock_diag. Most of the cost is the kernel's, for the RST and for waking the server, so it runs
// up to `threads` threads while it has work for them (journal/dense-gates.md). Failures are logged.
[[nodiscard]] std::unique_ptr<Closer> make_socket_closer(unsigned threads);

}  // namespace hover
