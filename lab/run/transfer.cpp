#include "lab/run/transfer.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <future>
#include <thread>
#include <vector>

#include "lab/fleet/sandbox.hpp"
#include "lab/fleet/tasks.hpp"
#include "os/sockets/socket.hpp"
#include "os/wait.hpp"

// A folder is sent as a line "SIZE PATH" and the bytes for each file, then an empty line, which the receiver echoes.
namespace hover::lab {
namespace {

namespace fs = std::filesystem;

constexpr std::uint16_t transfer_port = 7000;
constexpr std::uint16_t parcel_port = 7001;
constexpr Duration transfer_patience = 5min;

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
  if (machine == host) {
    set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    checked(::bind(socket.get(), address, sizeof place), "bind the operator's address");
    if (type == SOCK_STREAM) checked(::listen(socket.get(), SOMAXCONN), "listen for the other machines");
  } else if (!await(transfer_patience, [&] { return ::connect(socket.get(), address, sizeof place) == 0; }, 200ms)) {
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

Transfers::Transfers(const Plan& plan, const NetNamespace& space, int others)
    : first_(plan.machine == 0), plan_(plan), space_(space) {
  if (plan.machines == 1) return;
  Fd socket = socket_to_first_machine(space, SOCK_STREAM, plan.machine);
  if (!first_) {
    streams_.emplace_back(std::move(socket));
    return;
  }
  while (std::ssize(streams_) < others) {
    if (wait_readable({socket.get()}, transfer_patience) == 0) throw Error("a machine did not call for its files");
    streams_.emplace_back(accept_call(socket));
  }
}

void Transfers::spread(const fs::path& folder, const Choice& chosen) { copy(first_, folder, chosen); }

void Transfers::gather(const fs::path& folder, const Choice& chosen) { copy(!first_, folder, chosen); }

void Transfers::deal(const fs::path& parcels, const fs::path& folder) {
  const Fd listener = socket_to(space_, SOCK_STREAM, plan_.machine, plan_.machine, parcel_port);
  const std::jthread receiver([&](const std::stop_token& stop) {
    try {
      while (!stop.stop_requested()) {
        if (wait_readable({listener.get()}, 100ms) == 0) continue;
        Stream stream(accept_call(listener));
        receive_folder(stream, folder);
      }
    } catch (const std::exception& error) {
      Sandbox::fail(error);
    }
  });
  add_up({});  // Now all listen.
  // Each begins with its own neighbour, so that they do not all call one machine at once.
  for (int step = 0; step < plan_.machines; ++step) {
    const int host = (plan_.machine + step) % plan_.machines;
    const fs::path parcel = parcels / std::to_string(host);
    if (!fs::exists(parcel)) continue;
    if (step == 0) {
      fs::copy(parcel, folder);
    } else {
      Stream stream(socket_to(space_, SOCK_STREAM, plan_.machine, host, parcel_port));
      send_folder(stream, parcel, {});
    }
  }
  fs::remove_all(parcels);
  add_up({});  // Now all have sent theirs.
}

std::vector<std::string> Transfers::to_first(std::string message) {
  std::vector<std::string> messages = {std::move(message)};
  for (Stream& stream : streams_) {
    first_ ? messages.push_back(receive_message(stream)) : send_message(stream, messages.front());
  }
  return messages;
}

std::string Transfers::from_first(std::string message) {
  if (!first_) return receive_message(streams_.front());
  for (const Stream& stream : streams_) send_message(stream, message);
  return message;
}

void Transfers::part() {
  from_first({});
  if (first_ && !streams_.empty()) std::this_thread::sleep_for(1s);  // For that message to get through, in turn.
}

void Transfers::copy(bool sending, const fs::path& folder, const Choice& chosen) {
  std::vector<std::future<void>> copies;
  copies.reserve(streams_.size());
  for (Stream& stream : streams_) {
    copies.push_back(std::async(
        std::launch::async, [&] { sending ? send_folder(stream, folder, chosen) : receive_folder(stream, folder); }));
  }
  for (auto& copying : copies) copying.get();
}

}  // namespace hover::lab
