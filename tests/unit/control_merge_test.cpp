// Requests, losses of the store, recoveries and restores in random order, against a model that knows the true time of
// every request. Whatever the store has been given, each backend and setting must be as it was last asked to be.
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "control/upgrade/batch.hpp"
#include "fleet/base/text.hpp"
#include "unit/known_issue.hpp"

namespace hover {
namespace {

using enum BackendState;

constexpr uint32_t backends = 6;
constexpr uint16_t ports = 4;  // Beside 443, which stays.
const ServiceSettings first_settings{.ipv4 = *parse_address("192.0.2.10"), .ports = {443, 1}};

// The last request for one subject. Zero means gone, or off. A backend that goes has no drain or weight to keep.
struct Asked {
  int time = 0;
  std::optional<uint64_t> value;
  bool drains = false;  // If the backend is leaving, this request asked for its drain.
};
using Model = std::map<Subject, Asked>;

// A backup, a disk or a balancer's set.
struct Copy {
  Record record;
  Model model;
};

std::optional<uint64_t> value_in(const BackendSet& set, Subject named) {
  const ServiceSettings settings = settings_in(set).value_or(ServiceSettings{});
  if (named == subject::stamps) return set.settings.stamps ? 1 : 0;
  if (named == subject::ipv4) return settings.ipv4.tail;
  if (named == subject::ipv6) return settings.ipv6.tail;
  if (named == subject::drain_deadline) return settings.drain_deadline_s;
  if (named == subject::mtu) return settings.mtu;
  if (!subject::is_backend(named))
    return std::ranges::count(settings.ports, static_cast<uint16_t>(named.address.value));
  const Backend* entry = set.find(named.address);
  const bool stays = entry != nullptr && entry->state <= draining;
  if (named.part == Part::place) return stays ? 1 : 0;
  if (!stays) return std::nullopt;
  return named.part == Part::weight ? entry->weight : entry->state == draining ? 1 : 0;
}

class World {
 public:
  explicit World(uint32_t seed) : random_(seed) { found(); }

  void step() {
    const uint32_t kind = draw(22);
    if (kind < 11) ask();
    if (kind >= 11 && kind < 14) back_up();
    if (kind >= 14 && kind < 17) restore();
    if (kind == 17 || kind == 18) lose_store();
    if (kind == 19) cut_power();
    if (kind >= 20) end_removal();
  }

  // The fleet is founded again, and knows nothing of its past.
  void found(bool blind = true) {
    ledger_ = {};
    model_ = {};
    ++foundings_;
    commit(nullptr, blind, [&](Batch& batch) {
      batch.found(request_id(), foundings_);
      batch.seed(first_settings);
    });
  }

  // Every disk and balancer is as old as one copy, so only backups have what came after it.
  void boot_from_old_disks() {
    if (copies_.empty()) return;
    const Copy& copy = copies_[draw(copies_.size())];
    ledger_ = {};
    ledger_.append(recovered(encode(copy.record), StoreLoss::possible));
    model_ = copy.model;
    ++foundings_;
    commit(nullptr, false, [](Batch& batch) { batch.end_doubt(); });
    story_ += fmt::format("old disks {}.{}\n", set().epoch, set().counter);
  }

  // The controllers reboot on their own disks, and a balancer stays silent.
  void reboot() { ledger_.append(recovered(encode(ledger_.whole()), StoreLoss::possible)); }
  // As if many requests, or a recovery from a balancer, had come before each backup.
  void forget_logs() {
    for (Copy& copy : copies_) copy.record.log.clear();
  }
  void restore_last_copy() { take(copies_.back(), false); }

  void repeat_requests(uint32_t seed) { random_.seed(seed); }
  void meet_last_copy() { take(copies_.back(), copies_.back().record.counter > set().counter); }

  void back_up() { copies_.push_back({ledger_.whole(), model_}); }

  void ask() {
    Change change = draw_change();
    change.request_id = request_id();
    change.force = change.op != Op::remove || draw(2) == 0;
    const BackendSet before = set();
    if (commit(nullptr, draw(2) == 0, [&](Batch& batch) { return batch.add(change); })) note(change, before);
    story_ += fmt::format("{} {} at {}\n", to_string(change.op),
                          change.targets.empty() ? 0 : change.targets[0].address.value, set().counter);
  }

