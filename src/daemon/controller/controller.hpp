#pragma once

#include "daemon/config.hpp"
#include "daemon/node.hpp"

namespace hover {

// Serves the API and runs a member of etcd until SIGTERM or SIGINT. SIGHUP reloads keys, tokens and the certificate.
// Only with `bootstrap` may it begin an empty backend set. Throws Error if it cannot start.
void run_controller(const NodeOptions& options, const KeyFolder& keys, bool bootstrap);

}  // namespace hover
