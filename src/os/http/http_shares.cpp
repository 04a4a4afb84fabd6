#include "os/http/http_shares.hpp"

#include <algorithm>

namespace hover::http_detail {

Places::Place Places::try_take(const std::string& client) {
  const std::scoped_lock lock(mutex_);
  if (holders_.size() >= in_all_ || holders_.count(client) >= for_each_) return nullptr;
  return {this, [held = holders_.insert(client)](Places* places) {
            const std::scoped_lock again(places->mutex_);
            places->holders_.erase(held);
          }};
}

uint64_t Guests::admit(std::string address, Evict evict) {
  const std::scoped_lock lock(mutex_);
  if (guests_.size() >= most_) evict_one();
  const uint64_t number = ++clock_;
  guests_[number] = {.client = std::move(address), .last_active = number, .evict = std::move(evict)};
  return number;
}

void Guests::recognise(uint64_t guest, std::string client) {
  const std::scoped_lock lock(mutex_);
  const auto found = guests_.find(guest);
  if (found != guests_.end()) found->second = {std::move(client), false, ++clock_, std::move(found->second.evict)};
}

void Guests::leave(uint64_t guest) {
  const std::scoped_lock lock(mutex_);
  guests_.erase(guest);
}

void Guests::make_room() {
  const std::scoped_lock lock(mutex_);
  if (!guests_.empty()) evict_one();
}

// Strangers go first, but keep an eighth of the room, since every client is one until its first request.
void Guests::evict_one() {
  const auto is_stranger = [](const auto& entry) { return entry.second.stranger; };
  const bool strangers = 8 * static_cast<size_t>(std::ranges::count_if(guests_, is_stranger)) > most_;
  std::map<std::string_view, size_t> held;
  for (const auto& [number, guest] : guests_) held[guest.client] += guest.stranger == strangers ? 1 : 0;
  const auto victim = std::ranges::max_element(guests_, {}, [&](const auto& entry) {
    const Guest& guest = entry.second;
    return std::tuple(guest.stranger == strangers, held[guest.client], clock_ - guest.last_active);
  });
  victim->second.evict();
  guests_.erase(victim);
}

}  // namespace hover::http_detail
