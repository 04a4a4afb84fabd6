#include "lab/fleet/sandbox.hpp"

#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>

#include "fleet/base/error.hpp"
#include "lab/fleet/child.hpp"
#include "lab/fleet/stream.hpp"

// Three processes share the work: the launcher, which the user started; the sandbox's init; and the supervisor, which
// runs the body. The launcher holds one end of a socket, the lifeline. If that closes, init ends the sandbox.
namespace hover::lab {
namespace {

namespace fs = std::filesystem;

constexpr int reap_every_ms = 20;
constexpr std::string_view privileges = "Run it as root: with sudo, or in Docker with --privileged";

volatile std::sig_atomic_t launcher_lifeline = -1;
volatile std::sig_atomic_t launcher_signal = 0;

void require(bool granted, std::string_view what) {
  if (!granted) throw Error("the lab lacks the privilege to {} ({}). {}", what, std::strerror(errno), privileges);
}

void require_capability(unsigned capability, std::string_view name) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  checked(::syscall(SYS_capget, &header, sets.data()), "read this process's capabilities");
  if ((sets[0].effective >> capability & 1U) == 0) throw Error("the lab lacks {}. {}", name, privileges);
}

void require_privileges() {
  if (::geteuid() != 0) throw Error("the lab needs root, since gates and balancers load BPF programs. {}", privileges);
  require(Fd(::open("/dev/net/tun", O_RDWR | O_CLOEXEC)).get() >= 0, "open /dev/net/tun");
  require_capability(CAP_SYS_ADMIN, "CAP_SYS_ADMIN");
  require_capability(CAP_NET_ADMIN, "CAP_NET_ADMIN");
}

Fd open_folder(const Folder& folder) {
  return Fd(checked(::open(folder.root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open " + folder.root.string()));
}

// Locks the folder, and clears what an earlier lab left there. Other files are the user's.
Fd claim(const Folder& folder) {
  fs::create_directories(folder.root);
  Fd lock = open_folder(folder);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("--dir: a lab already runs in {}. Use another folder, or `hover-lab down`", folder.root.string());
  }
  const bool was_lab = fs::exists(folder.clock());
  for (const fs::path& ours : {folder.fleet(), folder.disks(), folder.old_disks(), folder.records(), folder.plan()}) {
    if (!was_lab && fs::exists(ours)) throw Error("--dir: {} is not a lab's. Use another folder", ours.string());
    fs::remove_all(ours);
  }
  std::ofstream(folder.clock()).close();
  for (const fs::path& made : {folder.memory(), folder.old_disks(), folder.records(), folder.logs()}) {
    fs::create_directories(made);
  }
  for (const auto& log : fs::directory_iterator(folder.logs())) {
    if (was_lab && log.path().extension() == ".log") fs::remove(log);
  }
  return lock;
}

void print_to(const fs::path& log) {
  const Fd nothing(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Fd output = open_log(log);
  ::dup2(nothing.get(), STDIN_FILENO);
  ::dup2(output.get(), STDOUT_FILENO);
  ::dup2(output.get(), STDERR_FILENO);
}

// Reaps orphans until the supervisor ends or the launcher goes. Returns the lab's exit code.
int watch_over(pid_t supervisor, int lifeline, const Folder& folder) {
  pollfd launcher{.fd = lifeline, .events = POLLIN, .revents = 0};
  while (true) {
    int status = 0;
    while (const pid_t ended = std::max(::waitpid(-1, &status, WNOHANG), 0)) {
      if (ended == supervisor) return WIFEXITED(status) ? WEXITSTATUS(status) : cannot_run;
    }
    if (::poll(&launcher, 1, reap_every_ms) <= 0) continue;
    char detached = 0;
    if (::read(lifeline, &detached, 1) != 1) return cannot_run;
    launcher.fd = -1;
    print_to(folder.lab_log());
  }
}

void kill_all_others() {
  ::kill(-1, SIGKILL);
  while (::wait(nullptr) > 0) ::kill(-1, SIGKILL);
}

// Waits for the sandbox to end or to detach. An interrupt cuts the lifeline, and takes effect once the lab has gone.
int await_sandbox(pid_t init, int lifeline) {
  launcher_lifeline = lifeline;
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    const auto before = std::signal(number, [](int received) {
      launcher_signal = received;
      ::shutdown(launcher_lifeline, SHUT_WR);
    });
    if (number == SIGHUP && before == SIG_IGN) std::signal(number, SIG_IGN);  // Under nohup.
  }
  char detached = 0;
  if (::read(lifeline, &detached, 1) == 1 && ::send(lifeline, &detached, 1, MSG_NOSIGNAL) == 1) return 0;
  int status = 0;
  ::waitpid(init, &status, 0);
  if (launcher_signal != 0) return 128 + launcher_signal;
  return WIFEXITED(status) ? WEXITSTATUS(status) : cannot_run;
}

}  // namespace

int Sandbox::run(const Folder& folder, Files files, const Body& body) {
  ::closefrom(STDERR_FILENO + 1);  // A detached lab must not hold its caller's pipes and locks.
  require_privileges();
  require(::unshare(CLONE_NEWPID) == 0, "make a process namespace");
  const Fd lock = claim(folder);
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "make a socket pair");
  std::fflush(nullptr);
  if (const pid_t init = checked(::fork(), "start the lab"); init != 0) {
    ::close(ends[1]);
    return await_sandbox(init, ends[0]);
  }
  ::close(ends[0]);
  ::setsid();  // So that a signal to the launcher's process group cannot cut the clean-up short.
  const pid_t supervisor = checked(::fork(), "start the lab");
  if (supervisor == 0) supervise(folder, ends[1], body);
  const int exit_code = watch_over(supervisor, ends[1], folder);
  kill_all_others();
  std::error_code ignored;
  fs::remove_all(files == Files::removed ? folder.root : folder.socket(), ignored);
  std::_Exit(exit_code);
}

void Sandbox::supervise(const Folder& folder, int lifeline, const Body& body) {
  try {
    std::signal(SIGPIPE, SIG_IGN);
    std::signal(SIGCHLD, SIG_DFL);
    rlimit descriptors{};
    ::getrlimit(RLIMIT_NOFILE, &descriptors);
    descriptors.rlim_cur = descriptors.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &descriptors);
    ::setenv("PATH", search_path().c_str(), 1);
    for (const char* another_fleets : {"HOVER_API", "HOVER_TOKEN", "HOVER_CA", "HOVER_CONFIG"})
      ::unsetenv(another_fleets);

    require(::unshare(CLONE_NEWNS) == 0, "make a mount namespace");
    require(::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0, "keep its mounts to itself");
    require(::mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr) == 0, "mount its own /proc");
    require(::mount("tmpfs", folder.memory().c_str(), "tmpfs", 0, nullptr) == 0, "mount a tmpfs");
    fs::create_directory(folder.pins());
    require(::mount("bpf", folder.pins().c_str(), "bpf", 0, nullptr) == 0, "mount a BPF file system");
    Sandbox sandbox(folder, lifeline);
    require(::unshare(CLONE_NEWNET) == 0, "make a network namespace");
    end(body(sandbox));
  } catch (const std::exception& error) {
    fail(error);
  }
}

void Sandbox::fail(const std::exception& error) {
  std::fputs(fmt::format("hover-lab: {}\n", error.what()).c_str(), stderr);
  end(cannot_run);
}

bool Sandbox::runs_in(const Folder& folder) { return ::flock(open_folder(folder).get(), LOCK_SH | LOCK_NB) != 0; }

void Sandbox::await_end(const Folder& folder) { ::flock(open_folder(folder).get(), LOCK_SH); }

void Sandbox::detach() {
  std::fflush(nullptr);
  print_to(folder_.lab_log());
  write_all(lifeline_, "d");
}

void Sandbox::end(int exit_code) {
  std::fflush(nullptr);
  std::_Exit(exit_code);
}

}  // namespace hover::lab
