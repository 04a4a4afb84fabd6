#include "gate/udp/flows.hpp"

#include <atomic>
#include <bit>

namespace hover {
namespace {

constexpr Duration pass_time = 10s;
constexpr uint32_t rows_per_step = 4096;  // Polls wait for a step, which takes a few milliseconds.

// A plain flow of one exchange, as DNS has, is seldom heard of again. Any number of them are served, but only so many
// a second are told to the balancers.
constexpr double unproven_claims_per_second = 5'000;

std::span<UdpPort> ports_of(UdpState& state) { return std::span(state.ports).first(state.ports_end.get()); }

bool is_at(const UdpPort& port, const PoolDoor& at) {
  return at.door.protocol != Protocol::tcp && port.number.get() == at.door.port && port.address == at.address;
}

bool is_marked(const UdpPort& port, uint32_t now_s) {
  return port.marked_s.get() != 0 && now_s < port.marked_s.get() + HandshakeMarks::lifetime_s;
}

}  // namespace

void UdpFlows::follow(std::span<const PoolDoor> doors) {
  if (udp_ == nullptr) return;
  for (UdpPort& port : ports_of(*udp_->rows().state)) {
    if (std::ranges::none_of(doors, [&](const PoolDoor& at) { return is_at(port, at); })) port.is_open.set(false);
  }
  for (const PoolDoor& at : doors) {
    if (at.door.protocol != Protocol::tcp && host_.has_address(at.address)) open(at);
  }
}

void UdpFlows::open(const PoolDoor& at) {
  if (udp_->rows().first == nullptr) {
    udp_->make_rows();
    has_read_all_ = true;
    if (udp_->rows().first == nullptr) return;
  }
  UdpState& state = *udp_->rows().state;
  UdpPort* port = std::ranges::find_if(state.ports, [&](const UdpPort& one) { return is_at(one, at); });
  if (port == std::end(state.ports)) {
    port = std::ranges::find_if(state.ports, [](const UdpPort& one) { return one.number.get() == 0; });
    if (port == std::end(state.ports)) return;
    port->address = at.address;
    port->called = at.door.called;
    port->id_length.set(0);
    port->server.set(0);
    std::atomic_thread_fence(std::memory_order_release);
    port->number.set(at.door.port);
    state.ports_end.set(std::max<uint32_t>(state.ports_end.get(), port - state.ports + 1));
  }
  ports_in_use_ |= uint64_t{1} << (port - state.ports);
  if (port->id_field != id_field_) port->id_field = id_field_;
  if (port->is_open.get() && port->is_quic.get() == (at.door.protocol == Protocol::quic)) return;
  port->is_quic.set(at.door.protocol == Protocol::quic);
  port->is_open.set(true);
}

void UdpFlows::take_changes() {
  const UdpRows rows = udp_ != nullptr ? udp_->rows() : UdpRows{};
  if (rows.first == nullptr) return;
  if (id_field_.bytes != 0) claim_servers(*rows.state);
  constexpr uint32_t bits = 64 * UdpState::change_words;
  const uint32_t now = now_s();
  for (uint32_t index = 0; index < std::min(UdpState::change_words, rows.state->rows / 64 + 1); ++index) {
    Shared<uint64_t>& cell = rows.state->changed[index];
    uint64_t word = cell.get();
    while (word != 0 && !cell.replace(word, 0)) word = cell.get();
    for (; word != 0; word &= word - 1) {
      for (uint32_t row = 64 * index + std::countr_zero(word); row < rows.state->rows; row += bits)
        read_row(rows, row, now);
    }
  }
}

void UdpFlows::claim_servers(UdpState& state) {
  std::vector<uint64_t> servers;
  for (UdpPort& port : ports_of(state)) {
    if (must_close_) port.server.set(0);
    if (const uint64_t server = port.server.get(); server != 0 && port.number.get() != 0) servers.push_back(server);
  }
  if (servers == servers_) return;
  for (const uint64_t server : servers) claims_.hold_key({server});
  for (const uint64_t server : std::exchange(servers_, servers)) claims_.release_key({server});
}

void UdpFlows::work() {
  if (is_busy()) sweep(rows_per_step);
}

void UdpFlows::tick(Duration elapsed, bool must_close) {
  if (udp_ == nullptr || udp_->rows().first == nullptr) return;
  const uint32_t rows = udp_->rows().state->rows;
  unproven_claims_ =
      std::min<double>(unproven_claims_ + unproven_claims_per_second * (elapsed / 1.0s), unproven_claims_per_second);
  must_close_ = must_close;
  const bool hurries = !has_read_all_ || (must_close && connections_ != 0);
  rows_due_ = hurries ? 8 * rows_per_step : std::min<double>(rows_due_ + rows * (elapsed / (1.0 * pass_time)), rows);
  const auto some = static_cast<uint32_t>(rows_due_);
  rows_due_ -= some;
  sweep(std::min(some, rows));
  take_changes();
}

void UdpFlows::sweep(uint32_t rows) {
  const UdpRows table = udp_->rows();
  const uint32_t now = now_s();
  for (; rows > 0; --rows) {
    UdpRow& row = *table.at(next_row_);
    if (must_close_) {
      for (auto& flow : row.flows) flow.set(0);
      std::ranges::fill(row.marks, HandshakeMarks{});
    }
    for (HandshakeMarks& marks : row.marks) marks.expire(now);
    read_row(table, next_row_, now);
    if (++next_row_ == table.state->rows) end_pass();
  }
}

// A port that was shut for a whole pass, and had no record, gives up its place.
void UdpFlows::end_pass() {
  const std::span ports = ports_of(*udp_->rows().state);
  uint64_t open = 0;
  for (size_t place = 0; place < ports.size(); ++place) {
    if ((ports_in_use_ >> place & 1) == 0 && !is_marked(ports[place], now_s())) ports[place].number.set(0);
    if (ports[place].is_open.get()) open |= uint64_t{1} << place;
  }
  ports_in_use_ = open;
  next_row_ = 0;
  has_read_all_ = true;
}

void UdpFlows::read_row(const UdpRows& rows, uint32_t index, uint32_t now_s) {
  UdpRow& row = *rows.at(index);
  held_ways_.resize(rows.state->rows);
  for (uint32_t way = 0; way < UdpRow::ways; ++way) {
    const uint64_t flow = row.flows[way].get();
    const bool was_held = (held_ways_[index] >> way & 1) != 0;
    if (flow <= UdpRow::being_made && !was_held) continue;
    const UdpRecord& record = row.records[way];
    const bool lives = flow > UdpRow::being_made && !record.is_over(now_s);
    if (lives) ports_in_use_ |= uint64_t{1} << record.port.get() % UdpState::max_ports;
    if (!lives && flow > UdpRow::being_made) std::ignore = row.flows[way].replace(flow, 0);

    const auto place = static_cast<UdpPlace>(index * UdpRow::ways + way);
    const Held before = was_held ? held_.at(place) : Held{};
    const Held after = lives ? worth_holding(flow, record, before, now_s) : Held{};
    if (before.hashes != after.hashes || before.counts != after.counts) replace(index, way, before, after);
  }
}

void UdpFlows::replace(uint32_t index, uint32_t way, const Held& before, const Held& after) {
  const auto place = static_cast<UdpPlace>(index * UdpRow::ways + way);
  for (const uint64_t hash : after.hashes) {
    if (hash != 0 && std::ranges::count(before.hashes, hash) == 0) claims_.hold_key({hash});
  }
  for (const uint64_t hash : before.hashes) {
    if (hash != 0 && std::ranges::count(after.hashes, hash) == 0) claims_.release_key({hash});
  }
  connections_ += (after.counts ? 1 : 0) - (before.counts ? 1 : 0);
  const bool is_held = after.hashes[0] != 0;
  is_held ? void(held_[place] = after) : void(held_.erase(place));
  held_ways_[index] = (held_ways_[index] & ~(1U << way)) | (is_held ? 1U : 0U) << way;
}

UdpFlows::Held UdpFlows::worth_holding(uint64_t flow, const UdpRecord& record, const Held& held, uint32_t now_s) {
  const UdpRecord::Rank rank = record.rank.get();
  if (!record.is_quic() && rank != UdpRecord::Rank::proven && held.hashes[0] != flow) {
    if (!record.is_answered.get() || unproven_claims_ < 1) return {};
    --unproven_claims_;
  }
  const uint64_t latest = record.ids[0].get();
  const uint64_t former = record.ids[1].get();
  return {{flow, latest, former != latest ? former : 0}, rank != UdpRecord::Rank::spare && !record.is_idle(now_s)};
}

bool UdpFlows::has_handshakes() const {
  const auto has_any = [&](const UdpPort& port) { return is_marked(port, now_s()); };
  return udp_ != nullptr && !must_close_ && std::ranges::any_of(ports_of(*udp_->rows().state), has_any);
}

uint32_t UdpFlows::id_lengths() const {
  uint32_t lengths = 0;
  for (const UdpPort& port : udp_ != nullptr ? ports_of(*udp_->rows().state) : std::span<UdpPort>()) {
    if (port.number.get() != 0 && port.id_length.get() != 0) lengths |= 1U << port.id_length.get() % 32;
  }
  return lengths;
}

std::vector<Address> UdpFlows::addresses() const {
  std::vector<Address> addresses;
  for (const UdpPort& port : udp_ != nullptr ? ports_of(*udp_->rows().state) : std::span<UdpPort>()) {
    if (port.number.get() != 0) addresses.push_back(port.address);
  }
  return addresses;
}

}  // namespace hover
