#include "gate/seals.hpp"

#include <utility>

#include "fleet/crypto.hpp"
#include "packet/gate/handshake.hpp"

namespace hover {
namespace {

struct StoredSeals {
  static constexpr uint32_t current_format = 0x57484301;  // "WHC", then 1.

  uint32_t format = current_format;
  uint64_t life = 0;
  Sealing origin;
  uint16_t period = 0;  // The latest that was in use, or the one before it.
  Digest check{};       // Of the fields above.
};

StoredSeals checked(StoredSeals seals) {
  seals.check = {};
  seals.check = digest(encode(seals));
  return seals;
}

// A period's cookies are good in the next, and a first flight's later segments read as up to 12 more. The rest is for a
// disk that is put back as it was at each boot, and leaves room for two reboots.
uint16_t periods_skipped(uint64_t life) { return 16 + remix(life) % (Cookie::seals / 2 - 24); }

}  // namespace

Seals::Seals(const GateView& gate, uint64_t life, ByteView stored, uint64_t clock_ms) : tables_(*gate.tables) {
  if (std::exchange(gate.tables->life, life) == life) return;
  tables_.sealing = {life};
  StoredSeals earlier;
  Reader(stored).read(earlier);
  is_a_guess_ = earlier.format != StoredSeals::current_format || earlier.check != checked(earlier).check;
  if (is_a_guess_) return;
  tables_.sealing = earlier.origin;
  lost_tables_ = earlier.life == life;
  if (!lost_tables_) go_on_from({earlier.origin.life, earlier.period}, clock_ms);
}

void Seals::hear_of(const Sealing& former, uint64_t clock_ms) {
  if (!is_a_guess_ || former == Sealing{} || former.life == tables_.sealing.life) return;
  is_a_guess_ = false;
  stored_period_.reset();
  go_on_from(former, clock_ms);
}

void Seals::go_on_from(const Sealing& former, uint64_t clock_ms) {
  tables_.last_boot = {former.life, static_cast<uint16_t>(former.period + 1)};
  const auto period = former.period + periods_skipped(tables_.life) - clock_ms / cookie_lifetime_ms;
  tables_.sealing = {former.life, static_cast<uint16_t>(period)};
}

std::optional<Bytes> Seals::take_to_store(uint64_t clock_ms) {
  const uint16_t period = sealing_at(tables_, clock_ms).period;
  if (std::exchange(stored_period_, period) == period) return std::nullopt;
  return encode(checked({.life = tables_.life, .origin = tables_.sealing, .period = period}));
}

}  // namespace hover