  // From a backup, or from a balancer that returns.
  void restore() {
    if (copies_.empty()) return;
    const Copy& copy = copies_[draw(copies_.size())];
    const bool is_newer = std::pair(copy.record.epoch, copy.record.counter) > std::pair(set().epoch, set().counter);
    const bool may_return = foundings_ == 1 || ledger_.footing().blind_since != 0;  // Or all have been heard since.
    take(copy, is_newer && may_return && draw(2) == 0);
  }

  [[nodiscard]] testing::AssertionResult holds() const {
    for (const auto& [named, asked] : model_) {
      const std::optional<uint64_t> value = value_in(set(), named);
      if (!value || !asked.value || value == asked.value) continue;
      return testing::AssertionFailure() << to_string(named.address) << " part " << static_cast<int>(named.part)
                                         << " is " << *value << ", not " << *asked.value << ", after\n"
                                         << story_;
    }
    return testing::AssertionSuccess();
  }

 private:
  uint32_t draw(size_t choices) { return random_() % choices; }
  std::string request_id() { return std::to_string(++time_); }
  [[nodiscard]] const BackendSet& set() const { return ledger_.roster().set; }

  bool commit(const SharedSet& fleet, bool blind, const auto& fill) {
    Batch batch(ledger_, fleet, 0, blind);
    bool done = true;
    if constexpr (std::is_void_v<decltype(fill(batch))>) {
      fill(batch);
    } else {
      done = fill(batch).effect.ruling == Ruling::done;
    }
    const uint64_t epoch = set().epoch;
    if (const Bytes record = batch.call().record; !record.empty()) ledger_.append(record);
    if (set().epoch != epoch && ledger_.footing().loss == StoreLoss::none) this_epoch_ = copies_.size();
    return done;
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

  // It is no request, so the model does not hear of it.
  void end_removal() {
    const Backend* entry = set().find({1 + draw(backends)});
    if (entry == nullptr || entry->state != leaving) return;
    const Change change{
        .op = Op::finish, .targets = {{entry->address, {}, removed, entry->drain}}, .request_id = request_id()};
    commit(nullptr, false, [&](Batch& batch) { return batch.add(change); });
    story_ += fmt::format("finish {} at {}\n", change.targets[0].address.value, set().counter);
  }

  static std::set<Subject> parts_named(const Change& change, const BackendSet& before) {
    std::set<Subject> named;
    const auto name = [&](Ipv4 address, Part part, bool is_named) {
      if (is_named) named.insert({address, part});
    };
    for (uint32_t address = 1; change.op == Op::apply && address <= backends; ++address) {
      const auto target = std::ranges::find(change.targets, Ipv4{address}, &Target::address);
      const bool keeps_state = target != change.targets.end() && !target->state && value_in(before, {{address}}) == 1;
      for (const Part part : all_parts) name({address}, part, part != Part::drain || !keeps_state);
    }
    if (change.op == Op::apply) return named;
    for (const Target& target : change.targets) {
      const Backend* old = before.find(target.address);
      name(target.address, Part::place, change.op != Op::drain && change.op != Op::weight);
      name(target.address, Part::drain, change.op != Op::weight);
      name(target.address, Part::weight, target.weight || old == nullptr || !old->is_member());
    }
    return named;
  }

  void note(const Change& change, const BackendSet& before) {
    const SettingsEdit& edit = change.settings;
    std::set<Subject> named = parts_named(change, before);
    if (change.op == Op::stamps) named.insert(subject::stamps);
    if (edit.ipv4) named.insert(subject::ipv4);
    if (edit.ipv6) named.insert(subject::ipv6);
    if (edit.mtu) named.insert({subject::mtu, subject::port(edit.add_ports.at(0))});
    if (edit.drain_deadline_s) named.insert({subject::drain_deadline, subject::port(edit.remove_ports.at(0))});
    for (const Subject one : named) {
      Asked& asked = model_[one];
      const Backend* old = before.find(one.address);
      const bool is_drain = subject::is_backend(one) && one.part == Part::drain;
      const bool was_leaving = is_drain && old != nullptr && old->state == leaving;
      const auto target = std::ranges::find(change.targets, one.address, &Target::address);
      if (was_leaving && change.op == Op::apply && target != change.targets.end() && !target->state) {
        asked.value = asked.drains ? std::optional(1) : std::nullopt;  // It goes on with the drain that it had.
        continue;
      }
      const bool drains = is_drain && (change.op != Op::apply || !was_leaving);
      asked = {time_, is_drain && change.op == Op::drain ? 1 : value_in(set(), one), drains};
    }
  }

  void expect_same_ids(const BackendSet& before) const {
    for (const Backend& old : before.backends) {
      const Backend* entry = old.is_member() ? set().find(old.address) : nullptr;
      EXPECT_TRUE(entry == nullptr || entry->id == old.id) << story_;
    }
  }

  void take(const Copy& copy, bool from_balancer) {
    Roster roster;
    replay(copy.record, roster);
    const SharedSet fleet = from_balancer ? sign_set(roster.set, SigningKey{{7}}) : nullptr;
    const Change change{.op = Op::restore,
                        .backup = from_balancer ? Bytes{} : encode(copy.record),
                        .backup_is_ours = true,
                        .request_id = request_id()};
    const BackendSet before = set();
    const bool blind = draw(2) == 0;
    EXPECT_TRUE(commit(fleet, blind, [&](Batch& batch) { return batch.add(change); }));
    if (!from_balancer && !blind) expect_same_ids(before);
    for (const auto& [named, asked] : copy.model) {
      if (asked.time > model_[named].time) model_[named] = asked;
    }
    story_ += fmt::format("{} {}.{} gives {}.{}\n", from_balancer ? "balancer" : "backup", copy.record.epoch,
                          copy.record.counter, set().epoch, set().counter);
  }

  // Whatever it comes back from may lag, but has seen the present epoch begin. Nothing else orders two epochs.
  void lose_store() {
    if (this_epoch_ >= copies_.size() || foundings_ > 1) return;
    const Copy copy = copies_[this_epoch_ + draw(copies_.size() - this_epoch_)];
    ledger_ = {};
    model_ = {};
    story_ += "lost\n";
    if (draw(3) > 0) return take(copy, draw(2) == 0);
    ledger_.append(recovered(encode(copy.record), StoreLoss::likely));
    model_ = copy.model;
    story_ += fmt::format("disk {}.{}\n", set().epoch, set().counter);
  }

  void cut_power() {
    if (foundings_ > 1) return;
    reboot();
    story_ += "power cut\n";
    if (ledger_.footing().loss == StoreLoss::likely || draw(2) == 0) return;
    commit(nullptr, false, [](Batch& batch) { batch.end_doubt(); });
    story_ += "all heard\n";
  }

  std::mt19937 random_;
  Ledger ledger_;
  Model model_;
  std::vector<Copy> copies_;
  size_t this_epoch_ = 0;  // The first of the copies that were made in it.
  int foundings_ = 0;
  int time_ = 0;
  std::string story_;
};

TEST(Merge, LastRequestWinsThroughAnyLossesAndRestores) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    World world(seed);
    for (int step = 0; step < 80; ++step) {
      world.step();
      ASSERT_TRUE(world.holds()) << "seed " << seed;
    }
  }
}

TEST(Merge, LastRequestWinsAfterAFoundingThatKnewNothing) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    World world(seed);
    for (uint32_t step = 0; step < 80; ++step) {
      if (step == 10 + seed % 50) world.found();
      world.step();
      ASSERT_TRUE(world.holds()) << "seed " << seed;
    }
  }
}

