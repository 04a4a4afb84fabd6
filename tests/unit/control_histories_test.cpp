// Requests, losses of the store, new foundings, late copies and restores in any order, against a model that knows the
// true time of every request and what its store had heard of by then.
#include <gmock/gmock.h>

#include <bitset>
#include <random>

#include "control/changes/draft.hpp"
#include "fleet/base/text.hpp"

namespace hover {
namespace {

using enum BackendState;

constexpr uint32_t backends = 6;
constexpr uint16_t ports = 4;  // Beside 443, which stays.
constexpr size_t steps = 80;
constexpr int64_t step_ms = 60'000;
constexpr int64_t year_ms = int64_t{365} * 24 * 3600 * 1000;
const ServiceSettings first_settings{.ipv4 = *parse_address("192.0.2.10"), .ports = {443, 1}};

enum class Field : uint8_t { place, drain, weight, stamps, ipv4, ipv6, deadline, mtu, port };
using Topic = std::pair<Field, uint32_t>;  // With the backend's address, or the port.
using Known = std::bitset<steps + 1>;      // Requests, by the step in which each was made.

struct Asked {
  size_t step = 0;
  Known knew;
  std::optional<uint64_t> value;  // None if the request leaves it open.
};

// A backup, a disk or a node's copy.
struct Saved {
  Archive archive;
  Known known;
};

Membership member_of(const Records& records, uint32_t address) {
  return membership_of(records, default_name, {address}).value_or(Membership{});
}

// A backend that goes has no drain or weight to keep.
std::optional<uint64_t> value_in(const Records& records, Topic topic) {
  const auto [field, number] = topic;
  const Backend backend = member_of(records, number).backend;
  const bool stays = backend.state <= draining;
  if (field == Field::place) return stays;
  if (field == Field::drain) return stays ? std::optional<uint64_t>(backend.state == draining) : std::nullopt;
  if (field == Field::weight) return stays ? std::optional<uint64_t>(backend.weight) : std::nullopt;
  if (field == Field::stamps) return service_key(default_name).in(records).stamps.value_or(true);
  const ServiceSettings settings = settings_of(records, default_name).value_or(ServiceSettings{});
  if (field == Field::ipv4) return settings.ipv4.tail;
  if (field == Field::ipv6) return settings.ipv6.tail;
  if (field == Field::deadline) return settings.drain_deadline_s;
  return field == Field::mtu ? settings.mtu : std::ranges::count(settings.ports, number);
}

class Histories {
 public:
  // Each store's clock is wrong by up to `skew_ms` either way, and sometimes jumps.
  Histories(uint32_t seed, int64_t skew_ms) : random_(seed), skew_ms_(skew_ms) { found(); }

  void step() {
    ++step_;
    const uint32_t kind = draw(24);
    if (kind < 11) ask();
    if (kind >= 11 && kind < 14) saved_.push_back(store_);
    if (kind >= 14 && kind < 18 && !saved_.empty()) take(saved_[draw(saved_.size())]);
    if (kind == 18 || kind == 19) lose_store();
    if (kind == 20) found();
    if (kind == 21) set_clock();
    if (kind >= 22) end_removal();
  }

  void take_all_copies(uint32_t seed) {
    std::ranges::shuffle(saved_, std::mt19937(seed));
    for (const Saved& copy : saved_) take(copy);
  }

  [[nodiscard]] testing::AssertionResult holds() const {
    for (const auto& [topic, requests] : asked_) {
      const std::optional<uint64_t> value = value_in(store_.archive.records, topic);
      const std::vector<Asked> last = last_of(requests);
      if (!value || last.empty()) continue;
      if (std::ranges::any_of(last, [&](const Asked& one) { return !one.value || one.value == value; })) continue;
      return testing::AssertionFailure() << "field " << static_cast<int>(topic.first) << " of " << topic.second
                                         << " is " << *value << ", not as step " << last.back().step
                                         << " asked, after\n"
                                         << story_;
    }
    return testing::AssertionSuccess();
  }

  [[nodiscard]] std::map<Topic, std::optional<uint64_t>> values() const {
    std::map<Topic, std::optional<uint64_t>> all;
    for (const auto& [topic, requests] : asked_) all[topic] = value_in(store_.archive.records, topic);
    return all;
  }

 private:
  uint32_t draw(size_t choices) { return random_() % choices; }
  void tell(const std::string& line) { story_ += fmt::format("{}: {}\n", step_, line); }
  void set_clock() { error_ms_ = std::uniform_int_distribution(-skew_ms_, skew_ms_)(random_); }

