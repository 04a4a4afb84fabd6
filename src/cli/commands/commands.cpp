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

CLI::Option* add_ports_option(CLI::App& command, const char* names, const char* meaning,
                              const std::function<void(std::vector<ServicePort>)>& take) {
  const auto check = [](std::string& text) -> std::string {
    if (text.find('/') == std::string::npos) return whole_number(1, UINT16_MAX)(text);
    try {
      std::ignore = parse_service_port(text);
      return {};
    } catch (const Error& error) {
      return fmt::format("\"{:.64}\": {}", text, error.what());
    }
  };
  const auto fill = [take](const std::vector<std::string>& texts) {
    std::vector<ServicePort> ports(texts.size());
    std::ranges::transform(texts, ports.begin(), parse_service_port);
    take(std::move(ports));
  };
  return command.add_option_function<std::vector<std::string>>(names, fill, meaning)
      ->delimiter(',')
      ->type_name("PORT[/tcp|/udp|/quic]")
      ->check(CLI::Validator(check, ""));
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
