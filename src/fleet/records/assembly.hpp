// Takes a tree apart into pages, and puts one together from pages and from the trees that a node already has.
#pragma once

#include <map>

#include "fleet/records/copy.hpp"

namespace hover {

// A part of a tree that a node lacks.
struct PageGap {
  KeyPrefix place;
  Date
      since;  // The latest date in its own copy of that part. Pages with no later one are probably the same as its own.

  friend bool operator==(const PageGap&, const PageGap&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.place);
    field(2, self.since);
  }
};

// Pages whose place is not yet known. Only one that a signed digest leads to is ever parsed.
class LoosePages {
 public:
  void add(const Bytes& page) { pages_.try_emplace(digest(page), page); }
  [[nodiscard]] SharedPage read(const Digest& wanted) const;
  [[nodiscard]] size_t size() const { return pages_.size(); }

 private:
  std::map<Digest, Bytes> pages_;
};

struct Assembly {
  Records records;
  std::vector<PageGap> gaps;  // Those within the scope, in order.
};

// The tree with this root, as far as it can be made from a node's `own` records, an `earlier` attempt and loose pages.
[[nodiscard]] Assembly assemble(const Digest& root, const Scope& scope, const Records& own, const Records& earlier,
                                const LoosePages& loose);

// Each of these adds pages to `out`, parents first, until it has `most`.

// The pages that `base` does not have.
void add_new_pages(std::vector<Bytes>& out, const Records& records, const Records& base, size_t most = SIZE_MAX);
// The page at the gap, and those below it that the asker is likely to lack too.
void add_pages_for(std::vector<Bytes>& out, const Records& records, const PageGap& gap, const Scope& scope,
                   size_t most);

}  // namespace hover
