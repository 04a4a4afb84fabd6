#include "fleet/records/assembly.hpp"

namespace hover {
namespace {

SharedPage held_at(const Records& records, const KeyPrefix& place, const Digest& digest) {
  const SharedPage& page = page_at(records.root(), place);
  return page && page->digest == digest && page->kind != Page::Kind::missing ? page : nullptr;
}

struct Assembler {
  const Scope& scope;
  const Records& own;
  const Records& earlier;
  const LoosePages& loose;
  std::vector<PageGap> gaps;

  SharedPage fill(const KeyPrefix& place, const Digest& digest) {
    SharedPage page = held_at(earlier, place, digest);
    if (!page) page = held_at(own, place, digest);
    if (page && page->is_whole) return page;
    if (!scope.overlaps(place)) return missing_page(digest);
    if (!page) page = loose.read(digest);
    if (!page || page->prefix.digits < place.digits || !page->prefix.overlaps(place)) {
      gaps.push_back({place, Records(page_at(own.root(), place)).latest()});
      return missing_page(digest);
    }
    if (page->is_whole) return page;
    Children children = page->children;
    for (size_t digit = 0; digit < children.size(); ++digit) {
      if (children[digit]) children[digit] = fill(page->prefix.then(digit), children[digit]->digest);
    }
    return with_children(*page, children);
  }
};

// Goes no further down than `is_wanted(place, page)`.
void add_pages(std::vector<Bytes>& out, const SharedPage& page, const KeyPrefix& place, size_t most,
               const auto& is_wanted) {
  if (!page || page->kind == Page::Kind::missing || out.size() >= most || !is_wanted(place, *page)) return;
  out.push_back(page->bytes);
  for (size_t digit = 0; digit < page->children.size(); ++digit) {
    if (page->children[digit]) add_pages(out, page->children[digit], page->prefix.then(digit), most, is_wanted);
  }
}

}  // namespace

SharedPage LoosePages::read(const Digest& wanted) const {
  const auto found = pages_.find(wanted);
  return found != pages_.end() ? read_page(found->second) : nullptr;
}

Assembly assemble(const Digest& root, const Scope& scope, const Records& own, const Records& earlier,
                  const LoosePages& loose) {
  if (root == Digest{}) return {};
  Assembler assembler{scope, own, earlier, loose};
  Records records(assembler.fill({}, root));
  return {std::move(records), std::move(assembler.gaps)};
}

void add_new_pages(std::vector<Bytes>& out, const Records& records, const Records& base, size_t most) {
  add_pages(out, records.root(), {}, most, [&](const KeyPrefix& place, const Page& page) {
    const SharedPage held = held_at(base, place, page.digest);
    return !held || !held->is_whole;
  });
}

// The asker's page differs. If it is not the older, its dates say nothing of what else it lacks.
void add_pages_for(std::vector<Bytes>& out, const Records& records, const PageGap& gap, const Scope& scope,
                   size_t most) {
  const SharedPage& top = page_at(records.root(), gap.place);
  const Date since = top && top->latest > gap.since ? gap.since : Date{};
  add_pages(out, top, gap.place, most, [&](const KeyPrefix& place, const Page& page) {
    return (!since || page.latest > since) && scope.overlaps(place);
  });
}

}  // namespace hover
