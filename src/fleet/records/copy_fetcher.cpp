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

// Only a gate answers polls, and one gate's part of a version is as good as another's.
void CopyFetcher::heard(const Received& message, const Version& theirs, Instant now) {
  const bool is_gate = std::holds_alternative<PollAnswer>(message.message);
  heard(message, theirs, is_gate ? scope_of_services() : scopes_[message.origin()], now);
}

void CopyFetcher::heard(const Received& message, const Version& theirs, const Scope& scope, Instant now) {
  if (theirs < shelf_.version() || shelf_.has_seen(theirs, scope)) return;
  Fetch fetch{message.origin(), message.via, {.version = theirs, .scope = scope}};
  std::optional<Fetch>& slot = theirs > shelf_.version() ? newer_ : older_;
  if (is_free_for(slot, theirs)) return ask(slot.emplace(std::move(fetch)), now);
  if (&slot != &newer_ || (next_ && fetch.source == slot->source)) return;
  // Gates are heard far more often, and must not keep a whole copy from its turn.
  const bool waits_for_whole = next_ && next_->copy.scope == Scope{} && slot->copy.scope != Scope{};
  if (!waits_for_whole || scope == Scope{}) next_ = std::move(fetch);
}

// A fetch that has only blocks left to bring gives way to a later version.
bool CopyFetcher::is_free_for(const std::optional<Fetch>& slot, const Version& version) const {
  return !slot || (shelf_.would_be_foremost(version) && !shelf_.would_be_foremost(slot->copy.version));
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

  Fetch fetch{message.from, message.via, {*part.head, version, progress(slot, part.scope), part.scope}, head->root};
  const bool takes_over = is_awaited || is_free_for(slot, version);
  if (advance(fetch)) {
    if (is_awaited) slot.reset();
    return tick(now);
  }
  if (is_awaited && version == slot->copy.version && fetch.gaps == slot->gaps)
    return;  // A repeat must not draw another.
  if (takes_over) return ask(slot.emplace(std::move(fetch)), now);
  if (&slot == &newer_) next_ = std::move(fetch);
}

// The likeliest to have pages of a copy that is to be fetched into `slot`, apart from the shelf's newest.
Records CopyFetcher::progress(const std::optional<Fetch>& slot, const Scope& scope) const {
  if (&slot == &newer_ && scope == Scope{} && blocks_so_far_.root()) return blocks_so_far_;
  if (slot && slot->copy.records.root()) return slot->copy.records;
  return shelf_.foremost() ? shelf_.foremost()->records : Records();
}

bool CopyFetcher::advance(Fetch& fetch) {
  SignedCopy& copy = fetch.copy;
  if (copy.head.statement.empty()) return false;
  Assembly assembly = assemble(fetch.root, copy.scope, shelf_.records(), copy.records, loose_);
  copy.records = std::move(assembly.records);
  fetch.gaps = std::move(assembly.gaps);
  if (copy.scope == Scope{} && copy.version > shelf_.version())
    blocks_so_far_ = fetch.gaps.empty() ? Records() : copy.records;
  if (!fetch.gaps.empty()) {
    put_services_first(fetch);
    return false;
  }
  if (copy.records.is_whole()) copy.scope = {};
  shelf_.add(std::make_shared<SignedCopy>(copy));
  return true;
}

// A long block list must hold up no other change. So the services are asked for first, and shelved once they have come.
void CopyFetcher::put_services_first(Fetch& fetch) {
  const SignedCopy& copy = fetch.copy;
  const Scope services = scope_of_services();
  if (!shelf_.would_be_foremost(copy.version) || !copy.scope.includes(services)) return;
  const auto is_urgent = [&](const PageGap& gap) { return services.overlaps(gap.place); };
  if (std::ranges::stable_partition(fetch.gaps, is_urgent).size() < fetch.gaps.size()) return;
  const Records part = assemble(fetch.root, services, {}, copy.records, {}).records;
  shelf_.add(std::make_shared<SignedCopy>(SignedCopy{copy.head, copy.version, part, services}));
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
