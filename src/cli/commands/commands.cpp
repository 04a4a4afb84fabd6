#include "cli/commands/commands.hpp"

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "daemon/config.hpp"

namespace hover {

void add_config_option(CLI::App& command, std::string& path) {
  path = "/etc/windhover/fleet.toml";
  command.add_option("--config", path, "The fleet's configuration, with keys/ beside it")
      ->envname("HOVER_CONFIG")
      ->type_name("FILE")
      ->capture_default_str();
}

CLI::Validator whole_number(uint64_t least, uint64_t most) {
  const auto check = [=](std::string& text) -> std::string {
    boost::trim(text);
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error != std::errc{} || end != text.data() + text.size() || value < least || value > most) {
      return fmt::format("\"{:.64}\" is not a whole number from {} to {}", text, least, most);
    }
    text = std::to_string(value);
    return {};
  };
  return {check, fmt::format("{}..{}", least, most)};
}

std::vector<Ipv4> node_addresses(std::string_view option, const std::vector<std::string>& values) {
  std::vector<Ipv4> addresses;
  try {
    for (const std::string& value : values) {
      std::vector<std::string> parts;
      for (const std::string& part : boost::split(parts, value, boost::is_any_of(","))) {
        if (const std::string text = boost::trim_copy(part); !text.empty()) addresses.push_back(node_address(text));
      }
    }
  } catch (const Error& error) {
    throw Error("{}: {}", option, error.what());
  }
  if (addresses.empty() && !values.empty()) throw Error("{}: is empty; give an address such as 10.1.0.7", option);
  return addresses;
}

}  // namespace hover
