#include "control/changes/settings_edit.hpp"

#include <fmt/ranges.h>

#include "fleet/base/error.hpp"
#include "fleet/base/text.hpp"

namespace hover {
namespace {

void set_address(Address& address, const std::optional<Address>& wanted, std::string_view field, bool force) {
  if (!wanted || *wanted == address) return;
  if (address && !force)
    throw Error("{}: this breaks every connection to {}; force it if none is left", field, address);
  address = *wanted;
}

void edit_ports(ServiceSettings& settings, const SettingsEdit& edit, bool force) {
  std::vector<ServicePort>& removed = settings.removed_ports;
  for (const ServicePort port : edit.remove_ports) {
    if (std::erase(settings.ports, port) > 0) removed.push_back(port);
  }
  for (const ServicePort port : edit.add_ports) {
    const auto is_alike = [&](ServicePort other) { return other.on_the_wire() == port.on_the_wire(); };
    const auto open = std::ranges::find_if(settings.ports, is_alike);
    if (open != settings.ports.end() && *open != port)
      throw Error("ports: {} and {} are the same UDP port; keep one", *open, port);
    std::erase_if(removed, is_alike);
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
std::string text_of(Balance balance) { return to_string(balance); }
std::string text_of(const std::string& name) { return name.empty() ? "none" : name; }
std::string text_of(uint32_t number) { return std::to_string(number); }
std::string text_of(const std::vector<ServicePort>& ports) {
  return ports.empty() ? "none" : fmt::to_string(fmt::join(ports, ", "));
}

// Lists the fields in which two values differ.
template <typename T>
class Comparison {
 public:
  Comparison(const T& before, const T& after) : before_(before), after_(after) {}

  Comparison& by(std::string_view name, auto field) {
    if (before_.*field != after_.*field) {
      parts_.push_back(fmt::format("{} {} -> {}", name, text_of(before_.*field), text_of(after_.*field)));
    }
    return *this;
  }
  [[nodiscard]] std::string text() const { return fmt::to_string(fmt::join(parts_, "; ")); }

 private:
  const T& before_;
  const T& after_;
  std::vector<std::string> parts_;
};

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
  return Comparison(before, after)
      .by("ipv4", &ServiceSettings::ipv4)
      .by("ipv6", &ServiceSettings::ipv6)
      .by("ports", &ServiceSettings::ports)
      .by("drain_deadline_s", &ServiceSettings::drain_deadline_s)
      .by("mtu", &ServiceSettings::mtu)
      .text();
}

std::string describe_difference(const Policy& before, const Policy& after) {
  return Comparison(before, after)
      .by("balance", &Policy::balance)
      .by("slow_start_s", &Policy::slow_start_s)
      .by("evict_silent_after_s", &Policy::evict_silent_after_s)
      .by("syns_per_source", &Policy::syns_per_source)
      .by("redials_per_s", &Policy::redials_per_s)
      .text();
}

std::string describe_difference(const MemberTerms& before, const MemberTerms& after) {
  return Comparison(before, after)
      .by("pool", &MemberTerms::pool)
      .by("zone", &MemberTerms::zone)
      .by("max_connections", &MemberTerms::max_connections)
      .by("spread_s", &MemberTerms::spread_s)
      .text();
}

}  // namespace hover
