#include "lab/bench/cpu_clocks.hpp"

#include <fstream>

#include "lab/fleet/child.hpp"
#include "lab/fleet/net_namespace.hpp"

namespace hover::lab {
namespace {

// A name ends with a newline.
pid_t kernel_thread(const std::string& start_of_name) {
  for (const pid_t pid : all_processes()) {
    std::string name;
    std::ifstream(fmt::format("/proc/{}/comm", pid)) >> name;
    if ((name + '\n').starts_with(start_of_name)) return pid;
  }
  throw Error("cannot see the kernel's threads; run this outside a container");
}

}  // namespace

clockid_t clock_of(pid_t process) {
  clockid_t clock = 0;
  if (const int error = clock_getcpuclockid(process, &clock)) fail("find a process's clock", error);
  return clock;
}

double cpu_ns(clockid_t clock) {
  timespec used{};
  checked(clock_gettime(clock, &used), "read a thread's clock");
  return static_cast<double>(used.tv_sec * 1'000'000'000 + used.tv_nsec);
}

pid_t softirq_thread(unsigned cpu) { return kernel_thread(fmt::format("ksoftirqd/{}\n", cpu)); }

pid_t poll_on(const std::string& device, unsigned cpu) {
  run_tool({"unshare", "--mount", "sh", "-c",
            fmt::format("mount -t sysfs sysfs /sys && echo 1 > /sys/class/net/{}/threaded", device)});
  const pid_t thread = kernel_thread(fmt::format("napi/{}-", device));
  run_tool({"taskset", "--pid", "--cpu-list", std::to_string(cpu), std::to_string(thread)});
  return thread;
}

}  // namespace hover::lab
