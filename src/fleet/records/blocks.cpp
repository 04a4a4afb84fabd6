#include "fleet/records/blocks.hpp"

#include <absl/container/flat_hash_set.h>

#include "fleet/base/codec.hpp"

namespace hover {
namespace {

// A packed prefix is its length, plus this in IPv6, and then as many bytes as that length needs.
constexpr uint8_t ipv6_offset = 64;
constexpr size_t max_packed = 720;
constexpr char mark_letter = 'm';

size_t packed_size(const Prefix& prefix) { return 1 + (prefix.length + 7) / 8; }

std::string all_keys() { return keys_of({'b', '\0'}, RecordKind::block); }

// The numbers are big-endian, so keys sort by them. The dot keeps a key from ending in a zero byte.
std::string key_of(char letter, auto... numbers) {
  Bytes bytes;
  Writer writer(bytes);
  (writer.write(numbers), ...);
  return all_keys() + letter + std::string(bytes.begin(), bytes.end()) + '.';
}

bool is_bundle(const Row& row) {
  return row.key.starts_with(all_keys()) && !row.key.starts_with(all_keys() + mark_letter);
}

Records lists_in(const Records& records) { return Records(page_at(records.root(), KeyPrefix::starting(all_keys()))); }

// Leaves each prefix only in the latest bundle that names it.
Records without_overruled(const Records& records, PrefixList list, const Date& date, Foundings later) {
  RecordsDelta delta;
  absl::flat_hash_set<Prefix> named_later;
  std::vector<std::pair<std::string, BundleRecord>> bundles;
  for (const Row& row : bundles_in(records, list)) bundles.emplace_back(row.key, record_in<BundleRecord>(row));
  std::ranges::stable_sort(bundles, std::greater{}, [&](const auto& one) {
    const Date& asked = one.second.until_s.date;
    return std::pair(is_of(later, asked), asked);
  });
  for (auto& [key, bundle] : bundles) {
    std::vector<Prefix> kept = bundle.prefixes();
    const size_t overruled = std::erase_if(kept, [&](const Prefix& one) { return !named_later.insert(one).second; });
    if (kept.empty()) {
      delta.erased.push_back(key);
    } else if (overruled > 0) {
      bundle.set_prefixes(kept, date);
      delta.rows.push_back({key, tagged::encode(bundle)});
    }
  }
  std::ranges::sort(delta.erased);
  std::ranges::sort(delta.rows, {}, &Row::key);
  return records.patched(delta).value_or(records);
}

}  // namespace

std::vector<Prefix> BundleRecord::prefixes() const {
  std::vector<Prefix> all;
  all.reserve(packed.value.size() / 4);
  for (ByteView rest = packed.value; !rest.empty();) {
    const bool is_ipv6 = rest[0] >= ipv6_offset;
    Prefix prefix{is_ipv6, static_cast<uint8_t>(rest[0] - (is_ipv6 ? ipv6_offset : 0))};
    const size_t size = packed_size(prefix);
    if (prefix.length > (is_ipv6 ? 128 : 32) || size > rest.size()) break;
    for (size_t at = 0; at + 1 < size; ++at)
      (at < 8 ? prefix.high : prefix.low) |= uint64_t{rest[at + 1]} << (56 - at % 8 * 8);
    all.push_back(prefix);
    rest = rest.subspan(size);
  }
  return all;
}

void BundleRecord::set_prefixes(std::span<const Prefix> sorted, const Date& date) {
  packed = {{}, date};
  for (const Prefix& prefix : sorted) {
    packed.value.push_back(prefix.length + (prefix.is_ipv6 ? ipv6_offset : 0));
    for (size_t at = 0; at + 1 < packed_size(prefix); ++at)
      packed.value.push_back((at < 8 ? prefix.high : prefix.low) >> (56 - at % 8 * 8));
  }
}

RecordKey<MarkRecord> mark_key(uint64_t founding) { return {key_of(mark_letter, founding)}; }

std::vector<Row> marks_in(const Records& records) { return records.rows(all_keys() + mark_letter); }

std::vector<Row> bundles_in(const Records& records, PrefixList list) {
  return records.rows(all_keys() + static_cast<char>(list));
}

std::vector<Row> make_bundles(PrefixList list, std::span<const Prefix> sorted, uint64_t until_s, const Date& date) {
  std::vector<Row> rows;
  while (!sorted.empty()) {
    size_t count = 0;
    for (size_t size = 0; count < sorted.size() && size + packed_size(sorted[count]) <= max_packed; ++count)
      size += packed_size(sorted[count]);
    BundleRecord bundle{.until_s = {until_s, date}};
    bundle.set_prefixes(sorted.first(count), date);
    const RecordKey<BundleRecord> key{
        key_of(static_cast<char>(list), date.clock, date.founding, static_cast<uint16_t>(rows.size()))};
    rows.push_back(key.row(bundle));
    sorted = sorted.subspan(count);
  }
  return rows;
}

Digest lists_digest(const Records& records) { return lists_in(records).digest(); }

bool has_erased_bundle(const Records& records, const Row& row) {
  if (!is_bundle(row)) return false;
  const Date made = record_in<BundleRecord>(row).until_s.date;
  return made && mark_key(made.founding).in(records).asked.date >= made;
}

Records without_lifted(const Records& joined, const Records& ours, const Records& theirs, const Date& date,
                       Foundings later) {
  RecordsDelta delta;
  for_each_difference(lists_in(ours), lists_in(theirs), [&](const Row* our, const Row* their) {
    if (our == nullptr || their == nullptr) {
      const Row& row = our != nullptr ? *our : *their;
      if (has_erased_bundle(our != nullptr ? theirs : ours, row)) delta.erased.push_back(row.key);
    } else if (is_bundle(*our) && our->cells != their->cells) {
      auto bundle = record_in<BundleRecord>(*our);
      std::vector<Prefix> kept;
      std::ranges::set_intersection(bundle.prefixes(), record_in<BundleRecord>(*their).prefixes(),
                                    std::back_inserter(kept));
      bundle.set_prefixes(kept, date);
      delta.rows.push_back(join({our->key, tagged::encode(bundle)}, {their->key, their->cells}));
    }
  });
  Records records = joined.patched(delta).value_or(joined);
  if (lists_in(records) == lists_in(ours) || lists_in(records) == lists_in(theirs)) return records;
  for (const PrefixList list : {PrefixList::blocked, PrefixList::exempt})
    records = without_overruled(records, list, date, later);
  return records;
}

}  // namespace hover
