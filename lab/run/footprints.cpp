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
void add_map(uint32_t id, Resources& held) {
  const Fd map(bpf_map_get_fd_by_id(id));
  if (map.get() < 0) return;
  auto facts = named_numbers(fmt::format("/proc/self/fdinfo/{}", map.get()));
  ++held.bpf_maps;
  held.bpf_mb += facts["memlock"] / 1e6;
  // A walk starts again if its key is deleted, so it is bounded. A ring has no keys.
  std::vector<std::byte> key(static_cast<size_t>(facts["key_size"]));
  const auto most = static_cast<int64_t>(facts["max_entries"]);
  // An array is always full, and may have tens of millions of keys.
  const auto type = static_cast<int>(facts["map_type"]);
  int64_t entries = type == BPF_MAP_TYPE_ARRAY || type == BPF_MAP_TYPE_PERCPU_ARRAY ? most : 0;
  while (entries < most && bpf_map_get_next_key(map.get(), entries == 0 ? nullptr : key.data(), key.data()) == 0) {
    ++entries;
  }
  held.bpf_entries += static_cast<double>(entries);
}

Resources resources_of_machine() {
  auto memory = named_numbers("/proc/meminfo");
  Resources held{.resident_mb = (memory["MemTotal"] - memory["MemAvailable"]) * mb_per_kib};
  std::ifstream("/proc/sys/fs/file-nr") >> held.descriptors;
  for (uint32_t id = 0; bpf_map_get_next_id(id, &id) == 0;) add_map(id, held);
  return held;
}

}  // namespace

Resources resources_of(pid_t pid, bool with_maps) {
  struct stat folder{};  // Its size is the number of open descriptors.
  ::stat(fmt::format("/proc/{}/fd", pid).c_str(), &folder);
  Resources held{.descriptors = static_cast<double>(folder.st_size)};
  if (with_maps) {
    std::set<uint32_t> ids;
    for (const auto& path : descriptors_of(pid, "bpf-map")) {
      ids.insert(static_cast<uint32_t>(named_numbers(path)["map_id"]));
    }
    for (const uint32_t id : ids) add_map(id, held);
  }
  held.resident_mb = named_numbers(fmt::format("/proc/{}/status", pid))["VmRSS"] * mb_per_kib;
  return held;
}

void write_footprints(RecordWriter<Footprint>& records, int machine, double scenario_s) {
  const auto write = [&](std::string_view program, pid_t pid, const Resources& held) {
    Footprint record{.scenario_s = scenario_s, .machine = machine, .pid = pid, .held = held};
    program.copy(record.program.data(), record.program.size() - 1);
    records.write(record);
  };
  write("machine", 0, resources_of_machine());
  for (const pid_t pid : all_processes()) {
    const std::string program = program_of(pid);
    if (program.empty()) continue;
    const Resources held = resources_of(pid, program == "gate" || program == "balancer");
    if (held.resident_mb > 0) write(program, pid, held);  // It has not ended meanwhile.
  }
  records.flush();
}

}  // namespace hover::lab
