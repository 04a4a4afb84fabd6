#include "fleet/records/shelf.hpp"

#include <fmt/format.h>

#include "fleet/records/lineage.hpp"
#include "fleet/records/schema.hpp"
#include "fleet/records/tombstones.hpp"

namespace hover {
namespace {

constexpr size_t max_remembered = 256;
constexpr size_t max_kept = 32;

// A part of a copy says nothing of the documents that it lacks.
bool stands_for(const SignedCopy& newer, const SignedCopy& older) {
  return (newer.records.is_whole() || newer.scope == older.scope) && supersedes(newer, older);
}

}  // namespace

Scope scope_of_services() { return {{fleet_document(), all_service_documents()}}; }

void Shelf::add(SharedCopy copy) {
  const bool is_usable = (copy->records.is_whole() || !needs_whole_) && !is_beyond_horizon(records(), copy->records);
  const bool is_signed_anew = is_key_retired_ && copy->version == version();
  if ((copy->version <= version() && !is_signed_anew) || !is_usable) return keep_if_needed(std::move(copy));
  std::vector<SharedCopy> others = std::exchange(kept_, {});
  if (std::exchange(is_key_retired_, false)) {
    if (!supersedes(*copy, *newest_)) give_up(*newest_);
  } else if (newest_) {
    others.push_back(newest_);
  }
  newest_ = std::move(copy);
  for (SharedCopy& other : others) keep_if_needed(std::move(other));
}

void Shelf::set_keys(std::span<const VerifyingKey> keys) {
  is_key_retired_ = newest_ && !newest_->head.open(keys);
  std::erase_if(kept_, [&](const SharedCopy& copy) {
    if (copy->head.open(keys)) return false;
    give_up(*copy);
    return true;
  });
}

void Shelf::give_up(const SignedCopy& retired) {
  news_.push_back(fmt::format(
      "backend set {}.{} is refused: its key is retired, so any change that only it holds must be asked for again",
      retired.version.epoch, retired.version.counter));
}

void Shelf::keep_if_needed(SharedCopy copy) {
  if ((newest_ && (supersedes(*newest_, *copy) || refuse_if_too_old(copy))) ||
      std::ranges::any_of(kept_, [&](const SharedCopy& other) { return stands_for(*other, *copy); })) {
    dropped_.emplace_back(copy->version, copy->scope);
    if (dropped_.size() > max_remembered) dropped_.pop_front();
    return;
  }
  std::erase_if(kept_, [&](const SharedCopy& other) { return stands_for(*copy, *other); });
  kept_.push_back(std::move(copy));
}

// One with a higher version is kept all the same, until the store has outnumbered it. Its node follows no lower one.
// So is one with a lost change to something that the store still has, until the store has taken that.
bool Shelf::refuse_if_too_old(const SharedCopy& copy) {
  if (copy->version >= version() || !is_beyond_horizon(records(), copy->records)) return false;
  if (!covers(records(), joinable_part(records(), copy->records))) return false;
  if (have_same_founding(copy->version, version()) || descends_from(records(), copy->records)) return true;
  if (news_.size() >= max_remembered) return true;
  news_.push_back(fmt::format(
      "backend set {}.{} is refused: it is older than the oldest removal that the fleet still remembers, so "
      "any backend, service or port that only it holds must be asked for again",
      copy->version.epoch, copy->version.counter));
  if (refused_.size() < max_kept) refused_.push_back(copy);
  return true;
}

const SharedCopy& Shelf::foremost() const {
  const SharedCopy* best = &newest_;
  if (!lets_blocks_lag_ || !newest_) return *best;
  for (const SharedCopy& copy : kept_) {
    if (copy->version > (*best)->version && copy->scope.includes(scope_of_services()) &&
        !is_beyond_horizon(records(), copy->records))
      best = &copy;
  }
  return *best;
}

bool Shelf::would_be_foremost(const Version& version) const {
  return lets_blocks_lag_ && newest_ && version > foremost()->version;
}

std::vector<SharedCopy> Shelf::copies() const {
  std::vector<SharedCopy> all = kept_;
  if (newest_) all.insert(all.begin(), newest_);
  return all;
}

std::vector<SharedCopy> Shelf::offers() const {
  std::vector<SharedCopy> all = kept_;
  all.insert(all.end(), refused_.begin(), refused_.end());
  return all;
}

bool Shelf::has_seen(const Version& version, const Scope& scope) const {
  const auto is_it = [&](const Version& seen, const Scope& held) { return seen == version && held.includes(scope); };
  return version == this->version() ||
         std::ranges::any_of(kept_, [&](const SharedCopy& copy) { return is_it(copy->version, copy->scope); }) ||
         std::ranges::any_of(dropped_, [&](const auto& copy) { return is_it(copy.first, copy.second); });
}

bool Shelf::is_full() const { return kept_.size() >= max_kept; }

}  // namespace hover
