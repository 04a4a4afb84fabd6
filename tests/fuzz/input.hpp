// What the fuzzers share.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "fleet/base/codec.hpp"
#include "fleet/base/error.hpp"

namespace hover::fuzz {

inline void require(bool holds) {
  if (!holds) __builtin_trap();
}

// Runs a parser. An Error is a good outcome; any other exception is not.
void attempt(const auto& parse) {
  try {
    parse();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  }
}

// Reads the input as edits to a valid sample, so that a short run with no corpus gets past the first checks.
// Enough edits can make anything of it.
template <typename Sequence>
Sequence edited(Sequence sample, FuzzedDataProvider& input) {
  while (input.ConsumeBool()) {
    const auto at = input.ConsumeIntegralInRange<size_t>(0, sample.size());
    const std::string inserted = input.ConsumeRandomLengthString();
    const size_t erased =
        std::min(input.ConsumeBool() ? input.ConsumeIntegral<uint8_t>() : inserted.size(), sample.size() - at);
    sample.insert(sample.erase(sample.begin() + at, sample.begin() + at + erased), inserted.begin(), inserted.end());
  }
  // With no spare capacity, so that reading past its end is caught, and never null, as no real buffer is.
  Sequence exact(sample.begin(), sample.end());
  exact.reserve(1);
  return exact;
}

// Any value of an encoded type: what the bytes do not give is zero.
template <typename T>
T any(FuzzedDataProvider& input) {
  const std::string text = input.ConsumeRandomLengthString();
  Bytes bytes(text.begin(), text.end());
  bytes.resize(bytes.size() + 256);
  T value{};
  Reader(bytes).read(value);
  return value;
}

}  // namespace hover::fuzz
