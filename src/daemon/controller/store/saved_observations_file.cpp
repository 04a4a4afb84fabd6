#include "daemon/controller/store/saved_observations_file.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "os/files.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr Duration write_interval = 1s;
constexpr size_t max_file_size = size_t{4} << 20;

struct Snapshot {
  uint64_t boot = 0;
  uint64_t clock_ms = 0;  // That boot's, when the ages were taken.
  SavedObservations saved_observations;
};

// A damaged age could cut a drain short.
struct Stored {
  Digest checksum{};
  Tail snapshot;
};

// Empty lists of removals and of seals are left off the end, which makes it the file of 0.6.0 and of 0.5.0.
constexpr size_t empty_list_size = sizeof(uint16_t);
constexpr size_t optional_lists = 2;

Bytes encode_snapshot(const Snapshot& snapshot) {
  const SavedObservations& known = snapshot.saved_observations;
  const size_t left_off = !known.removals.empty() ? 0 : known.seals.empty() ? optional_lists : 1;
  Bytes bytes = encode(snapshot);
  bytes.resize(bytes.size() - left_off * empty_list_size);
  return bytes;
}

std::optional<Snapshot> decode_snapshot(Bytes bytes) {
  for (size_t added = 0; added <= optional_lists; ++added, bytes.resize(bytes.size() + empty_list_size)) {
    if (auto snapshot = decode<Snapshot>(bytes)) return snapshot;
  }
  return std::nullopt;
}

std::optional<Snapshot> read_snapshot(const std::filesystem::path& path) {
  try {
    const std::optional<Bytes> bytes = read_file(path, max_file_size);
    if (!bytes) return std::nullopt;
    const auto stored = decode<Stored>(*bytes);
    if (!stored || digest(stored->snapshot.bytes) != stored->checksum) throw Error("{} is damaged", path.string());
    return decode_snapshot(stored->snapshot.bytes);
  } catch (const Error& error) {
    spdlog::warn("starting without what it last knew of the fleet: {}", error.what());
    return std::nullopt;
  }
}

}  // namespace

SavedObservationsFile::SavedObservationsFile(std::filesystem::path path, Controller& controller)
    : path_(std::move(path)), controller_(controller) {
  std::optional<Snapshot> snapshot = read_snapshot(path_);
  if (!snapshot) return;
  // How long the host was down is not known, so it counts for nothing.
  const Instant taken = snapshot->boot == boot_id() ? Instant(snapshot->clock_ms * 1ms) : Instant::max();
  controller_.recall(std::move(snapshot->saved_observations), std::min(taken, now()));
}

void SavedObservationsFile::tend(Instant now) {
  if (now < due_at_ || writing_ || !controller_.set()) return;
  due_at_ = now + write_interval;
  SavedObservations saved_observations = controller_.recollect(now);
  if (const Bytes bytes = encode(saved_observations); std::exchange(written_, bytes) == bytes && !failed_) return;
  const auto clock_ms = static_cast<uint64_t>(now.time_since_epoch() / 1ms + 1);  // Rounded up.
  writing_ = true;
  boost::asio::post(thread_, [this, snapshot = encode_snapshot({boot_id(), clock_ms, std::move(saved_observations)})] {
    write(encode(Stored{digest(snapshot), {snapshot}}));
  });
}

void SavedObservationsFile::write(const Bytes& bytes) {
  try {
    replace_file(path_, bytes);
    failed_ = false;
  } catch (const Error& error) {
    if (!failed_.exchange(true)) spdlog::warn("{}", error.what());
  }
  writing_ = false;
}

}  // namespace hover
