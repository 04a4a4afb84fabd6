#include "gate/service_closing.hpp"

#include <utility>

#include "fleet/closing_services.hpp"

namespace hover {

// It goes by the address and not by the pool, since the listener may have left this host's pool earlier.
void ServiceClosing::follow(const SharedServices& services) {
  if (std::exchange(services_, services) == services) return;
  name_ = name_of_closing(*services);
  const HeldAddresses held(gate_);
  std::vector<uint64_t> doors;
  for (const ServiceEntry& service : *services) {
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (service.stage != ServiceStage::closing || !held.contains(address)) continue;
      for (const ServiceListener& listener : service.listeners)
        doors.push_back(door_key(held.called_at(address), listener.port, !address.is_ipv4()));
    }
  }
  if (std::exchange(doors_, doors) != doors) doomed_.stop();
}

void ServiceClosing::tick(Duration elapsed, Instant now) {
  const Instant until = doomed_.waiting() != 0 ? confirm_(name_, now) : Instant::min();
  has_word_ = now < until;
  if (has_word_) doomed_.close_all_soon(elapsed, until);
  doomed_.note_closed();
}

void ServiceClosing::finish_census(const Census& census) {
  if (!needs_census()) return;
  std::vector<Sighting> left;
  std::ranges::copy_if(census.live(), std::back_inserter(left),
                       [&](const Sighting& socket) { return std::ranges::count(doors_, door_key(socket.flow)) != 0; });
  doomed_.fill(std::move(left));
}

}  // namespace hover
