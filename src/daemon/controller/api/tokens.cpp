#include "daemon/controller/api/tokens.hpp"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>

#include "fleet/set/service_text.hpp"
#include "os/toml.hpp"

namespace hover {
namespace {

std::string checked_digest(const std::string& text) {
  if (text.size() != 2UL * crypto_hash_sha256_BYTES || !boost::all(text, boost::is_xdigit())) {
    throw Error("must be 64 hex digits; make tokens with `hover token add`");
  }
  return boost::to_lower_copy(text);
}

}  // namespace

std::string token_digest(std::string_view secret) {
  std::array<unsigned char, crypto_hash_sha256_BYTES> digest{};
  crypto_hash_sha256(digest.data(), reinterpret_cast<const unsigned char*>(secret.data()), secret.size());
  std::string hex;
  boost::algorithm::hex_lower(digest, std::back_inserter(hex));
  return hex;
}

std::string checked_token_name(const std::string& name) {
  if (name.empty() || name.size() > 64 || !boost::all(name, boost::is_alnum() || boost::is_any_of("-_.@"))) {
    throw Error("a token's name must be 1 to 64 letters, digits or -_.@");
  }
  return name;
}

std::vector<Token> read_tokens(const std::filesystem::path& path) {
  std::vector<Token> tokens;
  for (const TomlValue& value : read_toml(path).table({"token"}).at("token").list()) {
    const TomlTable token = value.table({"name", "role", "sha256", "service"});
    const std::optional<TomlValue> service = token.find("service");
    tokens.push_back({.name = token.at("name").parse(checked_token_name),
                      .write = token.at("role").choice({"read", "write"}) == 1,
                      .digest = token.at("sha256").parse(checked_digest),
                      .service = service ? service->parse(checked_name) : ""});
  }
  return tokens;
}

std::string format_tokens(std::span<const Token> tokens) {
  std::string text = "# Who may use the API. Change it with `hover token`.\n";
  for (const Token& token : tokens) {
    text += fmt::format("\n[[token]]\nname = \"{}\"\nrole = \"{}\"\nsha256 = \"{}\"\n", token.name,
                        token.write ? "write" : "read", token.digest);
    if (!token.service.empty()) text += fmt::format("service = \"{}\"\n", token.service);
  }
  return text;
}

const Token* authenticate(std::span<const Token> tokens, std::string_view secret) {
  // Comparing digests in variable time tells a caller nothing about any secret.
  const auto found = std::ranges::find(tokens, token_digest(secret), &Token::digest);
  return found == tokens.end() ? nullptr : &*found;
}

}  // namespace hover
