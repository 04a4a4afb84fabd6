#include "os/sockets/fuse.hpp"

#include <unistd.h>

#include <csignal>

#include "os/fd.hpp"

namespace hover {
namespace {

void blow(int /*signal*/, siginfo_t* info, void* /*context*/) {
  if (info->si_code == SI_TIMER) static_cast<iovec*>(info->si_value.sival_ptr)->iov_len = 0;
}

}  // namespace

Fuse::Fuse(iovec& message, Instant until) {
  struct sigaction action{};
  action.sa_sigaction = blow;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  checked(sigaction(SIGRTMIN, &action, nullptr), "handle a timer's signal");

  sigevent event{.sigev_value = {.sival_ptr = &message}, .sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  checked(timer_create(CLOCK_MONOTONIC, &event, &timer_), "make a timer");
  const Duration at = until.time_since_epoch();
  const itimerspec once{.it_value = {at / 1s, at % 1s / 1ns}};
  timer_settime(timer_, TIMER_ABSTIME, &once, nullptr);
}

// A signal that is still pending is handled as this call returns, so none outlasts the message.
Fuse::~Fuse() { timer_delete(timer_); }

}  // namespace hover
