#include <random>

#include "cli/backend_list.hpp"
#include "control/changes/last_server.hpp"
#include "control/drain/service_removals.hpp"
#include "daemon/controller/api/api_requests.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/tombstones.hpp"
#include "fleet/set/pool_doors.hpp"
#include "fleet/set/service_text.hpp"
#include "unit/edits.hpp"

namespace hover {
namespace {

using testing::HasSubstr;

class ServiceEdits : public Edits {
 protected:
  ServiceEdits() {
    must(R"("op":"settings", "ipv4":"192.0.2.1", "add_ports":[443])");
    must(R"("op":"add", "backends":["10.0.0.1", "10.0.0.2"])");
    must(R"("op":"add", "backends":["10.0.1.1"], "pool":"stable")");
    must(R"("op":"add", "backends":["10.0.2.1"], "pool":"canary")");
    must(R"("op":"add_service", "service":"media", "ipv4":"192.0.2.2", "ports":[443, 80], "pool":"stable")");
  }

  Effect post(const std::string& fields, const std::string& only_service = "") {
    Change change = parse_change("{" + fields + "}", {});
    change.only_service = only_service;
    return ask(change);
  }
  std::string must(const std::string& fields) {
    const Effect effect = post(fields);
    EXPECT_EQ(effect.ruling, Ruling::done) << fields << ": " << effect.reason;
    return effect.reason;
  }
  std::string refusal(const std::string& fields, const std::string& only_service = "") {
    const Records before = archive.records;
    try {
      const Effect effect = post(fields, only_service);
      EXPECT_TRUE(archive.records == before) << fields;
      return effect.ruling == Ruling::done ? "" : effect.reason;
    } catch (const Error& error) {
      return error.what();
    }
  }

  // The view that is kept up to date must match one that is read afresh.
  SharedSet set() {
    SharedSet kept = viewer.view(archive.records, "default");
    EXPECT_TRUE(*kept->services == *Viewer().view(archive.records, "default")->services);
    return kept;
  }
  ServiceEntry media() {
    return entry_of(archive.records, "media").value_or(ServiceEntry{.stage = ServiceStage::gone});
  }

  void wait(Duration time) {
    for (const Instant end = now + time; now < end; now += 1s) {
      if (std::optional<Change> step = removals.tick(*set(), now)) ask(*step);
    }
  }

