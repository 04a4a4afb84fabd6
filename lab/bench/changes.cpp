#include "lab/bench/changes.hpp"

#include <atomic>
#include <boost/json.hpp>
#include <fstream>
#include <thread>

#include "fleet/maglev.hpp"
#include "fleet/records/commit.hpp"
#include "fleet/records/view.hpp"
#include "fleet/set_exchange.hpp"
#include "lab/bench/scale.hpp"
#include "lab/fleet/sandbox.hpp"
#include "os/files.hpp"
#include "os/udp.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

constexpr Duration tick_interval = 10ms;
constexpr Duration greeting_interval = 100ms;
constexpr Duration longest_wait = 60s;
constexpr uint64_t founding = 1;
constexpr SigningKey signing{{1}};

Ipv4 controller_address() { return ScaleFleet::address(Role::controller, 0); }

// One node's end of the exchange.
class Station {
 public:
  explicit Station(Ipv4 address) : channel(address, {ControlKey{}}, random_seed()), socket_(address, control_port) {}

  // Sends what is waiting, and then takes what comes within `timeout`.
  void turn(Duration timeout, const auto& hear_greeting) {
    out_.send(channel.take_outgoing());
    wait_readable({socket_.fd()}, timeout);
    while (const size_t count = in_.receive(socket_)) {
      for (size_t i = 0; i < count; ++i) {
        const auto received = channel.receive(in_.source(i), in_.bytes(i));
        if (!received) continue;
        if (std::holds_alternative<CopyPart>(received->message)) bytes_fetched += in_.bytes(i).size();
        if (const auto* greeting = part_of(received->message, &Status::greeting)) hear_greeting(*received, *greeting);
        exchange.handle(*received, now());
      }
    }
    exchange.tick(now());
  }

  void greet(Ipv4 to) { channel.send(to, Status{.greeting = Greeting{.version = exchange.version()}}); }

  Channel channel;
  SetExchange exchange{channel, {verifying_key(signing)}};
  std::atomic<size_t> bytes_fetched = 0;

 private:
  UdpSocket socket_;
  ReceiveBatch in_;
  SendBatch out_{socket_};
};

// A balancer's part: it follows the copies, keeps a table for every service, and stores what it holds.
class Follower {
 public:
  Follower(Ipv4 address, std::filesystem::path path)
      : station_(address), path_(std::move(path)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

  [[nodiscard]] uint64_t stored_counter() const { return stored_counter_; }
  [[nodiscard]] size_t bytes_fetched() const { return station_.bytes_fetched; }
  [[nodiscard]] size_t bytes_stored() const { return bytes_stored_; }
  void stop() { thread_ = {}; }

  // The rest are for after stop().
  [[nodiscard]] Instant had_tables_at(uint64_t counter) const { return built_at_.lower_bound(counter)->second; }
  [[nodiscard]] const std::vector<BackendId>& table(const std::string& service) const {
    return tables_.at(service).slots;
  }
  [[nodiscard]] Records on_disk() const {
    const Bytes bytes = read_file(path_, SIZE_MAX).value_or(Bytes());
    return load_holdings(bytes, station_.exchange.keys()).copies.at(0)->records;
  }

 private:
  struct Table {
    SharedSet view;
    std::vector<BackendId> slots;
  };

  void run(const std::stop_token& stop) try {
    for (Instant greet_at; !stop.stop_requested();) {
      station_.turn(tick_interval, [&](const Received& message, const Greeting& greeting) {
        station_.exchange.heard(message, greeting.version, now());
      });
      if (station_.exchange.version().counter != counter_) build_tables(station_.exchange.set()->copy);
      if (now() < greet_at) continue;
      greet_at = now() + greeting_interval;
      station_.greet(controller_address());
      store();
    }
  } catch (const std::exception& error) {
    Sandbox::fail(error);
  }

  void build_tables(const SharedCopy& copy) {
    for (const std::string& service : changed_services(built_from_, copy->records)) {
      Table& table = tables_[service];
      table.view = view_of(copy, service, table.view);
      table.slots = build_maglev(table.view->set.backends, 0);
    }
    built_from_ = copy->records;
    built_at_[copy->version.counter] = now();
    counter_ = copy->version.counter;
  }

  // A real balancer syncs too, but on a thread that no table waits for.
  void store() {
    const std::optional<Holdings> held = station_.exchange.take_to_store();
    if (!held) return;
    const auto [replaces, bytes] = file_.next(*held);
    replaces ? replace_file_lazily(path_, bytes) : append_to_file(path_, bytes);
    bytes_stored_ += bytes.size();
    stored_counter_ = counter_;
  }

  Station station_;
  std::filesystem::path path_;
  HoldingsFile file_;
  Records built_from_;
  std::map<std::string, Table> tables_;
  std::map<uint64_t, Instant> built_at_;  // By counter.
  uint64_t counter_ = 0;
  std::atomic<uint64_t> stored_counter_ = 0;
  std::atomic<size_t> bytes_stored_ = 0;
  std::jthread thread_;
};

class ChangesBench {
 public:
  ChangesBench(const ChangesOptions& options, const std::filesystem::path& folder)
      : options_(options), log_(folder / "commits") {
    replace_file(log_, {});
    found_services();
    for (unsigned i = 0; i < options.balancers; ++i) {
      followers_.emplace_back(ScaleFleet::address(Role::balancer, i), folder / fmt::format("set-{}", i));
      if (i == 0) first_fetch_ms_ = await_followers() / 1.0ms;
    }
    await_followers();
  }

