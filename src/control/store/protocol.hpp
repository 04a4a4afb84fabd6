// What controllers keep on their disks, and say to each other and to etcd. journal/disposable-etcd.md has the
// reasoning.
#pragma once

#include <compare>

#include "control/store/contents.hpp"
#include "fleet/base/tagged.hpp"

namespace hover::replication {

// Names one cluster of etcd. Every recovery founds a new one, with a greater term.
struct Term {
  uint64_t generation = 0;
  uint64_t token = 0;  // Random.

  friend auto operator<=>(const Term&, const Term&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.generation);
    field.fixed(2, self.token);
  }
};

// A cluster's members, which never change.
struct TermRecord {
  Term term;
  std::vector<Ipv4> members;
  // Only these runs of the controllers may enter it. So one that has lost its disk cannot return to a term that it
  // left.
  std::vector<uint64_t> runs;
  uint32_t controllers = 0;   // How many the fleet had, members or not.
  std::vector<Ipv4> listed;   // Their addresses. Each member fills in this and the next for itself.
  std::vector<Ipv4> leavers;  // Dropped controllers whose copies are to be part of the origin.

  static void fields(auto& self, auto& field) {
    field(1, self.term);
    field(2, self.members);
    field.fixed(3, self.runs);
    field(4, self.controllers);
    field(5, self.listed);
    field(6, self.leavers);
  }
};

// Names one record. Each term has its own chain of them, which starts at sequence 1.
struct Position {
  Term term;
  uint64_t sequence = 0;
  uint64_t id = 0;  // Random, so that a faulty etcd cannot pass off two records as one.
  // Terms share a line for as long as no recovery can have missed a change. It is 0 while the store has no data.
  uint64_t line = 0;

  friend auto operator<=>(const Position&, const Position&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.term);
    field(2, self.sequence);
    field.fixed(3, self.id);
    field.fixed(4, self.line);
  }

  [[nodiscard]] bool has_data() const { return line != 0; }
  [[nodiscard]] uint64_t sequence_in(const Term& which) const { return term == which ? sequence : 0; }
  // Whether a copy that ends at `other` has nothing to add to one that ends here.
  [[nodiscard]] bool covers(const Position& other) const {
    return !other.has_data() || other == *this || other.sequence < sequence_in(other.term);
  }
};

// A term's first record is its origin, which holds everything. Each later one holds an edit.
struct Record {
  Position at;
  uint64_t follows = 0;      // An edit's: the id of the record before it.
  std::vector<Ipv4> joined;  // An origin's: the controllers whose copies it was made from.
  Bytes body;

  static void fields(auto& self, auto& field) {
    field(1, self.at);
    field.fixed(2, self.follows);
    field(3, self.joined);
    field(4, self.body);
  }

  [[nodiscard]] bool is_origin() const { return at.sequence == 1; }
};

// One controller's data. An edit is only ever written on top of a committed record, so at most one is in doubt.
struct Copy {
  Position committed;
  CopyParts parts;
  std::optional<Record> pending;

  static void fields(auto& self, auto& field) {
    field(1, self.committed);
    field(2, self.parts);
    field(3, self.pending);
  }

  [[nodiscard]] const Position& held() const { return pending ? pending->at : committed; }
};

// What a controller has synced to its disk, and so may tell the others.
struct Promise {
  TermRecord term_record;  // It takes no more records of any earlier term.
  Position held;
  bool sure = false;  // It has forgotten nothing that it ever told them.

  static void fields(auto& self, auto& field) {
    field(1, self.term_record);
    field(2, self.held);
    field(3, self.sure);
  }
};

// Asks for a Report. It is only a hint to catch up first: a controller believes answers, and never questions.
struct Question {
  Term term;
  Position held;
  bool wants_copy = false;

  friend bool operator==(const Question&, const Question&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.term);
    field(2, self.held);
    field(3, self.wants_copy);
  }
};

struct Report {
  Ipv4 address;
  uint64_t run = 0;  // Random, and new at each start.
  Promise promise;
  std::vector<Ipv4> controllers;  // Its fleet.toml's, sorted.
  bool bootstrap = false;
  uint32_t serving = 0;  // If it is in a quorum: how many controllers it knows to be, itself included.
  uint64_t unix_ms = 0;
  // If it was wanted: in this term unless the asker's covers it, or from a controller that has been dropped.
  std::optional<Copy> copy;
  uint64_t size = 0;                  // Of its copy, roughly and in bytes.
  uint64_t steady_ms = 0;             // Since its boot.
  std::vector<uint64_t> reckoned_ms;  // The most that it takes that to be for each of its controllers, or zero.
  uint32_t etcd_minor = 0;  // Of the etcd that it has installed, such as 4 for 3.4.23. Zero if that is unknown.

  static void fields(auto& self, auto& field) {
    field(1, self.address);
    field.fixed(2, self.run);
    field(3, self.promise);
    field(4, self.controllers);
    field(5, self.bootstrap);
    field(6, self.serving);
    field(7, self.unix_ms);
    field(8, self.copy);
    field(9, self.size);
    field(10, self.steady_ms);
    field.fixed(11, self.reckoned_ms);
    field(12, self.etcd_minor);
  }
};

// One linearizable step in etcd: append `record`, if there is one and the term has no record beyond `after`. The reply
// is all its records beyond `after`, or nothing if the outcome is unknown.
struct SequencerCall {
  Term term;
  uint64_t after = 0;
  Bytes record;
  uint64_t forget_before = 0;  // If the record is appended, those before this sequence are deleted.
  size_t awaited_bytes = 0;    // The reply may be an origin of this size.
};
using SequencerReply = std::optional<std::vector<Bytes>>;

[[nodiscard]] constexpr size_t majority_of(size_t controllers) { return controllers / 2 + 1; }

}  // namespace hover::replication
