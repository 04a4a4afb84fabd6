#include "control/store/leavers.hpp"

#include <utility>

namespace hover::replication {
namespace {

constexpr size_t max_strangers = 16;

}  // namespace

bool keeps_a_vote(const std::vector<Ipv4>& controllers, const std::vector<Ipv4>& old_list, size_t old_size) {
  const auto stays = [&](Ipv4 address) { return std::ranges::count(controllers, address) > 0; };
  return std::ranges::count_if(old_list, stays) + majority_of(old_size) > old_size;
}

Leavers::Leavers(const Promise& last, std::vector<Ipv4> controllers, bool gives_up)
    : controllers_(std::move(controllers)),
      listed_in_(last.term_record.term),
      gives_up_(gives_up),
      lacks_list_(!last.held.has_data()) {
  const TermRecord& term_record = last.term_record;
  learn(term_record.listed.empty() ? term_record.members : term_record.listed, term_record.controllers);
  if (last.held.term == term_record.term) return;
  // A restart before the origin has lost the copies that were handed over.
  for (const Ipv4 leaver : term_record.leavers) await(leaver);
}

void Leavers::learn(const std::vector<Ipv4>& old_list, size_t old_size) {
  if (keeps_a_vote(controllers_, old_list, old_size)) return;
  for (const Ipv4 leaver : old_list) await(leaver);
}

void Leavers::await(Ipv4 leaver) {
  if (std::ranges::count(controllers_, leaver) > 0 || std::ranges::count(addresses_, leaver) > 0) return;
  addresses_.push_back(leaver);
  if (std::ranges::count(awaited_, leaver, &Awaited::address) == 0) awaited_.push_back({leaver});
  std::ranges::find(awaited_, leaver, &Awaited::address)->is_leaver = true;
}

void Leavers::hear_of(Ipv4 stranger) {
  if (!lacks_list_ || std::ranges::count(awaited_, stranger, &Awaited::address) > 0) return;
  if (strangers_.size() < max_strangers) strangers_.insert(stranger);
  if (strangers_.contains(stranger)) awaited_.push_back({stranger});
}

void Leavers::recall(const std::vector<Ipv4>& old_list) {
  if (!gives_up_ && !old_list.empty() && !std::exchange(has_recalled_, true)) learn(old_list, old_list.size());
}

void Leavers::hear_from_peer(const Promise& theirs) {
  const TermRecord& later = theirs.term_record;
  if (later.term <= listed_in_ || theirs.held.term != later.term || !theirs.held.has_data()) return;
  for (Awaited& leaver : awaited_) {
    if (!later.listed.empty() && std::ranges::count(later.listed, leaver.address) == 0) leaver.has_gone = true;
  }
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
  if (report && report->promise.held.has_data() && std::exchange(lacks_list_, false))
    learn(report->controllers, report->controllers.size());
  const auto leaver = std::ranges::find(awaited_, from, &Awaited::address);
  if (leaver->is_leaver && (report ? !report->copy : !gives_up_ && !leaver->has_gone)) {
    leaver->ask_at = now + 50ms;
    return;
  }
  if (report && leaver->is_leaver) last_reports_.push_back(std::move(*report));
  awaited_.erase(leaver);
}

}  // namespace hover::replication
