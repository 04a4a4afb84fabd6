#include "lab/check/panel.hpp"

#include <algorithm>
#include <numeric>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "fleet/base/error.hpp"

namespace hover::lab {
namespace {

// Most counts are near zero, and the first machine has to take in every other's.
std::string write_numbers(const std::vector<int64_t>& numbers) {
  std::string bytes;
  for (const int64_t number : numbers) protozero::add_varint_to_buffer(&bytes, protozero::encode_zigzag64(number));
  return bytes;
}

std::vector<int64_t> read_numbers(std::string_view bytes) {
  std::vector<int64_t> numbers;
  for (const char* at = bytes.begin(); at != bytes.end();) {
    numbers.push_back(protozero::decode_zigzag64(protozero::decode_varint(&at, bytes.end())));
  }
  return numbers;
}

}  // namespace

std::vector<int64_t> Panel::collect_sorted(std::vector<int64_t> times) {
  std::ranges::sort(times);
  std::adjacent_difference(times.begin(), times.end(), times.begin());
  std::vector<int64_t> all;
  for (const std::string& message : to_first(write_numbers(times))) {
    const std::vector<int64_t> gaps = read_numbers(message);
    std::partial_sum(gaps.begin(), gaps.end(), std::back_inserter(all));
  }
  std::ranges::sort(all);
  return all;
}

void Panel::add_up(const std::vector<int64_t*>& counts) {
  std::vector<int64_t> own;
  own.reserve(counts.size());
  for (const int64_t* count : counts) own.push_back(*count);

  std::vector<int64_t> sums(counts.size());
  for (const std::string& message : to_first(write_numbers(own))) {
    const std::vector<int64_t> part = read_numbers(message);
    if (part.size() != sums.size()) throw Error("the machines disagree on the run's events, so they cannot judge it");
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += part[i];
  }
  sums = read_numbers(from_first(write_numbers(sums)));
  for (size_t i = 0; i < counts.size(); ++i) *counts[i] = sums.at(i);
}

}  // namespace hover::lab