  ServiceRemovals removals;
  Instant now;
};

TEST_F(ServiceEdits, EachChangeIsDescribedAndConcernsEveryGate) {
  EXPECT_EQ(must(R"("op":"split", "service":"media", "split":{"stable":95, "canary":5})"),
            "service media: pools stable -> canary=5 stable=95");
  EXPECT_EQ(set()->set.settings.changed_at, archive.counter);
  EXPECT_EQ(must(R"("op":"add_service", "service":"media", "ports":[443, 8443])"),
            "service media: ports 443 80 -> 443 8443");
  EXPECT_EQ(media().listeners.size(), 3) << "the removed port's connections are still carried";
  EXPECT_EQ(must(R"("op":"split", "service":"media", "ports":[443], "split":{"canary":100})"),
            "service media: pools canary=5 stable=95 -> 443: canary / 8443: canary=5 stable=95");
  EXPECT_EQ(must(R"("op":"add", "backends":["10.0.0.2"], "pool":"canary")"), "10.0.0.2 pool default -> canary");
  EXPECT_EQ(must(R"("op":"add", "backends":["10.0.0.2"])"), "") << "a member keeps its pool";
}

TEST_F(ServiceEdits, MistakesAreRefusedAndChangeNothing) {
  const std::string add = R"("op":"add_service", "service":"new", )";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {add + R"("ipv4":"192.0.2.2", "ports":[80])", "80 of 192.0.2.2 belongs to the service media"},
      {R"("op":"add_service", "service":"a", "ipv4":"192.0.2.2", "ports":[80])", "belongs to the service media"},
      {add + R"("ipv4":"192.0.2.1", "ports":[443])", "belongs to the service default"},
      {add + R"("ipv4":"10.0.1.1", "ports":[80])", "both a backend's address"},
      {add + R"("ports":[80])", "needs an address"},
      {add + R"("ipv4":"192.0.2.3")", "needs at least one"},
      {add + R"("ipv4":"192.0.2.3", "pool":"stable", "ports":[1,2,3,4,5,6,7,8,9,10,11,12,13,14,15])", "17 ports"},
      {R"("op":"add_service", "service":"<b>")", "service: must be 1 to 63"},
      {R"("op":"add", "backends":["192.0.2.2"])", "that of the service media"},
      {R"("op":"add", "backends":["10.0.1.1"], "pool":"canary")", "no backend that serves IPv4 port"},
      {R"("op":"split", "service":"medai", "split":{"stable":100})", "none named medai"},
      {R"("op":"split", "service":"media", "split":{"stable":95, "canray":5})", "canray has no active backend"},
      {R"("op":"split", "service":"media", "split":{"stable":95})", "add up to 95"},
      {R"("op":"remove_service", "service":"default")", "cannot be removed"},
      {R"("op":"remove_service", "service":"medai")", "none named medai"}};
  for (const auto& [fields, reason] : cases) EXPECT_THAT(refusal(fields), HasSubstr(reason)) << fields;
  must(add + R"("ipv4":"192.0.2.2", "ipv6":"2001:db8::2", "ports":[8883])");
  EXPECT_THAT(refusal(R"("op":"settings", "ipv6":"2001:db8::2")"), HasSubstr("breaks the connections of new"));
}

TEST_F(ServiceEdits, RemovalDrainsThenClosesThenFreesTheAddress) {
  const std::string next = R"("op":"add_service", "service":"next", "ipv4":"192.0.2.2", "ports":[443])";
  must(R"("op":"remove_service", "service":"media", "deadline_s":100)");
  wait(99s);
  must(R"("op":"remove_service", "service":"media")");
  EXPECT_EQ(media().stage, ServiceStage::draining);
  EXPECT_EQ(ports_text(media()), "");
  wait(2s);
  EXPECT_EQ(media().stage, ServiceStage::closing);
  EXPECT_THAT(refusal(next), HasSubstr("until its removal is over"));
  wait(ServiceRemovals::closing_time + 1s);
  EXPECT_EQ(set()->services->size(), 1);
  must(next);

  must(R"("op":"add_service", "service":"media", "ipv6":"2001:db8::2", "ports":[443])");
  EXPECT_EQ(media(), (ServiceEntry{"media", {}, *parse_address("2001:db8::2"), {{443}}}));
}

TEST_F(ServiceEdits, ANewDeadlineStopsAClosingUntilItHasPassed) {
  must(R"("op":"remove_service", "service":"media", "deadline_s":10)");
  wait(12s);
  must(R"("op":"remove_service", "service":"media", "deadline_s":10)");
  EXPECT_EQ(media().stage, ServiceStage::closing);
  must(R"("op":"remove_service", "service":"media", "deadline_s":600)");
  wait(599s);
  EXPECT_EQ(media().stage, ServiceStage::draining);
  wait(2s);
  EXPECT_EQ(media().stage, ServiceStage::closing);
}

TEST_F(ServiceEdits, AServiceThatHasNoBackendsYetMayBeSplitBetweenItsPools) {
  must(R"("op":"add_service", "service":"new", "ipv4":"192.0.2.3", "ports":[443], "split":{"a":90, "b":10})");
  must(R"("op":"split", "service":"new", "split":{"a":10, "b":90})");
  EXPECT_THAT(refusal(R"("op":"split", "service":"new", "split":{"c":100})"), HasSubstr("c has no active backend"));
}

TEST_F(ServiceEdits, ARemovedPortLendsItsEmptyPoolToNoOther) {
  must(R"("op":"split", "service":"media", "ports":[80], "split":{"empty":100}, "force":true)");
  must(R"("op":"add_service", "service":"media", "ports":[443])");
  EXPECT_THAT(refusal(R"("op":"split", "service":"media", "split":{"stable":50, "empty":50})"),
              HasSubstr("empty has no active backend"));
}

TEST_F(ServiceEdits, RemovalThatIsCalledOffClosesNothing) {
  must(R"("op":"remove_service", "service":"media", "deadline_s":1)");
  wait(1s);
  const std::optional<Change> late = removals.tick(*set(), now);
  ASSERT_TRUE(late);
  must(R"("op":"add_service", "service":"media")");
  ask(late.value_or(Change{}));
  EXPECT_EQ(ports_text(media()), "443 80");
  must(R"("op":"remove_service", "service":"media")");
  ask(late.value_or(Change{}));
  EXPECT_EQ(media().stage, ServiceStage::draining);
}

TEST_F(ServiceEdits, RemovalThatTurnsUpLateIsHeldUntilItIsAskedForAgain) {
  const Archive earlier = archive;
  must(R"("op":"remove_service", "service":"media", "force":true)");
  const Bytes lost = std::exchange(archive, earlier).whole();
  restore(lost);
  wait(20min);
  EXPECT_EQ(media().stage, ServiceStage::draining);
  must(R"("op":"remove_service", "service":"media")");
  wait(599s);
  EXPECT_EQ(media().stage, ServiceStage::draining);
  wait(2min);
  EXPECT_EQ(media().stage, ServiceStage::gone);
  restore(earlier.whole());
  restore(lost);
  EXPECT_EQ(media().stage, ServiceStage::gone);
  const Date much_later{archive.records.latest().clock + 2 * tombstone_life_us};
  EXPECT_TRUE(without_old_tombstones(archive.records, much_later, 0).rows(service_document("media")).empty());
}

TEST_F(ServiceEdits, TwoHistoriesThatGaveOutOneAddressLeaveItWithOneService) {
  const Archive earlier = archive;
  must(R"("op":"add_service", "service":"a", "ipv4":"192.0.2.3", "ports":[443])");
  const Bytes lost = std::exchange(archive, earlier).whole();
  unix_ms += 1000;
  must(R"("op":"add_service", "service":"b", "ipv4":"192.0.2.3", "ports":[443])");
  restore(lost);
  EXPECT_TRUE(set()->has_clashing_services);
  EXPECT_EQ(ports_text(set()->services->at(1)), "");
  EXPECT_EQ(ports_text(set()->services->at(2)), "443") << "the later request stands";
  must(R"("op":"remove_service", "service":"a", "force":true)");
  wait(2min);
  EXPECT_FALSE(set()->has_clashing_services);
}

TEST_F(ServiceEdits, LimitedTokenChangesOnlyItsOwnService) {
  for (const char* fields :
       {R"("op":"drain", "backends":["10.0.0.1"])", R"("op":"add", "backends":["10.0.0.9"])",
        R"("op":"add", "backends":["10.0.0.1"], "pool":"stable")", R"("op":"stamps", "enabled":false)",
        R"("op":"split", "service":"media", "split":{"canary":100})",
        R"("op":"split", "service":"default", "split":{"stable":100})",
        R"("op":"apply", "force":true, "backends":[{"address":"10.0.1.1", "pool":"stable"}])",
        R"("op":"add_service", "service":"media", "ports":[22])"}) {
    EXPECT_THAT(refusal(fields, "media"), HasSubstr("limited to the service media")) << fields;
  }
  EXPECT_EQ(post(R"("op":"add", "backends":["10.0.1.2"], "pool":"stable")", "media").count, 1);
  EXPECT_EQ(post(R"("op":"drain", "backends":["10.0.1.2"])", "media").count, 1);
  must(R"("op":"split", "service":"default", "split":{"default":50, "stable":50})");
  EXPECT_THAT(refusal(R"("op":"undrain", "backends":["10.0.1.2"])", "media"), HasSubstr("the pool stable"));
}

TEST_F(ServiceEdits, ListOfAThousandServicesIsOneChangeAndDrainsThoseLeftOut) {
  std::string file;
  for (int i = 0; i < 1000; ++i) {
    file += fmt::format(
        "[[backend]]\naddress = '10.1.{0}.{1}'\npool = 'p{2}'\n"
        "[[service]]\nname = 's{2}'\nipv4 = '198.18.{0}.{1}'\nports = [443]\npool = 'p{2}'\n",
        i / 250, i % 250 + 1, i);
  }
  const TomlValue document = parse_toml(file, "fleet-list.toml");
  const std::string backends =
      R"("op":"apply", "force":true, "backends":)" + boost::json::serialize(parse_backend_list(document));
  const std::string whole = backends + R"(, "services":)" +
                            boost::json::serialize(parse_service_list(document).value_or(boost::json::array()));
  EXPECT_THAT(must(whole), HasSubstr("service media: state open -> draining; service s0: state none -> open"));
  EXPECT_EQ(set()->services->size(), 1002);
  EXPECT_EQ(must(whole), "");
  EXPECT_EQ(must(backends), "") << "a list without services leaves them alone";
  must(R"("op":"split", "service":"s7", "split":{"p7":95, "p8":5})");
  EXPECT_LT(written, 500);
}

TEST_F(ServiceEdits, CarelessListCostsNoServiceItsClients) {
  must(R"("op":"add_service", "service":"push", "ipv4":"192.0.2.3", "ports":[443])");
  const std::string others = R"("op":"apply", "backends":[{"address":"10.0.0.1"}, {"address":"10.0.0.2"},
      {"address":"10.0.2.1", "pool":"canary"}, )";
  const std::string only_media = R"("services":[{"name":"media", "ipv4":"192.0.2.2", "ports":[443, 80]}])";
  EXPECT_THAT(refusal(others + R"({"address":"10.0.1.1", "pool":"stable"}], )" + only_media),
              HasSubstr("leaves out push"));
  EXPECT_THAT(refusal(others + R"({"address":"10.9.9.9", "pool":"stable"}])"), HasSubstr("for media, this takes 1"));
  EXPECT_EQ(must(R"("op":"apply", "pool":"stable", "backends":[{"address":"10.0.1.1"}], )" + only_media), "")
      << "one pool's list removes no service, and media keeps its pool";
}

