// A record with its fields still encoded. Rows are stored, sent and joined without knowing their types, so a node keeps
// and passes on the records and fields that a later release has added.
#pragma once

#include <string_view>

#include "fleet/base/tagged.hpp"
#include "fleet/records/date.hpp"

namespace hover {

struct Row {
  static constexpr size_t max_key = 160;
  static constexpr size_t max_cells = 800;

  // The name of a document, a zero byte, and the record's name in that document, which does not end in a zero byte.
  std::string key;
  Bytes cells;              // A tagged struct whose fields are all Dated, in the order of their tags.
  uint64_t changed_at = 0;  // The counter of the last version that gave the record another meaning.

  friend bool operator==(const Row&, const Row&) = default;

  static void fields(auto& self, auto& field) {
    field(1, self.key, max_key);
    field(2, self.cells, max_cells);
    field(3, self.changed_at);
  }
};

// A document is the unit that a node holds whole or not at all, such as one service. The result includes the zero byte.
[[nodiscard]] inline std::string_view document_of(std::string_view key) { return key.substr(0, key.find('\0') + 1); }

// The latest date of any field, or nothing if the row is malformed.
[[nodiscard]] std::optional<Date> latest_date(const Row& row);

// Takes each field from the row that dates it later. Both must be well formed, and have the same key.
[[nodiscard]] Row join(const Row& left, const Row& right);

}  // namespace hover
