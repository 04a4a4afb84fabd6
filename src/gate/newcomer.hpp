#pragma once

#include "gate/notes.hpp"
#include "gate/standing.hpp"

namespace hover {

// A gate that is installed on a host with connections did not open them, and another balancer may be carrying them. So
// no order that it finds on arrival ends them (journal/bugs/second_migration_resets_phones.md). It is a newcomer until
// its host has been empty, the fleet has counted it as active, or it is given another drain.
class Newcomer {
 public:
  explicit Newcomer(GateNotes& notes) : is_new_(notes.is_newcomer) {}

  void follow(const Member& member) {
    if (!is_new_ || !member.has_caught_up()) return;
    const uint64_t drain = member.standing().entry.drain;
    if (!drain_found_) drain_found_ = drain;
    is_new_ = !member.is_active() && drain == drain_found_;
  }
  void note_empty_host() { is_new_ = false; }

  [[nodiscard]] bool is_new() const { return is_new_; }
  [[nodiscard]] bool holds_drain() const { return is_new_ && drain_found_; }

 private:
  bool& is_new_;
  std::optional<uint64_t> drain_found_;
};

}  // namespace hover
