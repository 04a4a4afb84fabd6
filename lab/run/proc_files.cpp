#include "lab/run/proc_files.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

namespace hover::lab {

double ticks_to_s(double ticks) { return ticks / static_cast<double>(::sysconf(_SC_CLK_TCK)); }

std::vector<double> numbers_after(const std::string& line, char separator) {
  std::istringstream words(line.substr(line.rfind(separator) + 1));
  std::vector<double> numbers;
  for (std::string word; words >> word;) numbers.push_back(std::strtod(word.c_str(), nullptr));
  return numbers;
}

std::map<std::string, double> named_numbers(const std::filesystem::path& file) {
  std::map<std::string, double> numbers;
  std::ifstream lines(file);
  for (std::string name, value; std::getline(std::getline(lines, name, ':'), value);) {
    numbers[name] = std::strtod(value.c_str(), nullptr);
  }
  return numbers;
}

std::string program_of(pid_t pid) {
  std::ifstream arguments(fmt::format("/proc/{}/cmdline", pid));
  std::string path;
  std::string subcommand;
  std::getline(std::getline(arguments, path, '\0'), subcommand, '\0');
  std::string name = std::filesystem::path(path).filename();
  if (name == "etcd") return name;
  return name.starts_with("hover") && subcommand != "run" && subcommand != "demo" ? subcommand : "";
}

std::vector<std::filesystem::path> descriptors_of(pid_t pid, std::string_view kind) {
  const std::string target = fmt::format("anon_inode:{}", kind);
  std::vector<std::filesystem::path> found;
  std::error_code gone;
  for (std::filesystem::directory_iterator fd(fmt::format("/proc/{}/fd", pid), gone), end; fd != end;
       fd.increment(gone)) {
    if (read_symlink(*fd, gone) == target) {
      found.emplace_back(fmt::format("/proc/{}/fdinfo/{}", pid, fd->path().filename().string()));
    }
  }
  return found;
}

CpuTime read_cpu_time() {
  std::string line;
  std::getline(std::ifstream("/proc/stat"), line);
  const std::vector<double> cpu = numbers_after(line, 'u');  // user, nice, system, idle, iowait, irq, softirq, steal
  return {ticks_to_s(cpu.at(0) + cpu.at(1) + cpu.at(2) + cpu.at(5) + cpu.at(6)), ticks_to_s(cpu.at(7)),
          ticks_to_s(cpu.at(5) + cpu.at(6)), ticks_to_s(cpu.at(4)), ticks_to_s(cpu.at(3))};
}

}  // namespace hover::lab
