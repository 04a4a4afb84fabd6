// A statement that the controllers have signed.
#pragma once

#include <string_view>

#include "fleet/base/tagged.hpp"
#include "fleet/channel/crypto.hpp"

namespace hover {

// The statement stays encoded, so it can be checked and passed on by a node that does not know all its fields.
// `T::purpose` is signed too, so that no statement passes for one of another type.
template <typename T>
struct Signed {
  Bytes statement;
  Signature signature{};

  static Signed by(const SigningKey& key, const T& value) {
    Signed made{tagged::encode(value)};
    made.signature = sign(key, made.text());
    return made;
  }

  // Nothing unless one of `keys` signed it.
  [[nodiscard]] std::optional<T> open(std::span<const VerifyingKey> keys) const {
    return signed_by_any(keys, text(), signature) ? tagged::decode<T>(statement) : std::nullopt;
  }

  friend bool operator==(const Signed&, const Signed&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.statement);
    field(2, self.signature);
  }

 private:
  [[nodiscard]] Bytes text() const {
    Bytes bytes(T::purpose.begin(), T::purpose.end());
    std::ranges::copy(statement, std::back_inserter(bytes));
    return bytes;
  }
};

}  // namespace hover
