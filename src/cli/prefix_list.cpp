#include "cli/prefix_list.hpp"

#include <boost/algorithm/string/trim.hpp>

#include "fleet/base/error.hpp"

namespace hover {

std::vector<Prefix> parse_prefix_list(std::string_view text, std::string_view file_name) {
  if (text.find('\0') != std::string_view::npos) throw Error("{} is not plain text; save it as UTF-8", file_name);
  const char line_end = text.find('\n') != std::string_view::npos ? '\n' : '\r';
  std::vector<Prefix> prefixes;
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find(line_end));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    const std::string word =
        boost::trim_copy(std::string(line.substr(0, line.find_first_of("#;"))), std::locale::classic());
    try {
      if (!word.empty()) prefixes.push_back(parse_prefix(word));
    } catch (const Error& error) {
      throw Error("{}:{}: {}", file_name, number, error.what());
    }
  }
  return prefixes;
}

}  // namespace hover
