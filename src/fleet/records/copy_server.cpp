#include "fleet/records/copy_server.hpp"

#include "fleet/records/schema.hpp"

namespace hover {
namespace {

// These bound the burst that one request or one change draws.
constexpr size_t max_datagrams = 32;
constexpr size_t max_pages = 96;

constexpr size_t max_part_size = 1280;
constexpr size_t page_overhead = 3;  // Its tag and length.
constexpr size_t max_recent = 32;

}  // namespace

void CopyServer::follow() {
  previous_ = std::exchange(followed_, shelf_.records());
  pushed_.reset();
  note_recent(shelf_.newest());
}

void CopyServer::serve(const Received& message, const CopyRequest& request) {
  const SharedCopy named = find(request);
  const SharedCopy copy = named ? named : shelf_.newest();
  if (!copy || copy->version < request.version) return;
  note_recent(copy);

  const Scope scope = copy->records.is_whole() ? request.scope : copy->scope;
  std::vector<Bytes> pages;
  if (named && !request.gaps.empty()) {
    for (const PageGap& gap : request.gaps) add_pages_for(pages, copy->records, gap, scope, max_pages);
  } else {
    add_pages_for(pages, copy->records, {.since = request.since}, scope, max_pages);
  }
  send(message.from, message.via, std::move(pages), {.head = copy->head, .scope = scope});
}

void CopyServer::push(Ipv4 to) {
  const SharedCopy& copy = shelf_.newest();
  if (!copy) return;
  if (!pushed_) add_new_pages(pushed_.emplace(), copy->records, previous_, max_pages);
  send(to, {}, *pushed_, {.head = copy->head, .cause = CopyPart::Cause::push, .scope = copy->scope});
}

void CopyServer::announce(const Received& message) {
  const SharedCopy& copy = shelf_.newest();
  if (copy)
    send(message.from, message.via, {}, {.head = copy->head, .cause = CopyPart::Cause::push, .scope = copy->scope});
}

void CopyServer::offer(Ipv4 to) {
  for (const SharedCopy& copy : shelf_.offers()) {
    send(to, {}, {}, {.head = copy->head, .cause = CopyPart::Cause::offer, .scope = copy->scope});
  }
}

void CopyServer::send(Ipv4 to, Ipv4 via, std::vector<Bytes> pages, CopyPart last) {
  const size_t size_of_last = tagged::encode(last).size();
  size_t size = 0;
  size_t sent = 0;
  const auto make_room = [&](size_t needed) {
    if (size + needed > max_part_size) {
      channel_.send(to, CopyPart{std::exchange(last.pages, {})}, via);
      size = 0;
      ++sent;
    }
    size += needed;
  };
  for (Bytes& page : pages) {
    if (sent + 2 >= max_datagrams) break;
    make_room(page.size() + page_overhead);
    last.pages.push_back(std::move(page));
  }
  make_room(size_of_last);
  channel_.send(to, last, via);
}

void CopyServer::note_recent(const SharedCopy& copy) {
  std::erase_if(recent_,
                [&](const SharedCopy& one) { return one->version == copy->version && one->scope == copy->scope; });
  recent_.push_back(copy);
  if (recent_.size() > max_recent) recent_.pop_front();
}

// It may keep several parts of one version, from different gates.
SharedCopy CopyServer::find(const CopyRequest& request) const {
  const auto is_it = [&](const SharedCopy& copy) {
    if (copy->version != request.version) return false;
    const SharedPage& page =
        page_at(copy->records.root(), request.gaps.empty() ? KeyPrefix{} : request.gaps.front().place);
    return !page || page->kind != Page::Kind::missing;
  };
  if (shelf_.newest() && is_it(shelf_.newest())) return shelf_.newest();
  const std::vector<SharedCopy> offers = shelf_.offers();
  if (const auto offered = std::ranges::find_if(offers, is_it); offered != offers.end()) return *offered;
  const auto recent = std::ranges::find_if(recent_, is_it);
  return recent != recent_.end() ? *recent : nullptr;
}

}  // namespace hover
