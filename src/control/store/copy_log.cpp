#include "control/store/copy_log.hpp"

namespace hover::replication {

void append_entry(Bytes& file, const CopyEntry& entry, const ControlKey& key) {
  const Bytes bytes = encode_signed(entry, key);
  Writer(file).write(static_cast<uint32_t>(bytes.size()));
  file.insert(file.end(), bytes.begin(), bytes.end());
}

SavedCopy read_copy(ByteView file, const ControlKey& key) {
  SavedCopy saved;
  for (bool first = true; !file.empty(); first = false) {
    Reader reader(file);
    uint32_t size = 0;
    reader.read(size);
    if (size > reader.rest().size()) break;
    std::optional<CopyEntry> entry = decode_signed<CopyEntry>(reader.rest().first(size), key);
    saved.foreign = first && !entry;
    if (!entry) break;
    // There is a gap if an old copy was put back while the controller ran.
    if (entry->pending && !entry->pending->is_origin() && entry->pending->follows != saved.copy.committed.id) break;

    if (entry->term_record) saved.term_record = std::move(*entry->term_record);
    if (entry->snapshot) saved.copy = std::move(*entry->snapshot);
    if (entry->pending) saved.copy.pending = std::move(entry->pending);
    if (entry->commits) commit_pending(saved.copy);
    file = reader.rest().subspan(size);
  }
  saved.damaged = !file.empty();
  return saved;
}

void commit_pending(Copy& copy) {
  if (!copy.pending) return;
  if (copy.pending->is_origin()) copy.parts.clear();
  copy.parts.push_back(std::move(copy.pending->body));
  copy.committed = copy.pending->at;
  copy.pending.reset();
}

}  // namespace hover::replication
