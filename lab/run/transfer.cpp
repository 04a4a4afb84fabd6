#include "lab/run/transfer.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <atomic>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "lab/fleet/tasks.hpp"
#include "os/sockets/socket.hpp"
#include "os/wait.hpp"

// A folder is sent as a line "SIZE PATH" and the bytes for each file, then an empty line, which the receiver echoes.
namespace hover::lab {
namespace {

namespace fs = std::filesystem;

constexpr std::uint16_t transfer_port = 7000;
constexpr std::uint16_t parcel_port = 7001;
constexpr Duration transfer_patience = 5min;  // For a machine that is alive.
constexpr Duration lost_after = 30s;
// A parcel is small, so it takes a few round trips whatever the link's speed.
constexpr size_t parcels_at_once = 16;

void notice_silence(int socket) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 2);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 2);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(lost_after / 1ms));
}

void send_folder(Stream& stream, const fs::path& folder, const Transfers::Choice& chosen) {
  for (const auto& entry : fs::recursive_directory_iterator(folder)) {
    if (!entry.is_regular_file() || (chosen && !chosen(entry.path().filename()))) continue;
    const Fd file(checked(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC), "open " + entry.path().string()));
    auto left = static_cast<ssize_t>(entry.file_size());
    stream.write_line(fmt::format("{} {}", left, entry.path().lexically_relative(folder).string()));
    while (left > 0) left -= checked(::sendfile(stream.descriptor(), file.get(), nullptr, left), "send a file");
  }
  stream.write_line("");
  if (!stream.read_line(transfer_patience)) throw Error("another machine did not take {}", folder.string());
}

void receive_folder(Stream& stream, const fs::path& folder) {
  const Error cut_short("another machine's copy of {} was cut short", folder.string());
  while (true) {
    const auto header = stream.read_line(transfer_patience);
    if (!header) throw Error(cut_short);
    if (header->empty()) break;
    const fs::path name = fs::path(header->substr(header->find(' ') + 1)).lexically_normal();
    if (name.is_absolute() || *name.begin() == "..") throw Error("another machine sent a file from outside its folder");
    fs::create_directories((folder / name).parent_path());
    // A machine's own file comes back to it, and may have grown.
    const fs::path path = fs::exists(folder / name) ? "/dev/null" : folder / name;
    const Fd file(checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "make " + path.string()));
    for (std::size_t left = std::stoull(*header); left > 0;) {
      const std::string bytes = stream.read_some(left, transfer_patience);
      if (bytes.empty()) throw Error(cut_short);
      write_all(file.get(), bytes);
      left -= bytes.size();
    }
  }
  stream.write_line("");
}

void send_message(const Stream& stream, std::string_view message) {
  write_all(stream.descriptor(), fmt::format("{}\n{}", message.size(), message));
}

std::string receive_message(Stream& stream) {
  const Error silent("another machine did not finish its part of the verdict. See what it printed");
  const auto header = stream.read_line(transfer_patience);
  if (!header) throw Error(silent);
  std::string message;
  for (const std::size_t size = std::stoull(*header); message.size() < size;) {
    const std::string bytes = stream.read_some(size - message.size(), transfer_patience);
    if (bytes.empty()) throw Error(silent);
    message += bytes;
  }
  return message;
}

// Machine `host` binds the port, and any other `machine` connects to it there.
Fd socket_to(const NetNamespace& space, int type, int machine, int host, std::uint16_t port) {
  const NetNamespace::Visit visit(space);
  const sockaddr_in place = socket_address(Ipv4{address_of({NodeKind::operator_host, host})}, port);
  const auto* address = reinterpret_cast<const sockaddr*>(&place);
  Fd socket(checked(::socket(AF_INET, type | SOCK_CLOEXEC, 0), "make a socket"));
  if (type == SOCK_STREAM) set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (port == parcel_port) notice_silence(socket.get());
  if (machine == host) {
    set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    checked(::bind(socket.get(), address, sizeof place), "bind the operator's address");
    if (type == SOCK_STREAM) checked(::listen(socket.get(), SOMAXCONN), "listen for the other machines");
  } else if (!await(
                 port == parcel_port ? lost_after : transfer_patience,
                 [&] { return ::connect(socket.get(), address, sizeof place) == 0; }, 200ms)) {
    fail(fmt::format("reach machine {}", host));
  }
  return socket;
}

