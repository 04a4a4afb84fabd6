#include "control/commits/archive.hpp"

#include "control/format_1/import_store.hpp"
#include "fleet/records/view.hpp"

namespace hover {
namespace {

constexpr size_t least_ids_skipped = 512;

[[noreturn]] void refuse_as_damaged() { throw Error("the stored data is damaged; restore an intact backup"); }

}  // namespace

void Tenure::skip_ids(const Records& records, uint64_t random) {
  const size_t used = backends_of(records, default_name).backends.size();
  least_id = used + least_ids_skipped + random % least_ids_skipped;
}

Bytes write_commit(const Commit& commit) {
  Bytes bytes = encode(Commit::format);
  tagged::append(bytes, commit);
  return bytes;
}

Commit read_commit(ByteView bytes) {
  uint32_t format = 0;
  Reader reader(bytes);
  reader.read(format);
  if (is_format_1(bytes)) return import_commit(bytes);
  if (format != Commit::format) {
    throw Error("the stored data has format {:#x} and this version reads {:#x}; run the version that wrote it", format,
                Commit::format);
  }
  std::optional<Commit> commit = tagged::decode<Commit>(reader.rest());
  if (!commit) refuse_as_damaged();
  return std::move(*commit);
}

Archive Archive::from(ByteView whole) {
  Archive archive;
  if (!whole.empty()) archive.apply(read_commit(whole));
  return archive;
}

void Archive::apply(Commit commit) {
  const std::optional<Records> patched = records.patched(commit.delta);
  if (!patched) refuse_as_damaged();
  epoch = commit.epoch;
  counter = commit.counter;
  records = *patched;
  if (commit.tenure) tenure = std::move(*commit.tenure);
  for (auto* entries : {&commit.recovered_log, &commit.log}) std::ranges::for_each(*entries, &LogEntry::abridge);
  for (const uint64_t tag : commit.expired) log.expire(tag);
  if (!commit.recovered_log.empty()) log.weave(commit.recovered_log);
  for (LogEntry& entry : commit.refusals) refusals.append(std::move(entry));
  for (LogEntry& entry : commit.log) {
    const bool is_shown = entry.effect.ruling == Ruling::done || entry.op == Op::restore;
    (is_shown ? log : refusals).append(std::move(entry));
  }
}

const LogEntry* Archive::find(const Digest& request) const {
  const LogEntry* entry = log.find(request);
  return entry != nullptr ? entry : refusals.find(request);
}

Bytes Archive::whole() const {
  if (is_empty()) return {};
  const auto all = [](const RequestLog& one) { return std::vector(one.entries().begin(), one.entries().end()); };
  return write_commit({epoch,
                       counter,
                       {records.rows()},
                       {},
                       all(log),
                       all(refusals),
                       tenure != Tenure{} ? std::optional(tenure) : std::nullopt,
                       {log.expired().begin(), log.expired().end()}});
}

}  // namespace hover
