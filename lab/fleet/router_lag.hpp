#pragma once

#include <fmt/format.h>

#include <atomic>

#include "lab/fleet/layout.hpp"
#include "lab/fleet/steady_time.hpp"
#include "os/files.hpp"

namespace hover::lab {

// How long a packet may have been in one of a router's queues. Its clients read that through a mapped file.
class RouterLag {
 public:
  RouterLag(const Folder& folder, int router)
      : file_(folder.memory() / fmt::format("lag-{}", router), sizeof(Instant)) {}

  void note_emptied(Instant at) { emptied_at().store(at, std::memory_order_relaxed); }
  [[nodiscard]] Duration at(Instant now) const { return now - emptied_at().load(std::memory_order_relaxed); }

 private:
  [[nodiscard]] std::atomic_ref<Instant> emptied_at() const {
    return std::atomic_ref(*reinterpret_cast<Instant*>(file_.bytes().data()));
  }

  Mapping file_;
};

}  // namespace hover::lab
