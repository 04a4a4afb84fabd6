#include "os/toml.hpp"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <numeric>

#include "os/text_file.hpp"

namespace hover {

struct TomlValue::Place {
  struct Document {
    std::string file_name;
    toml::table root;
  };

  std::shared_ptr<const Document> document;
  const toml::node* node;
  std::string key;  // With its parents' keys, as in "fleet.balancers". Empty for the document.

  [[nodiscard]] std::shared_ptr<const Place> child(const toml::node& value, std::string_view name) const {
    const bool dotted = !key.empty() && !name.empty();
    return std::make_shared<Place>(Place{document, &value, fmt::format("{}{}{}", key, dotted ? "." : "", name)});
  }
};

namespace {

std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 0; i < to.size(); ++i) {
      const std::size_t replaced = diagonal + (std::tolower(static_cast<unsigned char>(letter)) == to[i] ? 0 : 1);
      diagonal = row[i + 1];
      row[i + 1] = std::min({replaced, row[i] + 1, diagonal + 1});
    }
  }
  return row.back();
}

std::string suggestion(std::string_view word, const std::vector<std::string_view>& known) {
  const auto distance = [&](std::string_view other) { return edit_distance(word.substr(0, 64), other); };
  const auto nearest = std::ranges::min_element(known, {}, distance);
  if (nearest != known.end() && distance(*nearest) <= std::max(nearest->size(), word.size()) / 2) {
    return fmt::format("did you mean \"{}\"?", *nearest);
  }
  return fmt::format("use one of: {}", fmt::join(known, ", "));
}

// The position of the last character of the string or comment that starts at `start`.
std::size_t end_of_quoted(std::string_view text, std::size_t start) {
  const char opener = text[start];
  if (opener == '#') return std::min(text.find('\n', start), text.size()) - 1;
  const std::string triple(3, opener);
  const std::string closer = text.substr(start).starts_with(triple) ? triple : std::string(1, opener);
  std::size_t at = start + closer.size();
  while (at < text.size() && !text.substr(at).starts_with(closer)) at += opener == '"' && text[at] == '\\' ? 2 : 1;
  // A multi-line string may end in quotes of its own.
  return closer == triple ? std::min(text.find_first_not_of(opener, at), text.size()) - 1 : at;
}

// toml++ recurses once for each part of a dotted key, without a limit, so depth is checked before it reads the text.
void check_depth(std::string_view text, const std::string& file_name) {
  int brackets = 0;
  int dots = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char letter = text[at];
    if (letter == '"' || letter == '\'' || letter == '#') at = end_of_quoted(text, at);
    if (letter == '[' || letter == '{') ++brackets;
    if (letter == ']' || letter == '}') --brackets;
    if (letter == '.') ++dots;
    if (letter == '\n' || letter == ',' || letter == '=') dots = 0;
    if (brackets + dots > max_toml_depth) {
      const auto line = std::ranges::count(text.substr(0, at), '\n') + 1;
      throw Error("{}:{}: nested more than {} deep", file_name, line, max_toml_depth);
    }
  }
}

}  // namespace

void TomlValue::refuse(std::string_view reason) const {
  const std::string& file_name = place_->document->file_name;
  if (place_->key.empty()) throw Error("{}: {}", file_name, reason);
  throw Error("{}:{}: {}: {}", file_name, place_->node->source().begin.line, place_->key, reason);
}

bool TomlValue::boolean() const {
  const auto value = place_->node->value_exact<bool>();
  if (!value) refuse("must be true or false, without quotes");
  return *value;
}

bool TomlValue::is_text() const { return place_->node->is_string(); }

std::int64_t TomlValue::integer(std::int64_t least, std::int64_t most) const {
  const auto value = place_->node->value_exact<std::int64_t>();
  if (!value || *value < least || *value > most) {
    refuse(fmt::format("must be a whole number from {} to {}{}", least, most,
                       place_->node->is_string() ? ", without quotes" : ""));
  }
  return *value;
}

double TomlValue::number(double least, double most) const {
  const auto value = place_->node->value<double>();
  if (!value || std::isnan(*value) || *value < least || *value > most) {
    refuse(fmt::format("must be a number from {} to {}{}", least, most,
                       place_->node->is_string() ? ", without quotes" : ""));
  }
  return *value;
}

std::string TomlValue::text() const {
  const auto value = place_->node->value_exact<std::string>();
  if (!value) refuse("must be a string in quotes");
  return *value;
}

std::string TomlValue::trimmed_text() const { return boost::algorithm::trim_copy(text()); }

std::size_t TomlValue::choice(const std::vector<std::string_view>& choices) const {
  const std::string word = trimmed_text();
  const auto found = std::ranges::find(choices, word);
  if (found == choices.end()) refuse(fmt::format("unknown value \"{:.64}\"; {}", word, suggestion(word, choices)));
  return found - choices.begin();
}

std::vector<TomlValue> TomlValue::list() const {
  const toml::array* array = place_->node->as_array();
  if (array == nullptr && place_->node->is_table()) refuse(fmt::format("must be written [[{}]]", place_->key));
  if (array == nullptr) refuse("must be a list in [brackets]");
  std::vector<TomlValue> values;
  for (const toml::node& element : *array) values.push_back(TomlValue(place_->child(element, "")));
  return values;
}

TomlTable TomlValue::table(const std::vector<std::string_view>& keys) const {
  const toml::table* entries = place_->node->as_table();
  if (entries == nullptr) refuse(fmt::format("must be a table with keys among: {}", fmt::join(keys, ", ")));
  for (const auto& [key, value] : *entries) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    const std::string_view shown = key.empty() ? "\"\"" : key.str().substr(0, 64);
    TomlValue(place_->child(value, shown)).refuse("unknown key; " + suggestion(key.str(), keys));
  }
  return TomlTable(*this);
}

std::optional<TomlValue> TomlTable::find(std::string_view key) const {
  const toml::node* node = value_.place_->node->as_table()->get(key);
  if (node == nullptr) return std::nullopt;
  return TomlValue(value_.place_->child(*node, key));
}

TomlValue TomlTable::at(std::string_view key) const {
  std::optional<TomlValue> value = find(key);
  if (!value) refuse(fmt::format("the key \"{}\" is missing; add it", key));
  return *value;
}

TomlValue parse_toml(std::string_view text, const std::string& file_name) {
  check_depth(text, file_name);
  try {
    using Place = TomlValue::Place;
    const auto document = std::make_shared<Place::Document>(Place::Document{file_name, toml::parse(text)});
    return TomlValue(std::make_shared<Place>(Place{document, &document->root, ""}));
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: not TOML in UTF-8: {}", file_name, error.source().begin.line, error.description());
  }
}

TomlValue read_toml(const std::filesystem::path& path) {
  return parse_toml(read_text(path, max_toml_mib), path.string());
}

}  // namespace hover