Fd accept_call(const Fd& listener) {
  return Fd(checked(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept a machine's call"));
}

}  // namespace

Fd socket_to_first_machine(const NetNamespace& space, int type, int machine) {
  return socket_to(space, type, machine, 0, transfer_port);
}

void tell_of_wait(const std::vector<int>& machines, std::string_view to_do) {
  constexpr size_t most_named = 10;
  const size_t named = std::min(machines.size(), most_named);
  fmt::print(stderr, "{:8}  waiting for machine {}{} to {}\n", "", fmt::join(std::span(machines).first(named), ", "),
             machines.size() > named ? fmt::format(" and {} more", machines.size() - named) : "", to_do);
}

Transfers::Transfers(const Plan& plan, const NetNamespace& space)
    : first_(plan.machine == 0), plan_(plan), space_(space) {
  if (plan.machines == 1) return;
  Fd socket = socket_to_first_machine(space, SOCK_STREAM, plan.machine);
  if (!first_) {
    streams_.try_emplace(0, std::move(socket)).first->second.write_line(std::to_string(plan.machine));
    return;
  }
  while (std::ssize(streams_) < plan.machines - 1) {
    if (wait_readable({socket.get()}, transfer_patience) == 0) throw Error("a machine did not call for its files");
    Stream stream(accept_call(socket));
    if (const auto number = stream.read_line(transfer_patience))
      streams_.try_emplace(std::stoi(*number), std::move(stream));
  }
}

void Transfers::watch(const std::vector<int>& gone) {
  for (const int machine : gone) {
    streams_.erase(machine);
    if (machine >= plan_.balancer_machines) lost_.insert(machine);
  }
  for (const auto& [machine, stream] : streams_) notice_silence(stream.descriptor());
}

void Transfers::spread(const fs::path& folder, const Choice& chosen) {
  with_each("take the fleet's files", [&](int /*machine*/, Stream& stream) {
    first_ ? send_folder(stream, folder, chosen) : receive_folder(stream, folder);
  });
}

void Transfers::gather(const fs::path& folder, const Choice& chosen) {
  with_each("send its records", [&](int /*machine*/, Stream& stream) {
    first_ ? receive_folder(stream, folder) : send_folder(stream, folder, chosen);
  });
}

void Transfers::deal(const fs::path& parcels, const fs::path& folder) {
  const Fd listener = socket_to(space_, SOCK_STREAM, plan_.machine, plan_.machine, parcel_port);
  const std::jthread receiver([&](const std::stop_token& stop) {
    // A sender whose parcel is cut short either reports that, or is lost itself.
    std::vector<std::future<void>> copies;
    while (!stop.stop_requested()) {
      if (wait_readable({listener.get()}, 100ms) == 0) continue;
      copies.push_back(std::async(std::launch::async, [&folder, stream = Stream(accept_call(listener))]() mutable {
        receive_folder(stream, folder);
      }));
    }
  });
  const std::vector<int> listening = agree_on(collect(std::vector{plan_.machine}));
  if (const fs::path own = parcels / std::to_string(plan_.machine); fs::exists(own)) fs::copy(own, folder);
  for (const int machine : agree_on(collect(send_parcels(parcels, listening)))) lost_.insert(machine);
  fs::remove_all(parcels);
}

std::vector<int> Transfers::send_parcels(const fs::path& parcels, const std::vector<int>& machines) const {
  std::vector<int> due;
  std::ranges::copy_if(machines, std::back_inserter(due), [&](int machine) {
    return machine != plan_.machine && fs::exists(parcels / std::to_string(machine));
  });
  // Each begins with its own neighbour, so that they do not all call one machine at once.
  std::ranges::rotate(due, std::ranges::upper_bound(due, plan_.machine));
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  std::vector<int> failed;
  const auto send = [&] {
    for (size_t index = next++; index < due.size(); index = next++) {
      try {
        Stream stream(socket_to(space_, SOCK_STREAM, plan_.machine, due[index], parcel_port));
        send_folder(stream, parcels / std::to_string(due[index]), {});
      } catch (const Error&) {
        const std::scoped_lock lock(mutex);
        failed.push_back(due[index]);
      }
    }
  };
  std::vector<std::future<void>> senders(std::min(parcels_at_once, due.size()));
  for (auto& sender : senders) sender = std::async(std::launch::async, send);
  for (auto& sender : senders) sender.get();
  return failed;
}

std::vector<std::string> Transfers::to_first(std::string message) {
  std::vector<std::string> by_machine(plan_.machines);
  with_each("do its part of the verdict", [&](int machine, Stream& stream) {
    first_ ? void(by_machine[machine] = receive_message(stream)) : send_message(stream, message);
  });
  std::vector<std::string> messages = {std::move(message)};
  if (!first_) return messages;
  for (const auto& [machine, stream] : streams_) messages.push_back(std::move(by_machine[machine]));
  return messages;
}

std::string Transfers::from_first(std::string message) {
  with_each("take the figures so far", [&](int /*machine*/, Stream& stream) {
    first_ ? send_message(stream, message) : void(message = receive_message(stream));
  });
  return message;
}

void Transfers::part() {
  from_first({});
  if (first_ && !streams_.empty()) std::this_thread::sleep_for(1s);  // For that message to get through, in turn.
}

void Transfers::with_each(std::string_view to_do, const std::function<void(int, Stream&)>& work) {
  if (!first_) return work(0, streams_.at(0));
  std::map<int, std::future<void>> busy;
  for (auto& [machine, stream] : streams_)
    busy[machine] = std::async(std::launch::async, work, machine, std::ref(stream));
  for (Instant next = steady_now() + notable_wait;; next += notable_wait) {
    std::vector<int> late;
    for (const auto& [machine, job] : busy) {
      if (job.wait_until(next) != std::future_status::ready) late.push_back(machine);
    }
    if (late.empty()) break;
    tell_of_wait(late, to_do);
  }
  for (auto& [machine, job] : busy) {
    try {
      job.get();
    } catch (const Error& error) {
      fmt::print(stderr, "machine {} is lost: {}\n", machine, error.what());
      streams_.erase(machine);
      lost_.insert(machine);
    }
  }
}

}  // namespace hover::lab
