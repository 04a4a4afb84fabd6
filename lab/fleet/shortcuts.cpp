#include "lab/fleet/shortcuts.hpp"

#include "os/net/traffic_control.hpp"

namespace hover::lab {

void Shortcuts::take_with(NodeKind kind, int program_fd) {
  const std::scoped_lock lock(mutex_);
  programs_[kind] = program_fd;
}

void Shortcuts::place_filter(std::uint32_t address, bool wanted) {
  const Node host = host_at(address).value();
  wanted &= programs_.contains(host.kind) && !barred_.contains(host);
  if (wanted == filtered_.contains(address)) return;
  const FilterPlace place{static_cast<unsigned>(open_.at(address).sll_ifindex), Side::ingress, 1};
  if (wanted) {
    attach_filter(place, programs_.at(host.kind));
    filtered_.insert(address);
  } else {
    detach_filter(place);
    filtered_.erase(address);
  }
}

void Shortcuts::open(std::uint32_t address, const sockaddr_ll& device) {
  const std::scoped_lock lock(mutex_);
  open_[address] = device;
  place_filter(address, true);
  current_.reset();
}

void Shortcuts::close(std::uint32_t address) {
  const std::scoped_lock lock(mutex_);
  place_filter(address, false);
  open_.erase(address);
  current_.reset();
}

void Shortcuts::bar(std::set<Node> hosts) {
  const std::scoped_lock lock(mutex_);
  barred_ = std::move(hosts);
  for (const auto& [address, device] : open_) place_filter(address, true);
  current_.reset();
}

std::shared_ptr<const Shortcuts::ByAddress> Shortcuts::current() {
  const std::scoped_lock lock(mutex_);
  if (!current_) {
    ByAddress usable = open_;
    absl::erase_if(usable, [&](const auto& shortcut) { return barred_.contains(host_at(shortcut.first).value()); });
    current_ = std::make_shared<const ByAddress>(std::move(usable));
  }
  return current_;
}

}  // namespace hover::lab