TEST(Merge, LastRequestWinsAfterAFoundingThatRepeatsTheFirst) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    World world(seed);
    for (int step = 0; step < 30; ++step) world.ask();
    world.back_up();
    world.found(seed % 2 == 0);
    world.repeat_requests(seed);
    for (uint32_t step = 0; step < seed % 29; ++step) world.ask();
    world.meet_last_copy();
    ASSERT_TRUE(world.holds()) << "seed " << seed;
  }
}

TEST(Merge, LastRequestWinsAfterAFoundingAndAPowerCut) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    World world(seed);
    for (int step = 0; step < 30; ++step) {
      world.ask();
      if (step % 4 == 1) world.back_up();
    }
    world.found(seed % 2 == 0);
    for (uint32_t step = 0; step < seed % 29; ++step) world.ask();
    world.reboot();
    for (uint32_t step = 0; step < seed % 3; ++step) world.ask();
    world.restore_last_copy();
    for (int step = 0; step < 20; ++step) {
      ASSERT_TRUE(world.holds()) << "seed " << seed;
      world.step();
    }
  }
}

TEST(Merge, LastRequestWinsBetweenTwoLostHistories) {
  size_t undone = 0;
  for (uint32_t seed = 0; seed < 20; ++seed) {
    World world(seed);
    for (const int requests : {30, 5}) {
      for (int step = 0; step < requests; ++step) world.ask();
      world.back_up();
      world.found();
    }
    for (int step = 0; step < 6; ++step) world.restore();
    undone += world.holds() ? 0 : 1;
  }
  KNOWN_ISSUE("Lost stores", EXPECT_EQ(undone, 0));
}

