// What /proc says of the machine and of the lab's processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace hover::lab {

[[nodiscard]] double ticks_to_s(double ticks);

// The numbers that follow the last `separator` in a line. Any other word reads as 0.
[[nodiscard]] std::vector<double> numbers_after(const std::string& line, char separator);
// The lines "NAME: NUMBER" of a file. None if it has gone.
[[nodiscard]] std::map<std::string, double> named_numbers(const std::filesystem::path& file);

// Such as "balancer" for `hover balancer`. Empty for the supervisor's own short-lived tools.
[[nodiscard]] std::string program_of(pid_t pid);
// The files that describe a process's descriptors of one kind, such as "bpf-map". A process that has ended has none.
[[nodiscard]] std::vector<std::filesystem::path> descriptors_of(pid_t pid, std::string_view kind);

// What all the machine's cores have done since it started.
struct CpuTime {
  double busy_s = 0;
  double stolen_s = 0;      // A virtual machine wanted to run, and its host ran something else.
  double interrupts_s = 0;  // Part of `busy_s`.
  double disk_s = 0;
  double idle_s = 0;
};
[[nodiscard]] CpuTime read_cpu_time();

}  // namespace hover::lab
