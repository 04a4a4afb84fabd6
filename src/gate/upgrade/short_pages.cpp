#include "gate/upgrade/short_pages.hpp"

namespace hover::upgrade {
namespace {

Claim short_claim(ClaimKey key) {
  return key.is_whole_bucket() ? Claim{key.hash().high()} : Claim::exact(key.hash().high());
}

Claim short_claim(ConnectionTable::Index::const_iterator entry) {
  return short_claim(ConnectionTable::key_of(entry->first));
}

// A bucket's first two hashes make the same claim as its next two.
ConnectionTable::Index::const_iterator first_from(const ConnectionTable::Index& index, Claim claim) {
  const Claim least = claim.bits - claim.whole_bucket().bits <= 2 ? claim.whole_bucket() : claim;
  auto next = index.lower_bound(uint64_t{least.bits} << 32);
  while (next != index.end() && short_claim(next).bits < claim.bits) ++next;
  return next;
}

void copy_snapshot(const ConnectionTable::Index& index, ClaimPage& page, size_t room) {
  auto next = first_from(index, {static_cast<uint32_t>(page.next.told_below)});
  for (; next != index.end(); ++next) {
    if (!page.held.empty() && page.held.back() == short_claim(next)) continue;
    if (page.held.size() == room) break;
    page.held.push_back(short_claim(next));
  }
  page.next.told_below = next == index.end() ? ClaimCursor::complete : short_claim(next).bits;
}

void copy_changes(const ConnectionTable& table, ClaimPage& page, size_t room) {
  for (; page.next.position < table.end() && page.held.size() + page.released.size() < room; ++page.next.position) {
    const ConnectionTable::Logged& change = table.logged(page.next.position);
    if (change.kind != ClaimChange::Kind::add && change.kind != ClaimChange::Kind::remove) continue;
    const Claim claim = short_claim(change.key);
    const auto found = first_from(table.index(), claim);
    (found != table.index().end() && short_claim(found) == claim ? page.held : page.released).push_back(claim);
  }
}

}  // namespace

// Its first cursor asks for an outline and for packed claims, but it takes a plain snapshot as well.
ClaimPage short_page_after(const ConnectionTable& table, const ClaimCursor& cursor, size_t room) {
  ClaimPage page = table.begin_page(cursor);
  page.kind == PageKind::delta ? copy_changes(table, page, room) : copy_snapshot(table.index(), page, room);
  page.more = !page.next.is_complete() || page.next.position < table.end();
  return page;
}

}  // namespace hover::upgrade
