#include "daemon/gate/claims/former_claims.hpp"

#include "gate/claims/claims.hpp"

namespace hover {

Bytes FormerClaims::restore(GatePrograms& programs, Bytes stored, bool is_first_process, Instant now) {
  const auto in_seconds = [](Instant time) { return static_cast<uint64_t>(time.time_since_epoch() / 1s); };
  if (is_first_process) {
    Writer(copy_).write(in_seconds(now + time_to_tell_client));
    copy_.insert(copy_.end(), stored.begin(), stored.end());
    return stored;
  }
  Bytes copy = programs.take_keepsake();
  Reader reader(copy);
  uint64_t lapses_at = 0;
  reader.read(lapses_at);
  if (!reader.ok() || in_seconds(now) >= lapses_at) return stored;
  Bytes both = join_stored_claims(reader.rest(), stored);
  copy_ = std::move(copy);
  return both;
}

void FormerClaims::leave_with(const GatePrograms& programs) {
  if (!copy_.empty()) programs.leave_keepsake(std::exchange(copy_, {}));
}

}  // namespace hover
