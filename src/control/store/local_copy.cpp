#include "control/store/local_copy.hpp"

#include <utility>

namespace hover::replication {
namespace {

constexpr Duration unhurried_pause = 100ms;
constexpr Duration disk_patience = 5s;
constexpr size_t least_room = size_t{1} << 20;
constexpr size_t most_unjoined = size_t{32} << 20;

}  // namespace

LocalCopy::LocalCopy(SavedCopy saved, const ControlKey& key, Contents& contents)
    : key_(key),
      contents_(contents),
      latest_{std::move(saved.term_record), saved.copy.held(), saved.sure},
      synced_(latest_),
      committed_(saved.copy.committed),
      pending_(std::move(saved.copy.pending)),
      unshown_(std::move(saved.copy.parts)) {
  // The Contents may have a shorter form, and only a copy of bounded size can be sent to the others.
  for (const Bytes& part : *unshown_) size_ += part.size();
  if (size_ > most_unjoined) unshown_ = CopyParts{contents_.join({&*unshown_, 1}, Doubt::none)};
}

void LocalCopy::show() {
  const std::optional<CopyParts> parts = std::exchange(unshown_, std::nullopt);
  if (!parts || parts->empty()) return;
  contents_.replace(parts->front());
  for (const Bytes& edit : std::span(*parts).subspan(1)) contents_.apply(edit, false);
}

Copy LocalCopy::snapshot() const { return {committed_, unshown_ ? *unshown_ : CopyParts{contents_.whole()}, pending_}; }

void LocalCopy::enter(TermRecord term_record) {
  append_entry(unwritten_, {.term_record = term_record}, key_);
  urgent_ = true;
  latest_.term_record = std::move(term_record);
}

void LocalCopy::doubt() {
  if (std::exchange(latest_.sure, false)) enter(latest_.term_record);
}

void LocalCopy::hold(Record record) {
  append_entry(unwritten_, {.pending = record}, key_);
  urgent_ = true;
  latest_.held = record.at;
  latest_.sure = latest_.sure || record.is_origin();
  pending_ = std::move(record);
}

void LocalCopy::commit(bool mine) {
  const std::optional<Record> record = std::exchange(pending_, std::nullopt);
  if (!record) return;
  append_entry(unwritten_, {.commits = true}, key_);
  committed_ = record->at;
  if (record->is_origin()) {
    unshown_.reset();
    contents_.replace(record->body);
  } else if (unshown_) {
    unshown_->push_back(record->body);
  } else {
    contents_.apply(record->body, mine);
  }
}

std::optional<DiskWrite> LocalCopy::poll_write(Instant now) {
  const bool failed = trying_since_.has_value();
  if (writing_ || (unwritten_.empty() && !failed)) return std::nullopt;
  if ((failed || !urgent_) && now < written_at_ + unhurried_pause) return std::nullopt;

  DiskWrite write{.bytes = std::exchange(unwritten_, {}), .promise = latest_};
  write.replaces = write.bytes.size() >= room_;
  if (write.replaces) {
    write.bytes.clear();
    append_entry(write.bytes, {.term_record = latest_.term_record, .snapshot = snapshot()}, key_);
    room_ = std::max(write.bytes.size(), least_room);  // So snapshots at most double what is written.
  } else {
    room_ -= write.bytes.size();
  }
  size_ = (write.replaces ? 0 : size_) + write.bytes.size();
  urgent_ = false;
  writing_ = latest_;
  if (!failed) trying_since_ = now;
  return write;
}

void LocalCopy::handle_written(bool synced, Instant now) {
  if (synced && writing_) {
    synced_ = std::move(*writing_);
    trying_since_.reset();
  } else {
    room_ = 0;  // The file may now end in part of an entry.
  }
  writing_.reset();
  written_at_ = now;
}

bool LocalCopy::disk_works(Instant now) const { return !trying_since_ || now < *trying_since_ + disk_patience; }

}  // namespace hover::replication