TEST_F(ServiceEdits, AnEvictionYieldsToALaterSetting) {
  must(R"("op":"settings", "evict_silent_after_s":5)");
  Change eviction{.op = Op::remove, .targets = {{*parse_ipv4("10.0.0.1")}}, .force = true, .is_eviction = true};
  eviction.as_of = archive.records.latest().clock;
  must(R"("op":"settings", "evict_silent_after_s":0)");
  EXPECT_EQ(ask(eviction).ruling, Ruling::overtaken);
}

std::string any_request(std::mt19937& random) {
  const auto one_of = [&](std::vector<std::string> choices) { return choices[random() % choices.size()]; };
  const auto pool = [&] { return one_of({"default", "stable", "canary", "empty"}); };
  const auto entry = [&](const std::string& address) {
    return fmt::format(R"({{"address":"{}", "pool":"{}", "max_connections":{}}})", address, pool(), random() % 2);
  };
  const std::string address = one_of({"10.0.0.1", "10.0.0.2", "10.0.1.1", "10.0.2.1", "10.0.3.1"});
  const std::string service = one_of({"default", "media"});
  return one_of(
      {fmt::format(R"("op":"{}", "backends":["{}"])", one_of({"add", "drain", "undrain", "remove"}), address),
       fmt::format(R"("op":"drain", "backends":["{}"], "spread_s":{})", address, random() % 2),
       fmt::format(R"("op":"weight", "backends":["{}"], "weight":{})", address, 1 + random() % 2),
       fmt::format(R"("op":"add", "backends":[{}])", entry(address)),
       fmt::format(R"("op":"apply", "backends":[{}, {}, {}])", entry("10.0.0.1"), entry("10.0.1.1"), entry("10.0.2.1")),
       fmt::format(R"("op":"split", "service":"{}", "split":{{"{}":100}})", service, pool()),
       fmt::format(R"("op":"split", "service":"{}", "split":{{"{}":95, "canary":5}})", service,
                   one_of({"default", "stable"})),
       fmt::format(R"("op":"add_service", "service":"media", "ports":[{}])", one_of({"80", "443", "80, 443"})),
       fmt::format(R"("op":"remove_service", "service":"media", "deadline_s":{})", 1 + random() % 2)});
}

