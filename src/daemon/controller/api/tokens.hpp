#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace hover {

// Lets its holder use the API. Controllers keep only a digest of the secret.
struct Token {
  std::string name;  // Stands in the change log.
  bool write = false;
  std::string digest;   // SHA-256 of the secret, in lower-case hex.
  std::string service;  // If it has one, it may change nothing else.
};

[[nodiscard]] std::string token_digest(std::string_view secret);
// Returns `name`, or throws if it cannot name a token and its file.
std::string checked_token_name(const std::string& name);

[[nodiscard]] std::vector<Token> read_tokens(const std::filesystem::path& path);
[[nodiscard]] std::string format_tokens(std::span<const Token> tokens);

// The token whose secret this is, or null.
[[nodiscard]] const Token* authenticate(std::span<const Token> tokens, std::string_view secret);

}  // namespace hover
