#include "daemon/balancer/host/attachment.hpp"

#include <spdlog/spdlog.h>

#include "bpf/balancer/exits.hpp"
#include "daemon/balancer/engines/xdp_engine.hpp"
#include "daemon/balancer/host/host_claim.hpp"
#include "fleet/base/error.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/routing.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr Duration longest_stall = 5s;
constexpr uint32_t largest_whole_frame = 3000;  // Every driver keeps this much in one buffer.
constexpr std::string_view unpolled_link =
    "the link loses all that XDP sends. Run `ethtool -K DEVICE gro on` at its far end, and restart";

bool may_restart(const Link& card) { return !is_virtual_link(card); }

}  // namespace

struct Attachment::Look {
  XdpCounts before;
  DeviceFacts device;
  XdpCounts after;
};

Attachment::Attachment(const NodeOptions& options, std::optional<int> program_fd)
    : program_fd_(program_fd), own_id_(program_fd ? program_id(*program_fd) : 0) {
  const std::vector<std::string> named = named_devices(options);
  for (const std::string& name : named) std::ignore = device_index(name);
  if (keeps_to_loopback(options)) return;
  for (const Link& link : list_links()) {
    if (link.xdp_program == 0) continue;
    // Without the right to ask for its name, the program on a device that the operator named is taken to be ours.
    const std::string name = program_name(link.xdp_program);
    if (name.empty() ? std::ranges::count(named, link.name) != 0 : name == XdpEngine::program_name)
      cards_.push_back({.link = link, .is_wanted = program_fd && named.empty(), .predecessor = link.xdp_program});
  }
}

std::vector<Link> Attachment::follow(std::span<const Link> uplinks, std::span<const Link> links) {
  for (const Link& uplink : program_fd_ ? uplinks : std::span<const Link>()) {
    const auto known = std::ranges::find(cards_, uplink.index, [](const Card& card) { return card.link.index; });
    (known != cards_.end() ? *known : cards_.emplace_back(Card{uplink})).is_wanted = true;
  }
  std::erase_if(cards_, [&](const Card& card) {
    return find_link(links, card.link.index) == nullptr || (!card.is_wanted && card.predecessor == 0);
  });
  std::vector<Link> tended;
  for (Card& card : cards_) {
    const Link before = std::exchange(card.link, *find_link(links, card.link.index));
    if (before.mtu != card.link.mtu) card.retry_at = {};
    // The program knows a card by its address.
    card.is_surplus = tended.size() == Exits::max_cards || std::ranges::count(tended, card.link.mac, &Link::mac) != 0;
    if (card.is_wanted && !card.is_surplus) tended.push_back(card.link);
  }
  return tended;
}

void Attachment::tend(Leave leave, const std::function<XdpCounts()>& read_counts) {
  awaits_leave_ = false;
  for (Card& card : cards_) {
    if (card.predecessor != 0 && !leave.to_take_over) continue;
    const XdpCounts before = read_counts();
    const std::optional<DeviceFacts> device = describe_device(card.link.name);
    if (!device || device->index != card.link.index) continue;
    card.is_wanted ? tend(card, {before, *device, read_counts()}, leave) : remove_ours(card);
    card.predecessor = 0;
  }
}

void Attachment::tend(Card& card, const Look& look, Leave leave) {
  Duration least_patience{};  // A look at the device costs nothing. An attempt may reset it, and a trial loses packets.
  try {
    if (card.is_surplus) {
      remove_ours(card);
      throw Error("XDP runs on {} devices at most, and each needs a MAC address of its own", Exits::max_cards);
    }
    if (const AttachedXdp held = attached_xdp(card.link.index); held.id != own_id_) {
      card.attached = false;
      if (held.id != 0 && held.id != card.predecessor)
        throw Error("the device holds another XDP program, number {}", held.id);
      if (held.id == 0 && look.device.running && may_restart(card.link) && !leave.to_restart_cards) {
        awaits_leave_ |= now() >= card.retry_at;
        return;
      }
      if (now() < card.retry_at) return;
      least_patience = 1s;
      attach(card, look, held);
    } else {
      least_patience = 1min;
      card.restarting = card.restarting && !look.device.running;
      check_work(card, look);
    }
    card.attached = true;
  } catch (const Error& error) {
    if (is_shortage(error)) throw;
    card.attached = false;
    if (least_patience != Duration{}) put_off(card, least_patience);
    if (std::exchange(card.complaint, error.what()) != error.what())
      spdlog::warn("forwarding in threads, not in XDP on {}: {}", card.link.name, card.complaint);
  }
}

