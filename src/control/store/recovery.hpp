// The one recovery, which serves the first start, a reboot, a lost disk and a broken etcd alike:
//
// 1. A controller that is in no working cluster draws a term record for all that it hears, if they are enough.
// 2. Each of them that sees the term record syncs it to disk. That fences the old cluster, which needs a majority's
// disks.
// 3. Each starts an empty etcd. In turn they fetch the others' copies and propose their join as the first record.
#pragma once

#include "control/store/protocol.hpp"
#include "fleet/base/time.hpp"

namespace hover::replication {

// Of controllers whose fleet.toml lists the same controllers as this one's, which comes first.
using Reports = std::vector<Report>;

// Whether these controllers have between them all that can be saved.
[[nodiscard]] bool are_enough(const Reports& reports);

// etcd 3.4 exits in a cluster with this minor version or a later one.
inline constexpr uint32_t first_etcd_to_end_3_4 = 6;
// Whether the first of them must keep its etcd out for that reason. The kind that fewer have stays out, or else the
// newer.
[[nodiscard]] bool has_misfit_etcd(const Reports& reports);

// Of the largest of their copies.
[[nodiscard]] size_t size_of(const Reports& reports);
// The time that it may take to send that through etcd.
[[nodiscard]] Duration moving_time(const Reports& reports);

// The first record of the term that all the reporters have entered. The first report must have its copy.
[[nodiscard]] Record make_origin(Reports reports, const Contents& contents, uint64_t id);

enum class Prospect : uint8_t {
  serving,
  stalled,   // Its cluster does not work, but may again.
  hopeless,  // Only a new cluster will do.
  unfit,     // Its etcd does not run, so a new cluster would not help either.
};

// Decides when to found a cluster. Any time would be safe, but each founding pauses changes.
class Founder {
 public:
  // The term record to enter now, if any: another's, or a new one with `token`.
  [[nodiscard]] std::optional<TermRecord> choose(const Reports& reports, const TermRecord& entered, Prospect prospect,
                                                 uint64_t token, Instant now);

 private:
  [[nodiscard]] bool is_due(const Reports& reports, bool hopeless, Instant now);

  std::optional<Instant> stuck_since_;  // Since then it has not served, though enough controllers answer.
  Instant founded_at_;
  int foundings_ = 0;     // Its own, lately.
  int failed_terms_ = 0;  // Entered since it last served.
};

}  // namespace hover::replication
