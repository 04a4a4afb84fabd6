#include "cli/keyring.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sodium.h>
#include <sys/file.h>

#include <algorithm>

#include "daemon/controller/api/tokens.hpp"
#include "fleet/base/text.hpp"
#include "os/fd.hpp"
#include "os/http/certificates.hpp"
#include "os/text_file.hpp"

namespace hover {
namespace {

namespace fs = std::filesystem;

template <typename Key>
Key random_key() {
  Key key{};
  randombytes_buf(&key, sizeof key);
  return key;
}

Token new_token(const KeyFolder& folder, const std::string& name, bool write) {
  const std::string secret = fmt::format("{:02x}", fmt::join(random_key<std::array<uint8_t, 32>>(), ""));
  write_private_file(folder.secret_of(name), secret + "\n");
  return {name, write, token_digest(secret)};
}

// Commands that read a file and write it back take turns.
Fd lock(const KeyFolder& folder) {
  Fd held(checked(open(folder.root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open " + folder.root.string()));
  checked(flock(held.get(), LOCK_EX), "lock " + folder.root.string());
  return held;
}

fs::path staged(fs::path path) { return path += ".staged"; }

void finish_saving(const KeyFolder& folder) {
  if (fs::exists(staged(folder.signing())) || !fs::exists(staged(folder.node()))) return;
  write_private_file(folder.node(), read_text(staged(folder.node())));
  fs::remove(staged(folder.node()));
}

// `set` lists the verifying keys oldest first and `signing` has the one in use first, which tells the steps apart.
struct Keyring {
  NodeKeys node;
  std::vector<SigningKey> signing;

  [[nodiscard]] bool rotating() const { return node.set.size() > 1; }
  [[nodiscard]] bool uses_newest() const { return verifying_key(signing.front()).bytes == node.set.back().bytes; }

  void add_keys() {
    signing.push_back(random_key<SigningKey>());
    node.set.push_back(verifying_key(signing.back()));
    node.control.push_back(random_key<ControlKey>());
  }

  // The two files change together. Renaming the first decides it, and finish_saving() does the rest after a crash.
  void save(const KeyFolder& folder) const {
    write_private_file(staged(folder.signing()), format_signing_keys(signing));
    write_private_file(staged(folder.node()), format_node_keys(node));
    fs::rename(staged(folder.signing()), folder.signing());
    finish_saving(folder);
  }
};

}  // namespace

void create_fleet(const fs::path& directory, const FleetConfig& config) {
  const fs::path config_path = directory / "fleet.toml";
  const KeyFolder folder(config_path);
  for (const fs::path& path : {config_path, folder.root}) {
    if (fs::exists(path)) {
      throw Error("{} exists, and a fleet cannot work without its keys. Give another --dir", path.string());
    }
  }
  fs::create_directories(folder.root);

  Keyring keyring{.node = {.flow = random_key<FlowKey>()}};
  keyring.add_keys();
  keyring.save(folder);

  const Credential authority = make_authority();
  write_private_file(folder.authority_key(), authority.key);
  write_public_file(folder.authority(), authority.certificate);
  issue_certificate(folder, config);

  const std::array tokens = {new_token(folder, "admin", true), new_token(folder, "viewer", false)};
  write_private_file(folder.tokens(), format_tokens(tokens));
  write_public_file(config_path, format_config(config));
}

void rotate_keys(const KeyFolder& folder, RotationStep step, const std::function<void(const NodeKeys&)>& check) {
  const Fd turn = lock(folder);
  finish_saving(folder);
  Keyring keyring{load_node_keys(folder), load_signing_keys(folder)};
  if (keyring.signing.size() != keyring.node.set.size() || keyring.signing.size() != keyring.node.control.size()) {
    throw Error("{} and {} are at different steps; take both from a controller", folder.node().string(),
                folder.signing().string());
  }
  if (step == RotationStep::add && !keyring.rotating()) {
    keyring.add_keys();
  } else if (step == RotationStep::add && keyring.uses_newest()) {
    throw Error("a rotation is under way; finish it with `hover keys retire`");
  } else if (step == RotationStep::use && !keyring.rotating()) {
    throw Error("there are no new keys; make them with `hover keys add`");
  } else if (step == RotationStep::use && !keyring.uses_newest()) {
    if (check) check(keyring.node);
    std::ranges::reverse(keyring.signing);
    std::ranges::reverse(keyring.node.control);
  } else if (step == RotationStep::retire) {
    if (!keyring.uses_newest()) throw Error("the old keys still sign; run `hover keys use` first");
    if (check && keyring.rotating()) check(keyring.node);
    keyring.signing.resize(1);
    keyring.node.control.resize(1);
    keyring.node.set = {keyring.node.set.back()};
  }
  keyring.save(folder);
}

void issue_certificate(const KeyFolder& folder, const FleetConfig& config) {
  const Fd turn = lock(folder);
  std::vector<std::string> addresses;
  std::ranges::transform(config.controllers, std::back_inserter(addresses), [](Ipv4 node) { return to_string(node); });
  const Credential credential =
      make_controller_credential({read_text(folder.authority()), read_text(folder.authority_key())}, addresses);
  write_private_file(folder.certificate_key(), credential.key);
  write_public_file(folder.certificate(), credential.certificate);
}

void add_token(const KeyFolder& folder, const std::string& name, bool write, const std::string& service) {
  const Fd turn = lock(folder);
  std::vector<Token> tokens = read_tokens(folder.tokens());
  if (std::ranges::count(tokens, checked_token_name(name), &Token::name) != 0) {
    throw Error("there is a token named {}; choose another name, or revoke it first", name);
  }
  tokens.emplace_back(new_token(folder, name, write)).service = service;
  write_private_file(folder.tokens(), format_tokens(tokens));
}

void revoke_token(const KeyFolder& folder, const std::string& name) {
  const Fd turn = lock(folder);
  std::vector<Token> tokens = read_tokens(folder.tokens());
  if (std::erase_if(tokens, [&](const Token& token) { return token.name == name; }) == 0) {
    throw Error("there is no token named {:.64}; see `hover token list`", name);
  }
  if (std::ranges::none_of(tokens, &Token::write)) {
    throw Error("{} is the last write token; add another first", name);
  }
  write_private_file(folder.tokens(), format_tokens(tokens));
  fs::remove(folder.secret_of(name));
}

}  // namespace hover
