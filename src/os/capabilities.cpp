#include "os/capabilities.hpp"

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
}

}  // namespace hover
