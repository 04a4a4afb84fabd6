#include "daemon/balancer/engines/screening.hpp"

#include "fleet/records/copy.hpp"
#include "os/wait.hpp"

namespace hover {

void Screening::follow(const SharedSet& set, Duration since_1970) {
  if (!set) return;
  const uint64_t installed = installed_;
  const std::shared_ptr<const RangeTable> table = table_.load();
  // The packet path reads these words, so they are written only when they change.
  const auto show = [](Shared<uint32_t>& word, uint32_t value) {
    if (word.get() != value) word.set(value);
  };
  show(tables_.syns_per_source, set->policy.syns_per_source);
  show(tables_.screens, set->policy.syns_per_source != 0 || table->blocked != 0 ? 1 : 0);

  const uint64_t unix_s = since_1970 / 1s;
  const Digest lists = lists_digest(set->copy->records);
  in_force_ = installed;
  const bool has_expired = unix_s >= table->next_expiry_s && unix_s > offered_at_s_;
  const bool was_too_early = unix_s + 1 < offered_at_s_;  // By a clock that has been put right since.
  if (lists == offered_lists_ && !has_expired && !was_too_early) return;
  offered_lists_ = lists;
  offered_at_s_ = unix_s;
  builder_.offer({set->copy->records, unix_s, ++offered_});
}

void Screening::install(const Job& job) {
  RangeTable table = build_ranges(job.records, job.unix_s);
  if (xdp_ != nullptr && !alarm_.attempt([&] { xdp_->set_ranges(table.words); }))
    table.next_expiry_s = 0;  // So it is tried again in a second.
  table_ = std::make_shared<RangeTable>(std::move(table));
  installed_ = job.serial;
}

Screening::Loan Screening::lend() const {
  if (tables_.screens.get() == 0) return {};
  std::shared_ptr<const RangeTable> table = table_.load();
  return {{SourceRanges(table->words.empty() ? nullptr : table->words.data()),
           reinterpret_cast<SynCounts*>(thread_counts_.bytes().data()), tables_.syns_per_source.get(),
           static_cast<uint32_t>(now().time_since_epoch() / 1s)},
          std::move(table)};
}

void Screening::describe(Metrics& metrics) const {
  metrics.gauge("blocked_prefixes", "Prefixes whose packets it drops.", tables_.screens.get() * table_.load()->blocked);
}

}  // namespace hover
