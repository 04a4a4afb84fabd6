#include "lab/fleet/child.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>
#include <utility>

#include "fleet/base/error.hpp"
#include "lab/fleet/stream.hpp"
#include "os/process.hpp"

namespace hover::lab {
namespace {

constexpr std::size_t tail_lines = 8;

std::vector<std::string> environment_with(Environment changes) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text(*entry);
    const auto equals = text.find('=');
    changes.try_emplace(std::string(text.substr(0, equals)), text.substr(equals + 1));
  }
  std::vector<std::string> entries;
  for (const auto& [name, value] : changes) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

Fd memory_file() { return Fd(checked(::memfd_create("lab", MFD_CLOEXEC), "make a temporary file")); }

}  // namespace

Child::Child(const Command& command) {
  const int count = static_cast<int>(command.descriptors.size());
  std::vector<Fd> sources;  // Copies above the targets, so that placing one cannot overwrite another.
  sources.reserve(command.descriptors.size());
  for (const int descriptor : command.descriptors) {
    sources.emplace_back(checked(::fcntl(descriptor, F_DUPFD_CLOEXEC, count), "copy a descriptor"));
  }
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (int target = 0; target < count; ++target) {
    ::posix_spawn_file_actions_adddup2(&actions, sources[static_cast<std::size_t>(target)].get(), target);
  }
  ::posix_spawn_file_actions_addclosefrom_np(&actions, count);

  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  const short group = command.own_session ? POSIX_SPAWN_SETSID : POSIX_SPAWN_SETPGROUP;
  ::posix_spawnattr_setflags(&attributes, group | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<std::string> arguments = command.arguments;
  std::vector<std::string> environment = environment_with(command.environment);
  const int error = ::posix_spawnp(&pid_, arguments.front().c_str(), &actions, &attributes, c_strings(arguments).data(),
                                   c_strings(environment).data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw Error("cannot start {}: {}. `make` installs and builds it", arguments[0], std::strerror(error));
}

void Child::signal(int number) const {
  if (!exit_code_) ::kill(pid_, number);
}

std::optional<int> Child::poll() { return reap(WNOHANG); }

int Child::wait() { return reap(0).value(); }

std::optional<int> Child::reap(int options) {
  int status = 0;
  if (!exit_code_ && checked(::waitpid(pid_, &status, options), "wait for a process") == pid_) {
    exit_code_ = exit_code_of(status);
  }
  return exit_code_;
}

int exit_code_of(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
}

void run_tool(const std::vector<std::string>& arguments, std::string_view input) {
  const Fd in = memory_file();
  const Fd out = memory_file();
  write_all(in.get(), input);
  ::lseek(in.get(), 0, SEEK_SET);
  if (Child({.arguments = arguments, .descriptors = {in.get(), out.get(), out.get()}}).wait() != 0) {
    throw Error("{} failed:{}", arguments.front(), tail_of(fmt::format("/proc/self/fd/{}", out.get())));
  }
}

Fd open_log(const std::filesystem::path& log) {
  return Fd(checked(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), "open " + log.string()));
}

Child start_logged(Command command, const std::filesystem::path& log) {
  const Fd nothing = memory_file();
  const Fd output = open_log(log);
  command.descriptors = {nothing.get(), output.get(), output.get()};
  return Child(command);
}

std::string tail_of(const std::filesystem::path& log) {
  std::ifstream file(log);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > tail_lines) lines.pop_front();
  }
  std::string tail;
  for (const std::string& line : lines) tail += "\n  | " + line;
  return tail;
}

std::string search_path() {
  const char* path = std::getenv("PATH");
  return fmt::format("{}:/usr/sbin:/sbin", path != nullptr ? path : "/usr/bin:/bin");
}

std::string program_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace hover::lab
