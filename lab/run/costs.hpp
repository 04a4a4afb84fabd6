#pragma once

#include <map>
#include <string>
#include <vector>

#include "fleet/base/time.hpp"
#include "lab/check/record_file.hpp"
#include "lab/fleet/machine_link.hpp"
#include "lab/run/proc_files.hpp"

namespace hover::lab {

// What the lab's processes use of this machine, by program: `hover balancer` is "balancer".
// Time in gates' BPF programs is "gate_bpf", and is counted only while the kernel keeps BPF statistics.
class CostMeter {
 public:
  // Counts from now. `link` is null on a lone machine.
  CostMeter(const Folder& folder, int machine, const MachineLink* link);

  // A process is charged only up to the last sample that saw it. Each sample is also recorded.
  void sample();
  // Leaves all that has been sampled out of the figures.
  void restart();
  // Writes this machine's figures among the records, with any `others`.
  void save(std::map<std::string, double> others) const;

 private:
  struct Process {
    std::string program;
    double cpu_s = 0;
    std::vector<std::filesystem::path> bpf_programs;  // Their files in /proc.
    double bpf_s = 0;
  };
  // What the whole machine has used since it started.
  struct Totals {
    Instant at{};
    CpuTime cpu;
    double tunnel_bytes = 0;
    double tunnel_packets = 0;
    double tunnel_datagrams = 0;
  };

  [[nodiscard]] Totals read_totals() const;

  void record(const Totals& before, const std::map<std::string, double>& programs);

  const Folder& folder_;
  int machine_;
  LabClock clock_{folder_};
  RecordWriter<CpuUse> uses_{folder_.records()};
  const MachineLink* link_;
  std::map<int, Process> processes_;
  std::map<std::string, double> cpu_s_;
  std::map<std::string, double> most_mb_;
  Totals first_;
  Totals last_;
};

// The figures of all machines. Those named "most_..." are the largest of any; the others are sums.
[[nodiscard]] std::map<std::string, double> read_costs(const Folder& folder);

}  // namespace hover::lab
