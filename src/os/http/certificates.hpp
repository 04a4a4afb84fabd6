#pragma once

#include <span>
#include <string>

namespace hover {

// A certificate and its private key, both in PEM.
struct Credential {
  std::string certificate;
  std::string key;
};

// The fleet's own certificate authority.
[[nodiscard]] Credential make_authority();
// What controllers show to operators, and to each other's etcd as both server and client.
[[nodiscard]] Credential make_controller_credential(const Credential& authority,
                                                    std::span<const std::string> addresses);

// Throws unless `authority` issued this credential for `address`.
void check_credential(const Credential& credential, const std::string& authority, const std::string& address);

}  // namespace hover
