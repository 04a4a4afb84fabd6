#include "control/store/recovery.hpp"

#include "control/store/copy_log.hpp"

namespace hover::replication {
namespace {

constexpr Duration founder_stagger = 100ms;  // Founders that start together are safe, but start etcd twice.
constexpr Duration stall_patience = 4s;
constexpr Duration lone_patience = 64s;  // A lone member needs nobody's vote, so it is more often slow than broken.
constexpr Duration founding_lasted = 10s;
constexpr Duration time_per_mib = 500ms;

bool is_sure(const Report& report) { return report.promise.sure; }
bool has_data(const Report& report) { return report.promise.held.has_data(); }
const Term& term_of(const Report& report) { return report.promise.term_record.term; }

bool is_majority(const Reports& reports, const auto& counts) {
  return static_cast<size_t>(std::ranges::count_if(reports, counts)) >= majority_of(reports.front().controllers.size());
}

}  // namespace

// Every acknowledged change is on a majority's disks, so any majority that has forgotten nothing has it. Otherwise a
// silent controller may hold the only copy, and going on without that one takes the operator's word.
bool are_enough(const Reports& reports) {
  return reports.size() == reports.front().controllers.size() || is_majority(reports, is_sure) ||
         (is_majority(reports, &Report::bootstrap) && std::ranges::none_of(reports, has_data));
}

bool has_misfit_etcd(const Reports& reports) {
  const auto is_old = [](const Report& one) { return one.etcd_minor == 4; };
  const auto is_new = [](const Report& one) { return one.etcd_minor >= first_etcd_to_end_3_4; };
  const bool new_ones_stay = std::ranges::count_if(reports, is_new) > std::ranges::count_if(reports, is_old);
  return new_ones_stay ? is_old(reports.front()) : is_new(reports.front());
}

size_t size_of(const Reports& reports) { return std::ranges::max_element(reports, {}, &Report::size)->size; }

Duration moving_time(const Reports& reports) { return time_per_mib * static_cast<int>(size_of(reports) >> 20); }

Record make_origin(Reports reports, const Contents& contents, uint64_t id) {
  Record origin{.at = {.term = term_of(reports.front()), .sequence = 1, .id = id}};
  for (const Report& report : reports) origin.joined.push_back(report.address);
  Doubt doubt = is_majority(reports, has_data) ? Doubt::possible : Doubt::likely;
  if (is_majority(reports, [](const Report& one) { return is_sure(one) && has_data(one); })) doubt = Doubt::none;

  std::vector<Copy> copies;
  for (Report& report : reports) {
    if (report.copy && report.copy->held().has_data()) copies.push_back(std::move(*report.copy));
  }
  if (copies.empty()) return origin;
  std::ranges::sort(copies, std::greater{}, &Copy::held);
  // A sure majority that lacks a committed record has started afresh without it. So theirs is the later store, even if
  // a wrong clock gave it the lesser term.
  std::ranges::stable_partition(copies, [&](const Copy& copy) {
    return !is_majority(reports, [&](const Report& one) { return is_sure(one) && one.promise.held < copy.committed; });
  });
  const Position latest = copies.front().held();

  std::vector<CopyParts> parts;
  for (Copy& copy : copies) {
    const Position held = copy.held();
    if (!parts.empty() && latest.covers(held)) continue;
    // A record that a later term of its line has left out was never acknowledged, and must not take effect now.
    const bool was_left_out = held.line == latest.line && held.term < latest.term;
    if (!was_left_out) commit_pending(copy);
    if (copy.committed.has_data()) parts.push_back(std::move(copy.parts));
  }
  origin.at.line = doubt == Doubt::none ? latest.line : origin.at.term.token;
  origin.body = contents.join(parts, doubt);
  return origin;
}

std::optional<TermRecord> Founder::choose(const Reports& reports, const TermRecord& entered, Prospect prospect,
                                          uint64_t token, Instant now) {
  const Report& self = reports.front();
  const TermRecord& latest = std::ranges::max_element(reports, {}, term_of)->promise.term_record;
  const Term& term = entered.term;
  // Such a controller can never take part in this term, so there will be another founding anyway.
  const auto is_outside = [&](const Report& one) {
    const bool invited = term_of(one) <= term && std::ranges::count(entered.runs, one.run) > 0;
    return !invited && (term_of(one) != term || !is_sure(one));
  };
  std::optional<TermRecord> chosen;
  if (latest.term > term && std::ranges::count(latest.runs, self.run) > 0) {
    chosen = latest;
  } else if (prospect == Prospect::serving) {
    stuck_since_.reset();
    failed_terms_ = 0;
    if (now - founded_at_ > founding_lasted) foundings_ = 0;
  } else if (prospect != Prospect::unfit &&
             is_due(reports, prospect == Prospect::hopeless || std::ranges::any_of(reports, is_outside), now)) {
    // The clock orders only terms that never heard of each other.
    chosen = {.term = {std::max(std::max(latest.term, term).generation + 1, self.unix_ms), token},
              .controllers = static_cast<uint32_t>(self.controllers.size())};
    for (const Report& report : reports) {
      chosen->members.push_back(report.address);
      chosen->runs.push_back(report.run);
    }
    founded_at_ = now;
    ++foundings_;
  }
  if (chosen) {
    stuck_since_.reset();
    ++failed_terms_;
  }
  return chosen;
}

bool Founder::is_due(const Reports& reports, bool hopeless, Instant now) {
  // Two controllers that reach only the third would otherwise keep taking it from each other.
  const auto serves_with_as_many = [&](const Report& one) { return one.serving >= reports.size(); };
  if (!are_enough(reports) || std::ranges::any_of(reports, serves_with_as_many)) {
    stuck_since_.reset();
    return false;
  }
  if (!stuck_since_) stuck_since_ = now;

  // A controller must not keep interrupting others that serve, so it tries ever less often. One that has a place in
  // their cluster can wait longest: its etcd joins them by itself once, say, a firewall lets it.
  const int most_doublings = std::ranges::none_of(reports, &Report::serving) ? 3 : hopeless ? 6 : 16;
  if (foundings_ > 0 && now - founded_at_ < 1s * (1 << std::min(foundings_, most_doublings))) return false;

  // Each term that comes to nothing gets the next one more time, in case the hosts are only slow.
  const Duration patience = reports.size() == 1 ? lone_patience : stall_patience * (1 << std::min(failed_terms_, 2));
  const auto turn = std::ranges::count_if(reports, [&](const Report& one) { return one.address < reports[0].address; });
  // Each member has its turn to propose the origin, and a new founding would only begin that again.
  const auto lacks_origin = [](const Report& one) { return one.promise.held.term != term_of(one); };
  const Duration turns = moving_time(reports) * std::ranges::count_if(reports, lacks_origin);
  return now - *stuck_since_ >= (hopeless ? Duration{} : patience + turns) + (1 + turn) * founder_stagger;
}

}  // namespace hover::replication
