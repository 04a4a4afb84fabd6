#pragma once

#include <deque>
#include <utility>

#include "fleet/records/copy.hpp"

namespace hover {

// All that a balancer needs to place packets, which leaves out the blocks.
[[nodiscard]] Scope scope_of_services();

// The signed copies that a node holds: the newest, which it acts on, and each other that the newest does not supersede.
// Those have changes that the store has lost, so the node keeps them until the store has taken them back.
class Shelf {
 public:
  // A node that acts on every service cannot take a part of a copy as its newest.
  explicit Shelf(bool needs_whole) : needs_whole_(needs_whole) {}

  // From now on, a part that lacks only the blocks may be foremost().
  void let_blocks_lag() { lets_blocks_lag_ = true; }

  void add(SharedCopy copy);
  // No controller would take a copy that none of these keys has signed. So such a copy is not kept for offering.
  void set_keys(std::span<const VerifyingKey> keys);

  [[nodiscard]] const SharedCopy& newest() const { return newest_; }  // Null until there is one.
  // The latest that it has of every service: the newest, or else a kept part that is ahead of it.
  [[nodiscard]] const SharedCopy& foremost() const;
  [[nodiscard]] bool would_be_foremost(const Version& version) const;
  [[nodiscard]] Version version() const { return newest_ ? newest_->version : Version{}; }
  [[nodiscard]] Records records() const { return newest_ ? newest_->records : Records(); }
  [[nodiscard]] const std::vector<SharedCopy>& kept() const { return kept_; }
  [[nodiscard]] std::vector<SharedCopy> copies() const;  // The newest first.

  // Whether it holds this part of this version, or has lately found no use for it.
  [[nodiscard]] bool has_seen(const Version& version, const Scope& scope) const;
  // Whether it keeps so many that further offers must wait with the nodes that make them.
  [[nodiscard]] bool is_full() const;

  // The kept copies, and those that it has lately refused as too old, so that the controllers can report them too.
  [[nodiscard]] std::vector<SharedCopy> offers() const;
  void forget_refused() { refused_.clear(); }
  // A line for the log about each copy that was refused.
  [[nodiscard]] std::vector<std::string> take_news() { return std::exchange(news_, {}); }

 private:
  void keep_if_needed(SharedCopy copy);
  void give_up(const SignedCopy& retired);
  [[nodiscard]] bool refuse_if_too_old(const SharedCopy& copy);

  bool needs_whole_;
  bool lets_blocks_lag_ = false;
  SharedCopy newest_;
  bool is_key_retired_ = false;  // That of the newest.
  std::vector<SharedCopy> kept_;
  std::vector<SharedCopy> refused_;
  std::deque<std::pair<Version, Scope>> dropped_;
  std::vector<std::string> news_;
};

}  // namespace hover
