#pragma once

#include <sys/types.h>

#include <list>
#include <string>

#include "control/health/eviction.hpp"
#include "os/fd.hpp"

namespace hover {

// Runs the operator's program that reads a silent host's power state, as `PROGRAM ADDRESS`. The host is off only if it
// prints the word "off" and exits with 0, in time. Anything else, such as "suspended", proves nothing.
class Witness {
 public:
  // Throws Error unless it is the absolute path of an executable file.
  explicit Witness(std::string program);

  // Starts runs, and reports those that have ended. It never waits.
  void tend(Eviction& eviction, Instant now);

 private:
  // The program and whatever it starts, none of which outlives this.
  class Run {
   public:
    Run(const std::string& program, Ipv4 host, Instant now);
    ~Run();
    Run(const Run&) = delete;
    Run& operator=(const Run&) = delete;

    [[nodiscard]] Ipv4 host() const { return host_; }
    // Once it has ended: what it printed. Throws Error if it failed or is overdue.
    [[nodiscard]] std::optional<std::string> answer(Instant now) const;

   private:
    Ipv4 host_;
    Instant deadline_;
    Fd output_;
    pid_t pid_ = 0;
  };

  void complain(Ipv4 host, std::string_view what, Instant now);

  std::string program_;
  std::list<Run> runs_;
  uint64_t draws_;
  Instant complain_at_;
};

}  // namespace hover
