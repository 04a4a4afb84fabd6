#include "lab/run/footprints.hpp"

#include <bpf/bpf.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <set>

#include "lab/fleet/net_namespace.hpp"
#include "lab/run/proc_files.hpp"

namespace hover::lab {
namespace {

constexpr double mb_per_kib = 1024 / 1e6;

// A map that has gone meanwhile adds nothing.
void add_map(uint32_t id, SavedState& saved_state) {
  const Fd map(bpf_map_get_fd_by_id(id));
  if (map.get() < 0) return;
  auto facts = named_numbers(fmt::format("/proc/self/fdinfo/{}", map.get()));
  ++saved_state.bpf_maps;
  saved_state.bpf_mb += facts["memlock"] / 1e6;
  // A walk starts again if its key is deleted, so it is bounded. A ring has no keys.
  std::vector<std::byte> key(static_cast<size_t>(facts["key_size"]));
  const auto most = static_cast<int64_t>(facts["max_entries"]);
  // An array is always full, and may have tens of millions of keys.
  const auto type = static_cast<int>(facts["map_type"]);
  int64_t entries = type == BPF_MAP_TYPE_ARRAY || type == BPF_MAP_TYPE_PERCPU_ARRAY ? most : 0;
  while (entries < most && bpf_map_get_next_key(map.get(), entries == 0 ? nullptr : key.data(), key.data()) == 0) {
    ++entries;
  }
  saved_state.bpf_entries += static_cast<double>(entries);
}

SavedState saved_state_of_machine() {
  auto memory = named_numbers("/proc/meminfo");
  SavedState saved_state{.resident_mb = (memory["MemTotal"] - memory["MemAvailable"]) * mb_per_kib};
  std::ifstream("/proc/sys/fs/file-nr") >> saved_state.descriptors;
  for (uint32_t id = 0; bpf_map_get_next_id(id, &id) == 0;) add_map(id, saved_state);
  return saved_state;
}

}  // namespace

SavedState saved_state_of(pid_t pid, bool with_maps) {
  struct stat folder{};  // Its size is the number of open descriptors.
  ::stat(fmt::format("/proc/{}/fd", pid).c_str(), &folder);
  SavedState saved_state{.descriptors = static_cast<double>(folder.st_size)};
  if (with_maps) {
    std::set<uint32_t> ids;
    for (const auto& path : descriptors_of(pid, "bpf-map")) {
      ids.insert(static_cast<uint32_t>(named_numbers(path)["map_id"]));
    }
    for (const uint32_t id : ids) add_map(id, saved_state);
  }
  saved_state.resident_mb = named_numbers(fmt::format("/proc/{}/status", pid))["VmRSS"] * mb_per_kib;
  return saved_state;
}

void write_footprints(RecordWriter<Footprint>& records, int machine, double scenario_s) {
  const auto write = [&](std::string_view program, pid_t pid, const SavedState& saved_state) {
    Footprint record{.scenario_s = scenario_s, .machine = machine, .pid = pid, .saved_state = saved_state};
    program.copy(record.program.data(), record.program.size() - 1);
    records.write(record);
  };
  write("machine", 0, saved_state_of_machine());
  for (const pid_t pid : all_processes()) {
    const std::string program = program_of(pid);
    if (program.empty()) continue;
    const SavedState saved_state = saved_state_of(pid, program == "gate" || program == "balancer");
    if (saved_state.resident_mb > 0) write(program, pid, saved_state);  // It has not ended meanwhile.
  }
  records.flush();
}

}  // namespace hover::lab
