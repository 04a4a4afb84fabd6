#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "fleet/messages/claim_changes.hpp"
#include "fleet/messages/messages.hpp"
#include "packet/gate/tcp/socket_view.hpp"

namespace hover {

struct Connection {
  uint64_t hash = 0;
  Flow flow;  // None if only the hash is known, as from an earlier boot.
  // As the client sees them, when its socket was last read.
  uint32_t send_next = 0;
  uint32_t receive_next = 0;
  RoughNumbers told;      // What the balancers have, or are to get.
  uint32_t added_at = 0;  // The low bits of a position in the log.
  bool is_open = false;
  bool is_used = false;  // Or else the line is vacant.
};

// A gate's one list of its connections, and one numbered log of the changes. Balancers and heirs keep their copies from
// that log, and it keeps nothing about them. No packet is judged by the list: Claims decides what is on it.
//
// A connection keeps its line for as long as it is listed, and a later one may then take that line.
class ConnectionTable {
 public:
  using Line = uint32_t;
  static constexpr Line no_line = UINT32_MAX;
  using Index = absl::btree_multimap<uint64_t, Line>;  // By hash.

  struct Logged {
    ClaimKey key;
    RoughNumbers numbers;
    Line line : 30;
    ClaimChange::Kind kind : 2;  // With `none`, only the heirs care.
  };

  // `id` is not zero, and differs from that of every earlier log of this gate.
  explicit ConnectionTable(uint64_t id) : id_(id) {}

  // Returns its line, and whether that is new.
  std::pair<Line, bool> find_or_add(FlowHash hash);
  void set_flow(Line line, const Flow& flow) { lines_[line].flow = flow; }
  // Returns whether its numbers have changed, or it has opened or closed.
  bool take_reading(Line line, const SocketView& socket);
  void remove(Line line);

  // For claims that are no connections, such as those of buckets. They have no line, and are counted.
  void hold(ClaimKey key);
  void release(ClaimKey key);

  [[nodiscard]] std::optional<Line> find(FlowHash hash) const;
  [[nodiscard]] const Connection& operator[](Line line) const { return lines_[line]; }
  [[nodiscard]] size_t lines() const { return lines_.size(); }
  [[nodiscard]] size_t open_count() const { return open_; }

  // Calls `visit(line)` for each that has opened, closed or moved its numbers since `position`, and moves that on.
  // Returns false if the log no longer goes back so far, and any line may have.
  bool follow(uint64_t& position, auto visit) const {
    const bool is_whole = position >= first_;
    for (; is_whole && position < end(); ++position) {
      if (const Logged& change = logged(position); change.line != unlined) visit(Line{change.line});
    }
    position = end();
    return is_whole;
  }

  // A snapshot comes piece by piece, in the order of the hashes. Each piece follows the changes to the earlier ones, so
  // that the reader has each change exactly once.
  [[nodiscard]] ClaimPage page_after(const ClaimCursor& cursor, size_t room = ClaimPage::max_claims);

  // An empty page that follows the cursor, or that begins a snapshot if the log cannot.
  [[nodiscard]] ClaimPage begin_page(const ClaimCursor& cursor) const;
  [[nodiscard]] const Index& index() const { return index_; }
  [[nodiscard]] static ClaimKey key_of(uint64_t hash);
  [[nodiscard]] const Logged& logged(uint64_t position) const { return log_[position - first_]; }
  [[nodiscard]] uint64_t end() const { return first_ + log_.size(); }

 private:
  static constexpr Line unlined = (1U << 30) - 1;

  [[nodiscard]] Index::const_iterator find_in_index(uint64_t hash, bool has_line) const;
  void log(ClaimChange::Kind kind, ClaimKey key, RoughNumbers numbers = {}, Line line = unlined);
  void copy_snapshot(ClaimChangeWriter& writer, ClaimCursor& cursor) const;

  uint64_t id_;
  Index index_;
  std::deque<Connection> lines_;
  std::vector<Line> vacant_;
  std::deque<Logged> log_;
  uint64_t first_ = 0;   // The position of log_.front().
  uint64_t served_ = 0;  // No balancer has been given a change from this position on.
  size_t open_ = 0;
};

// Returns the page for a poll's answer. If more than one is due, it first calls `send(answer)` for as many as the poll
// allows. `page_after(cursor)` makes one.
ClaimPage stream_pages(const Poll& poll, auto page_after, auto send) {
  ClaimPage page = page_after(poll.cursor);
  for (uint8_t sent = 0; page.more && sent < std::min(poll.early_pages, ClaimPage::max_early); ++sent)
    send(PollAnswer{.claims = std::exchange(page, page_after(page.next)), .is_early_page = true});
  return page;
}

}  // namespace hover