  // The requests that may hold. With good clocks that is the last. With bad ones it is any that no other one knew of.
  [[nodiscard]] std::vector<Asked> last_of(const std::vector<Asked>& requests) const {
    std::vector<Asked> last;
    for (const Asked& request : requests) {
      if (!store_.known[request.step]) continue;
      std::erase_if(last, [&](const Asked& earlier) { return 2 * skew_ms_ < step_ms || request.knew[earlier.step]; });
      last.push_back(request);
    }
    return last;
  }

  void commit(const std::function<void(Draft&)>& fill) {
    Draft draft(store_.archive, viewer_, 1'800'000'000'000 + step_ * step_ms + error_ms_, token_);
    fill(draft);
    draft.seed(first_settings);
    if (const std::optional<Commit> made = draft.commit()) store_.archive.apply(read_commit(write_commit(*made)));
  }

  bool request(Change change) {
    change.request_id = std::to_string(++requests_);
    Ruling ruling = Ruling::unavailable;
    commit([&](Draft& draft) { ruling = draft.add(change).effect.ruling; });
    return ruling == Ruling::done;
  }

  void empty_the_store() {
    store_ = {};
    token_ = random_();
    set_clock();
  }

  void found() {
    tell("founded");
    empty_the_store();
    commit([](Draft& draft) { draft.open_epoch(); });
  }

  // It comes back from any copy of any earlier history, however old, and perhaps without noticing the loss.
  void lose_store() {
    if (saved_.empty()) return;
    const Saved& copy = saved_[draw(saved_.size())];
    tell(fmt::format("lost, and back at {}.{}", copy.archive.epoch, copy.archive.counter));
    empty_the_store();
    const uint32_t way = draw(3);
    if (way == 0) take(copy);
    if (way == 1) store_ = copy;
    if (way == 2) commit([&](Draft& draft) { draft.resume_from(without_log(copy.archive)); });
    store_.known = copy.known;
  }

  static Archive without_log(const Archive& archive) { return {archive.epoch, archive.counter, archive.records}; }

  void take(const Saved& copy) {
    tell(fmt::format("took {}.{}", copy.archive.epoch, copy.archive.counter));
    const Archive before = without_log(store_.archive);
    if (draw(2) == 0) {
      commit([&](Draft& draft) { draft.take_late(without_log(copy.archive), Source::fleet); });
    } else {
      EXPECT_TRUE(request({.op = Op::restore, .backup = copy.archive.whole(), .backup_is_ours = true}));
    }
    store_.known |= copy.known;
    EXPECT_GT(store_.archive.version(), std::max(before.version(), copy.archive.version())) << story_;
    EXPECT_GT(store_.archive.counter, std::max(before.counter, copy.archive.counter)) << story_;
    expect_no_connection_ends(before.records);
  }

  void expect_no_connection_ends(const Records& before) const {
    std::set<BackendId> ids;
    for (uint32_t address = 1; address <= backends; ++address) {
      const Membership old = member_of(before, address);
      const Membership now = member_of(store_.archive.records, address);
      EXPECT_TRUE(now.backend.is_member() || old.backend.state >= leaving) << address << " is dropped\n" << story_;
      const bool may_reset = now.backend.drain != 0 && !now.is_held;
      EXPECT_TRUE(!may_reset || now.backend.drain == old.backend.drain) << address << " is not held\n" << story_;
      EXPECT_TRUE(!now.backend.is_member() || ids.insert(now.backend.id).second) << "one id twice\n" << story_;
    }
  }

  // It is no request, so the model does not hear of it.
  void end_removal() {
    const Backend backend = member_of(store_.archive.records, 1 + draw(backends)).backend;
    if (backend.state != leaving) return;
    tell(fmt::format("finish {}", backend.address.value));
    request({.op = Op::finish, .targets = {{backend.address, {}, removed, backend.drain}}});
    EXPECT_FALSE(member_of(store_.archive.records, backend.address.value).backend.is_member()) << story_;
  }

  void ask() {
    Change change = draw_change();
    change.force = change.op != Op::remove || draw(2) == 0;
    const Records before = store_.archive.records;
    if (!request(change)) return;
    tell(fmt::format("{} {}", to_string(change.op), change.targets.empty() ? 0 : change.targets[0].address.value));
    note_settings(change);
    for (uint32_t address = 1; address <= backends; ++address) note_backend(change, address, before);
    store_.known.set(step_);
  }

  void note(Field field, uint32_t number, std::optional<uint64_t> value) {
    asked_[{field, number}].push_back({step_, store_.known, value});
  }

