#pragma once

#include <set>

#include "control/store/recovery.hpp"

namespace hover::replication {

// How long a controller that may not know the old list listens for leavers. They greet it four times a second.
inline constexpr Duration listening_time = 1s;

// Whether each majority of the old list has a controller that stays. `old_list` may name only some of its `old_size`.
[[nodiscard]] bool keeps_a_vote(const std::vector<Ipv4>& controllers, const std::vector<Ipv4>& old_list,
                                size_t old_size);

// The controllers that fleet.toml has dropped, if they are a majority of the old list. They may still be taking
// changes, and hold the only copies of some. They stop once they see the new list, and then hand over their copies.
class Leavers {
 public:
  // One that is silent may only be paused or cut off, so it is waited for unless the operator `gives_up` on it.
  Leavers(const Promise& last, std::vector<Ipv4> controllers, bool gives_up);

  // A controller that started with no data has lost the old list. It learns that from any that still has it.
  void hear_of(Ipv4 stranger);
  // If they are all silent, it learns that from a node's copy of the set.
  void recall(const std::vector<Ipv4>& old_list);
  // This disk may be old. Leavers are not waited for if a peer has since been in a cluster whose list lacked them.
  void hear_from_peer(const Promise& theirs);

  [[nodiscard]] const std::vector<Ipv4>& addresses() const { return addresses_; }
  // Whether each has handed over its copy or been given up.
  [[nodiscard]] bool have_left() const { return std::ranges::none_of(awaited_, &Awaited::is_leaver); }
  [[nodiscard]] const Reports& last_reports() const { return last_reports_; }

  // Those to ask now. Each must get its handle_report().
  [[nodiscard]] std::vector<Ipv4> poll(Instant now);
  void handle_report(Ipv4 from, std::optional<Report> report, Instant now);

  // Call this once their copies are part of this controller's own.
  void forget() {
    addresses_.clear();
    last_reports_.clear();
  }

 private:
  struct Awaited {
    Ipv4 address;
    bool is_leaver = false;  // Otherwise it is a stranger, which is asked once.
    bool has_gone = false;
    Instant ask_at;
  };

  void learn(const std::vector<Ipv4>& old_list, size_t old_size);
  void await(Ipv4 leaver);

  std::vector<Ipv4> controllers_;
  Term listed_in_;
  bool gives_up_;
  bool lacks_list_;
  bool has_recalled_ = false;
  std::set<Ipv4> strangers_;  // All that it has asked.
  std::vector<Ipv4> addresses_;
  std::vector<Awaited> awaited_;
  Reports last_reports_;
};

}  // namespace hover::replication
