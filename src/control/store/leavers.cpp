#include "control/store/leavers.hpp"

namespace hover::replication {

Leavers::Leavers(const Promise& last, const std::vector<Ipv4>& controllers, bool gives_up) : gives_up_(gives_up) {
  const Charter& charter = last.charter;
  const auto stays = [&](Ipv4 address) { return std::ranges::count(controllers, address) > 0; };
  addresses_ = charter.listed.empty() ? charter.members : charter.listed;
  if (charter.controllers < std::erase_if(addresses_, stays) + majority_of(charter.controllers)) addresses_.clear();
  // A restart before the origin has lost the copies that were handed over.
  if (last.held.term != charter.term)
    std::ranges::remove_copy_if(charter.leavers, std::back_inserter(addresses_), stays);
  for (const Ipv4 address : addresses_) awaited_.push_back({address});
}

std::vector<Ipv4> Leavers::poll(Instant now) {
  std::vector<Ipv4> due;
  for (Awaited& leaver : awaited_) {
    if (now < leaver.ask_at) continue;
    leaver.ask_at = Instant::max();
    due.push_back(leaver.address);
  }
  return due;
}

void Leavers::handle_report(Ipv4 from, std::optional<Report> report, Instant now) {
  const auto leaver = std::ranges::find(awaited_, from, &Awaited::address);
  if (report ? !report->copy : !gives_up_) {
    leaver->ask_at = now + 50ms;
    return;
  }
  if (report) last_reports_.push_back(std::move(*report));
  awaited_.erase(leaver);
}

}  // namespace hover::replication