  boost::json::object run() {
    const Follower& first = followers_.front();
    const size_t fetched = first.bytes_fetched();
    const size_t stored = first.bytes_stored();
    const Instant began = now();
    const std::clock_t cpu = std::clock();
    make_changes();
    await_followers();
    const double cores = static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC / ((now() - began) / 1.0s);
    for (Follower& follower : followers_) follower.stop();

    const std::vector<double> waits = sorted_waits_ms();
    return {{"p50_ms", waits[waits.size() / 2]},
            {"p99_ms", waits[waits.size() * 99 / 100]},
            {"max_ms", waits.back()},
            {"cores", cores},
            {"bytes_fetched_per_change", (first.bytes_fetched() - fetched) / waits.size()},
            {"bytes_stored_per_change", (first.bytes_stored() - stored) / waits.size()},
            {"first_fetch_ms", first_fetch_ms_},
            {"whole_bytes", stored},
            {"tables_checked", check_answers()}};
  }

 private:
  struct Change {
    Instant due;
    uint64_t counter = 0;
  };

  [[nodiscard]] Date date() const { return records_.latest().next(1'800'000'000'000, founding); }

  void found_services() {
    const auto share_of = [&](unsigned rank) { return options_.zipf ? 1.0 / rank : 1.0; };
    double shares = 0;
    for (unsigned rank = 1; rank <= options_.services; ++rank) shares += share_of(rank);

    std::vector<Row> rows;
    for (unsigned rank = 1; rank <= options_.services; ++rank) {
      const std::string name = fmt::format("service-{}", rank);
      const int64_t size = std::lround(options_.backends * share_of(rank) / shares);
      if (size < 1 || size > max_backends) throw Error("--backends: each service must have from 1 to {}", max_backends);
      rows.push_back(service_key(name).row({.exists = {true, date()}, .ipv4 = {Address::of({rank}), date()}}));
      rows.push_back(listener_key(name, Protocol::tcp, 443).row({.state = {Listening::open, date()}}));
      for (int64_t id = 0; id < size; ++id) {
        members_.push_back(member_key(name, {static_cast<uint32_t>(0x0a000001 + members_.size())}));
        rows.push_back(
            members_.back().row({{backend_id(id), date()}, {Presence::in, date()}, {{}, date()}, {1, date()}}));
      }
    }
    commit(records_.with(std::move(rows)));
  }

