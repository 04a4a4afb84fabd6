#include "fleet/overruled_set.hpp"

namespace hover {
namespace {

constexpr Duration offer_interval = 2s;
constexpr int max_offers = 30;
constexpr Duration fetch_interval = 1s;

}  // namespace

bool OverruledOffer::repeat(const Received& poll, Instant now) {
  if (now < repeat_at_) return true;
  if (made_++ == max_offers) return false;
  repeat_at_ = now + offer_interval;
  exchange_.offer(poll);
  return true;
}

bool OverruledOffer::serve(const Received& message, const SetRequest& request) {
  if (request.target != exchange_.version()) return false;
  exchange_.serve(message, request);
  return true;
}

SharedSet OverruledFetch::take(const Received& message, const SetPart& part, std::span<const VerifyingKey> keys,
                               Instant now) {
  if (part.since != 0) return nullptr;
  if (now >= next_at_ && part.part == 0) {
    exchange_.emplace(channel_, std::vector(keys.begin(), keys.end()));
    next_at_ = now + fetch_interval;
  }
  if (!exchange_ || !exchange_->take(message, part, now)) return nullptr;
  SharedSet set = exchange_->set();
  exchange_.reset();
  return set;
}

void OverruledFetch::tick(Instant now) {
  if (exchange_) exchange_->tick(now);
}

}  // namespace hover