// Whether each open port has an active backend.
std::map<std::pair<std::string, uint16_t>, bool> served_ports(const SignedSet& view) {
  std::map<std::pair<std::string, uint16_t>, bool> ports;
  for (const ServiceEntry& service : *view.services) {
    for (const ServiceListener& listener : service.listeners) {
      const auto serves = [&](const Backend& backend) {
        const auto share = std::ranges::find(listener.split, view.terms_of(backend.id).pool, &PoolShare::pool);
        return backend.state == BackendState::active && share != listener.split.end() && share->parts > 0;
      };
      if (listener.is_open) ports[{service.name, listener.port}] = std::ranges::any_of(view.set.backends, serves);
    }
  }
  return ports;
}

size_t backends_that_differ(const SignedSet& before, const SignedSet& after) {
  return std::ranges::count_if(after.set.backends, [&](const Backend& now) {
    const Backend* old = before.set.find(now.address);
    return old == nullptr ||
           std::tie(old->state, old->weight, old->drain) != std::tie(now.state, now.weight, now.drain) ||
           before.terms_of(old->id) != after.terms_of(now.id);
  });
}

TEST_F(ServiceEdits, NoUnforcedChangeLeavesAPortUnservedAndEachIsReportedAsItWas) {
  const Archive first = archive;
  const auto survey = std::make_shared<HealthSurvey>(HealthSurvey{.is_final = true});
  const auto removal = [](const SignedSet& view) { return service_key("media").in(view.copy->records).removal.value; };
  for (uint32_t seed = 0; seed < 20; ++seed) {
    archive = first;
    std::mt19937 random(seed);
    for (int step = 0; step < 100; ++step) {
      const std::string request = any_request(random);
      SCOPED_TRACE(fmt::format("seed {}, step {}: {}", seed, step, request));
      Change change = parse_change("{" + request + "}", {});
      if (needs_survey(change)) change.survey = survey;
      const SharedSet before = set();
      change.dry_run = true;
      const Effect rehearsed = ask(change);
      change.dry_run = false;
      const Effect effect = ask(change);
      const SharedSet after = set();
      ASSERT_EQ(encode(rehearsed), encode(effect));
      if (effect.ruling != Ruling::done) continue;

      auto had_server = served_ports(*before);
      for (const auto& [port, has_server] : served_ports(*after)) ASSERT_TRUE(has_server || !had_server[port]);
      ASSERT_EQ(effect.count, backends_that_differ(*before, *after));
      const bool service_differs =
          served_ports(*before).size() != served_ports(*after).size() || removal(*before) != removal(*after);
      if (service_differs) {
        ASSERT_THAT(effect.reason, HasSubstr("service media"));
      }
      if (effect.count > 0 || !effect.reason.empty()) {
        ASSERT_EQ(encode(archive.log.entries().back().effect), encode(effect));
      }
    }
  }
}