TEST(Merge, LastRequestWinsAfterALossThatNothingShows) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    World world(seed);
    for (int step = 0; step < 30; ++step) {
      world.ask();
      if (step % 4 == 1) world.back_up();
    }
    world.boot_from_old_disks();
    for (int step = 0; step < 30; ++step) {
      world.step();
      ASSERT_TRUE(world.holds()) << "seed " << seed;
    }
  }
}

TEST(Merge, LastRequestWinsWhenOldDisksMeetABackupWithNoLogInCommon) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    World world(seed);
    for (int step = 0; step < 30; ++step) {
      world.ask();
      if (step % 4 == 1) world.back_up();
    }
    world.boot_from_old_disks();
    world.forget_logs();
    for (uint32_t step = 0; step < seed % 5; ++step) world.ask();
    world.restore_last_copy();
    ASSERT_TRUE(world.holds()) << "seed " << seed;
  }
}

TEST(Merge, BackendThatComesBackKeepsItsIdUnlessAnotherHasIt) {
  const auto history = [](std::initializer_list<uint32_t> addresses) {
    Roster roster;
    uint64_t counter = 0;
    for (const uint32_t address : addresses) apply_change(roster, {.op = Op::add, .targets = {{{address}}}}, ++counter);
    EXPECT_TRUE(put_settings(roster, first_settings));
    return History{roster, dates_in(roster.set)};
  };
  History other = history({1, 3, 4});
  apply_change(other.roster, {.op = Op::add, .targets = {{{5}}}}, 9);
  other.dates = dates_in(other.roster.set);
  const BackendSet merged = merge(history({1, 2}), other, false, 10).history.roster.set;
  for (const uint32_t address : {1, 4, 5}) EXPECT_EQ(merged.find({address})->id, other.roster.set.find({address})->id);
  EXPECT_EQ(index_of(merged.find({2})->id), 1);
  EXPECT_TRUE(merged.find({3})->is_member());
  EXPECT_EQ(settings_in(merged), first_settings);
}

TEST(Merge, DrainOf1800BackendsAfterALossOverrulesNoWeight) {
  Roster before;
  Change change;
  for (uint32_t address = 1; address <= 1800; ++address) change.targets.push_back({{address}});
  apply_change(before, change, 1);
  Roster ours = before;
  change.op = Op::drain;
  apply_change(ours, change, counters_missed);
  date_request(ours, before.set, change, counters_missed, counters_missed);
  Roster lost = before;
  change.op = Op::weight;
  for (Target& target : change.targets) target.weight = 2;
  apply_change(lost, change, 2);

  const Merged merged = merge({ours, dates_in(ours.set)}, {lost, dates_in(lost.set)}, false, counters_missed + 1);
  const auto has_both = [](const Backend& entry) { return entry.state == draining && entry.weight == 2; };
  EXPECT_EQ(std::ranges::count_if(merged.history.roster.set.backends, has_both), 1800);
}

TEST(Merge, DatesOfPartsTakeFewIdsAndKeepNoBackendOut) {
  Roster roster;
  Change change;
  for (uint32_t address = 1; address <= PartNotes::most; ++address) change.targets.push_back({{address}});
  apply_change(roster, change, 1);
  change.op = Op::drain;
  const BackendSet before = roster.set;
  apply_change(roster, change, 3);
  date_request(roster, before, change, 2, 3);
  EXPECT_EQ(std::ranges::count_if(roster.set.backends, is_part_note), PartNotes::most);
  EXPECT_EQ(date_of(dates_in(roster.set), {{1}, Part::weight}), 1);
  EXPECT_EQ(free_ids(roster.set, max_backends).size(), max_backends - PartNotes::most);
}

}  // namespace
}  // namespace hover
