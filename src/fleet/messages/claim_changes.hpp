// The bytes of ClaimPage::changes. Each change is a varint, and then any numbers as four bytes, lowest first.
//
//   | the key less the one before, modulo 2^44 | kind: 2 bits | has numbers: 1 bit |
//
// A gate's connections lie close together in the slots that were its own, so a snapshot takes about seven bytes each.
#pragma once

#include <array>
#include <protozero/varint.hpp>
#include <utility>

#include "fleet/messages/claim_messages.hpp"
#include "packet/claim_key.hpp"

namespace hover {

// Two connections can have one key, so claims are counted, and each change must be applied exactly once.
struct ClaimChange {
  enum class Kind : uint8_t { add, renew, remove, none };

  ClaimKey key;
  RoughNumbers numbers;
  Kind kind = Kind::add;

  friend bool operator==(const ClaimChange&, const ClaimChange&) = default;
};

class ClaimChangeWriter {
 public:
  // `room` is as in ClaimPage.
  ClaimChangeWriter(Bytes& bytes, size_t room) : bytes_(bytes), most_(room * sizeof(Claim)) {}

  // Whether so many more would fit.
  [[nodiscard]] bool has_room(size_t changes = 1) const { return bytes_.size() + changes * longest <= most_; }

  void write(const ClaimChange& change) {
    const uint64_t gap = (change.key.bits - std::exchange(last_, change.key.bits)) % (uint64_t{1} << ClaimKey::width);
    std::array<char, 16> record{};
    size_t size = protozero::add_varint_to_buffer(
        record.data(), gap << 3 | static_cast<uint64_t>(change.kind) << 1 | (change.numbers ? 1 : 0));
    for (int shift = 0; change.numbers && shift < 32; shift += 8)
      record.at(size++) = static_cast<char>(change.numbers.bits >> shift);
    bytes_.insert(bytes_.end(), record.begin(), record.begin() + size);
  }

 private:
  static constexpr size_t longest = 11;

  Bytes& bytes_;
  size_t most_;
  uint64_t last_ = 0;
};

// Damaged bytes give wrong changes or fewer, and nothing worse.
[[nodiscard]] inline std::vector<ClaimChange> read_claim_changes(ByteView bytes) {
  std::vector<ClaimChange> changes;
  changes.reserve(bytes.size() / 6);
  const auto* next = reinterpret_cast<const char*>(bytes.data());
  const char* const end = next + bytes.size();
  try {
    for (uint64_t key = 0; next != end;) {
      const uint64_t head = protozero::decode_varint(&next, end);
      if (head % 2 != 0 && end - next < 4) break;
      RoughNumbers numbers;
      for (int shift = 0; head % 2 != 0 && shift < 32; shift += 8)
        numbers.bits |= uint32_t{static_cast<uint8_t>(*next++)} << shift;
      key = (key + (head >> 3)) % (uint64_t{1} << ClaimKey::width);
      changes.push_back({{key}, numbers, static_cast<ClaimChange::Kind>(head >> 1 & 3)});
    }
  } catch (const protozero::exception&) {
    return changes;
  }
  return changes;
}

}  // namespace hover
