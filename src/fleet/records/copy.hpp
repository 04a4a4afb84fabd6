// A committed version of the records, signed by a controller.
#pragma once

#include "fleet/records/records.hpp"
#include "fleet/records/signed.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover {

struct CopyHead {
  static constexpr std::string_view purpose = "Windhover: a committed version of the records\n";

  uint64_t epoch = 0;
  uint64_t counter = 0;
  uint64_t founding = 0;  // The token of the store that gave the records their latest date.
  Digest root{};

  // Its `content` is half of the root's digest, and then the founding.
  [[nodiscard]] Version version() const;

  static void fields(auto& self, auto& field) {
    field(1, self.epoch);
    field(2, self.counter);
    field.fixed(3, self.founding);
    field(4, self.root);
  }
};

// Whether one founding of the store committed both versions. If not, the newer may lack something that the older has.
[[nodiscard]] bool have_same_founding(const Version& left, const Version& right);

// The documents that a node holds or wants. An empty list means all.
struct Scope {
  std::vector<std::string> documents;  // In order.

  [[nodiscard]] bool includes(const Scope& other) const;
  [[nodiscard]] bool fits_a_datagram() const;
  [[nodiscard]] bool overlaps(const KeyPrefix& prefix) const;

  friend bool operator==(const Scope&, const Scope&) = default;
  static void fields(auto& self, auto& field) { field(1, self.documents); }
};

// It is immutable, and may be shared between threads. The signature holds for any part of the tree.
struct SignedCopy {
  Signed<CopyHead> head;
  Version version;
  Records records;
  Scope scope;
};
using SharedCopy = std::shared_ptr<const SignedCopy>;

[[nodiscard]] Version version_of(const Records& records, uint64_t epoch, uint64_t counter);
[[nodiscard]] SharedCopy sign_copy(const Records& records, uint64_t epoch, uint64_t counter, const SigningKey& key);

}  // namespace hover
