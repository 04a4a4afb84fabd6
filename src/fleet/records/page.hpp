// The pages of a Merkle tree of rows. A leaf holds a few rows of one document. A branch divides its keys four ways, by
// the first two bits in which they differ. The shape depends only on the rows, so equal rows have equal digests.
// Pages are immutable, fit in a datagram, and are shared between versions and threads.
#pragma once

#include <memory>

#include "fleet/channel/crypto.hpp"
#include "fleet/records/row.hpp"

namespace hover {

// The first so many two-bit digits of a key. Keys are read as if zeros followed them.
struct KeyPrefix {
  static constexpr uint16_t digits_per_byte = 4;
  static constexpr uint16_t max_digits = Row::max_key * digits_per_byte;

  std::string bytes;
  uint16_t digits = 0;

  // Of every key that starts with these bytes.
  [[nodiscard]] static KeyPrefix starting(std::string_view bytes);
  // Of this key alone.
  [[nodiscard]] static KeyPrefix exactly(std::string_view key) { return {std::string(key), max_digits}; }

  [[nodiscard]] KeyPrefix then(size_t digit) const;
  [[nodiscard]] KeyPrefix shared_with(const KeyPrefix& other) const;
  // Whether some key could have both.
  [[nodiscard]] bool overlaps(const KeyPrefix& other) const;

  friend bool operator==(const KeyPrefix&, const KeyPrefix&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.bytes, Row::max_key);
    field(2, self.digits);
  }
};

[[nodiscard]] size_t digit_of(std::string_view key, size_t place);

struct Page;
using SharedPage = std::shared_ptr<const Page>;  // Null if there are no rows.
using Children = std::array<SharedPage, 4>;

struct Page {
  static constexpr size_t max_size = 1000;
  enum class Kind : uint8_t { leaf, branch, missing };

  Kind kind = Kind::missing;
  bool is_whole = false;  // No page below it is missing.
  Digest digest{};        // Of `bytes`. It is all that is known of a missing page.
  Bytes bytes;
  KeyPrefix prefix;  // All that its keys have in common.
  Date latest;       // Of the rows that it holds.
  Children children;
  size_t size = 0;  // Of the rows that it holds, in bytes.
};

// The tree of these rows, which are well formed and in the order of their keys.
[[nodiscard]] SharedPage page_of(std::span<const Row> rows);
// The tree of all the children's rows. Their keys start with `prefix`, and then their own digit.
[[nodiscard]] SharedPage page_over(const KeyPrefix& prefix, const Children& children);

[[nodiscard]] SharedPage missing_page(const Digest& digest);
// A page from its bytes, with any children missing. Null if it is malformed.
[[nodiscard]] SharedPage read_page(ByteView bytes);
// The same branch, with children that have the same digests.
[[nodiscard]] SharedPage with_children(const Page& branch, const Children& children);

[[nodiscard]] std::vector<Row> rows_of(const Page& leaf);

// The lowest page that holds all the keys with this prefix. It may be a missing one. Null if there are no such keys.
[[nodiscard]] const SharedPage& page_at(const SharedPage& root, const KeyPrefix& prefix);

}  // namespace hover
