#include "gate/handshake/seals.hpp"

#include <algorithm>
#include <utility>

#include "fleet/channel/crypto.hpp"
#include "packet/gate/handshake/handshake.hpp"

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

// It follows StoredSeals in the file, where 0.5.0 ignores it.
struct StoredPeriods {
  Seals::Periods former{};
  Seals::Periods latest{};
  Digest check{};  // Of the fields above.
};

auto checked(auto stored) {
  stored.check = {};
  stored.check = digest(encode(stored));
  return stored;
}

// A period's cookies are good in the next, and a first flight's later segments read as up to 12 more. The rest is for a
// disk that is put back as it was at each boot, and leaves room for two reboots.
uint16_t periods_skipped(uint64_t life) { return 16 + remix(life) % (Cookie::seals / 2 - 24); }

// A row of 31 spent cookies overflows within two turns once in 10^9.
constexpr uint32_t spent_per_row_per_turn = 4;
constexpr uint32_t most_sampled_rows = 256;

uint32_t sampled_rows(const GateView& gate) {
  return std::min(gate.layout.rows + GateLayout::spare_spent_rows, most_sampled_rows);
}

}  // namespace

Seals::Seals(const GateView& gate, uint64_t life, ByteView stored, uint64_t clock_ms)
    : gate_(gate), tables_(*gate.tables) {
  StoredSeals earlier;
  StoredPeriods periods;
  Reader reader(stored);
  reader.read(earlier);
  reader.read(periods);
  if (periods.check == checked(periods).check) {
    former_ = earlier.life == life && tables_.life == life ? periods.former : periods.latest;
    latest_ = periods.latest;
  }
  // Any number of these end the file. A damaged one reprieves no cookie, so they have no check.
  while (earlier.life == life && reader.ok() && reader.rest().size() >= sizeof(Reprieve)) {
    Reprieve reprieve;
    reader.read(reprieve);
    reprieves_[reprieve.key] = reprieve.answered_ms;
  }
  // In case the file was lost.
  for (const auto& [key, answered_ms] :
       std::span(gate.overflow->reprieves(gate.layout.rows), gate.overflow->reprieve_count))
    reprieves_[key] = answered_ms;
  list_pending(clock_ms);

  gate.overflow->life = life;
  if (std::exchange(tables_.life, life) == life) return;
  gate.overflow->wary_until_ms.set(clock_ms + 2 * uint64_t{cookie_lifetime_ms});
  tables_.sealing = {life};
  is_a_guess_ = earlier.format != StoredSeals::current_format || earlier.check != checked(earlier).check;
  if (!is_a_guess_) go_on_from({earlier.origin.life, earlier.period}, clock_ms);
}

// A balancer's word, or an older file, has only one period, which may be one behind.
Seals::Periods Seals::former_periods() const {
  const Sealing& last = tables_.last_boot;
  if (former_ || last == Sealing{}) return former_.value_or(Periods{});
  const auto before = [&](int periods) { return Sealing{last.life, static_cast<uint16_t>(last.period - periods)}; };
  return {before(1), before(2), last};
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

void Seals::tick(uint64_t clock_ms) {
  if (sample_spent() - spent_at_turn_ < spent_per_row_per_turn * sampled_rows(gate_)) return;
  turn(clock_ms);
  spent_at_turn_ = sample_spent();
}

// A flood may yet push a pending handshake out of the cache, so its cookie gets a reprieve, where no flood reaches.
// Another core may answer a SYN while the period changes, hence the second look.
void Seals::turn(uint64_t clock_ms) {
  end_needless_reprieves(clock_ms);
  list_pending(clock_ms);
  ++tables_.sealing.period;
  list_pending(clock_ms);
  // Spent cookies push these out too, so each is written again.
  for (const auto& [key, answered_ms] : reprieves_) gate_.spent(key).add_anew(key, answered_ms);
  Reprieve* const list = gate_.overflow->reprieves(gate_.layout.rows);
  uint32_t count = 0;
  for (const auto& [key, answered_ms] : reprieves_) {
    if (count < Overflow::most_reprieves(gate_.layout.rows)) list[count++] = {key, answered_ms};
  }
  gate_.overflow->reprieve_count = count;
}

// A reprieve must not outlast the record that its cookie is spent, or the cookie would be good again.
void Seals::end_needless_reprieves(uint64_t clock_ms) {
  absl::erase_if(reprieves_, [&](const auto& reprieve) {
    const auto [key, answered_ms] = reprieve;
    const uint64_t spent_key = SpentRow::key_of_reprieved(key);
    const bool is_spent = gate_.spent(spent_key).has(spent_key, clock_ms);
    if (is_spent) gate_.spent(key).erase(key, clock_ms);
    return is_spent || clock_ms >= answered_ms + cookie_lifetime_ms;
  });
}

void Seals::list_pending(uint64_t clock_ms) {
  const size_t most = Overflow::most_reprieves(gate_.layout.rows);
  for (const SynRow& row : std::span(gate_.syn_rows(), gate_.layout.rows)) {
    row.for_each(clock_ms, [&](const Handshake& pending) {
      const uint64_t key = SpentRow::reprieve_key({pending.word}, pending.cookie);
      if (reprieves_.size() < most || reprieves_.contains(key)) reprieves_[key] = clock_ms - pending.age_ms(clock_ms);
    });
  }
}

uint32_t Seals::sample_spent() const {
  uint32_t added = 0;
  for (const SpentRow& row : std::span(gate_.spent_rows(), sampled_rows(gate_))) added += row.added();
  return added;
}

std::optional<Bytes> Seals::take_to_store(uint64_t clock_ms) {
  const uint16_t period = sealing_at(tables_, clock_ms).period;
  if (std::exchange(stored_period_, period) == period) return std::nullopt;
  Bytes bytes = encode(checked(StoredSeals{.life = tables_.life, .origin = tables_.sealing, .period = period}));
  if (latest_ == Periods{}) latest_ = former_periods();
  if (const Sealing current = sealing_at(tables_, clock_ms); current != latest_[0])
    latest_ = {current, latest_[0], latest_[1]};
  Writer(bytes).write(checked(StoredPeriods{former_periods(), latest_}));
  for (const auto& [key, answered_ms] : reprieves_) Writer(bytes).write(Reprieve{key, answered_ms});
  return bytes;
}

}  // namespace hover
