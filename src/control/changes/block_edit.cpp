#include "control/changes/block_edit.hpp"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "control/changes/guards.hpp"
#include "fleet/base/some_of.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/blocks.hpp"

namespace hover {
namespace {

[[noreturn]] void refuse_as_overtaken() {
  throw Refusal(Ruling::overtaken, Error("as_of: a later request has changed the same list; read the date again"));
}

// The first of `sorted` that the prefix contains, or null.
const Prefix* first_within(const Prefix& prefix, std::span<const Prefix> sorted) {
  const auto found = std::ranges::lower_bound(sorted, prefix);
  return found != sorted.end() && prefix.contains(*found) ? &*found : nullptr;
}

void check_spares_fleet(const SignedSet& view, const Change& change) {
  std::vector<Prefix> own;
  own.reserve(change.nodes.size());
  for (const Ipv4 node : change.nodes) own.push_back(Prefix::of(Address::of(node)));
  // Nothing is forwarded from a link-local address, and every list of bogons covers those.
  for (const Address& router : change.bfd_routers) {
    if (!is_link_local(router)) own.push_back(Prefix::of(router));
  }
  for (const Backend& backend : view.set.backends) {
    if (backend.is_member()) own.push_back(Prefix::of(Address::of(backend.address)));
  }
  for (const ServiceEntry& service : view.services ? *view.services : Services()) {
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (address) own.push_back(Prefix::of(address));
    }
  }
  std::ranges::sort(own);
  for (const Prefix& prefix : change.prefixes) {
    if (const Prefix* hit = first_within(prefix, own)) {
      throw Error(
          "prefixes: {} covers {}, which is the address of a router, a node or a service; block narrower prefixes",
          to_string(prefix), to_string(*hit));
    }
  }
}

std::string some_prefixes(std::span<const Prefix> prefixes) {
  std::vector<std::string> names;
  for (const Prefix& prefix : prefixes.first(std::min<size_t>(prefixes.size(), 3))) names.push_back(to_string(prefix));
  return some_of(names, prefixes.size());
}

// One pass over all the bundles. It takes the change's prefixes off its list, and erases the oldest that have ended.
class Sweep {
 public:
  Sweep(const Records& records, const Change& change, PrefixList list, const Date& date, uint64_t unix_s)
      : change_(change), date_(date), unix_s_(unix_s), named_(change.prefixes.begin(), change.prefixes.end()) {
    for (const PrefixList one : {PrefixList::blocked, PrefixList::exempt}) {
      ended_bytes_ = 0;
      const std::vector<Row> rows = bundles_in(records, one);
      for (const Row& row : std::views::reverse(rows)) visit(row, one == list);
    }
    std::ranges::sort(delta.erased);
    std::ranges::sort(delta.rows, {}, &Row::key);
  }

  RecordsDelta delta;
  std::vector<Prefix> taken;
  size_t prefixes_left = 0;
  size_t bundles_left = 0;
  std::string wider;  // Names a prefix that is left, and contains one that was to be removed.

 private:
  void visit(const Row& row, bool is_edited) {
    auto bundle = record_in<BundleRecord>(row);
    const bool is_in_force = bundle.is_in_force(unix_s_);
    if (!is_in_force) ended_bytes_ += row.key.size() + row.cells.size();
    std::vector<Prefix> kept = bundle.prefixes();
    const auto is_taken = [&](const Prefix& prefix) { return is_in_force ? take(prefix) : named_.contains(prefix); };
    const bool shrinks = is_edited && std::erase_if(kept, is_taken) > 0;
    if (shrinks && bundle.until_s.date.clock > change_.as_of) refuse_as_overtaken();
    if (kept.empty() || (!is_in_force && ended_bytes_ > max_ended_bytes)) return delta.erased.push_back(row.key);
    if (is_in_force) {
      prefixes_left += kept.size();
      ++bundles_left;
    }
    const bool ends = !is_in_force && bundle.is_in_force(0);
    if (!shrinks && !ends) return;
    if (shrinks) bundle.set_prefixes(kept, date_);
    if (ends) bundle.has_ended = {true, date_};
    delta.rows.push_back({row.key, tagged::encode(bundle)});
  }

  bool take(const Prefix& prefix) {
    if (named_.contains(prefix)) return taken.push_back(prefix), true;
    if (!wider.empty() || change_.op == Op::block || change_.op == Op::exempt) return false;
    if (const Prefix* within = first_within(prefix, change_.prefixes))
      wider = fmt::format("; {} is still within {}", to_string(*within), to_string(prefix));
    return false;
  }

  const Change& change_;
  Date date_;
  uint64_t unix_s_;
  absl::flat_hash_set<Prefix> named_;
  size_t ended_bytes_ = 0;  // Of the list that is being visited.
};

}  // namespace

Effect edit_prefixes(Records& records, const SignedSet& view, const Change& change, const Date& date, uint64_t unix_s) {
  const bool adds = change.op == Op::block || change.op == Op::exempt;
  const PrefixList list = change.op <= Op::unblock ? PrefixList::blocked : PrefixList::exempt;
  if (!change.only_service.empty())
    throw Refusal(Ruling::forbidden, Error("token: it is limited to one service, and these lists act on all"));
  if (change.op == Op::block) check_spares_fleet(view, change);
  for (const Row& mark : marks_in(records)) {
    if (adds && record_in<MarkRecord>(mark).removed.date.clock > change.as_of) refuse_as_overtaken();
  }

  Sweep sweep(records, change, list, date, unix_s);
  std::vector<Row> rows;
  Effect effect{.stamps_before = view.set.settings.stamps, .stamps_after = view.set.settings.stamps};
  if (adds) {
    // The current second is nearly over, for all we know, so it does not count.
    const uint64_t until_s = change.for_s ? unix_s + 1 + *change.for_s : BundleRecord::for_ever;
    rows = make_bundles(list, change.prefixes, until_s, date);
    if (sweep.prefixes_left + change.added_before + change.prefixes.size() > max_prefixes) {
      throw Error("prefixes: {} are blocked or exempt, and {} is the most; remove some first",
                  sweep.prefixes_left + sweep.taken.size(), max_prefixes);
    }
    if (sweep.bundles_left + rows.size() > max_bundles) {
      throw Error(
          "prefixes: about {} separate requests are in force, which is the most; give their prefixes again as "
          "one list",
          max_bundles);
    }
    if (change.dry_run) effect.count = change.prefixes.size() - std::min(sweep.taken.size(), change.prefixes.size());
    effect.reason = some_prefixes(change.prefixes) + (change.for_s ? fmt::format(" for {} s", *change.for_s) : "");
  } else {
    rows = make_bundles(list, change.prefixes, BundleRecord::lifted, date);
    std::ranges::sort(sweep.taken);
    effect.reason = (sweep.taken.empty() ? "none, since none was listed" : some_prefixes(sweep.taken)) + sweep.wider;
  }
  rows.push_back(mark_key(date.founding).row({.asked = {true, date}, .removed = {!adds, adds ? Date{} : date}}));
  records = records.patched(sweep.delta).value().with(std::move(rows));
  return effect;
}

}  // namespace hover
