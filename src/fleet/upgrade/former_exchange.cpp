#include "fleet/upgrade/former_exchange.hpp"

#include <numeric>

namespace hover {
namespace {

constexpr size_t entries_per_part = 48;
constexpr size_t parts_per_request = 32;  // Bounds the burst that one request draws.
constexpr size_t max_being_fetched = 8;
constexpr Duration retry_interval = 100ms;
constexpr int max_silent_tries = 5;

}  // namespace

bool FormerExchange::adopt(SharedSet set) {
  if (!set || set->version <= version()) return false;
  set_ = std::move(set);
  want_whole_ = false;
  return true;
}

void FormerExchange::forget() {
  set_ = nullptr;
  being_fetched_.clear();
  fetch_.reset();
  next_source_.reset();
}

void FormerExchange::heard(const Received& message, const Version& theirs, Instant now) {
  if (theirs <= version()) return;
  const Source source{message.from, message.via, theirs};
  if (fetch_) {
    if (source.node != fetch_->source.node || !next_source_) next_source_ = source;
    return;
  }
  fetch_ = Fetch{.source = source};
  ask(now);
}

void FormerExchange::push(Ipv4 to, const Version& theirs) {
  if (theirs < version()) serve({.from = to}, {.since = theirs});
}

void FormerExchange::serve(const Received& message, const SetRequest& request) {
  if (version() <= request.since) return;
  const auto target = std::ranges::find(being_fetched_, request.target, &SignedSet::version);
  if (target != being_fetched_.end() && !request.parts.empty()) {
    send_parts(message.from, message.via, **target, request.since, request.parts);
    return;
  }
  std::vector<uint16_t> first_parts(parts_per_request);
  std::iota(first_parts.begin(), first_parts.end(), 0);
  send_parts(message.from, message.via, *set_, request.since, std::move(first_parts));
}

void FormerExchange::send_parts(Ipv4 to, Ipv4 via, const SignedSet& set, const Version& since,
                                std::vector<uint16_t> wanted) {
  SetPart part{set.version, set.signature, set.set.settings, since.epoch == set.version.epoch ? since.counter : 0};
  std::vector<Backend> changed;
  std::ranges::copy_if(set.set.backends, std::back_inserter(changed),
                       [&](const Backend& backend) { return part.since == 0 || backend.changed_at > part.since; });
  part.parts = std::max<size_t>(1, (changed.size() + entries_per_part - 1) / entries_per_part);

  wanted.resize(std::min(wanted.size(), parts_per_request));
  for (const uint16_t number : wanted) {
    if (number >= part.parts) continue;
    const auto rest = std::span(changed).subspan(number * entries_per_part);
    const auto entries = rest.first(std::min(rest.size(), entries_per_part));
    part.part = number;
    part.entries.assign(entries.begin(), entries.end());
    channel_.send(to, part, via);
  }

  if (part.parts > 1 && &set == set_.get() && (being_fetched_.empty() || being_fetched_.back() != set_)) {
    being_fetched_.push_back(set_);
    if (being_fetched_.size() > max_being_fetched) being_fetched_.pop_front();
  }
}

bool FormerExchange::take(const Received& message, const SetPart& part, Instant now) {
  if (!applies(part)) {
    heard(message, part.version, now);
    return false;
  }
  if (part.parts == 1) return finish({{0, part}});

  if (!fetch_) fetch_ = Fetch{.source = {message.from, message.via, part.version}};
  if (message.from != fetch_->source.node) return false;
  auto& parts = fetch_->parts;
  if (!parts.empty()) {
    const SetPart& first = parts.begin()->second;
    if (part.version != first.version || part.since != first.since) {
      // An unasked push must not keep restarting a long fetch. The source has moved on only if the fetch has stalled.
      if (fetch_->silent_tries < 2) return false;
      parts.clear();
    }
  }
  if (parts.empty()) fetch_->awaited = parts_per_request;
  if (!parts.emplace(part.part, part).second) return false;
  fetch_->silent_tries = 0;
  fetch_->retry_at = now + retry_interval;

  if (parts.size() < part.parts) {
    if (--fetch_->awaited == 0) ask(now);
    return false;
  }
  const auto complete = std::move(parts);
  fetch_.reset();
  return finish(complete);
}

void FormerExchange::tick(Instant now) {
  if (next_source_ && next_source_->version <= version()) next_source_.reset();
  if (fetch_) {
    const bool overtaken = fetch_->source.version <= version();
    const bool stalled = now >= fetch_->retry_at && fetch_->silent_tries >= (next_source_ ? 3 : max_silent_tries);
    if (overtaken || stalled) fetch_.reset();
  }
  if (!fetch_ && next_source_) fetch_ = Fetch{.source = *std::exchange(next_source_, std::nullopt), .retry_at = now};
  if (fetch_ && now >= fetch_->retry_at) ask(now);
}

void FormerExchange::ask(Instant now) {
  SetRequest request{.since = want_whole_ ? Version{} : version()};
  if (!fetch_->parts.empty()) {
    const SetPart& first = fetch_->parts.begin()->second;
    request.since = {first.version.epoch, first.since};
    request.target = first.version;
    for (uint16_t number = 0; number < first.parts && request.parts.size() < parts_per_request; ++number) {
      if (!fetch_->parts.contains(number)) request.parts.push_back(number);
    }
  }
  fetch_->awaited = parts_per_request;
  fetch_->retry_at = now + retry_interval;
  ++fetch_->silent_tries;
  channel_.send(fetch_->source.node, request, fetch_->source.via);
}

// Whether `part` belongs to a newer set, and starts from something that this node holds.
bool FormerExchange::applies(const SetPart& part) const {
  const Version mine = version();
  if (part.version <= mine || part.part >= part.parts || part.parts > max_backends / entries_per_part + 1) return false;
  return part.since == 0 || (part.version.epoch == mine.epoch && part.since <= mine.counter && !want_whole_);
}

bool FormerExchange::finish(const std::map<uint16_t, SetPart>& parts) {
  const SetPart& first = parts.begin()->second;
  if (!applies(first)) return false;
  BackendSet draft{first.version.epoch, first.version.counter, first.settings};
  if (first.since != 0) draft.backends = set_->set.backends;
  for (const auto& [number, part] : parts) {
    for (const Backend& entry : part.entries) {
      const size_t index = index_of(entry.id);
      if (index >= draft.backends.size()) draft.backends.resize(index + 1);
      draft.backends[index] = entry;
    }
  }
  if (adopt(verify_set(std::move(draft), first.signature, keys_))) return true;
  want_whole_ = true;
  return false;
}

}  // namespace hover