// Generic XDP would hide that the driver has none. It is faster than the threads, but untested (journal/whole-path.md).
void Attachment::attach(Card& card, const Look& look, AttachedXdp held) const {
  if (held.generic) detach_xdp(card.link.index, held);
  attach_native_xdp(card.link.index, *program_fd_);
  card.checked = look.after;
  card.checked_drops = look.device.dropped_sends;
  card.trusted_until = look.device.running ? Instant{} : now() + longest_stall;
  card.restarting = held.id == 0 && !describe_device(card.link.name).value_or(DeviceFacts{}).running;
  card.complaint.clear();
  spdlog::info("forwarding in XDP on {}", card.link.name);
}

void Attachment::put_off(Card& card, Duration least) const {
  constexpr Duration longest = 1h;
  card.patience = std::clamp(now() - longest > card.retry_at ? least : 2 * card.patience, least, longest);
  card.retry_at = may_restart(card.link) ? Instant::max() : now() + card.patience;
  remove_ours(card);
}

// Only frames that were sent between two looks at the device are weighed against its drops. One that was sent beside a
// look would pass for carried.
void Attachment::check_work(Card& card, const Look& look) const {
  constexpr uint64_t enough_to_judge = 3;
  const auto& [before, device, after] = look;
  // The kernel drops all that is sent while a link is down, which may be until just before this look.
  if (std::exchange(card.was_down, !device.running) || !device.running) {
    card.checked = after;
    card.checked_drops = device.dropped_sends;
    card.trusted_until = now() + longest_stall;
    return;
  }
  // The program's counts are for all cards together, and so cannot show that one of several loses everything.
  // A link that has gone down since the look cannot send either, so its carrier is checked again afterwards.
  if (cards_.size() > 1 && is_virtual_link(card.link) && device.dropped_sends != card.checked_drops &&
      !sends_for_other_devices(card.link.index) && describe_device(card.link.name).value_or(DeviceFacts{}).running)
    throw Error("{}", unpolled_link);
  const uint64_t sent = before.forwarded + before.hellos - card.checked.forwarded - card.checked.hellos;
  const uint64_t headless = before.headless - card.checked.headless;
  const uint64_t cramped = before.cramped - card.checked.cramped;
  if (sent + headless + cramped < enough_to_judge) return;
  // A router's tunnel leaves some room, and a hello needs none.
  if (cards_.size() == 1 && cramped >= enough_to_judge && cramped > before.forwarded - card.checked.forwarded)
    throw Error(
        "the driver leaves no room in front of a frame for the tunnel's headers. Turn off `legacy-rx`, if it has that");
  // With a jumbo MTU, mlx5 can put whole frames into the later buffers.
  if (card.link.mtu > largest_whole_frame && 2 * headless > before.frames - card.checked.frames) {
    throw Error("the driver keeps packets' headers out of XDP's reach. Lower the device's MTU to {}",
                largest_whole_frame);
  }
  // A virtual link takes any program, but carries its frames only if the far end polls for them.
  // One that has carried them may only be behind, and the threads would then be further behind.
  if (!is_virtual_link(card.link) || device.dropped_sends - card.checked_drops < sent) {
    card.trusted_until = now() + longest_stall;
  } else if (now() >= card.trusted_until) {
    throw Error("{}", unpolled_link);
  }
  card.checked = after;
  card.checked_drops = device.dropped_sends;
}

void Attachment::remove_ours(const Card& card) const {
  try {
    const AttachedXdp held = attached_xdp(card.link.index);
    if (held.id != 0 && (held.id == own_id_ || held.id == card.predecessor)) detach_xdp(card.link.index, held);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
}

bool Attachment::has_predecessor() const {
  return std::ranges::any_of(cards_, [](const Card& card) { return card.predecessor != 0; });
}

std::optional<std::string> Attachment::restarting() const {
  const auto is_restarting = [](const Card& card) { return card.attached && card.restarting; };
  const auto works = [&](const Card& card) { return card.link.has_carrier && !is_restarting(card); };
  const auto found = std::ranges::find_if(cards_, is_restarting);
  if (found == cards_.end() || std::ranges::any_of(cards_, works)) return std::nullopt;
  return found->link.name;
}

std::vector<Attachment::Uplink> Attachment::uplinks() const {
  std::vector<Uplink> uplinks;
  for (const Card& card : cards_) {
    if (card.is_wanted) uplinks.push_back({card.link.name, card.attached});
  }
  return uplinks;
}

}  // namespace hover
