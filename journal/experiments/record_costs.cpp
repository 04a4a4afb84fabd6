// What a million blocks would cost as a record each, and what one change costs beside them
// (journal/records-in-a-tree.md).
#include <fmt/format.h>
#include <malloc.h>

#include "fleet/records/blocks.hpp"
#include "fleet/records/commit.hpp"
#include "fleet/records/tombstones.hpp"
#include "fleet/set/saved_state.hpp"

int main() {
  using namespace hover;
  using Clock = std::chrono::steady_clock;
  const SigningKey key{{1}};
  for (const uint32_t count : {1'000, 16'000, 1'000'000}) {
    const size_t memory = mallinfo2().uordblks;
    Records records;
    const auto block = [&](uint32_t number) {
      const Address address = Address::of({static_cast<uint32_t>(remix(number))});
      const RecordKey<BundleRecord> one{std::string("b\0b4", 4).append(address.data(), address.data() + 4) + " ."};
      return one.row({{BundleRecord::for_ever, records.latest().next(1'800'000'000'000, 7)}});
    };
    std::vector<Row> rows;
    rows.reserve(count);
    for (uint32_t number = 0; number < count; ++number) rows.push_back(block(number));
    auto began = Clock::now();
    records = records.with(std::move(rows));
    fmt::print("{} rows: built in {} ms, {} KB", count, (Clock::now() - began) / 1ms,
               (mallinfo2().uordblks - memory) / 1000);

    SavedStateFile file;
    SavedState held;
    held.copies = {sign_copy(records, 1, 1, key)};
    const Bytes whole = file.next(held).bytes;
    began = Clock::now();
    if (load_saved_state(whole, std::vector{verifying_key(key)}).copies.empty()) return 1;
    fmt::print("; file {} KB, read in {} ms", whole.size() / 1000, (Clock::now() - began) / 1ms);

    constexpr uint32_t changes = 40;
    size_t bytes = 0;
    began = Clock::now();
    for (uint32_t change = 0; change < changes; ++change) {
      const Records before = records;
      records = with_counter(before, before.with({block(count + change)}), change + 2);
      held.copies = {sign_copy(records, 1, change + 2, key)};
      bytes += file.next(held).bytes.size();
      if (!covers(records, before)) return 1;
    }
    fmt::print("; a change {} us, {} bytes\n", (Clock::now() - began) / 1us / changes, bytes / changes);
  }
}
