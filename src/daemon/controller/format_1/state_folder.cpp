#include "daemon/controller/format_1/state_folder.hpp"

#include <spdlog/spdlog.h>

#include "control/format_1/import_store.hpp"
#include "os/files.hpp"
#include "os/format_1/etcd_files.hpp"

namespace hover {
namespace {

namespace fs = std::filesystem;

constexpr size_t max_saved_bytes = size_t{64} << 20;

// etcd's chain, or the one that a recovery had saved if that goes further.
Salvage best_chain(const fs::path& data, const fs::path& saved_chain) {
  Salvage chain = read_etcd_data(data);
  std::optional<Salvage> saved = decode_checked<Salvage>(read_or_nothing(saved_chain, max_saved_bytes));
  if (!saved) return chain;
  const bool is_same_line = saved->position.cluster.line == chain.position.cluster.line;
  const bool goes_further = chain.position.sequence == 0 || (is_same_line && saved->position > chain.position);
  return goes_further ? std::move(*saved) : std::move(chain);
}

}  // namespace

void import_state_folder(const fs::path& state_dir, StoreFolder& folder, size_t controllers, const ControlKey& key) {
  if (folder.has_copy()) return;
  const fs::path saved_chain = state_dir / "saved-chain";
  const Salvage salvage = best_chain(state_dir / "etcd/data", saved_chain);
  if (salvage.position.sequence == 0) return;

  // The import is pending, as a term's first record would be, so nothing of it is signed before a majority has it.
  const replication::Term order{0, salvage.position.cluster.generation << 32 | salvage.position.sequence};
  // A store that was begun afresh has another line, so a recovery joins it and does not take it for a failed change.
  const uint64_t line = salvage.position.cluster.line | 1;
  replication::Copy copy;
  copy.pending = {.at = {order, 1, random_seed(), line}, .body = import_store(salvage.record.bytes)};

  spdlog::info("importing this controller's store from format 1; etcd's files are kept in etcd.old");
  replace_file(saved_chain, encode_checked(salvage));
  if (fs::exists(state_dir / "etcd")) {
    fs::remove_all(state_dir / "etcd.old");
    fs::rename(state_dir / "etcd", state_dir / "etcd.old");
  }
  const replication::TermRecord term_record{.controllers = static_cast<uint32_t>(controllers)};
  replication::DiskWrite write{.replaces = true, .promise = {term_record, copy.held()}};
  replication::append_entry(write.bytes, {.term_record = term_record, .snapshot = copy}, key);
  folder.write(write);
}

}  // namespace hover