// Half of these are of the kinds that any_request() leaves out.
std::string any_wider_request(std::mt19937& random) {
  const auto one_of = [&](std::vector<std::string> choices) { return choices[random() % choices.size()]; };
  const std::string pool = one_of({"default", "stable", "canary"});
  const std::string request = one_of(
      {fmt::format(R"("op":"settings", "{}":[80])", one_of({"add_ports", "remove_ports"})),
       fmt::format(R"("op":"settings", "{}":{})", one_of({"slow_start_s", "drain_deadline_s"}), 10 + random() % 2),
       fmt::format(R"("op":"stamps", "enabled":{})", random() % 2 == 0),
       fmt::format(R"("op":"add", "backends":[{{"address":"10.0.0.2", "zone":"{}"}}])", one_of({"east", "west"})),
       fmt::format(R"("op":"{}", "backends":["10.0.0.1", "10.0.1.1"])", one_of({"add", "drain", "undrain", "remove"})),
       fmt::format(R"("op":"apply", "pool":"{}", "backends":["10.0.1.1", "10.0.3.1"])", pool),
       fmt::format(R"("op":"apply", "backends":["10.0.0.1", {{"address":"10.0.1.1", "pool":"{0}"}}], "services":[
                   {{"name":"media", "ipv4":"192.0.2.2", "ports":[443], "pool":"{0}"}}])",
                   pool),
       fmt::format(R"("op":"split", "service":"media", "ports":[443], "split":{{"{}":100, "empty":0}})", pool),
       fmt::format(R"("op":"add_service", "service":"media", "pool":"{}")", pool),
       fmt::format(R"("op":"{}", "prefixes":["198.51.100.0/24"])", one_of({"exempt", "unexempt", "unblock"}))});
  const std::string chosen = random() % 2 == 0 ? request : any_request(random);
  const bool may_force = chosen.find(R"("deadline_s")") == std::string::npos;
  return chosen + (may_force && random() % 10 == 0 ? R"(, "force":true)" : "");
}

// Which servers listen at which ports, and what a controller would have heard of that.
struct Servers {
  [[nodiscard]] bool listens(const Backend& backend, uint16_t port) const {
    return remix(luck ^ backend.address.value ^ uint64_t{port} << 32) % 4 != 0;
  }

