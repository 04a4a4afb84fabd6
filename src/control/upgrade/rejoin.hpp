// When a controller may start its etcd member, and in which cluster. A member that may have forgotten what it
// acknowledged must not vote: with a lagging member it would make a quorum that loses writes. It rejoins a quorum of
// the others if there is one. If not, a new cluster is founded on a copy of the best disk, and nothing else of the old
// one is used again. journal/refounding.md has the reasoning.
#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "fleet/base/time.hpp"
#include "packet/address.hpp"

namespace hover {

enum class Disk : uint8_t {
  empty,     // Or a learner's, which has promised nothing.
  unproven,  // It has data, but could be an old copy.
  proven,    // It is the very folder that the member last ran on.
};
constexpr Disk last_of(Disk /*tag*/) { return Disk::proven; }

// The end of a Raft log. Raft elects no member whose log ends before a voter's, in this order.
struct LogEnd {
  uint64_t term = 0;
  uint64_t index = 0;

  friend auto operator<=>(const LogEnd&, const LogEnd&) = default;
};

// Names one cluster of etcd. The default names one that a release before 0.5.0 founded.
struct Founding {
  uint64_t generation = 0;  // Above that of every cluster that its founder could see.
  uint64_t token = 0;       // Random. etcd derives the cluster's id and its members' ids from it.
  uint64_t line = 0;        // The token of the cluster in which its data began.

  friend auto operator<=>(const Founding&, const Founding&) = default;
};

// How far a copy of the store's chain goes. Within a line, the greatest of a majority's has all that was acknowledged.
struct ChainPosition {
  Founding cluster;       // Where it was written.
  uint64_t sequence = 0;  // Of its last record, or 0 if there is none.
  LogEnd log;

  friend auto operator<=>(const ChainPosition&, const ChainPosition&) = default;
};

// The terms on which a cluster's first members start it.
struct TermRecord {
  Founding cluster;
  ChainPosition origin;  // Of the chain that it begins with.
  bool lossy = false;    // Too few disks were whole for that chain to be sure to have every change.
};

// What a controller tells the others of its member of etcd.
struct MemberReport {
  Ipv4 address;
  Disk disk = Disk::empty;
  LogEnd log;
  bool voting = false;    // Its etcd runs, and not as a learner.
  bool founding = false;  // It is one of a cluster's first members, and has not seen a quorum yet.
  bool failing = false;   // Its etcd keeps exiting.
  bool bootstrap = false;
};

struct DiskReport {
  MemberReport member;
  ChainPosition position;         // Of the best chain that it has, in etcd's files or saved from them.
  bool intact = false;            // That chain shows no damage.
  bool in_quorum = false;         // Its member has just answered a linearizable read.
  TermRecord term_record;         // Its member's. Only the cluster is known unless `member.founding`.
  std::vector<Ipv4> controllers;  // Its fleet.toml's, sorted.
};

// The reports of the controllers that answer, beginning with this one's.
using Reports = std::vector<DiskReport>;

// What a quorum of the other members says of this one's address.
enum class EtcdSeat : uint8_t {
  none,    // It is not a voter, or the vote is another member's.
  unused,  // It is one of the first members, and has never taken part.
  mine,
};

enum class Start : uint8_t {
  wait,
  resume,  // On the disk as it is.
  found,   // A new cluster, by draw_term_record().
  follow,  // As one of the first members of a cluster that another has founded.
  rejoin,  // As a learner with a new identity and no data.
};

// How long members that should be able to make a quorum are left to try.
inline constexpr Duration quorum_patience = 6s;

[[nodiscard]] constexpr size_t majority_of(size_t controllers) { return controllers / 2 + 1; }

// Beside a quorum of the others, in `cluster`. This member has had `waited` to take up an unused seat.
[[nodiscard]] Start choose_start(const DiskReport& self, const Founding& cluster, EtcdSeat seat, Duration waited);

// With no quorum in sight. may_found() has been true for `waited`.
// `found` and `follow` hold only if this controller's etcd was stopped before any of the reports was made.
[[nodiscard]] Start choose_start(const Reports& reports, Duration waited);

// Whether the reports cover all that can be saved.
[[nodiscard]] bool may_found(const Reports& reports);

// Whether the controllers that the list has dropped could still have a quorum of their own.
[[nodiscard]] bool leavers_may_serve(const Reports& reports);
// For a founding without them, which may still begin with the data of one.
[[nodiscard]] Reports with_leavers_as_disks(Reports reports);

[[nodiscard]] const DiskReport& best_disk(const Reports& reports);
[[nodiscard]] TermRecord draw_term_record(const Reports& reports, uint64_t token);
// The latest founding, if it is under way and begins with the best disk's chain.
[[nodiscard]] std::optional<TermRecord> open_term_record(const Reports& reports);

}  // namespace hover
