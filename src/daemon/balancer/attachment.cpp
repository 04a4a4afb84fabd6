#include "daemon/balancer/attachment.hpp"

#include <spdlog/spdlog.h>

#include "daemon/balancer/xdp_engine.hpp"
#include "fleet/error.hpp"
#include "os/routing.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr Duration longest_stall = 5s;

bool names_a_device(const NodeOptions& options) {
  return !options.interface.empty() && options.interface != no_interface;
}

}  // namespace

std::string balancers_device(const NodeOptions& options) {
  return names_a_device(options) ? options.interface : device_with(options.address).value_or("");
}

Attachment::Attachment(const NodeOptions& options, std::optional<int> program_fd, Pulse& pulse)
    : options_(options), program_fd_(program_fd), pulse_(pulse), own_id_(program_fd ? program_id(*program_fd) : 0) {
  const std::string device = balancers_device(options);
  const uint32_t held = device.empty() ? 0 : attached_xdp(device_index(device)).id;
  if (held == 0) return;
  // Without the right to ask for its name, the program on a device that the operator named is taken to be ours.
  const std::string name = program_name(held);
  if (name.empty() ? names_a_device(options) : name == XdpEngine::program_name) predecessor_ = held;
}

void Attachment::tend(const std::function<XdpCounts()>& read_counts) {
  const std::string name = balancers_device(options_);
  const XdpCounts before = read_counts();
  const auto device = describe_device(name);
  const Counts counts{before, read_counts()};
  attached_ = false;
  resetting_ = resetting_ && device && !device->running;
  if (!device || (device->index == refused_by_ && now() < retry_at_)) return;
  pulse_.own_mac.set(device->mac);
  Duration least_patience{};  // A look at the device costs nothing. An attempt may reset it, and a trial loses packets.
  try {
    pulse_.link_mtu.set(device_mtu(name));
    if (const AttachedXdp held = attached_xdp(device->index); program_fd_ && held.id != own_id_) {
      if (held.id != 0 && held.id != predecessor_)
        throw Error("the device holds another XDP program, number {}", held.id);
      least_patience = 1s;
      attach(*device, held);
      checked_ = counts.after;
      trusted_until_ = device->running ? Instant{} : now() + longest_stall;
      checked_drops_ = device->dropped_sends;
      resetting_ = held.id == 0 && !describe_device(name).value_or(DeviceFacts{}).running;
      complaint_.clear();
      spdlog::info("forwarding in XDP on {}", name);
    } else {
      least_patience = 1min;
      check_work(*device, counts);
    }
    attached_ = program_fd_.has_value();
    if (!attached_) remove_ours(*device);
  } catch (const Error& error) {
    if (is_shortage(error)) throw;
    if (least_patience != Duration{}) put_off(*device, least_patience);
    if (std::exchange(complaint_, error.what()) != error.what())
      spdlog::warn("forwarding in threads, not in XDP on {}: {}", name, complaint_);
  }
  predecessor_ = 0;
}

void Attachment::put_off(const DeviceFacts& device, Duration least) {
  constexpr Duration longest = 1h;
  const bool is_new = std::exchange(refused_by_, device.index) != device.index || now() > retry_at_ + longest;
  patience_ = std::clamp(is_new ? least : 2 * patience_, least, longest);
  retry_at_ = now() + patience_;
  remove_ours(device);
}

void Attachment::compare_ways(const Tables& tables) {
  constexpr uint32_t most_per_call = 256;
  if (!attached_) return;
  const std::string own = device_name();
  const std::string upper = device_with(options_.address).value_or(own);  // Such as a bond.
  for (uint32_t seen = 0, asked = 0; seen < max_backends && asked < most_per_call; ++seen) {
    const BackendId id = backend_id(next_compared_++);
    const Ipv4 next_hop = tables.route(id).next_hop;
    if (!next_hop) continue;
    ++asked;
    if (const auto way = route_to(next_hop, options_.address))
      pulse_.set_elsewhere(id, way->device != own && way->device != upper);
  }
}

// Generic XDP gains little over the threads, and would hide that the driver has none.
void Attachment::attach(const DeviceFacts& device, AttachedXdp held) const {
  if (held.generic) detach_xdp(device.index, held);
  attach_native_xdp(device.index, *program_fd_);
}

// Only frames that were sent between two looks at the device are weighed against its drops. One that was sent beside a
// look would pass for carried.
void Attachment::check_work(const DeviceFacts& device, const Counts& counts) {
  constexpr uint64_t enough_to_judge = 3;
  if (!device.running) {  // The kernel drops all that is sent meanwhile.
    checked_ = counts.after;
    checked_drops_ = device.dropped_sends;
    trusted_until_ = now() + longest_stall;
    return;
  }
  const uint64_t sent = counts.before.forwarded + counts.before.hellos - checked_.forwarded - checked_.hellos;
  const uint64_t headless = counts.before.headless - checked_.headless;
  if (sent + headless < enough_to_judge) return;
  // With a jumbo MTU, mlx5 can put whole frames into the later buffers.
  if (2 * headless > counts.before.frames - checked_.frames) {
    throw Error("the driver keeps packets' headers out of XDP's reach. Lower the device's MTU to 3000, and restart");
  }
  // A virtual link takes any program, but carries its frames only if the far end polls for them.
  // One that has carried them may only be behind, and the threads would then be further behind.
  if (!is_virtual_link(device) || device.dropped_sends - checked_drops_ < sent) {
    trusted_until_ = now() + longest_stall;
  } else if (now() >= trusted_until_) {
    throw Error("the link loses all that XDP sends. Run `ethtool -K DEVICE gro on` at its far end, and restart");
  }
  checked_ = counts.after;
  checked_drops_ = device.dropped_sends;
}

void Attachment::remove_ours(const DeviceFacts& device) const {
  try {
    const AttachedXdp held = attached_xdp(device.index);
    if (held.id != 0 && (held.id == own_id_ || held.id == predecessor_)) detach_xdp(device.index, held);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace hover
