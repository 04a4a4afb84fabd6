// A prototype of a balancer that keeps a copy of every connection in the fleet, in two layouts, on one core.
// The results are in journal/full-copy.md.

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstring>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "fleet/base/error.hpp"
#include "packet/hash.hpp"

namespace hover {
namespace {

// The fleet's connections are numbered, and everything about one follows from its number.
Flow flow_of(uint64_t number) { return {{remix(~number), number}, static_cast<uint16_t>(remix(number)), 443}; }
BackendId owner_of(uint64_t number) { return backend_id(remix(number) % 1'800); }
uint64_t hash_of(const Flow& flow) { return hash_flow({1, 2}, flow).bits; }

// The whole 5-tuple as the key: never wrong, and what one would write first.
class ExactCopy {
 public:
  static constexpr const char* name = "exact";

  struct [[gnu::packed]] Record {
    std::array<uint8_t, 20> flow;
    BackendId owner;
  };

  static Record record_of(const Flow& flow, BackendId owner) {
    Record record{{}, owner};
    std::memcpy(record.flow.data(), &flow, record.flow.size());
    return record;
  }

  explicit ExactCopy(uint64_t connections) { owners_.reserve(connections); }
  void prefetch(const Record& record) const { owners_.prefetch(record.flow); }
  void open(const Record& record) { owners_[record.flow] = record.owner; }
  void close(const Record& record) { owners_.erase(record.flow); }

  [[nodiscard]] std::optional<BackendId> find(const Flow& flow) const {
    const auto found = owners_.find(record_of(flow, {}).flow);
    return found == owners_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  absl::flat_hash_map<std::array<uint8_t, 20>, BackendId> owners_;
};

// The option's best case: one word a connection, 50 bits of hash and the backend, probed linearly at 75% load.
class CompactCopy {
 public:
  static constexpr const char* name = "compact";

  using Record = uint64_t;

  static Record record_of(const Flow& flow, BackendId owner) {
    return hash_of(flow) << backend_id_bits | index_of(owner);
  }

  explicit CompactCopy(uint64_t connections) : words_(connections * 4 / 3) {}
  void prefetch(Record record) const { __builtin_prefetch(&words_[home(record)]); }
  void open(Record record) { words_[place(record)] = record; }

  // Later words move back into the gap, so that no probe stops short of them.
  void close(Record record) {
    size_t gap = place(record);
    for (size_t at = next(gap); words_[at] != 0; at = next(at)) {
      if (distance(home(words_[at]), at) >= distance(gap, at)) words_[std::exchange(gap, at)] = words_[at];
    }
    words_[gap] = 0;
  }

  [[nodiscard]] std::optional<BackendId> find(const Flow& flow) const {
    const Record word = words_[place(record_of(flow, {}))];
    return word == 0 ? std::nullopt : std::optional(backend_id(word));
  }

 private:
  [[nodiscard]] size_t home(Record record) const { return (record >> 32) * words_.size() >> 32; }
  [[nodiscard]] size_t next(size_t at) const { return at + 1 == words_.size() ? 0 : at + 1; }
  [[nodiscard]] size_t distance(size_t from, size_t to) const { return to - from + (to < from ? words_.size() : 0); }

  [[nodiscard]] size_t place(Record record) const {
    size_t at = home(record);
    while (words_[at] != 0 && (words_[at] ^ record) >> backend_id_bits != 0) at = next(at);
    return at;
  }

  std::vector<Record> words_;
};

constexpr uint64_t page_records = 1'000;
constexpr uint64_t sample = 2'000'000;

template <typename Copy>
using Page = std::array<typename Copy::Record, page_records>;

template <typename Copy>
std::vector<Page<Copy>> make_pages(uint64_t first, uint64_t count) {
  std::vector<Page<Copy>> pages(count / page_records);
  for (auto& page : pages) {
    for (auto& record : page) {
      record = Copy::record_of(flow_of(first), owner_of(first));
      ++first;
    }
  }
  return pages;
}

template <typename Copy>
void apply(Copy& copy, const Page<Copy>& page, auto change) {
  constexpr size_t ahead = 16;
  for (size_t i = 0; i < page.size(); ++i) {
    if (i + ahead < page.size()) copy.prefetch(page[i + ahead]);
    (copy.*change)(page[i]);
  }
}

// Another thread plays all the gates, over a stream socket with no loss, delay or authentication.
template <typename Copy>
void receive_snapshot(Copy& copy, const std::vector<Page<Copy>>& snapshot) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) != 0) throw Error("socketpair: {}", std::strerror(errno));
  const std::jthread gates([&] {
    for (const auto& page : snapshot) send(ends[0], &page, sizeof page, 0);
    close(ends[0]);
  });
  for (Page<Copy> page; recv(ends[1], &page, sizeof page, MSG_WAITALL) == sizeof page;) apply(copy, page, &Copy::open);
  close(ends[1]);
}

double seconds_for(auto work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

double heap_megabytes() {
  const auto heap = mallinfo2();
  return (heap.uordblks + heap.hblkhd) / 1e6;
}

template <typename Copy>
void measure(uint64_t connections) {
  const auto snapshot = make_pages<Copy>(0, connections);
  const auto fresh = make_pages<Copy>(connections, sample);

  const double heap_before = heap_megabytes();
  std::optional<Copy> copy;
  const double sync = seconds_for([&] { receive_snapshot(copy.emplace(connections), snapshot); });
  const double memory = heap_megabytes() - heap_before;

  const double churn = seconds_for([&] {
    for (size_t i = 0; i < fresh.size(); ++i) {
      apply(*copy, snapshot[i], &Copy::close);
      apply(*copy, fresh[i], &Copy::open);
    }
  });

  // Each lookup depends on the one before, since a forwarder that takes one packet at a time cannot overlap them.
  uint64_t wrong = 0;
  const double lookups = seconds_for([&] {
    for (uint64_t i = 0, owner = 0; i < sample; ++i) {
      const uint64_t number = sample + remix(i << backend_id_bits | owner) % connections;
      const auto found = copy->find(flow_of(number));
      wrong += found != owner_of(number);
      owner = index_of(found.value_or(BackendId{}));
    }
  });
  fmt::print("{:8} {:11} {:7.0f} {:9.0f} {:7.2f} {:12.1f} {:10.0f} {:6}\n", Copy::name, connections, memory,
             snapshot.size() * sizeof(Page<Copy>) / 1e6, sync, 2 * sample / churn / 1e6, lookups / sample * 1e9, wrong);
}

}  // namespace
}  // namespace hover

int main() {
  fmt::print("layout   connections  RAM MB   sent MB  sync s  M updates/s  lookup ns  wrong\n");
  for (const uint64_t connections : {9'000'000, 100'000'000}) {
    hover::measure<hover::ExactCopy>(connections);
    hover::measure<hover::CompactCopy>(connections);
  }
}
