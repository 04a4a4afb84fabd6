#include "daemon/controller/upgrade/handover.hpp"

#include <spdlog/spdlog.h>

#include "control/upgrade/import_store.hpp"
#include "daemon/controller/store/replica_host.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "os/upgrade/etcd_folder.hpp"

namespace hover {
namespace {

constexpr Duration scout_interval = 200ms;
constexpr Duration closing_grace = 600ms;  // The others need this member's vote to read the closing record too.

}  // namespace

bool starts_in_format_1(const std::filesystem::path& state_dir) {
  if (StoreFolder(state_dir, controller_runtime_dir()).has_copy()) return false;
  return EtcdFolder(state_dir, controller_runtime_dir()).survey().best.position.sequence > 0;
}

Handover::Handover(StoreHost::Options options, bool in_format_1)
    : options_(std::move(options)),
      in_format_1_(in_format_1),
      thread_([this](const std::stop_token& stop) { scout(stop); }) {}

bool Handover::is_due(Controller& controller, Instant time) {
  if (!in_format_1_) {
    // A controller that has lost its disk in the middle of an upgrade goes back, while that costs nothing.
    curious_ = controller.replica()->is_blank();
    return curious_ && (peers_ == Peers::in_format_1 || controller.fleet_is_in_format_1());
  }
  if (!closed_at_ && controller.is_closed()) closed_at_ = time;
  if (closed_at_) return time >= *closed_at_ + closing_grace;
  curious_ = !controller.has_quorum(time);
  return curious_ && peers_ == Peers::have_format_2_data;
}

// A controller in format 1 answers any question with the report of its disk.
void Handover::scout(const std::stop_token& stop) {
  std::map<Ipv4, HttpClient> others;
  for (const Ipv4 address : options_.controllers) {
    if (address != options_.address) others.try_emplace(address, to_string(address), api_port, options_.tls);
  }
  for (; !stop.stop_requested(); std::this_thread::sleep_for(scout_interval)) {
    Peers found = Peers::unknown;
    for (auto& [address, api] : others) {
      if (!curious_ || stop.stop_requested()) break;
      const Bytes answer = ask_controller(api, options_.peer_token, {});
      const auto report = tagged::decode<replication::Report>(answer);
      if (decode<DiskReport>(answer)) {
        found = std::max(found, Peers::in_format_1);
      } else if (report && report->address == address && report->promise.held.has_data()) {
        found = Peers::have_format_2_data;
      }
    }
    peers_ = found;
  }
}

void Handover::convert(const ControlKey& key) const {
  StoreFolder folder(options_.state_dir, controller_runtime_dir());
  if (!in_format_1_) {
    spdlog::info("the fleet's upgrade is not finished, so this controller goes back to format 1");
    return folder.erase();
  }
  spdlog::info("the fleet's upgrade is finished, so this controller moves to format 2");
  const EtcdFolder former(options_.state_dir, controller_runtime_dir());
  const Salvage salvage = former.survey().best;
  // The saved chain stays for good. Its closing record stops 0.5.0 from founding a cluster here.
  former.clear(salvage);

  // The import is pending, as a term's first record would be, so nothing of it is signed before a majority has it.
  replication::Copy copy;
  if (salvage.position.sequence > 0) {
    const replication::Term order{0, salvage.position.cluster.generation << 32 | salvage.position.sequence};
    // A store that was begun afresh has another line, so a recovery joins it and does not take it for a failed change.
    const uint64_t line = salvage.position.cluster.line | 1;
    copy.pending = {.at = {order, 1, random_seed(), line}, .body = import_store(salvage.record.bytes)};
  }
  const replication::TermRecord term_record{.controllers = static_cast<uint32_t>(options_.controllers.size())};
  replication::DiskWrite write{.replaces = true, .promise = {term_record, copy.held(), closed_at_ && salvage.intact}};
  replication::append_entry(write.bytes, {.term_record = term_record, .snapshot = copy}, key);
  folder.write(write);
}

}  // namespace hover
