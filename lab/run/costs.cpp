#include "lab/run/costs.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <thread>
#include <vector>

#include "lab/fleet/net_namespace.hpp"
#include "lab/fleet/tasks.hpp"
#include "lab/run/proc_files.hpp"

namespace hover::lab {
namespace {

constexpr std::string_view file_prefix = "costs-";
constexpr double mega = 1e6;

double run_time_s(const std::vector<std::filesystem::path>& bpf_programs) {
  double total_s = 0;
  for (const auto& path : bpf_programs) total_s += named_numbers(path)["run_time_ns"] / 1e9;
  return total_s;
}

}  // namespace

CostMeter::CostMeter(const Folder& folder, int machine, const MachineLink* link)
    : folder_(folder), machine_(machine), link_(link) {
  restart();
}

void CostMeter::restart() {
  sample();
  cpu_s_.clear();
  first_ = last_;
}

CostMeter::Totals CostMeter::read_totals() const {
  Totals totals{.at = steady_now(), .cpu = read_cpu_time()};
  if (link_ != nullptr) {
    totals.tunnel_bytes = static_cast<double>(link_->sent().bytes);
    totals.tunnel_packets = static_cast<double>(link_->sent().packets);
    totals.tunnel_datagrams = static_cast<double>(link_->sent().datagrams);
  }
  return totals;
}

void CostMeter::sample() {
  constexpr std::size_t user_ticks = 11;  // Counted from the field after the name, in proc(5)'s `stat`.
  constexpr std::size_t resident_pages = 21;
  std::map<std::string, double> used_s;
  for (const pid_t pid : all_processes()) {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
    const std::vector<double> fields = numbers_after(line, ')');
    if (fields.size() <= resident_pages) continue;
    const double cpu_s = ticks_to_s(fields[user_ticks] + fields[user_ticks + 1]);
    Process& process = processes_[pid];
    if (process.program.empty() || cpu_s < process.cpu_s) process = {program_of(pid)};
    if (process.program.empty()) continue;
    if (process.cpu_s == 0 && process.program == "gate") process.bpf_programs = descriptors_of(pid, "bpf-prog");
    if (const double bpf_s = run_time_s(process.bpf_programs); bpf_s > process.bpf_s) {
      used_s[process.program + "_bpf"] += bpf_s - std::exchange(process.bpf_s, bpf_s);
    }
    used_s[process.program] += cpu_s - std::exchange(process.cpu_s, cpu_s);
    double& most_mb = most_mb_[process.program];
    most_mb = std::max(most_mb, fields[resident_pages] * static_cast<double>(::sysconf(_SC_PAGESIZE)) / mega);
  }
  for (const auto& [program, seconds] : used_s) cpu_s_[program] += seconds;
  if (const Totals before = std::exchange(last_, read_totals()); before.at != Instant{}) record(before, used_s);
}

void CostMeter::record(const Totals& before, const std::map<std::string, double>& programs) {
  const auto write = [&](std::string_view use, double seconds) {
    CpuUse record{micros(clock_.at(before.at)),
                  micros(clock_.at(last_.at)),
                  {},
                  static_cast<uint32_t>(machine_),
                  static_cast<float>(seconds)};
    use.copy(record.use.data(), record.use.size() - 1);
    uses_.write(record);
  };
  const auto spent = [&](double CpuTime::* state) { return last_.cpu.*state - before.cpu.*state; };
  const std::array states = {spent(&CpuTime::busy_s) - spent(&CpuTime::interrupts_s), spent(&CpuTime::interrupts_s),
                             spent(&CpuTime::disk_s), spent(&CpuTime::stolen_s), spent(&CpuTime::idle_s)};
  for (size_t index = 0; index < core_states.size(); ++index) write(core_states.at(index), states.at(index));
  for (const auto& [program, seconds] : programs) write(program, seconds);
  uses_.flush();
}

void CostMeter::save(std::map<std::string, double> others) const {
  const double elapsed_s = to_seconds(last_.at - first_.at);
  for (const auto& [program, cpu_s] : cpu_s_) others[program + "_cores"] = cpu_s / elapsed_s;
  for (const auto& [program, megabytes] : most_mb_) others["most_" + program + "_mb"] = megabytes;
  others["most_machine_busy"] =
      (last_.cpu.busy_s - first_.cpu.busy_s) / elapsed_s / std::thread::hardware_concurrency();
  if (last_.tunnel_packets > 0) {
    others["most_tunnel_mb_per_s"] = (last_.tunnel_bytes - first_.tunnel_bytes) / elapsed_s / mega;
    others["most_tunnel_datagrams_per_s"] = (last_.tunnel_datagrams - first_.tunnel_datagrams) / elapsed_s;
    others["tunnel_packets_per_s"] = (last_.tunnel_packets - first_.tunnel_packets) / elapsed_s;
  }
  std::ofstream file(folder_.records() / fmt::format("{}{}.txt", file_prefix, machine_));
  for (const auto& [name, value] : others) file << fmt::format("{} {:.3f}\n", name, value);
}

std::map<std::string, double> read_costs(const Folder& folder) {
  std::map<std::string, double> costs;
  for (const auto& entry : std::filesystem::directory_iterator(folder.records())) {
    if (!entry.path().filename().string().starts_with(file_prefix)) continue;
    std::ifstream file(entry.path());
    std::string name;
    for (double value = 0; file >> name >> value;) {
      costs[name] = name.starts_with("most_") ? std::max(costs[name], value) : costs[name] + value;
    }
  }
  return costs;
}

}  // namespace hover::lab
