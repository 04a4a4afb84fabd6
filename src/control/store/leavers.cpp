#include "control/store/leavers.hpp"

namespace hover::replication {

Leavers::Leavers(const Charter& last, const std::vector<Ipv4>& controllers) {
  for (const Ipv4 member : last.members) {
    if (std::ranges::count(controllers, member) == 0) awaited_.push_back({member});
  }
  if (awaited_.size() < majority_of(last.controllers)) awaited_.clear();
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
  if (report && !report->copy) {
    leaver->ask_at = now + 50ms;
    return;
  }
  if (report) last_reports_.push_back(std::move(*report));
  awaited_.erase(leaver);
}

}  // namespace hover::replication
