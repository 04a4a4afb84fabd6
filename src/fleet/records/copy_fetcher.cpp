#include "fleet/records/copy_fetcher.hpp"

#include "fleet/records/schema.hpp"

namespace hover {
namespace {

constexpr Duration retry_interval = 100ms;
constexpr int max_silent_tries = 5;
constexpr int silent_tries_until_next = 3;
constexpr size_t max_loose_pages = 2048;
constexpr size_t max_request_size = 1280;

}  // namespace

void CopyFetcher::heard(const Received& message, const Version& theirs, Instant now) {
  if (theirs < shelf_.version() || shelf_.has_seen(theirs, scopes_[message.from])) return;
  Fetch fetch{message.from, message.via, {.version = theirs}};
  std::optional<Fetch>& slot = theirs > shelf_.version() ? newer_ : older_;
  if (!slot) return ask(slot.emplace(std::move(fetch)), now);
  if (&slot == &newer_ && (message.from != slot->source || !next_)) next_ = std::move(fetch);
}

void CopyFetcher::take(const Received& message, const CopyPart& part, std::span<const VerifyingKey> keys, Instant now) {
  if (loose_.size() > max_loose_pages) loose_ = {};
  for (const Bytes& page : part.pages) loose_.add(page);
  if (!part.head || !part.scope.fits_a_datagram()) return;
  const std::optional<CopyHead> head = part.head->open(keys);
  if (!head) return;
  const Version version = head->version();
  const bool is_answer = part.cause == CopyPart::Cause::answer;
  // Only an answer says which services are this gate's.
  if (gate_ && !is_answer) return heard(message, version, now);
  if (is_answer) scopes_[message.from] = part.scope;

  std::optional<Fetch>& slot = version > shelf_.version() ? newer_ : older_;
  const bool is_awaited = slot && is_answer && slot->source == message.from && version >= slot->copy.version;
  const bool is_wanted = is_awaited || version > shelf_.version() || part.cause == CopyPart::Cause::offer;
  if (!is_wanted || shelf_.has_seen(version, part.scope) || (&slot == &older_ && shelf_.is_full())) return;

  Fetch fetch{
      message.from, message.via, {*part.head, version, slot ? slot->copy.records : Records(), part.scope}, head->root};
  if (advance(fetch)) {
    if (is_awaited) slot.reset();
    return tick(now);
  }
  if (is_awaited && version == slot->copy.version && fetch.gaps == slot->gaps)
    return;  // A repeat must not draw another.
  if (!slot || is_awaited) return ask(slot.emplace(std::move(fetch)), now);
  if (&slot == &newer_) next_ = std::move(fetch);
}

bool CopyFetcher::advance(Fetch& fetch) {
  SignedCopy& copy = fetch.copy;
  if (copy.head.statement.empty()) return false;
  Assembly assembly = assemble(fetch.root, copy.scope, shelf_.records(), copy.records, loose_);
  copy.records = std::move(assembly.records);
  fetch.gaps = std::move(assembly.gaps);
  if (!fetch.gaps.empty()) return false;
  if (copy.records.is_whole()) copy.scope = {};
  shelf_.add(std::make_shared<SignedCopy>(copy));
  return true;
}

void CopyFetcher::skip_to(const Version& version) {
  for (std::optional<Fetch>* fetch : {&newer_, &next_}) {
    if (*fetch && (*fetch)->copy.version <= version) fetch->reset();
  }
}

void CopyFetcher::tick(Instant now) {
  skip_to(shelf_.version());
  const Records progress = newer_ ? newer_->copy.records : Records();
  retry(older_, silent_tries_until_next, now);
  retry(newer_, next_ ? silent_tries_until_next : max_silent_tries, now);
  if (newer_ || !next_) return;
  if (progress.root()) next_->copy.records = progress;
  newer_ = std::exchange(next_, std::nullopt);
  retry(newer_, max_silent_tries, now);
}

void CopyFetcher::retry(std::optional<Fetch>& fetch, int most_tries, Instant now) {
  if (!fetch || now < fetch->retry_at) return;
  if (advance(*fetch) || fetch->silent_tries >= most_tries) return fetch.reset();
  ask(*fetch, now);
}

void CopyFetcher::ask(Fetch& fetch, Instant now) {
  CopyRequest request{.version = fetch.copy.version, .since = shelf_.records().latest(), .scope = own_scope()};
  Bytes encoded = tagged::encode(request);
  for (const PageGap& gap : fetch.gaps) {
    tagged::Writer{encoded}(1, gap);
    if (encoded.size() > max_request_size) break;
    request.gaps.push_back(gap);
  }
  fetch.retry_at = now + retry_interval;
  ++fetch.silent_tries;
  channel_.send(fetch.source, request, fetch.via);
}

// A gate needs every service, since it may be the heir of any backend. It has no use for the blocks.
Scope CopyFetcher::own_scope() const {
  return gate_ ? Scope{{fleet_document(), node_document(gate_), all_service_documents()}} : Scope{};
}

}  // namespace hover
