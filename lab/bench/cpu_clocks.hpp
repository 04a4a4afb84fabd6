// The CPU time of processes, and of the kernel's threads that work for them.
#pragma once

#include <sys/types.h>

#include <string>

namespace hover::lab {

[[nodiscard]] clockid_t clock_of(pid_t process);
[[nodiscard]] double cpu_ns(clockid_t clock);

// The thread that takes over a core's packets when they keep coming.
[[nodiscard]] pid_t softirq_thread(unsigned cpu);

// A veth's packets are taken in by the core that sent them, unless it has a thread for that. Returns the thread. No
// other device of the machine may have that name.
pid_t poll_on(const std::string& device, unsigned cpu);

}  // namespace hover::lab
