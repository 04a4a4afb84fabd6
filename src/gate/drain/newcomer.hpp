#pragma once

#include "gate/claims/socket_dump.hpp"
#include "gate/notes.hpp"
#include "gate/placement/held_addresses.hpp"
#include "gate/standing.hpp"

namespace hover {

// A gate that is installed on a host with connections did not open them, and another balancer may be carrying them. So
// no order that it finds on arrival ends them (journal/bugs/second_migration_resets_phones.md). It is a newcomer until
// each of its addresses has been empty, the fleet has counted it as active, or it is given another drain.
//
// Call follow() once the tables have the addresses of the member's set, and tell it of every socket dump.
class Newcomer {
 public:
  Newcomer(const GateView& gate, GateNotes& notes) : gate_(gate), is_new_(notes.is_newcomer) {}

  void follow(const Member& member) {
    if (!is_new_ || !member.has_caught_up()) return;
    const uint64_t drain = member.standing().entry.drain;
    if (!drain_found_) drain_found_ = drain;
    is_new_ = !member.is_active() && drain == drain_found_ && !has_every_address(found_empty_);
  }

  [[nodiscard]] bool needs_socket_dump() const { return is_new_ && drain_found_ && !has_every_address(counted_); }
  void begin_socket_dump() { being_counted_ = is_new_ ? HeldAddresses(gate_).all() : std::vector<Address>(); }
  void finish_socket_dump(const SocketDump& socket_dump) {
    counted_ = being_counted_;
    if (socket_dump.is_empty()) found_empty_ = counted_;
  }

  [[nodiscard]] bool is_new() const { return is_new_; }
  [[nodiscard]] bool holds_drain() const { return is_new_ && drain_found_ && !needs_socket_dump(); }

 private:
  [[nodiscard]] bool has_every_address(const std::optional<std::vector<Address>>& listed) const {
    const auto is_listed = [&](const Address& address) { return std::ranges::count(*listed, address) != 0; };
    return listed && std::ranges::all_of(HeldAddresses(gate_).all(), is_listed);
  }

  GateView gate_;
  bool& is_new_;
  std::optional<uint64_t> drain_found_;
  std::vector<Address> being_counted_;
  std::optional<std::vector<Address>> counted_;
  std::optional<std::vector<Address>> found_empty_;
};

}  // namespace hover
