#include "daemon/controller/witness.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <csignal>
#include <filesystem>

#include "fleet/base/text.hpp"
#include "fleet/channel/crypto.hpp"
#include "os/process.hpp"

namespace hover {
namespace {

// With two seconds for each, two controllers get through a zone of 600 hosts in ten.
constexpr size_t most_runs = 64;
constexpr size_t starts_per_turn = 4;
constexpr Duration complaint_interval = 5s;

}  // namespace

Witness::Witness(std::string program) : program_(std::move(program)), draws_(random_seed()) {
  std::error_code ignored;
  if (!program_.starts_with('/') || !std::filesystem::is_regular_file(program_, ignored) ||
      access(program_.c_str(), X_OK) != 0) {
    throw Error("--witness: \"{:.200}\" is not the absolute path of a program that this user can run", program_);
  }
}

Witness::Run::Run(const std::string& program, Ipv4 host, Instant now)
    : host_(host), deadline_(now + Eviction::witness_patience) {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "make a pipe");
  output_ = Fd(ends[0]);
  const Fd input(ends[1]);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, input.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  std::vector arguments = {program, to_string(host)};
  const int error = posix_spawn(&pid_, program.c_str(), &files, &attributes, c_strings(arguments).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) fail("start it", error);
}

// It is reaped only here, so its id cannot have passed to another group.
Witness::Run::~Run() {
  kill(-pid_, SIGKILL);
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

std::optional<std::string> Witness::Run::answer(Instant now) const {
  if (now >= deadline_) throw Error("it gave no answer in {} s", Eviction::witness_patience / 1s);
  siginfo_t end{};
  checked(waitid(P_PID, pid_, &end, WEXITED | WNOHANG | WNOWAIT), "wait for it");
  if (end.si_pid == 0) return std::nullopt;
  if (end.si_code != CLD_EXITED) throw Error("it was ended by signal {}", end.si_status);
  if (end.si_status != 0) throw Error("it exited with {}", end.si_status);
  std::string text(4096, '\0');
  text.resize(std::max<ssize_t>(read(output_.get(), text.data(), text.size()), 0));
  return boost::trim_copy(text);
}

void Witness::complain(Ipv4 host, std::string_view what, Instant now) {
  if (now < complain_at_) return;
  complain_at_ = now + complaint_interval;
  spdlog::warn("the witness does not say that {} is off: {}", host, what);
}

void Witness::tend(Eviction& eviction, Instant now) {
  runs_.remove_if([&](const Run& run) {
    bool is_off = false;
    try {
      const std::optional<std::string> answer = run.answer(now);
      if (!answer) return false;
      is_off = boost::iequals(*answer, "off");
      if (!is_off) complain(run.host(), fmt::format("it printed {:?}", answer->substr(0, 80)), now);
    } catch (const Error& error) {
      complain(run.host(), error.what(), now);
    }
    eviction.hear_witness(run.host(), is_off, now);
    return true;
  });
  for (size_t started = 0; started < starts_per_turn && runs_.size() < most_runs; ++started) {
    const std::optional<Ipv4> host = eviction.ask_witness(remix(++draws_), now);
    if (!host) return;
    try {
      runs_.emplace_back(program_, *host, now);
    } catch (const Error& error) {
      complain(*host, error.what(), now);
      eviction.hear_witness(*host, false, now);
    }
  }
}

}  // namespace hover
