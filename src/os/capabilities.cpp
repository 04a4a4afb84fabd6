#include "os/capabilities.hpp"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "os/fd.hpp"

namespace hover {
namespace {

struct Capabilities {
  Capabilities() { checked(syscall(SYS_capget, &header, words.data()), "read this process's capabilities"); }

  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> words{};
};

}  // namespace

bool has_capability(int capability) {
  return (Capabilities().words[CAP_TO_INDEX(capability)].effective & CAP_TO_MASK(capability)) != 0;
}

void drop_capability(int capability) {
  Capabilities own;
  auto& [effective, permitted, inheritable] = own.words[CAP_TO_INDEX(capability)];
  for (uint32_t* set : {&effective, &permitted, &inheritable}) *set &= ~CAP_TO_MASK(capability);
  checked(syscall(SYS_capset, &own.header, own.words.data()), "give up a capability");
  // Otherwise root's programs get it back as they start, and that gain cancels their signal at the parent's death.
  checked(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "give up new privileges");
}

}  // namespace hover
