#include "lab/run/costs.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>
#include <vector>

#include "lab/fleet/net_namespace.hpp"
#include "lab/fleet/tasks.hpp"

namespace hover::lab {
namespace {

constexpr std::string_view file_prefix = "costs-";
constexpr double mega = 1e6;

double ticks_to_s(double ticks) { return ticks / static_cast<double>(::sysconf(_SC_CLK_TCK)); }

// The numbers that follow the last `separator` in a line. Any other word reads as 0.
std::vector<double> numbers_after(const std::string& line, char separator) {
  std::istringstream words(line.substr(line.rfind(separator) + 1));
  std::vector<double> numbers;
  for (std::string word; words >> word;) numbers.push_back(std::strtod(word.c_str(), nullptr));
  return numbers;
}

// Empty for the supervisor's own short-lived tools.
std::string program_of(pid_t pid) {
  std::ifstream arguments(fmt::format("/proc/{}/cmdline", pid));
  std::string path;
  std::string subcommand;
  std::getline(std::getline(arguments, path, '\0'), subcommand, '\0');
  std::string name = std::filesystem::path(path).filename();
  if (name == "etcd") return name;
  return name.starts_with("hover") && subcommand != "run" && subcommand != "demo" ? subcommand : "";
}

// A process that has ended has none.
std::vector<std::filesystem::path> bpf_programs_of(pid_t pid) {
  std::vector<std::filesystem::path> found;
  std::error_code gone;
  for (std::filesystem::directory_iterator fd(fmt::format("/proc/{}/fd", pid), gone), end; fd != end;
       fd.increment(gone)) {
    if (read_symlink(*fd, gone) == "anon_inode:bpf-prog") {
      found.emplace_back(fmt::format("/proc/{}/fdinfo/{}", pid, fd->path().filename().string()));
    }
  }
  return found;
}

double run_time_s(const std::vector<std::filesystem::path>& bpf_programs) {
  double total_s = 0;
  for (const auto& path : bpf_programs) {
    std::ifstream facts(path);
    for (std::string line; std::getline(facts, line);) {
      if (line.starts_with("run_time_ns:")) total_s += numbers_after(line, ':').at(0) / 1e9;
    }
  }
  return total_s;
}

}  // namespace

CostMeter::CostMeter() {
  sample();
  cpu_s_.clear();
}

CostMeter::Totals CostMeter::read_totals() {
  Totals totals{.at = steady_now()};
  std::string line;
  std::getline(std::ifstream("/proc/stat"), line);
  const std::vector<double> cpu = numbers_after(line, 'u');  // user, nice, system, idle, iowait, irq, softirq
  totals.busy_s = ticks_to_s(cpu.at(0) + cpu.at(1) + cpu.at(2) + cpu.at(5) + cpu.at(6));
  for (std::ifstream devices("/proc/thread-self/net/dev"); std::getline(devices, line);) {
    if (line.find("tunnel:") == std::string::npos) continue;
    totals.tunnel_bytes = numbers_after(line, ':').at(8);
    totals.tunnel_packets = numbers_after(line, ':').at(9);
  }
  return totals;
}

void CostMeter::sample() {
  constexpr std::size_t user_ticks = 11;  // Counted from the field after the name, in proc(5)'s `stat`.
  constexpr std::size_t resident_pages = 21;
  for (const pid_t pid : all_processes()) {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
    const std::vector<double> fields = numbers_after(line, ')');
    if (fields.size() <= resident_pages) continue;
    const double cpu_s = ticks_to_s(fields[user_ticks] + fields[user_ticks + 1]);
    Process& process = processes_[pid];
    if (process.program.empty() || cpu_s < process.cpu_s) process = {program_of(pid)};
    if (process.program.empty()) continue;
    if (process.cpu_s == 0 && process.program == "gate") process.bpf_programs = bpf_programs_of(pid);
    if (const double bpf_s = run_time_s(process.bpf_programs); bpf_s > process.bpf_s) {
      cpu_s_[process.program + "_bpf"] += bpf_s - std::exchange(process.bpf_s, bpf_s);
    }
    cpu_s_[process.program] += cpu_s - std::exchange(process.cpu_s, cpu_s);
    double& most_mb = most_mb_[process.program];
    most_mb = std::max(most_mb, fields[resident_pages] * static_cast<double>(::sysconf(_SC_PAGESIZE)) / mega);
  }
  last_ = read_totals();
}

void CostMeter::save(const Folder& folder, int machine, std::map<std::string, double> others) const {
  const double elapsed_s = to_seconds(last_.at - first_.at);
  for (const auto& [program, cpu_s] : cpu_s_) others[program + "_cores"] = cpu_s / elapsed_s;
  for (const auto& [program, megabytes] : most_mb_) others["most_" + program + "_mb"] = megabytes;
  others["most_machine_busy"] = (last_.busy_s - first_.busy_s) / elapsed_s / std::thread::hardware_concurrency();
  if (last_.tunnel_packets > 0) {
    others["most_tunnel_mb_per_s"] = (last_.tunnel_bytes - first_.tunnel_bytes) / elapsed_s / mega;
    others["tunnel_packets_per_s"] = (last_.tunnel_packets - first_.tunnel_packets) / elapsed_s;
  }
  std::ofstream file(folder.records() / fmt::format("{}{}.txt", file_prefix, machine));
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