  [[nodiscard]] HealthSurvey survey(const SignedSet& view) const {
    HealthSurvey survey{.is_final = true};
    for (const Backend& backend : view.set.backends) {
      HealthSurvey::Entry& entry = survey.backends[backend.address] = {GateHealth::up};
      std::vector<Door> tried;
      for (const DoorShare& part : door_shares_of(*view.services)) {
        const Door door = part.at.door;
        entry.sounded.push_back({{part.at.address, door.port}, listens(backend, door.port)});
        if (part.share->pool != view.terms_of(backend.id).pool) continue;
        tried.push_back(door);
        if (!listens(backend, door.port)) entry.ailments.push_back({door, Ill::no_listener});
      }
      entry.tried = std::make_shared<std::vector<Door>>(tried);
    }
    return survey;
  }

  // Whether each open port has a share for an active backend that listens there.
  [[nodiscard]] std::map<std::pair<std::string, uint16_t>, bool> served_ports(const SignedSet& view) const {
    std::map<std::pair<std::string, uint16_t>, bool> ports;
    for (const DoorShare& part : door_shares_of(*view.services)) {
      const auto serves = [&](const Backend& backend) {
        return backend.state == BackendState::active && view.terms_of(backend.id).pool == part.share->pool &&
               part.share->parts > 0 && listens(backend, part.at.door.port);
      };
      ports[{part.service->name, part.at.door.port}] |= std::ranges::any_of(view.set.backends, serves);
    }
    return ports;
  }

  uint64_t luck = 0;
};

TEST_F(ServiceEdits, TheSameHoldsForEveryKindOfChangeWhileServersComeAndGo) {
  const Archive first = archive;
  const auto rest_of = [](const SignedSet& view) {
    return std::tuple(*view.services, view.service, view.policy, view.set.settings.stamps,
                      service_key("media").in(view.copy->records).removal.value);
  };
  size_t made = 0;
  for (uint32_t step = 0; step < 5000; ++step) {
    if (step % 100 == 0) archive = first;
    std::mt19937 random(step);
    const std::string request = any_wider_request(random);
    SCOPED_TRACE(fmt::format("step {}: {}", step, request));
    const Servers servers{random()};
    const SharedSet before = set();
    Change change = parse_change("{" + request + "}", {});
    if (needs_survey(change)) change.survey = std::make_shared<HealthSurvey>(servers.survey(*before));
    change.dry_run = true;
    Effect rehearsed = ask(change);
    change.dry_run = false;
    const Effect effect = ask(change);
    const SharedSet after = set();
    if (!change.prefixes.empty()) rehearsed.count = 0;  // The API gives that as `added`.
    ASSERT_EQ(encode(rehearsed), encode(effect));
    if (effect.ruling != Ruling::done || !change.prefixes.empty()) continue;

    ++made;
    auto had_server = servers.served_ports(*before);
    for (const auto& [port, has_server] : servers.served_ports(*after))
      ASSERT_TRUE(has_server || !had_server[port] || change.force);
    ASSERT_EQ(effect.count, backends_that_differ(*before, *after));
    const bool is_news = effect.count > 0 || !effect.reason.empty() || effect.stamps_before != effect.stamps_after;
    ASSERT_EQ(is_news, effect.count > 0 || rest_of(*before) != rest_of(*after)) << effect.reason;
    ASSERT_TRUE(!is_news || encode(archive.log.entries().back().effect) == encode(effect));
  }
  EXPECT_GT(made, 2000);
}

TEST(ServiceList, NamesTheLineOfEachMistake) {
  const std::string first = "[[service]]\nname = 'a'\nipv4 = '192.0.2.1'\nports = [443]\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {first + "split = 'stable=90 canary=5'", "list.toml:5: "},
      {first + "split = 'stable=95.5 canary=4.5'", "whole percentages"},
      {first + "pool = 'a b'", "list.toml:5: "},
      {first + first, "list.toml:6: "},
      {first + "[[service]]\nname = 'b'\nipv4 = '192.0.2.1'\nports = [443]", "already listed for a"},
      {"[[service]]\nname = 'a'\nports = [443]", "needs an address"}};
  for (const auto& one : cases) {
    EXPECT_THAT([&] { return parse_service_list(parse_toml(one.first, "list.toml")); },
                testing::ThrowsMessage<Error>(HasSubstr(one.second)));
  }
  EXPECT_EQ(parse_split(" stable = 95%, canary=5 %"), parse_split("canary=5 stable=95"));
}

}  // namespace
}  // namespace hover
