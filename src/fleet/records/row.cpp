#include "fleet/records/row.hpp"

#include <protozero/pbf_reader.hpp>
#include <tuple>

namespace hover {
namespace {

// One field of a row.
struct Cell {
  uint32_t tag = 0;
  Date date;
  std::string_view encoded;  // With its tag and length.
};

// Empty if the row is malformed.
std::vector<Cell> cells_of(const Row& row) try {
  std::vector<Cell> cells;
  protozero::pbf_reader reader(reinterpret_cast<const char*>(row.cells.data()), row.cells.size());
  for (const char* begin = reader.data().data(); reader.next(); begin = reader.data().data()) {
    const uint32_t tag = reader.tag();
    if (!reader.has_wire_type(protozero::pbf_wire_type::length_delimited)) return {};
    const protozero::data_view dated = reader.get_view();
    const auto date = tagged::decode<Date>({reinterpret_cast<const uint8_t*>(dated.data()), dated.size()});
    if (!date || !*date || date->clock > INT64_MAX || (!cells.empty() && tag <= cells.back().tag)) return {};
    cells.push_back({tag, *date, {begin, reader.data().data()}});
  }
  return cells;
} catch (const protozero::exception&) {
  return {};
}

// By tag, and then the winner first. Only imported values can differ under one date, and any fixed choice will do.
bool goes_before(const Cell& left, const Cell& right) {
  return std::tie(left.tag, right.date, right.encoded) < std::tie(right.tag, left.date, left.encoded);
}

}  // namespace

std::optional<Date> latest_date(const Row& row) {
  const std::vector<Cell> cells = cells_of(row);
  if (cells.empty() || document_of(row.key).empty() || row.key.back() == '\0') return std::nullopt;
  return std::ranges::max(cells, {}, &Cell::date).date;
}

Row join(const Row& left, const Row& right) {
  std::vector<Cell> cells;
  std::ranges::merge(cells_of(left), cells_of(right), std::back_inserter(cells), goes_before);
  Row joined{.key = left.key, .changed_at = std::max(left.changed_at, right.changed_at)};
  uint32_t last_tag = 0;
  for (const Cell& cell : cells) {
    if (cell.tag != last_tag) joined.cells.insert(joined.cells.end(), cell.encoded.begin(), cell.encoded.end());
    last_tag = cell.tag;
  }
  return joined;
}

}  // namespace hover
