#include "os/process.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <sstream>
#include <thread>

#include "os/fd.hpp"
#include "os/wait.hpp"

namespace hover {

std::vector<char*> c_strings(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

ChildProcess::ChildProcess(std::vector<std::string> arguments, std::vector<std::string> environment) {
  const std::vector<char*> argv = c_strings(arguments);
  const std::vector<char*> envp = c_strings(environment);
  const pid_t parent = getpid();
  pid_ = checked(fork(), "start " + arguments.front());
  if (pid_ > 0) return;

  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent) execve(argv.front(), argv.data(), envp.data());
  _exit(127);
}

ChildProcess::~ChildProcess() {
  if (ended()) return;
  kill(pid_, SIGTERM);
  for (const Instant deadline = now() + stop_patience; now() < deadline; std::this_thread::sleep_for(10ms)) {
    if (ended()) return;
  }
  kill_now();
}

void ChildProcess::kill_now() {
  if (ended()) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, &status_.emplace(), 0);
}

std::optional<int> ChildProcess::ended() {
  if (int status = 0; !status_ && waitpid(pid_, &status, WNOHANG) == pid_) status_ = status;
  return status_;
}

std::string find_program(const std::string& name) {
  const char* path = secure_getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    std::string program = fmt::format("{}/{}", folder, name);
    if (access(program.c_str(), X_OK) == 0) return program;
  }
  return {};
}

}  // namespace hover
