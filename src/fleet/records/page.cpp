#include "fleet/records/page.hpp"

namespace hover {
namespace {

// A leaf has only rows, so the bytes of neighbouring leaves add up to those of their union.
struct PageBody {
  std::vector<Row> rows;
  KeyPrefix prefix;
  std::vector<Digest> children;  // Zero for none.

  static void fields(auto& self, auto& field) {
    field(1, self.rows);
    field(2, self.prefix);
    field(3, self.children, Children().size());
  }
};

size_t shared_digits(const KeyPrefix& left, const KeyPrefix& right) {
  const size_t most = std::min(left.digits, right.digits);
  const size_t same_bytes = std::ranges::mismatch(left.bytes, right.bytes).in1 - left.bytes.begin();
  size_t digits = std::min(most, same_bytes * KeyPrefix::digits_per_byte);
  while (digits < most && digit_of(left.bytes, digits) == digit_of(right.bytes, digits)) ++digits;
  return digits;
}

size_t shift_of(size_t place) { return 6 - 2 * (place % KeyPrefix::digits_per_byte); }

KeyPrefix prefix_of(std::span<const Row> rows) {
  return KeyPrefix::exactly(rows.front().key).shared_with(KeyPrefix::exactly(rows.back().key));
}

// Nothing if the rows do not belong in one leaf.
std::optional<Bytes> leaf_bytes(std::span<const Row> rows) {
  if (document_of(rows.front().key) != document_of(rows.back().key)) return std::nullopt;
  Bytes bytes;
  tagged::Writer write(bytes);
  for (const Row& row : rows) {
    write(1, row);
    if (bytes.size() > Page::max_size && rows.size() > 1) return std::nullopt;
  }
  bytes.shrink_to_fit();
  return bytes;
}

SharedPage make_leaf(std::span<const Row> rows, Bytes bytes) {
  Page leaf{Page::Kind::leaf, true, digest(bytes), std::move(bytes), prefix_of(rows)};
  leaf.size = leaf.bytes.size();
  for (const Row& row : rows) {
    const std::optional<Date> date = latest_date(row);
    if (!date) return nullptr;
    leaf.latest = std::max(leaf.latest, *date);
  }
  return std::make_shared<Page>(std::move(leaf));
}

SharedPage make_branch(const KeyPrefix& prefix, const Children& children) {
  PageBody body{.prefix = prefix};
  for (const SharedPage& child : children) body.children.push_back(child ? child->digest : Digest{});
  const Bytes bytes = tagged::encode(body);
  return with_children({.digest = digest(bytes), .bytes = bytes, .prefix = prefix}, children);
}

}  // namespace

size_t digit_of(std::string_view key, size_t place) {
  const size_t at = place / KeyPrefix::digits_per_byte;
  return at < key.size() ? static_cast<uint8_t>(key[at]) >> shift_of(place) & 3U : 0;
}

KeyPrefix KeyPrefix::starting(std::string_view bytes) {
  return {std::string(bytes), static_cast<uint16_t>(bytes.size() * digits_per_byte)};
}

KeyPrefix KeyPrefix::then(size_t digit) const {
  KeyPrefix longer{bytes, static_cast<uint16_t>(digits + 1)};
  longer.bytes.resize(digits / digits_per_byte + 1);
  const size_t earlier = static_cast<uint8_t>(longer.bytes.back()) >> shift_of(digits) & ~3U;
  longer.bytes.back() = static_cast<char>((earlier | digit) << shift_of(digits));
  return longer;
}

KeyPrefix KeyPrefix::shared_with(const KeyPrefix& other) const {
  const size_t count = shared_digits(*this, other);
  if (count == digits) return *this;
  if (count == 0) return {};
  return KeyPrefix{bytes, static_cast<uint16_t>(count - 1)}.then(digit_of(bytes, count - 1));
}

bool KeyPrefix::overlaps(const KeyPrefix& other) const {
  return shared_digits(*this, other) == std::min(digits, other.digits);
}

SharedPage page_of(std::span<const Row> rows) {
  if (rows.empty()) return nullptr;
  if (std::optional<Bytes> bytes = leaf_bytes(rows)) return make_leaf(rows, std::move(*bytes));
  const KeyPrefix prefix = prefix_of(rows);
  const auto next_digit = [&](const Row& row) { return digit_of(row.key, prefix.digits); };
  Children children;
  for (size_t digit = 0; digit < children.size(); ++digit) {
    children[digit] = page_of(std::ranges::equal_range(rows, digit, {}, next_digit));
  }
  return make_branch(prefix, children);
}

SharedPage page_over(const KeyPrefix& prefix, const Children& children) {
  std::vector<SharedPage> present;
  size_t size = 0;
  for (const SharedPage& child : children) {
    if (!child) continue;
    present.push_back(child);
    size += child->kind == Page::Kind::leaf ? child->bytes.size() : Page::max_size;
  }
  if (present.size() < 2) return present.empty() ? nullptr : present.front();
  if (size > Page::max_size) return make_branch(prefix, children);
  std::vector<Row> rows;
  for (const SharedPage& leaf : present) std::ranges::move(rows_of(*leaf), std::back_inserter(rows));
  return page_of(rows);
}

SharedPage missing_page(const Digest& digest) {
  return digest == Digest{} ? nullptr : std::make_shared<Page>(Page{.digest = digest});
}

SharedPage read_page(ByteView bytes) {
  const auto body = bytes.size() <= Page::max_size ? tagged::decode<PageBody>(bytes) : std::nullopt;
  if (!body) return nullptr;
  if (!body->rows.empty()) {
    const bool in_order = std::ranges::adjacent_find(body->rows, std::greater_equal{}, &Row::key) == body->rows.end();
    return in_order ? make_leaf(body->rows, {bytes.begin(), bytes.end()}) : nullptr;
  }
  Children children;
  if (body->children.size() != children.size() || body->prefix.digits >= KeyPrefix::max_digits) return nullptr;
  std::ranges::transform(body->children, children.begin(), missing_page);
  return with_children({.digest = digest(bytes), .bytes = {bytes.begin(), bytes.end()}, .prefix = body->prefix},
                       children);
}

SharedPage with_children(const Page& branch, const Children& children) {
  Page page{Page::Kind::branch, true, branch.digest, branch.bytes, branch.prefix, {}, children};
  for (const SharedPage& child : children) {
    if (!child) continue;
    page.is_whole = page.is_whole && child->is_whole;
    page.latest = std::max(page.latest, child->latest);
    page.size += child->size;
  }
  return std::make_shared<Page>(std::move(page));
}

std::vector<Row> rows_of(const Page& leaf) { return tagged::decode<PageBody>(leaf.bytes).value_or(PageBody{}).rows; }

const SharedPage& page_at(const SharedPage& root, const KeyPrefix& prefix) {
  static const SharedPage none;
  const SharedPage* page = &root;
  while (*page && (*page)->kind == Page::Kind::branch && (*page)->prefix.digits < prefix.digits) {
    if (!(*page)->prefix.overlaps(prefix)) return none;
    page = &(*page)->children[digit_of(prefix.bytes, (*page)->prefix.digits)];
  }
  return *page && (*page)->prefix.overlaps(prefix) ? *page : none;
}

}  // namespace hover
