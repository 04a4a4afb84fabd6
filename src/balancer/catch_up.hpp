#pragma once

#include "fleet/base/time.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover {

// Decides when a balancer that has started or woken holds the newest backend set that it can get.
//
// It listens until a controller vouches for a version, or long enough for every peer and gate to have named theirs.
// The newest one named by then is the target. Later ones are not, or a busy fleet would never let it finish.
//
// When it is `needed`, because most balancers are out, clients lose more by each moment than a late node could add.
// It then listens only for as long as a node that is up needs to answer.
class CatchUp {
 public:
  // What a waking balancer reads first was queued while it slept, so it gives an `earliest` that is a little later.
  CatchUp(Instant now, Instant earliest) : earliest_(earliest), listen_until_(now + 1s), give_up_at_(now + 10s) {}

  void hear(const Version& version, bool vouched, Instant now) {
    if (now >= listen_until_) return;
    target_ = std::max(target_, version);
    if (vouched && now >= earliest_) listen_until_ = now;
  }

  // `held` is the version of the installed table. The only node with the target may die before it is fetched.
  [[nodiscard]] bool done(const Version& held, bool needed, Instant now) const {
    const bool listened = now >= listen_until_ || (needed && now >= earliest_ + 100ms);
    return held > Version{} && listened && (held >= target_ || now >= give_up_at_);
  }

 private:
  Instant earliest_;
  Instant listen_until_;
  Instant give_up_at_;
  Version target_;
};

}  // namespace hover
