#include "lab/rivals/placement.hpp"

#include <cmath>
#include <limits>

#include "fleet/set/maglev.hpp"
#include "packet/hash.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t table_rows = 1U << 16U;

// Exponentially distributed. The least of such draws, each divided by a weight, falls to each in proportion to it.
float exponential_draw(uint64_t hash) {
  static const std::vector<float> draws = [] {
    std::vector<float> quantiles(1U << 16U);
    for (size_t i = 0; i < quantiles.size(); ++i) quantiles[i] = -std::log((i + 0.5F) / quantiles.size());
    return quantiles;
  }();
  return draws[hash >> 48U];
}

Hops rank_row(uint64_t row, std::span<const Backend> backends) {
  struct Ranked {
    float score = std::numeric_limits<float>::infinity();
    Ipv4 address;
  };
  Ranked first;
  Ranked second;
  for (const Backend& backend : backends) {
    if (!backend.is_member()) continue;
    Ranked other{exponential_draw(remix(row << 32U | backend.address.value)) / backend.weight, backend.address};
    if (backend.state == BackendState::active && other.score < first.score) std::swap(first, other);
    if (other.score < second.score) second = other;
  }
  return {first.address, second.address};
}

}  // namespace

std::vector<Hops> place_by_maglev(std::span<const Backend> backends) {
  std::vector<Hops> rows;
  for (const BackendId id : build_maglev(backends)) rows.push_back({.first = backends[index_of(id)].address});
  return rows;
}

std::vector<Hops> place_by_rendezvous(std::span<const Backend> backends) {
  std::vector<Hops> rows(table_rows);
  for (uint32_t row = 0; row < table_rows; ++row) rows[row] = rank_row(row, backends);
  return rows;
}

}  // namespace hover::lab
