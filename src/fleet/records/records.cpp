#include "fleet/records/records.hpp"

#include <cassert>

namespace hover {
namespace {

bool is(const SharedPage& page, Page::Kind kind) { return page && page->kind == kind; }

void collect_rows(const SharedPage& page, std::vector<Row>& rows) {
  if (!page) return;
  if (page->kind == Page::Kind::leaf) std::ranges::move(rows_of(*page), std::back_inserter(rows));
  for (const SharedPage& child : page->children) collect_rows(child, rows);
}

std::vector<Row> rows_under(const SharedPage& page) {
  std::vector<Row> rows;
  collect_rows(page, rows);
  return rows;
}

// A branch's rows, divided by the digit that follows `prefix`. That is the branch's own prefix, or a part of it.
Children divided_after(const KeyPrefix& prefix, const SharedPage& branch) {
  if (prefix.digits == branch->prefix.digits) return branch->children;
  Children children;
  children[digit_of(branch->prefix.bytes, prefix.digits)] = branch;
  return children;
}

// `edits` are in order. Each replaces the row with its key, and one without cells erases it.
SharedPage edited(const SharedPage& page, std::span<const Row> edits) {
  if (edits.empty()) return page;
  assert(!is(page, Page::Kind::missing));
  if (!is(page, Page::Kind::branch)) {
    std::vector<Row> rows;
    std::ranges::set_union(edits, rows_under(page), std::back_inserter(rows), {}, &Row::key, &Row::key);
    std::erase_if(rows, [](const Row& row) { return row.cells.empty(); });
    return page_of(rows);
  }
  const KeyPrefix prefix =
      page->prefix.shared_with(KeyPrefix::exactly(edits.front().key)).shared_with(KeyPrefix::exactly(edits.back().key));
  const auto next_digit = [&](const Row& row) { return digit_of(row.key, prefix.digits); };
  Children children = divided_after(prefix, page);
  for (size_t digit = 0; digit < children.size(); ++digit) {
    children[digit] = edited(children[digit], std::ranges::equal_range(edits, digit, {}, next_digit));
  }
  return page_over(prefix, children);
}

bool is_missing(const SharedPage& page, const Row& row) {
  return page && !page->is_whole && is(page_at(page, KeyPrefix::exactly(row.key)), Page::Kind::missing);
}

void compare_rows(const SharedPage& left, const SharedPage& right, const RowsVisitor& visit) {
  const std::vector<Row> lefts = rows_under(left);
  const std::vector<Row> rights = rows_under(right);
  auto one = lefts.begin();
  auto other = rights.begin();
  while (one != lefts.end() || other != rights.end()) {
    if (other == rights.end() || (one != lefts.end() && one->key < other->key)) {
      if (!is_missing(right, *one)) visit(&*one, nullptr);
      ++one;
    } else if (one == lefts.end() || other->key < one->key) {
      if (!is_missing(left, *other)) visit(nullptr, &*other);
      ++other;
    } else {
      if (*one != *other) visit(&*one, &*other);
      ++one;
      ++other;
    }
  }
}

void compare(const SharedPage& left, const SharedPage& right, const RowsVisitor& visit) {
  if (is(left, Page::Kind::missing) || is(right, Page::Kind::missing)) return;
  if (left && right && left->digest == right->digest) return;
  if (!is(left, Page::Kind::branch) || !is(right, Page::Kind::branch)) return compare_rows(left, right, visit);
  const KeyPrefix prefix = left->prefix.shared_with(right->prefix);
  const Children lefts = divided_after(prefix, left);
  const Children rights = divided_after(prefix, right);
  for (size_t digit = 0; digit < lefts.size(); ++digit) compare(lefts[digit], rights[digit], visit);
}

}  // namespace

std::optional<Row> Records::find(std::string_view key) const {
  for (Row& row : rows_under(page_at(root_, KeyPrefix::exactly(key)))) {
    if (row.key == key) return std::move(row);
  }
  return std::nullopt;
}

std::vector<Row> Records::rows(std::string_view prefix) const {
  std::vector<Row> found = rows_under(page_at(root_, KeyPrefix::starting(prefix)));
  std::erase_if(found, [&](const Row& row) { return !row.key.starts_with(prefix); });
  return found;
}

Records Records::with(std::vector<Row> rows) const {
  std::ranges::sort(rows, {}, &Row::key);
  std::vector<Row> edits;
  for (const Row& row : rows) {
    if (row.cells.empty()) continue;
    assert(latest_date(row));
    if (edits.empty() || edits.back().key != row.key) edits.push_back(find(row.key).value_or(row));
    edits.back() = join(edits.back(), row);
  }
  return Records(edited(root_, edits));
}

std::optional<Records> Records::patched(const RecordsDelta& delta) const {
  if (!std::ranges::all_of(delta.rows, [](const Row& row) { return latest_date(row).has_value(); }))
    return std::nullopt;
  std::vector<Row> edits = delta.rows;
  for (const std::string& key : delta.erased) {
    if (find(key)) edits.push_back({key});
  }
  std::ranges::sort(edits, {}, &Row::key);
  if (std::ranges::adjacent_find(edits, {}, &Row::key) != edits.end()) return std::nullopt;
  return Records(edited(root_, edits));
}

void for_each_difference(const Records& left, const Records& right, const RowsVisitor& visit) {
  compare(left.root(), right.root(), visit);
}

RecordsDelta delta_between(const Records& before, const Records& after) {
  RecordsDelta delta;
  for_each_difference(before, after, [&](const Row* old, const Row* now) {
    now != nullptr ? delta.rows.push_back(*now) : delta.erased.push_back(old->key);
  });
  return delta;
}

Records join(const Records& ours, const Records& theirs) { return ours.with(delta_between(ours, theirs).rows); }

}  // namespace hover
