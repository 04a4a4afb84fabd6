#include "fleet/set/saved_state.hpp"

#include <utility>

#include "fleet/format_1/import.hpp"
#include "fleet/records/assembly.hpp"
#include "fleet/records/view.hpp"

namespace hover {
namespace {

constexpr std::array<uint8_t, 4> file_format = {'W', 'H', 'S', 2};
constexpr size_t least_room = 64 << 10;

// A frame is its size and its digest, and then this.
struct Frame {
  struct Held {
    Signed<CopyHead> head;
    Scope scope;

    static void fields(auto& self, auto& field) {
      field(1, self.head);
      field(2, self.scope);
    }
  };

  static constexpr size_t header_size = sizeof(uint32_t) + sizeof(Digest);

  std::vector<Bytes> pages;
  std::vector<Held> copies;

  static void fields(auto& self, auto& field) {
    field(1, self.pages);
    field(2, self.copies);
    // 3 is taken.
  }
};

void append_frame(Bytes& out, const SavedState& saved_state, const SavedState& written) {
  Frame frame;
  Records base = written.copies.empty() ? Records() : written.copies.front()->records;
  for (const SharedCopy& copy : saved_state.copies) {
    if (std::ranges::count(written.copies, copy) == 0) add_new_pages(frame.pages, copy->records, base);
    frame.copies.push_back({copy->head, copy->scope});
    base = saved_state.copies.front()->records;
  }
  const Bytes body = tagged::encode(frame);
  out.resize(out.size() + sizeof(uint32_t));
  store32(&out[out.size() - sizeof(uint32_t)], body.size());
  std::ranges::copy(digest(body), std::back_inserter(out));
  out.insert(out.end(), body.begin(), body.end());
}

std::optional<Frame> take_frame(ByteView& rest) {
  if (rest.size() < Frame::header_size || load32(rest.data()) > rest.size() - Frame::header_size) return std::nullopt;
  const ByteView body = rest.subspan(Frame::header_size, load32(rest.data()));
  if (!std::ranges::equal(digest(body), rest.subspan(sizeof(uint32_t), sizeof(Digest)))) return std::nullopt;
  rest = rest.subspan(Frame::header_size + body.size());
  return tagged::decode<Frame>(body);
}

SavedState import_former(ByteView stored, std::span<const VerifyingKey> keys) {
  const std::optional<BackendSet> former = load_former_set(stored, keys);
  if (!former) return {};
  const auto copy =
      std::make_shared<SignedCopy>(SignedCopy{.version = version_of(*former), .records = import_set(*former)});
  SavedState state;
  state.imported =
      std::make_shared<ImportedSet>(Bytes(stored.begin(), stored.end()), view_of(copy, default_name, nullptr));
  return state;
}

}  // namespace

SavedState::SavedState(const SharedSet& set) {
  if (set) copies.push_back(set->copy);
}

// The file is made anew once it has doubled, so that costs no more than the frames did.
SavedStateFile::Write SavedStateFile::next(const SavedState& saved_state) {
  const SavedState written = std::exchange(written_, saved_state);
  if (saved_state.copies.empty()) return {true, saved_state.imported ? saved_state.imported->stored : Bytes()};
  Bytes bytes;
  if (!written.copies.empty()) {
    append_frame(bytes, saved_state, written);
    if (bytes.size() <= room_) {
      room_ -= bytes.size();
      return {false, std::move(bytes)};
    }
  }
  bytes.assign(file_format.begin(), file_format.end());
  append_frame(bytes, saved_state, {});
  room_ = std::max(bytes.size(), least_room);
  return {true, std::move(bytes)};
}

SavedState load_saved_state(ByteView stored, std::span<const VerifyingKey> keys) {
  if (stored.size() < file_format.size() || !std::ranges::equal(stored.first(file_format.size()), file_format)) {
    return import_former(stored, keys);
  }
  stored = stored.subspan(file_format.size());
  LoosePages pages;
  Frame last;
  while (std::optional<Frame> frame = take_frame(stored)) {
    for (const Bytes& page : frame->pages) pages.add(page);
    last = std::move(*frame);
  }

  SavedState saved_state;
  for (auto& [signed_head, scope] : last.copies) {
    const std::optional<CopyHead> head = signed_head.open(keys);
    if (!head) continue;
    const Records first = saved_state.copies.empty() ? Records() : saved_state.copies.front()->records;
    Assembly assembly = assemble(head->root, scope, first, {}, pages);
    if (!assembly.gaps.empty()) continue;
    saved_state.copies.push_back(std::make_shared<SignedCopy>(
        SignedCopy{std::move(signed_head), head->version(), std::move(assembly.records), std::move(scope)}));
  }
  return saved_state;
}

}  // namespace hover
