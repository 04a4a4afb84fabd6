#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <span>
#include <utility>

#include "fleet/base/times.hpp"
#include "gate/claims/connection_table.hpp"
#include "gate/host.hpp"

namespace hover {

inline constexpr Duration time_to_tell_client = times::time_to_tell_client;

// Makes one file of two that Claims::store() gave. Either may be cut short or damaged.
[[nodiscard]] Bytes join_stored_claims(ByteView earlier, ByteView later);

// Decides what is in a gate's table of connections, and so what it claims.
//
// A connection is listed from its notice until a reading shows that its socket has gone, and a dump of the kernel's
// sockets corrects the list. One that may have ended without its client's knowing stays claimed for an hour, so that
// the client can be told. So do the buckets of the latest handshakes, which a reboot may have cut short.
//
// On a dense backend, taking in the stored claims or a socket dump is seconds of work. So it is done in steps of a few
// milliseconds: call work() for as long as is_busy().
class Claims {
 public:
  using Line = ConnectionTable::Line;

  // `earlier` is what store() gave an earlier process, in this boot or another. `log_id` is as for ConnectionTable.
  Claims(GateTables& tables, uint64_t log_id, ByteView earlier, Instant now);

  // Returns whether it is of a new connection.
  bool take(const Notice& notice);
  // For each notice that goes into the tables' recent answers.
  void note_answered(const Flow& flow);

  // These are for SocketReader. The first returns lines that a notice or a dump has told of since they were read.
  [[nodiscard]] std::vector<Line> take_unread(size_t most);
  [[nodiscard]] bool has_unread() const { return !unread_.empty(); }
  [[nodiscard]] bool has_counted_a_dump() const { return has_counted_a_dump_; }
  [[nodiscard]] bool may_have_socket(Line line) const;
  [[nodiscard]] bool awaits_socket(Line line) const { return counts(entries_[line].state) && !table_[line].is_open; }
  // Returns what ConnectionTable::take_reading() does.
  bool take_reading(Line line, const SocketView& socket, Instant now);
  void take_unreadable(Line line) { table_.take_reading(line, {}); }

  // Call the first before the kernel is asked, since the answer says nothing of the notices that come meanwhile.
  // The last one must have been taken in by then.
  void begin_socket_dump();
  void finish_socket_dump(const SocketDump& socket_dump, Instant now);

  // Whether it counts a socket that was away, and whose time for that is up.
  [[nodiscard]] bool needs_socket_dump(Instant now) const { return now >= recount_at_; }

  [[nodiscard]] bool is_busy() const { return !unloaded_.empty() || listing_ || !missing_.empty(); }
  void work(Instant now);

  // Follows the buckets in which SYNs have been answered, and lets old claims go.
  void tick(uint64_t clock_ms, Instant now);

  // `is_short` says that the asker is of 0.6.1.
  [[nodiscard]] ClaimPage page_after(const ClaimCursor& cursor, size_t room = ClaimPage::max_claims,
                                     bool is_short = false);

  [[nodiscard]] const ConnectionTable& table() const { return table_; }
  // For a hash that is no socket's. These are counted.
  void hold_key(FlowHash hash) { table_.hold(ClaimKey::of(hash)); }
  void release_key(FlowHash hash) { table_.release(ClaimKey::of(hash)); }

  // Whether this backend has or had a connection with this hash.
  [[nodiscard]] bool includes(FlowHash hash) const { return table_.find(hash).has_value(); }
  [[nodiscard]] bool is_open(const Flow& flow) const;
  [[nodiscard]] uint32_t connections() const { return open_; }

  // The hashes, for the next boot. Nothing if the last that it gave will still do.
  [[nodiscard]] std::optional<Bytes> store(Instant now);
  // Those that are new since either last gave any, to go after what store() gave.
  [[nodiscard]] Bytes take_additions() { return std::exchange(additions_, {}); }

 private:
  enum class State : uint8_t {
    open,
    half_closed,  // It counts as open, and its client knows that the server has no more to send.
    closing,      // Its client knows.
    unheard,      // Its client may not know.
    gone,         // The same, and it is in `gone_`.
  };
  struct Entry {
    uint32_t heard_in = 0;  // The socket dump that was the latest to begin when it was last heard of.
    uint32_t ending = 0;    // If it is gone: as in Gone.
    State state = State::closing;
    uint8_t misses = 0;
    bool is_unread = false;
    bool is_unretired = false;  // Its socket went while a dump was under way.
  };
  struct Gone {
    Line line;
    uint32_t ending;  // Numbers it, since the line or its 5-tuple can be used again.
    Instant until;
  };

  [[nodiscard]] static bool counts(State state) { return state == State::open || state == State::half_closed; }
  [[nodiscard]] static State state_after(Notice::Kind kind, State before);
  [[nodiscard]] static State state_of(const SocketEntry& socket);

  // Each of these three handles up to `budget` claims, and takes those from it.
  void load_some(size_t& budget, Instant now);
  void count_some(size_t& budget);
  void retire_some(size_t& budget, Instant now);
  Line count(FlowHash hash, State state);
  void find_missing();
  Line find_or_claim(FlowHash hash);
  void note_unread(Line line);
  void retire(Line line, Instant now);
  void remove(Line line);
  void note_unstored(uint64_t hash, uint16_t seconds);
  void enter(Entry& entry, State state);
  [[nodiscard]] bool is_still_gone(const Gone& gone) const;
  void follow_buckets();

  GateTables& tables_;
  ConnectionTable table_;
  std::deque<Entry> entries_;  // By line.
  std::deque<Line> unread_;
  absl::flat_hash_map<uint64_t, Instant> away_since_;  // Since the first socket dump that found it so.
  std::deque<Gone> gone_;
  size_t most_gone_;
  std::map<uint16_t, std::vector<uint64_t>> unloaded_;  // Stored hashes, by the seconds for which to claim them.
  std::optional<SocketDump> listing_;                   // The socket dump that is being taken in,
  size_t counted_ = 0;                                  // and how far that has got.
  std::vector<Line> missing_;                           // Those that it has shown to be gone.
  std::vector<uint64_t> buckets_ = std::vector<uint64_t>(AnsweredBuckets::words);  // The bits that are claimed.
  uint32_t socket_dump_ = 0;
  uint32_t endings_ = 0;
  uint32_t open_ = 0;
  uint32_t most_open_ = 0;
  Bytes additions_;
  bool has_stored_ = false;  // Until then the file may be of another format, or cut short.
  bool is_in_dump_ = false;
  bool has_counted_a_dump_ = false;
  bool unstored_ = false;
  bool stored_times_are_old_ = false;
  Instant stored_at_;
  Instant recount_at_ = Instant::max();
};

}  // namespace hover
