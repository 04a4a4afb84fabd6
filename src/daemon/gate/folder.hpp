#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "fleet/base/codec.hpp"

namespace hover {

// A gate's state folder. All that is in it can be learnt again, so a disk that is missing, full, read-only or hung
// holds nothing up: a thread does the work, and tries each write again until it succeeds or is overtaken.
class GateFolder {
 public:
  enum class Haste : uint8_t { durably, lazily };

  // Waits a few seconds at most for the files of these names. Throws Error only if another process holds the folder.
  GateFolder(const std::filesystem::path& path, const std::vector<std::string>& names);
  GateFolder(const GateFolder&) = delete;
  // Waits a moment for what is being written.
  ~GateFolder();

  // As it was at the start. Empty if it could not be read.
  [[nodiscard]] Bytes take_stored(const std::string& name) { return std::move(stored_[name]); }

  void write(const std::string& name, Bytes bytes, Haste haste = Haste::durably);
  // Adds to what write() last gave, with one try. A later write() must include it.
  void append(const std::string& name, ByteView bytes);
  [[nodiscard]] bool is_writing(const std::string& name) const;

 private:
  class Clerk;

  std::shared_ptr<Clerk> clerk_;  // Its thread shares it, since a hung one cannot be joined.
  std::map<std::string, Bytes> stored_;
};

}  // namespace hover
