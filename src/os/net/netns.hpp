#pragma once

#include <filesystem>

#include "os/fd.hpp"

namespace hover {

// A network namespace, which lasts at least as long as this does. All but own() take CAP_SYS_ADMIN, and throw Error.
class Netns {
 public:
  // While it lasts, its thread is in the namespace. So is any thread or socket that it makes meanwhile, for good.
  class Visit {
   public:
    Visit(const Netns& there, const Netns& home);
    Visit(const Visit&) = delete;
    ~Visit();

   private:
    const Netns& home_;
  };

  [[nodiscard]] static Netns own();  // The calling thread's.
  [[nodiscard]] static Netns open(const std::filesystem::path& path);
  [[nodiscard]] static Netns make_empty();

  [[nodiscard]] int fd() const { return fd_.get(); }
  // No two namespaces that exist together have the same.
  [[nodiscard]] uint64_t inode() const { return inode_; }

 private:
  explicit Netns(Fd fd);

  Fd fd_;
  uint64_t inode_ = 0;
};

// That of the namespace at `path`, or zero if there is none.
[[nodiscard]] uint64_t netns_inode_at(const std::filesystem::path& path);

}  // namespace hover
