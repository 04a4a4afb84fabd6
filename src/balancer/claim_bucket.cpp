#include "balancer/claim_bucket.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace hover {
namespace {

constexpr size_t longest_mark = 2;

// Doubling would leave a third of a balancer's memory unused.
size_t room_for(size_t bytes) { return bytes + bytes / 32 + 8; }

}  // namespace

class ClaimBucket::RunWriter {
 public:
  explicit RunWriter(Holder holder) : holder_(holder) {}

  [[nodiscard]] bool takes(Mark mark) const { return mark >= last_ && size_ + longest_mark <= bytes_.size(); }
  void add(Mark mark) { size_ = write_gap(&bytes_[size_], mark - std::exchange(last_, mark)) - bytes_.data(); }

  // A run with no claims is no bytes.
  [[nodiscard]] ByteView finish() {
    const uint32_t header = holder_ << 6 | (size_ - header_size);
    for (size_t i = 0; i < header_size; ++i) bytes_[i] = header >> 8 * i;
    return {bytes_.data(), size_ == header_size ? 0 : size_};
  }

 private:
  Holder holder_;
  Mark last_ = 0;
  size_t size_ = header_size;
  std::array<uint8_t, header_size + most_gap_bytes> bytes_{};
};

void ClaimBucket::append(Holder holder, std::span<const Claim> claims) {
  for (auto next = claims.begin(); next != claims.end();) {
    RunWriter run(holder);
    for (; next != claims.end() && run.takes(mark_of(*next)); ++next) run.add(mark_of(*next));
    const ByteView bytes = run.finish();
    // More of a snapshot is coming, and every move leaves a hole.
    if (size_ + bytes.size() > capacity_) reallocate(size_ + size_ / 8 + bytes.size());
    replace(size_, 0, bytes);
  }
}

std::optional<size_t> ClaimBucket::find_run(Holder holder, auto test) const {
  for (size_t at = 0; at < size_; at += run_at(at).size()) {
    if (const Run run = run_at(at); run.holder == holder && test(run.gaps)) return at;
  }
  return std::nullopt;
}

std::optional<size_t> ClaimBucket::find(Holder holder, Mark mark) const {
  return find_run(holder, [&](ByteView gaps) {
    bool found = false;
    read_gaps(gaps, [&](uint32_t each) { found |= each == mark; });
    return found;
  });
}

bool ClaimBucket::insert(Holder holder, Claim claim) {
  const Mark mark = mark_of(claim);
  if (find(holder, mark)) return false;
  const auto at = find_run(holder, [](ByteView gaps) { return gaps.size() + longest_mark <= most_gap_bytes; });
  if (!at) {
    append(holder, {&claim, 1});
    return true;
  }
  RunWriter run(holder);
  bool placed = false;
  read_gaps(run_at(*at).gaps, [&](uint32_t each) {
    if (each > mark && !std::exchange(placed, true)) run.add(mark);
    run.add(each);
  });
  if (!placed) run.add(mark);
  replace(*at, run_at(*at).size(), run.finish());
  return true;
}

bool ClaimBucket::erase(Holder holder, Claim claim) {
  const Mark mark = mark_of(claim);
  const auto at = find(holder, mark);
  if (!at) return false;
  RunWriter run(holder);
  bool erased = false;
  read_gaps(run_at(*at).gaps, [&](uint32_t each) {
    if (each != mark || std::exchange(erased, true)) run.add(each);
  });
  replace(*at, run_at(*at).size(), run.finish());
  return true;
}

// Connections wander over all the buckets, so whatever spare room one may keep, in time they all do.
void ClaimBucket::trim() {
  if (is_allocated() && (size_ <= own_room || capacity_ > room_for(room_for(size_)))) reallocate(size_);
}

void ClaimBucket::replace(size_t at, size_t size, ByteView with) {
  const size_t new_size = size_ - size + with.size();
  if (new_size > capacity_) reallocate(room_for(new_size));
  std::memmove(data() + at + with.size(), data() + at + size, size_ - at - size);
  std::ranges::copy(with, data() + at);
  size_ = new_size;
}

void ClaimBucket::reallocate(size_t capacity) {
  Room room{};
  if (capacity > own_room) room.allocated = new uint8_t[capacity];
  std::copy_n(data(), size_, capacity > own_room ? room.allocated : room.own.data());
  free_room();
  room_ = room;
  capacity_ = std::max(capacity, own_room);
}

}  // namespace hover
