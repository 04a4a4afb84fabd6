#include "lab/check/parcels.hpp"

#include <map>

#include "lab/check/record_file.hpp"
#include "lab/fleet/facts.hpp"

namespace hover::lab {
namespace {

namespace fs = std::filesystem;

template <typename Record>
void pack(const Plan& plan, const fs::path& records, const fs::path& parcels) {
  std::map<int, RecordWriter<Record>> writers;
  for (const Record& record : read_records<Record>(records)) {
    const auto router = static_cast<int>(router_of_client(address_tail_of(record.flow)));
    const int machine = plan.machine_of({NodeKind::router, router});
    if (!writers.contains(machine)) {
      fs::create_directories(parcels / std::to_string(machine));
      writers.try_emplace(machine, parcels / std::to_string(machine));
    }
    writers.at(machine).write(record);
  }
  for (auto& [machine, writer] : writers) writer.flush();
  for (const fs::path& file : record_files(records, Record::record_name)) fs::remove(file);
}

template <typename... Records>
bool holds_any_of(const fs::path& name) {
  return ((name.extension() == "." + std::string(Records::record_name)) || ...);
}

}  // namespace

void pack_parcels(const Plan& plan, const fs::path& records, const fs::path& parcels) {
  fs::remove_all(parcels);
  fs::create_directories(parcels);
  pack<ServerEvent>(plan, records, parcels);
  pack<Delivery>(plan, records, parcels);
  pack<LookupSeen>(plan, records, parcels);
}

bool is_history_file(const std::string& name) { return is_facts_file(name) || holds_any_of<EcmpChange>(name); }

bool is_summary_file(const std::string& name) {
  return !is_history_file(name) && !holds_any_of<Call, QuicCall, Stall, Comeback, Syn, SynAck, Reset, Move, Loss,
                                                 ServerEvent, Delivery, LookupSeen>(name);
}

}  // namespace hover::lab
