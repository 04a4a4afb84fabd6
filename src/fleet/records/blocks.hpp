// The prefixes that are blocked, and those that are exempt from the limit on SYNs (journal/blocking.md).
//
// A record is a bundle: up to a page of the prefixes that one request listed. It only ever shrinks, as later
// requests name its prefixes. A removal is a bundle that has ended at once. Those that have ended are kept while there
// is room, so that they overrule any earlier request that a lost history brings back.
//
// An erased bundle leaves no tombstone. Instead each founding of the store has a mark, which dates its last such
// request. Records whose mark is as late as a bundle, and that lack the bundle, have erased it.
#pragma once

#include "fleet/base/prefix.hpp"
#include "fleet/records/lineage.hpp"

namespace hover {

enum class PrefixList : char { blocked = 'b', exempt = 'x' };

// Both lists together. Such records take 21 MB at most.
inline constexpr size_t max_prefixes = 1'000'000;
inline constexpr size_t max_bundles = 50'000;
// For each list's bundles that have ended. That is about 10,000 requests, or 180,000 IPv4 addresses.
inline constexpr size_t max_ended_bytes = size_t{1} << 20;

struct BundleRecord {
  static constexpr uint64_t lifted = 0;
  static constexpr uint64_t for_ever = UINT64_MAX;

  Dated<uint64_t> until_s;  // Since 1970, by the controllers' clocks. It keeps the date of the request.
  Dated<Bytes> packed;
  Dated<bool> has_ended;  // A later request found it expired, so no clock that is behind brings it back.

  [[nodiscard]] bool is_in_force(uint64_t unix_s) const { return until_s.value > unix_s && !has_ended.value; }
  [[nodiscard]] std::vector<Prefix> prefixes() const;  // In order.
  void set_prefixes(std::span<const Prefix> sorted, const Date& date);

  static void fields(auto& self, auto& field) {
    field(1, self.until_s);
    field(2, self.packed);
    field(3, self.has_ended);
  }
};

struct MarkRecord {
  Dated<bool> asked;    // The last request about either list.
  Dated<bool> removed;  // The last of those that took prefixes off.

  static void fields(auto& self, auto& field) {
    field(1, self.asked);
    field(2, self.removed);
  }
};

[[nodiscard]] RecordKey<MarkRecord> mark_key(uint64_t founding);
[[nodiscard]] std::vector<Row> marks_in(const Records& records);
// The oldest first.
[[nodiscard]] std::vector<Row> bundles_in(const Records& records, PrefixList list);
[[nodiscard]] std::vector<Row> make_bundles(PrefixList list, std::span<const Prefix> sorted, uint64_t until_s,
                                            const Date& date);

// Changes whenever either list may have.
[[nodiscard]] Digest lists_digest(const Records& records);

// Whether this row, which `records` lack, is a bundle that they have erased.
[[nodiscard]] bool has_erased_bundle(const Records& records, const Row& row);
// Takes out of the join of two histories every prefix that either has taken off, or named again later.
// The requests of the `later` foundings come after all others.
[[nodiscard]] Records without_lifted(const Records& joined, const Records& ours, const Records& theirs,
                                     const Date& date, Foundings later);

}  // namespace hover
