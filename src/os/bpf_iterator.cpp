#include "os/bpf_iterator.hpp"

#include <bpf/bpf.h>
#include <unistd.h>

#include "os/fd.hpp"

namespace hover {

void run_iterator(int program_fd) {
  const Fd link(checked(bpf_link_create(program_fd, 0, BPF_TRACE_ITER, nullptr), "attach a BPF iterator"));
  const Fd iterator(checked(bpf_iter_create(link.get()), "open a BPF iterator"));
  char output = 0;
  ssize_t result = 0;
  // The kernel breaks off after each million objects.
  while ((result = read(iterator.get(), &output, sizeof output)) < 0 && errno == EAGAIN) {
  }
  checked(result, "run a BPF iterator");
}

}  // namespace hover
