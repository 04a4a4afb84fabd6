#include "balancer/claims/claim_bucket.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace hover {
namespace {

constexpr size_t longest_mark = 2;

constexpr uint64_t each_byte(uint8_t byte) { return 0x0101'0101'0101'0101ULL * byte; }

// No byte is over 127.
constexpr uint32_t sum_of_bytes(uint64_t word) {
  return ((word + (word >> 8)) & 0x00ff'00ff'00ff'00ff) * 0x0001'0001'0001'0001 >> 48;
}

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

// It does not branch on a gap's length, which no processor could predict.
ClaimBucket::Place ClaimBucket::seek(ByteView gaps, Mark mark) {
  uint32_t sum = 0;
  uint32_t at = 0;
  // Eight bytes at a time. A gap's second byte counts 128 times, so it is added 127 times more.
  for (uint64_t carried = 0; at + sizeof(uint64_t) <= gaps.size(); at += sizeof(uint64_t)) {
    const auto word = load<uint64_t>(&gaps[at]);
    const uint64_t goes_on = word & each_byte(128);
    const uint64_t second_bytes = word & (goes_on << 1 | carried) * 0xff;
    const uint32_t next = sum + sum_of_bytes(word & each_byte(127)) + 127 * sum_of_bytes(second_bytes);
    if (next >= mark) break;
    sum = next;
    carried = goes_on >> 63;
  }
  if (at != 0 && gaps[at - 1] >= 128) sum -= gaps[--at] - 128;
  while (at < gaps.size()) {
    const uint32_t more = gaps[at] >> 7;
    const uint32_t next = sum + (gaps[at] & 127) + (gaps[at + more] << 7) * more;
    if (next >= mark) return {next, sum, at, at + more + 1};
    sum = next;
    at += more + 1;
  }
  return {Place::none, sum, at, at};
}

bool ClaimBucket::insert(Holder holder, Claim claim) {
  const Mark mark = mark_of(claim);
  std::optional<std::pair<size_t, Place>> room;
  for (size_t at = 0; at < size_; at += run_at(at).size()) {
    const Run run = run_at(at);
    if (run.holder != holder) continue;
    const Place place = seek(run.gaps, mark);
    if (place.mark == mark) return false;
    if (!room && run.gaps.size() + longest_mark <= most_gap_bytes) room = {at, place};
  }
  if (!room) {
    append(holder, {&claim, 1});
    return true;
  }
  const auto [at, place] = *room;
  std::array<uint8_t, 2 * longest_gap> gaps{};
  uint8_t* end = write_gap(gaps.data(), mark - place.mark_before);
  if (place.mark != Place::none) end = write_gap(end, place.mark - mark);
  rewrite_gaps(at, place.begin, place.end, {gaps.data(), end});
  return true;
}

bool ClaimBucket::erase(Holder holder, Claim claim) {
  const Mark mark = mark_of(claim);
  for (size_t at = 0; at < size_; at += run_at(at).size()) {
    const Run run = run_at(at);
    const Place place = run.holder == holder ? seek(run.gaps, mark) : Place{};
    if (place.mark != mark) continue;
    const Place next = seek(run.gaps.subspan(place.end), 0);
    std::array<uint8_t, longest_gap> gap{};
    uint8_t* end = next.mark == Place::none ? gap.data() : write_gap(gap.data(), mark - place.mark_before + next.mark);
    rewrite_gaps(at, place.begin, place.end + next.end, {gap.data(), end});
    return true;
  }
  return false;
}

// Replaces some of the gaps of the run at `at`. A run that is left with none goes.
void ClaimBucket::rewrite_gaps(size_t at, size_t begin, size_t end, ByteView with) {
  const Run run = run_at(at);
  const size_t size = run.gaps.size() - (end - begin) + with.size();
  if (size == 0) return replace(at, run.size(), {});
  data()[at] = (data()[at] & ~most_gap_bytes) | size;
  replace(at + header_size + begin, end - begin, with);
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
