#include "gate/drain/service_closing.hpp"

#include <utility>

#include "fleet/messages/closing_services.hpp"

namespace hover {
namespace {

// It goes by the address and not by the pool, since the listener may have left this host's pool earlier.
void for_each_held_door(const Services& services, const HeldAddresses& held, const auto& visit) {
  for (const ServiceEntry& service : services) {
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (!held.contains(address)) continue;
      for (const ServiceListener& listener : service.listeners) {
        if (listener.protocol != Protocol::tcp) continue;
        visit(service.stage, name_of_door(address, listener.port),
              door_key(held.called_at(address), listener.port, !address.is_ipv4()));
      }
    }
  }
}

std::vector<SocketEntry> sockets_at(std::span<const uint64_t> doors, const SocketDump& socket_dump) {
  std::vector<SocketEntry> found;
  std::ranges::copy_if(socket_dump.live(), std::back_inserter(found), [&](const SocketEntry& socket) {
    return std::ranges::count(doors, door_key(socket.flow)) != 0;
  });
  return found;
}

}  // namespace

void ServiceClosing::follow(const SharedServices& services, const SharedFormerDoors& former) {
  if (services == services_ && former == former_) return;
  const HeldAddresses held(gate_);
  auto owed = owed_;
  owed.merge(std::exchange(present_, {}));
  for (const auto& [name, door] : notes_.doors) owed[name] = door;
  std::erase_if(owed, [&](const auto& one) { return !former || !former->contains(one.first); });
  std::vector<uint64_t> doors;
  for_each_held_door(*services, held, [&](ServiceStage stage, uint64_t name, uint64_t door) {
    present_[name] = door;
    if (stage == ServiceStage::closing) doors.push_back(door);
  });
  services_ = services;
  former_ = former;
  if (const uint64_t old = std::exchange(name_, name_of_closing(*services)); wanted_ == old) wanted_ = name_;
  if (doors_ != doors || owed_ != owed) doomed_.stop();
  doors_ = std::move(doors);
  owed_ = std::move(owed);
  remember_doors();
}

// Each keeps its place, so a process that is killed here loses none.
void ServiceClosing::remember_doors() {
  for (GateNotes::Door& door : notes_.doors) {
    if (!owed_.contains(door.name) && !present_.contains(door.name)) door = {};
  }
  for (const auto& [name, key] : present_) {
    auto* place = std::ranges::find(notes_.doors, name, &GateNotes::Door::name);
    if (place == notes_.doors.end()) place = std::ranges::find(notes_.doors, 0U, &GateNotes::Door::name);
    if (place != notes_.doors.end()) *place = {name, key};
  }
}

void ServiceClosing::tick(Duration elapsed, Instant now) {
  const Instant until = doomed_.waiting() != 0 ? confirm_(wanted_, now) : Instant::min();
  has_word_ = now < until;
  if (has_word_) doomed_.close_all_soon(elapsed, until);
  doomed_.note_closed();
}

void ServiceClosing::finish_socket_dump(const SocketDump& socket_dump) {
  if (!needs_socket_dump()) return;
  std::vector<SocketEntry> left = sockets_at(doors_, socket_dump);
  wanted_ = name_;
  for (auto owed = owed_.begin(); left.empty() && owed != owed_.end();) {
    wanted_ = owed->first;
    left = sockets_at({&owed->second, 1}, socket_dump);
    if (left.empty()) owed = owed_.erase(owed);
  }
  remember_doors();
  doomed_.fill(std::move(left));
}

}  // namespace hover
