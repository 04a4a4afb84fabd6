#pragma once

#include "control/store/copy_log.hpp"
#include "fleet/base/time.hpp"

namespace hover::replication {

// This controller's copy. It passes what is committed on to the Contents, and works out what to write to the disk, one
// write at a time. Only synced() may be told to others.
class LocalCopy {
 public:
  LocalCopy(SavedCopy saved, const ControlKey& key, Contents& contents);

  void enter(TermRecord term_record);
  // An edit must follow committed(). An origin replaces any pending record, and makes the copy sure.
  void hold(Record record);
  void commit(bool mine);
  // Makes the copy unsure, on the disk too, until it holds another origin.
  void doubt();
  // Gives the Contents what was on the disk, once that has caught up. Nobody is answered from an old copy.
  void show();

  [[nodiscard]] std::optional<DiskWrite> poll_write(Instant now);
  void handle_written(bool synced, Instant now);

  [[nodiscard]] const Promise& latest() const { return latest_; }
  [[nodiscard]] const Promise& synced() const { return synced_; }
  [[nodiscard]] const Position& committed() const { return committed_; }
  [[nodiscard]] bool has_pending() const { return pending_.has_value(); }
  [[nodiscard]] size_t size() const { return size_; }  // Of its file.
  [[nodiscard]] bool disk_works(Instant now) const;
  [[nodiscard]] Copy snapshot() const;

 private:
  ControlKey key_;
  Contents& contents_;
  Promise latest_;
  Promise synced_;
  Position committed_;
  std::optional<Record> pending_;
  std::optional<CopyParts> unshown_;  // All that is committed, until the Contents have it.

  Bytes unwritten_;
  bool urgent_ = false;  // Someone waits for the unwritten entries. Nobody waits for the note of a commit.
  size_t size_ = 0;
  size_t room_ = 0;  // How much may be appended before the file is rewritten. The first write rewrites it.
  std::optional<Promise> writing_;
  std::optional<Instant> trying_since_;
  Instant written_at_;
};

}  // namespace hover::replication
