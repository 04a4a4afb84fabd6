#include "daemon/controller/controller_keys.hpp"

#include "fleet/base/text.hpp"
#include "os/http/certificates.hpp"
#include "os/text_file.hpp"

namespace hover {
namespace {

// A controller whose disk is full can still start, unless its keys have changed.
void keep(const std::filesystem::path& path, const std::string& text) {
  if (!exists(path) || read_text(path) != text) write_private_file(path, text);
}

}  // namespace

ControllerKeys fit_keys(NodeKeys node, const KeyFolder& folder, const ControllerKeys* running) {
  const std::vector<SigningKey> signing = load_signing_keys(folder);
  bool fits = std::ranges::count(node.set, verifying_key(signing.front()).bytes, &VerifyingKey::bytes) > 0;
  if (running != nullptr) {
    // `hover keys use` changes both, and the metrics show only the control key.
    const bool half_used = node.control.front().bytes != running->node.control.front().bytes &&
                           verifying_key(signing.front()).bytes != node.set.back().bytes;
    fits = fits && signing.size() == node.set.size() && !half_used;
  }
  if (!fits) throw Error("node.toml and signing.toml are not from the same step of a rotation. Copy both again");
  return {std::move(node), signing.front()};
}

TlsFiles keep_tls(const KeyFolder& folder, const std::filesystem::path& state_dir, Ipv4 address) {
  const std::string authority = read_text(folder.authority());
  const Credential credential{read_text(folder.certificate()), read_text(folder.certificate_key())};
  check_credential(credential, authority, to_string(address));
  // One file, so that the certificate and its key change together.
  const TlsFiles kept{state_dir / "ca.crt", state_dir / "controller.pem", state_dir / "controller.pem"};
  keep(kept.authority, authority);
  keep(kept.certificate, credential.certificate + "\n" + credential.key);
  return kept;
}

}  // namespace hover
