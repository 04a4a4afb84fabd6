#include "control/upgrade/rejoin.hpp"

#include <algorithm>
#include <functional>
#include <tuple>

namespace hover {
namespace {

// Founders that start together are safe, but all except one have to start again.
constexpr Duration founder_stagger = 1500ms;
// A line that is begun without one controller outranks whatever that one may come back with.
constexpr uint64_t blind_generations = 1'000'000;

bool has_data(const DiskReport& report) { return report.position.sequence > 0; }
bool is_proven(const DiskReport& report) { return report.member.disk == Disk::proven; }
bool is_listed(const DiskReport& by, const DiskReport& one) {
  return std::ranges::count(by.controllers, one.member.address) > 0;
}
bool all_heard(const Reports& reports) {
  return static_cast<size_t>(std::ranges::count_if(reports, std::bind_front(is_listed, reports.front()))) ==
         reports.front().controllers.size();
}

bool is_majority(const Reports& reports, const auto& counts) {
  return static_cast<size_t>(std::ranges::count_if(reports, counts)) >= majority_of(reports.front().controllers.size());
}

const Founding& latest_cluster(const Reports& reports) {
  return std::ranges::max_element(reports, {}, [](const DiskReport& one) { return one.term_record.cluster; })
      ->term_record.cluster;
}

}  // namespace

Start choose_start(const DiskReport& self, const Founding& cluster, EtcdSeat seat, Duration waited) {
  if (seat == EtcdSeat::unused && (self.member.disk == Disk::empty || self.term_record.cluster != cluster))
    return Start::follow;
  const bool seated = seat == EtcdSeat::mine || (seat == EtcdSeat::unused && waited < quorum_patience);
  return seated && is_proven(self) && !self.member.failing ? Start::resume : Start::rejoin;
}

Start choose_start(const Reports& reports, Duration waited) {
  const DiskReport& self = reports.front();
  const Start as_it_is = is_proven(self) ? Start::resume : Start::wait;
  if (!may_found(reports)) return as_it_is;

  const std::optional<TermRecord> open = open_term_record(reports);
  if (open && open->cluster > self.term_record.cluster) return Start::follow;
  const bool hopeful = open || is_majority(reports, is_proven);
  const auto turn = std::ranges::count_if(reports, [&](const DiskReport& other) {
    return is_listed(self, other) && other.member.address < self.member.address;
  });
  return waited >= (hopeful ? quorum_patience : Duration{}) + turn * founder_stagger ? Start::found : as_it_is;
}

// Every acknowledged change is on a majority's disks, so a majority of proven ones has it. Otherwise a silent
// controller may hold the only copy, and going on without one takes the operator's word, on a majority.
bool may_found(const Reports& reports) {
  const DiskReport& self = reports.front();
  const auto objects = [&](const DiskReport& one) { return one.in_quorum || one.controllers != self.controllers; };
  if (std::ranges::any_of(reports, objects)) return false;
  const auto vouches = [&](const DiskReport& one) {
    return is_proven(one) && one.term_record.cluster.line == self.term_record.cluster.line;
  };
  const auto asks = [](const DiskReport& one) { return one.member.bootstrap; };
  return all_heard(reports) || (vouches(self) && is_majority(reports, vouches)) ||
         (asks(self) && is_majority(reports, asks) && std::ranges::none_of(reports, has_data));
}

bool leavers_may_serve(const Reports& reports) {
  const auto is_leaver = std::not_fn(std::bind_front(is_listed, reports.front()));
  const auto leaver = std::ranges::find_if(reports, is_leaver);
  if (leaver == reports.end()) return true;
  const auto is_silent = [&](Ipv4 address) {
    return std::ranges::none_of(reports, [&](const DiskReport& one) { return one.member.address == address; });
  };
  const auto can_vote = [&](const DiskReport& one) { return is_leaver(one) && is_proven(one) && !one.member.failing; };
  return std::ranges::any_of(leaver->controllers, is_silent) ||
         static_cast<size_t>(std::ranges::count_if(reports, can_vote)) >= majority_of(leaver->controllers.size());
}

Reports with_leavers_as_disks(Reports reports) {
  for (DiskReport& one : reports) {
    if (is_listed(reports.front(), one)) continue;
    one.member = {.address = one.member.address, .disk = Disk::unproven};
    one.controllers = reports.front().controllers;
  }
  return reports;
}

// Lines know nothing of each other. The one that is on most disks is the one that was last in use.
const DiskReport& best_disk(const Reports& reports) {
  return *std::ranges::max_element(reports, {}, [&](const DiskReport& one) {
    const auto shares_line = [&](const DiskReport& other) {
      return has_data(other) && other.position.cluster.line == one.position.cluster.line;
    };
    return std::tuple(has_data(one), std::ranges::count_if(reports, shares_line), one.position);
  });
}

TermRecord draw_term_record(const Reports& reports, uint64_t token) {
  const DiskReport& best = best_disk(reports);
  const uint64_t generation = latest_cluster(reports).generation + 1;
  if (!has_data(best)) return {.cluster = {generation + (all_heard(reports) ? 0 : blind_generations), token, token}};
  const Founding& from = best.position.cluster;
  const auto is_whole = [&](const DiskReport& one) {
    return has_data(one) && one.intact && one.position.cluster.line == from.line;
  };
  return {
      {std::max(generation, from.generation + 1), token, from.line}, best.position, !is_majority(reports, is_whole)};
}

std::optional<TermRecord> open_term_record(const Reports& reports) {
  const DiskReport& best = best_disk(reports);
  for (const DiskReport& one : reports) {
    if (!one.member.founding || !is_proven(one) || one.term_record.cluster != latest_cluster(reports)) continue;
    if (!has_data(best) || one.term_record.origin == best.position) return one.term_record;
  }
  return std::nullopt;
}

}  // namespace hover