  void note_settings(const Change& change) {
    const SettingsEdit& edit = change.settings;
    if (change.op == Op::stamps) note(Field::stamps, 0, change.stamps);
    if (edit.ipv4) note(Field::ipv4, 0, edit.ipv4->tail);
    if (edit.ipv6) note(Field::ipv6, 0, edit.ipv6->tail);
    if (edit.mtu) note(Field::mtu, 0, edit.mtu);
    if (edit.drain_deadline_s) note(Field::deadline, 0, edit.drain_deadline_s);
    for (const ServicePort port : edit.add_ports) note(Field::port, port.number, 1);
    for (const ServicePort port : edit.remove_ports) note(Field::port, port.number, 0);
  }

  // What docs/api.md says that each request counts for.
  void note_backend(const Change& change, uint32_t address, const Records& before) {
    const auto target = std::ranges::find(change.targets, Ipv4{address}, &Target::address);
    const bool is_named = target != change.targets.end();
    const bool was_member = member_of(before, address).backend.is_member();
    if (is_named ? change.op == Op::remove : change.op == Op::apply) {
      note(Field::place, address, 0);
      if (was_member && (change.op == Op::apply || !change.force)) note(Field::drain, address, 1);
      return;
    }
    if (!is_named) return;
    if (change.op == Op::drain) return note(Field::drain, address, 1);
    if (target->weight || !was_member) note(Field::weight, address, target->weight.value_or(1));
    if (change.op == Op::weight) return;
    note(Field::place, address, 1);
    if (change.op != Op::apply || target->state || !was_member) note(Field::drain, address, target->state == draining);
  }

  Change draw_change() {
    Target target{{1 + draw(backends)}, 1 + draw(3)};
    const auto port = static_cast<uint16_t>(1 + draw(ports));
    const std::array<Address, 2> ipv4 = {first_settings.ipv4, *parse_address("192.0.2.11")};
    const std::array<Address, 2> ipv6 = {Address{}, *parse_address("2001:db8::1")};
    switch (draw(14)) {
      case 0:
        return {.op = Op::drain, .targets = {{target.address}}};
      case 1:
        return {.op = Op::undrain, .targets = {{target.address}}};
      case 2:
        return {.op = Op::remove, .targets = {{target.address}}};
      case 3:
        return {.op = Op::stamps, .stamps = draw(2) == 0};
      case 4:
        return {.op = Op::settings, .settings = {.mtu = 1500 + draw(2), .add_ports = {port}}};
      case 5:
        return {.op = Op::settings, .settings = {.drain_deadline_s = 300 + draw(2), .remove_ports = {port}}};
      case 6:
        return {.op = Op::settings, .settings = {.ipv4 = ipv4.at(draw(2))}};
      case 7:
        return {.op = Op::settings, .settings = {.ipv6 = ipv6.at(draw(2))}};
      case 8:
        return {.op = Op::weight, .targets = {target}};
      case 9:
        return {.op = Op::apply, .targets = draw_list()};
      default:
        if (draw(3) == 0) target.weight.reset();
        return {.op = Op::add, .targets = {target}};
    }
  }

  std::vector<Target> draw_list() {
    std::vector<Target> list;
    for (uint32_t address = 1; address <= backends; ++address) {
      if (draw(4) == 0) continue;
      list.push_back({{address}, 1 + draw(2)});
      if (draw(4) == 0) list.back().state = draw(2) == 0 ? active : draining;
    }
    return list;
  }

  std::mt19937 random_;
  int64_t skew_ms_;
  int64_t error_ms_ = 0;
  uint64_t token_ = 0;
  size_t step_ = 0;
  size_t requests_ = 0;
  Viewer viewer_;
  Saved store_;
  std::vector<Saved> saved_;
  std::map<Topic, std::vector<Asked>> asked_;
  std::string story_;
};

void play(int64_t skew_ms) {
  for (uint32_t seed = 0; seed < 500 && !testing::Test::HasFailure(); ++seed) {
    Histories world(seed, skew_ms);
    for (size_t step = 0; step < steps; ++step) {
      world.step();
      ASSERT_TRUE(world.holds()) << "seed " << seed;
    }
    Histories twin = world;
    world.take_all_copies(1);
    twin.take_all_copies(2);
    ASSERT_TRUE(world.holds()) << "seed " << seed;
    ASSERT_EQ(world.values(), twin.values()) << "the order of restores matters, with seed " << seed;
  }
}

TEST(JoinedHistories, LastRequestWinsThroughAnyLossesFoundingsAndRestores) { play(0); }

TEST(JoinedHistories, LastRequestWinsIfClocksErrByLessThanTheTimeBetweenRequests) { play(step_ms / 2 - 1); }

TEST(JoinedHistories, ClocksThatAreWrongByYearsReorderNoRequestsThatKnewOfEachOther) { play(20 * year_ms); }

}  // namespace
}  // namespace hover
