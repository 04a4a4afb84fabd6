#include "control/settings_edit.hpp"

#include <fmt/ranges.h>

#include "fleet/error.hpp"
#include "fleet/text.hpp"

namespace hover {
namespace {

void set_address(Address& address, const std::optional<Address>& wanted, std::string_view field, bool force) {
  if (!wanted || *wanted == address) return;
  if (address && !force)
    throw Error("{}: this breaks every connection to {}; force it if none is left", field, address);
  address = *wanted;
}

void edit_ports(ServiceSettings& settings, const SettingsEdit& edit, bool force) {
  std::vector<uint16_t>& removed = settings.removed_ports;
  for (const uint16_t port : edit.remove_ports) {
    if (std::erase(settings.ports, port) > 0) removed.push_back(port);
  }
  for (const uint16_t port : edit.add_ports) {
    std::erase(removed, port);
    if (std::ranges::count(settings.ports, port) == 0) settings.ports.push_back(port);
  }
  if (settings.ports.empty()) throw Error("ports: the service needs at least one; add one");
  if (settings.ports.size() > Service::max_ports) throw Error("ports: {} at most; remove some", Service::max_ports);
  while (settings.ports.size() + removed.size() > Service::max_ports) {
    if (!force) {
      throw Error(
          "ports: {} at most are carried, so this breaks the connections to the removed port {}; force it if "
          "none is left",
          Service::max_ports, removed.front());
    }
    removed.erase(removed.begin());
  }
}

std::string text_of(const Address& address) { return address ? to_string(address) : "none"; }
std::string text_of(uint32_t number) { return std::to_string(number); }
std::string text_of(const std::vector<uint16_t>& ports) {
  return ports.empty() ? "none" : fmt::to_string(fmt::join(ports, ", "));
}

}  // namespace

ServiceSettings edited(ServiceSettings settings, const SettingsEdit& edit, bool force) {
  set_address(settings.ipv4, edit.ipv4, "ipv4", force);
  set_address(settings.ipv6, edit.ipv6, "ipv6", force);
  if (!settings.ipv4 && !settings.ipv6) throw Error("ipv4: the service needs an address; give ipv4, ipv6 or both");
  edit_ports(settings, edit, force);
  settings.drain_deadline_s = edit.drain_deadline_s.value_or(settings.drain_deadline_s);
  settings.mtu = edit.mtu.value_or(settings.mtu);
  return settings;
}

std::string describe_difference(const ServiceSettings& before, const ServiceSettings& after) {
  std::vector<std::string> parts;
  const auto compare = [&](std::string_view name, auto field) {
    if (before.*field == after.*field) return;
    parts.push_back(fmt::format("{} {} -> {}", name, text_of(before.*field), text_of(after.*field)));
  };
  compare("ipv4", &ServiceSettings::ipv4);
  compare("ipv6", &ServiceSettings::ipv6);
  compare("ports", &ServiceSettings::ports);
  compare("drain_deadline_s", &ServiceSettings::drain_deadline_s);
  compare("mtu", &ServiceSettings::mtu);
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace hover
