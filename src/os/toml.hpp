#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleet/base/error.hpp"

namespace hover {

inline constexpr std::size_t max_toml_mib = 4;
inline constexpr int max_toml_depth = 16;

class TomlTable;

// One value of a TOML file, and where it stands. Nothing converts silently: a wrong type or a value out of range
// throws an Error that begins "FILE:LINE: KEY: ". A value keeps its document alive.
class TomlValue {
 public:
  [[nodiscard]] bool is_text() const;
  [[nodiscard]] bool boolean() const;
  [[nodiscard]] std::int64_t integer(std::int64_t least, std::int64_t most) const;
  // Takes an integer too.
  [[nodiscard]] double number(double least, double most) const;
  [[nodiscard]] std::string text() const;
  // The position of this string among `choices`.
  [[nodiscard]] std::size_t choice(const std::vector<std::string_view>& choices) const;
  // An array, or the tables of a [[repeated]] section.
  [[nodiscard]] std::vector<TomlValue> list() const;
  // Refuses any key that is not among `keys`, and suggests the nearest one.
  [[nodiscard]] TomlTable table(const std::vector<std::string_view>& keys) const;

  // Hands this string, without the spaces around it, to `parser`, and adds the place to any Error that it throws.
  template <typename Parser>
  [[nodiscard]] auto parse(Parser parser) const {
    const std::string trimmed = trimmed_text();
    try {
      return parser(trimmed);
    } catch (const Error& error) {
      refuse(error.what());
    }
  }

  [[noreturn]] void refuse(std::string_view reason) const;

 private:
  friend class TomlTable;
  friend TomlValue parse_toml(std::string_view text, const std::string& file_name);
  struct Place;

  explicit TomlValue(std::shared_ptr<const Place> place) : place_(std::move(place)) {}
  [[nodiscard]] std::string trimmed_text() const;

  std::shared_ptr<const Place> place_;
};

// A table whose keys have been checked.
class TomlTable {
 public:
  // Throws if the key is missing.
  [[nodiscard]] TomlValue at(std::string_view key) const;
  [[nodiscard]] std::optional<TomlValue> find(std::string_view key) const;

  [[noreturn]] void refuse(std::string_view reason) const { value_.refuse(reason); }

 private:
  friend class TomlValue;
  explicit TomlTable(TomlValue value) : value_(std::move(value)) {}

  TomlValue value_;
};

// The whole document, to be opened with `table`. A byte-order mark and CRLF line ends change nothing.
[[nodiscard]] TomlValue parse_toml(std::string_view text, const std::string& file_name);
[[nodiscard]] TomlValue read_toml(const std::filesystem::path& path);

}  // namespace hover
