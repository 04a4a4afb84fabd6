#pragma once

#include <functional>
#include <optional>

#include "bpf/balancer/layout.hpp"
#include "daemon/balancer/host/uplinks.hpp"
#include "os/net/xdp.hpp"

namespace hover {

// Keeps the balancer's XDP program on each of its cards that will have it.
//
// A program stays attached when its process ends, and goes on forwarding by the tables that it has. The next process
// fills tables of its own and takes over once it has caught up, so a restart or an upgrade leaves no gap, and two
// versions never share a layout. Another application's program is left alone.
//
// Many drivers restart their card for its first program, and some do so before they refuse it. So a card gets that only
// while the routers send nothing here, and a driver that has refused is not asked again until the card's MTU changes.
class Attachment {
 public:
  struct Leave {
    bool to_take_over = false;      // From the last process's program.
    bool to_restart_cards = false;  // The balancer is not announced.
  };

  struct Uplink {
    std::string name;
    bool in_xdp = false;
  };

  // With no program, all that it does is to remove the last process's. Needs CAP_SYS_ADMIN to recognise that one.
  // Throws Error if the operator named a device that does not exist.
  Attachment(const NodeOptions& options, std::optional<int> program_fd);

  // Notes the host's present uplinks, and returns all the cards that it tends. One stays among those when its routes
  // have gone, since taking the program off would restart it.
  [[nodiscard]] std::vector<Link> follow(std::span<const Link> uplinks, std::span<const Link> links);

  // Puts the program in its places. Takes it away from where its counts show that it cannot work.
  void tend(Leave leave, const std::function<XdpCounts()>& read_counts);

  // Whether a card lacks the program only for want of leave to restart it.
  [[nodiscard]] bool awaits_leave() const { return awaits_leave_; }

  // Whether the last process's program is still at work.
  [[nodiscard]] bool has_predecessor() const;

  // The name of a card that has had no link since it got its first program, if no other card has one.
  [[nodiscard]] std::optional<std::string> restarting() const;

  [[nodiscard]] std::vector<Uplink> uplinks() const;

 private:
  struct Card {
    Link link;
    bool is_wanted = false;   // Or else it only has a program to lose.
    bool is_surplus = false;  // The program has no room for it, or could not tell it from another.
    uint32_t predecessor = 0;
    bool attached = false;
    bool restarting = false;
    bool was_down = false;  // At the last look.
    std::string complaint;
    Instant retry_at;
    Duration patience{};
    XdpCounts checked;
    uint64_t checked_drops = 0;
    Instant trusted_until;
  };

  // A look at a device, and the program's counts on both sides of it.
  struct Look;

  void tend(Card& card, const Look& look, Leave leave);
  void attach(Card& card, const Look& look, AttachedXdp held) const;
  void check_work(Card& card, const Look& look) const;
  void put_off(Card& card, Duration least) const;
  void remove_ours(const Card& card) const;

  std::optional<int> program_fd_;
  uint32_t own_id_;
  std::vector<Card> cards_;
  bool awaits_leave_ = false;
};

}  // namespace hover