  // Changes that fall due while the controller is busy share a commit, as requests do.
  void make_changes() {
    const size_t count = size_t{options_.rate} * options_.seconds;
    for (Instant due = now(); changes_.size() < count; serve(due - now())) {
      Records after = records_;
      for (; due <= now() && changes_.size() < count; due += Duration(1s) / options_.rate) {
        const RecordKey<MemberRecord>& member = members_[remix(changes_.size()) % members_.size()];
        const bool drains = member.in(after).drain.value.serial == 0;
        const DrainOrder order = drains ? DrainOrder{counter_ + 1, 600} : DrainOrder{};
        after = after.with({member.row({.drain = {order, after.latest().next(0, founding)}})});
        changes_.push_back({due, counter_ + 1});
      }
      if (after != records_) commit(after);
    }
  }

  void commit(const Records& after) {
    const Records before = std::exchange(records_, with_counter(records_, after, ++counter_));
    append_to_file_durably(log_, tagged::encode(delta_between(before, records_)));
    controller_.exchange.adopt(sign_copy(records_, 1, counter_, signing));
    for (unsigned i = 0; i < followers_.size(); ++i)
      controller_.exchange.push(ScaleFleet::address(Role::balancer, i), {});
  }

  void serve(Duration timeout) {
    controller_.turn(timeout,
                     [&](const Received& message, const Greeting& /*greeting*/) { controller_.greet(message.from); });
  }

  Duration await_followers() {
    const Instant began = now();
    while (std::ranges::any_of(followers_, [&](const Follower& one) { return one.stored_counter() != counter_; })) {
      if (now() - began > longest_wait) throw Error("a balancer never got version {}", counter_);
      serve(1ms);
    }
    return now() - began;
  }

  [[nodiscard]] std::vector<double> sorted_waits_ms() const {
    std::vector<double> waits;
    for (const auto& [due, counter] : changes_) {
      Instant last = due;
      for (const Follower& follower : followers_) last = std::max(last, follower.had_tables_at(counter));
      waits.push_back((last - due) / 1.0ms);
    }
    std::ranges::sort(waits);
    return waits;
  }

  [[nodiscard]] size_t check_answers() const {
    size_t checked = 0;
    for (const std::string& service : services_in(records_)) {
      const std::vector<BackendId> table = build_maglev(backends_of(records_, service).backends, 0);
      for (const Follower& follower : followers_) {
        if (follower.table(service) != table) throw Error("a balancer has the wrong table for {}", service);
        ++checked;
      }
    }
    if (followers_.front().on_disk() != records_) throw Error("a balancer has stored the wrong records");
    return checked;
  }

  const ChangesOptions& options_;
  std::filesystem::path log_;
  Station controller_{controller_address()};
  Records records_;
  uint64_t counter_ = 0;
  std::vector<RecordKey<MemberRecord>> members_;
  std::deque<Follower> followers_;
  std::vector<Change> changes_;
  double first_fetch_ms_ = 0;
};

}  // namespace

int run_changes_bench(const ChangesOptions& options) {
  const Folder folder{std::filesystem::temp_directory_path() / fmt::format("hover-changes-{:x}", random_seed())};
  return Sandbox::run(folder, Sandbox::Files::removed, [&](Sandbox& /*sandbox*/) {
    std::ofstream file(options.report.empty() ? "/dev/null" : options.report);
    if (!file) throw Error("--report: cannot write {}", options.report.string());
    ScaleFleet::take_addresses();
    const boost::json::object report = ChangesBench(options, folder.root).run();
    for (const auto& [name, value] : report)
      fmt::print("{:26}{:14.2f}\n", std::string_view(name), value.to_number<double>());
    std::fflush(stdout);
    file << report << '\n' << std::flush;
    return 0;
  });
}

}  // namespace hover::lab
