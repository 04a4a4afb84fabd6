#pragma once

#include "daemon/config.hpp"
#include "os/http/http.hpp"

namespace hover {

// A controller's keys for the set and the control channel, which fit each other.
struct ControllerKeys {
  NodeKeys node;
  SigningKey signing;
};

// Throws Error unless nodes accept what this signing key signs. `running` is null at a start. At a reload, a step of a
// rotation must have reached both files, so that the metrics show one that has not.
[[nodiscard]] ControllerKeys fit_keys(NodeKeys node, const KeyFolder& folder, const ControllerKeys* running);

// Copies the TLS files to where they change only by this call: etcd reads them again at every handshake. Throws Error,
// and changes nothing, unless they belong together and to `address`.
TlsFiles keep_tls(const KeyFolder& folder, const std::filesystem::path& state_dir, Ipv4 address);

}  // namespace hover
