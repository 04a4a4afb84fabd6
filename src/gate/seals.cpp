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
  Sealing& origin = gate.tables->sealing = {life};
  StoredSeals earlier;
  Reader(stored).read(earlier);
  if (earlier.format != StoredSeals::current_format || earlier.check != checked(earlier).check) return;
  origin = earlier.origin;
  lost_tables_ = earlier.life == life;
  if (lost_tables_) return;
  gate.tables->last_boot = {origin.life, static_cast<uint16_t>(earlier.period + 1)};
  origin.period = earlier.period + periods_skipped(life) - clock_ms / cookie_lifetime_ms;
}

std::optional<Bytes> Seals::take_to_store(uint64_t clock_ms) {
  const uint16_t period = sealing_at(tables_, clock_ms).period;
  if (std::exchange(stored_period_, period) == period) return std::nullopt;
  return encode(checked({.life = tables_.life, .origin = tables_.sealing, .period = period}));
}

}  // namespace hover
