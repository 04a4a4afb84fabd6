#include "os/net/netns.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <linux/nsfs.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

namespace hover {
namespace {

// A thread that stayed in a container's namespace would take that for the host.
void return_to(const Netns& home) {
  if (setns(home.fd(), CLONE_NEWNET) != 0) std::terminate();
}

}  // namespace

Netns::Visit::Visit(const Netns& there, const Netns& home) : home_(home) {
  checked(setns(there.fd(), CLONE_NEWNET), "enter a network namespace, which takes CAP_SYS_ADMIN");
}

Netns::Visit::~Visit() { return_to(home_); }

Netns::Netns(Fd fd) : fd_(std::move(fd)) {
  struct stat facts{};
  checked(fstat(fd_.get(), &facts), "examine a network namespace");
  inode_ = facts.st_ino;
}

Netns Netns::own() { return open("/proc/thread-self/ns/net"); }

// Opening a device or a pipe could hang or change it, so the file system is asked first.
Netns Netns::open(const std::filesystem::path& path) {
  struct statfs system{};
  checked(statfs(path.c_str(), &system), "open the network namespace " + path.string());
  Fd fd(system.f_type == NSFS_MAGIC ? checked(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string())
                                    : -1);
  if (!fd || ioctl(fd.get(), NS_GET_NSTYPE) != CLONE_NEWNET)
    throw Error("{} is not a network namespace", path.string());
  return Netns(std::move(fd));
}

Netns Netns::make_empty() {
  const Netns home = own();
  checked(unshare(CLONE_NEWNET), "make a network namespace, which takes CAP_SYS_ADMIN");
  const absl::Cleanup go_home = [&] { return_to(home); };
  return own();
}

uint64_t netns_inode_at(const std::filesystem::path& path) {
  struct statfs system{};
  struct stat facts{};
  const bool is_one =
      statfs(path.c_str(), &system) == 0 && system.f_type == NSFS_MAGIC && stat(path.c_str(), &facts) == 0;
  return is_one ? facts.st_ino : 0;
}

}  // namespace hover
