#pragma once

#include "gate/gate.hpp"
#include "os/files.hpp"

namespace hover {

// Keeps the threads' loans in the state folder, so that a gate that is killed leaves them to the next.
class LoansFile {
 public:
  LoansFile(const std::filesystem::path& folder, uint32_t capacity)
      : path_(folder / "loans"), new_path_(folder / "loans.new"), capacity_(capacity) {}

  // Zeroed memory for this process's loans. The last process's stay where they are, in case this one fails to start.
  [[nodiscard]] Mapping map_new() const;

  // Brings the gate's records up to the last process's loans, if those are of this size. Then the new ones, if any,
  // take their place. Call it before the first packet.
  void inherit(const Gate& gate) const;

 private:
  std::filesystem::path path_;
  std::filesystem::path new_path_;
  uint32_t capacity_;
};

}  // namespace hover
