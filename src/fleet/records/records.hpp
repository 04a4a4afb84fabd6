// All that the controllers have been asked for, as rows in a Merkle tree. fleet/records/schema.hpp has their types.
#pragma once

#include <functional>

#include "fleet/records/page.hpp"

namespace hover {

// What turns one Records into another. Both lists are in the order of their keys.
struct RecordsDelta {
  std::vector<Row> rows;
  std::vector<std::string> erased;

  static void fields(auto& self, auto& field) {
    field(1, self.rows);
    field(2, self.erased);
  }
};

// An immutable value, which costs a pointer to copy. Making or comparing versions costs in proportion to the rows that
// differ. A gate's has only some documents: it can be read, compared and joined into another, but not changed.
class Records {
 public:
  Records() = default;
  explicit Records(SharedPage root) : root_(std::move(root)) {}

  [[nodiscard]] const SharedPage& root() const { return root_; }
  [[nodiscard]] Digest digest() const { return root_ ? root_->digest : Digest{}; }
  [[nodiscard]] bool is_whole() const { return !root_ || root_->is_whole; }
  [[nodiscard]] size_t size() const { return root_ ? root_->size : 0; }  // In bytes.
  [[nodiscard]] Date latest() const { return root_ ? root_->latest : Date{}; }

  [[nodiscard]] std::optional<Row> find(std::string_view key) const;
  // Those whose keys start so, in order.
  [[nodiscard]] std::vector<Row> rows(std::string_view prefix = {}) const;

  // Joins these rows in. This is how a request is made: its rows have just the fields that it names, with a new date.
  [[nodiscard]] Records with(std::vector<Row> rows) const;
  // Replaces and erases rows, whatever their dates. Nothing if the delta is malformed.
  [[nodiscard]] std::optional<Records> patched(const RecordsDelta& delta) const;

  friend bool operator==(const Records& left, const Records& right) { return left.digest() == right.digest(); }

 private:
  SharedPage root_;
};

// Visits, in order, each key whose rows differ. A side that has no such row gets null. Keys in pages that either side
// is missing are skipped.
using RowsVisitor = std::function<void(const Row* left, const Row* right)>;
void for_each_difference(const Records& left, const Records& right, const RowsVisitor& visit);

[[nodiscard]] RecordsDelta delta_between(const Records& before, const Records& after);

// Every field as it was last asked to be. It is commutative, associative and idempotent. `ours` must be whole.
[[nodiscard]] Records join(const Records& ours, const Records& theirs);

}  // namespace hover
