#include "daemon/gate/containers/containers.hpp"

#include <net/if.h>
#include <sys/resource.h>

namespace hover {
namespace {

constexpr Duration look_interval = 500ms;  // For another namespace at an endpoint's path.
constexpr Duration look_interval_if_missing = 50ms;
constexpr Duration check_interval = 5ms;
constexpr Duration linger = 3s;  // For the last polls, and for a last FIN that must be repeated.
// Idle gates tick together, so the process wakes as often for a hundred as for one.
constexpr Duration tick_slack = 50ms;
constexpr size_t most_opening = 16;
// As in GateLayout::for_connections(), but without a host's spare rows, since a node may have hundreds of endpoints.
constexpr uint32_t connections_per_row = 16;

template <typename Result>
bool is_ready(const std::future<Result>& work) {
  return work.valid() && work.wait_for(0s) == std::future_status::ready;
}

bool is_within(const std::filesystem::path& path, const std::filesystem::path& folder) {
  const std::filesystem::path way =
      path.lexically_normal().lexically_relative(std::filesystem::absolute(folder).lexically_normal());
  return !way.empty() && *way.begin() != "..";
}

// Each endpoint has some thirty.
void allow_many_descriptors() {
  rlimit limit{};
  checked(getrlimit(RLIMIT_NOFILE, &limit), "read the limit on open files");
  limit.rlim_cur = limit.rlim_max;
  checked(setrlimit(RLIMIT_NOFILE, &limit), "raise the limit on open files");
}

// A door goes with its namespace. While it is there, so may connections be.
bool has_door(const Endpoint& endpoint) { return if_nametoindex(door_device_of(endpoint.member()).c_str()) != 0; }

SideDoors& doors_in(const Mapping& mapping) { return *reinterpret_cast<SideDoors*>(mapping.bytes().data()); }

}  // namespace

Containers::Containers(const NodeOptions& options, const GatePrograms& programs, LinuxBackend& host,
                       const Doorbell& bell, uint64_t machine)
    : node_{.options = options,
            .programs = programs,
            .host = host,
            .bell = bell,
            .machine = machine,
            .programs_for = std::bind_front(&Containers::programs_for, this)},
      doors_(programs.map_fd(GatePrograms::doors_map), sizeof(SideDoors)) {
  if (options.namespaces.empty()) return;
  allow_many_descriptors();
  for (uint32_t index = 0; index < max_backends; ++index) {
    if (const uint64_t door = doors_in(doors_).by_id[index].get()) published_[backend_id(index)] = door;
  }
  host.gate().serve_endpoints(std::bind_front(&Containers::deliver, this));
  preloading_ = std::async(std::launch::async, [this] {  // The verifier would keep the first endpoint waiting.
    try {
      std::ignore = programs_for(std::nullopt);
      spdlog::info("the programs for endpoints are loaded");
    } catch (const Error& error) {
      spdlog::warn("the programs for endpoints are not loaded: {}", error.what());
    }
  });
}

Containers::~Containers() { node_.host.gate().serve_endpoints({}); }

std::shared_ptr<EndpointPrograms> Containers::programs_for(std::optional<GateLayout> layout) {
  if (!layout) layout = {node_.options.endpoint_connections / connections_per_row};
  const std::scoped_lock lock(loaded_mutex_);
  if (const auto found = loaded_.find(layout->rows); found != loaded_.end()) return found->second.programs;
  Loaded loaded{std::make_shared<EndpointPrograms>(*layout, node_.programs.object())};
  try {
    loaded.closings = loaded.programs->hear_closings();
  } catch (const Error& error) {
    spdlog::warn("{}; so only packets will tell an endpoint's socket that is being moved from one that has ended",
                 error.what());
  }
  return loaded_.emplace(layout->rows, std::move(loaded)).first->second.programs;
}

// The last process's pins serve the endpoints that this one has yet to take over.
void Containers::pin_closings() {
  const std::unique_lock lock(loaded_mutex_, std::try_to_lock);
  const auto is_settled = [](const auto& one) { return one.second.is_pinned; };
  if (!lock || node_.options.pin_dir.empty() || std::ranges::all_of(loaded_, is_settled)) return;
  const std::filesystem::path folder = node_.options.pins() / "endpoints";
  std::error_code ignored;
  std::filesystem::remove_all(folder, ignored);
  for (auto& [rows, loaded] : loaded_) loaded.is_pinned = true;
  for (const auto& [rows, loaded] : loaded_) {
    if (loaded.closings) pin_link(loaded.closings, folder / std::to_string(rows));
  }
}

bool Containers::deliver(const Received& message, Instant now) {
  if (!message.to) {
    for (auto& [alias, entry] : entries_) {
      if (entry.open) entry.open->handle(message, now);
    }
    return true;
  }
  const auto found = entries_.find(message.to);
  if (found == entries_.end() || !found->second.open) return false;
  found->second.open->handle(message, now);
  return true;
}

// An endpoint that has left the set is taken up only if the last process had not finished with it.
void Containers::follow(const SignedSet& set) {
  for (auto& [alias, entry] : entries_) {
    entry.id.reset();
    entry.is_member = false;
  }
  if (set.endpoints.empty()) return;
  for (const Backend& backend : set.set.backends) {
    const SharedEndpoint endpoint = set.endpoint_of(backend.address);
    if (!endpoint || endpoint->node != node_.options.address) continue;
    auto found = entries_.find(backend.address);
    if (found == entries_.end()) {
      if (!backend.is_member() && !published_.contains(backend.id)) continue;
      found =
          entries_.emplace(backend.address, Entry{.alarm = Alarm("it has its namespace", to_string(*endpoint) + ": ")})
              .first;
    }
    Entry& entry = found->second;
    entry.endpoint = endpoint;
    entry.id = backend.id;
    entry.is_member = backend.is_member();
    if (entry.open) entry.open->follow(endpoint);
  }
}

Instant Containers::turn(Instant now) {
  if (const Gate& node = node_.host.gate(); node.set() != set_ && node.set() && node.is_abreast())
    follow(*(set_ = node.set()));
  if (!set_) return Instant::max();
  const auto is_due = [&](const auto& one) { return one.second.open && one.second.open->tick_at() <= now; };
  const Instant soon = std::ranges::any_of(entries_, is_due) ? now + tick_slack : now;
  Instant next = Instant::max();
  for (auto place = entries_.begin(); place != entries_.end();) {
    Entry& entry = place->second;
    if (!advance(entry, now)) {
      place = entries_.erase(place);
      continue;
    }
    if (entry.open) next = std::min(next, entry.open->turn(now, soon));
    if (entry.opening.valid() || entry.closing.valid()) next = std::min(next, now + check_interval);
    ++place;
  }
  if (node_.options.namespaces.empty()) return next;
  publish_doors();
  if (busy_ == 0) pin_closings();
  return next;
}

bool Containers::advance(Entry& entry, Instant now) {
  if (is_ready(entry.closing)) entry.alarm.attempt([&] { entry.closing.get(); });
  if (is_ready(entry.opening)) {
    --busy_;
    entry.look_at = now + look_interval;
    try {
      std::unique_ptr<Container> container = entry.opening.get();
      container->start();
      container->follow(entry.endpoint);
      entry.open = std::move(container);
      entry.look_at = now;
      entry.inode != 0 ? entry.alarm.set({}) : entry.open->gate().note_no_namespace();
    } catch (const Error& error) {
      entry.alarm.set(error.what());
    }
  }
  if (entry.opening.valid() || entry.closing.valid() || now < entry.look_at) return true;

  if (!entry.open) {
    entry.inode = 0;
    if (!entry.is_member && (entry.finished_at || !has_door(*entry.endpoint))) return false;
    entry.finished_at.reset();
    if (busy_ < most_opening) {
      entry.look_at = now + look_interval;
      begin_opening(entry);
    }
    return true;
  }
  entry.look_at = now + (entry.inode != 0 ? look_interval : look_interval_if_missing);
  const bool is_finished = !entry.is_member && entry.open->gate().is_finished();
  entry.finished_at = is_finished ? std::optional(entry.finished_at.value_or(now)) : std::nullopt;
  if (is_finished ? now - *entry.finished_at >= linger : has_moved(entry)) begin_closing(entry, is_finished);
  return true;
}

// A namespace that has lost its path is kept until another takes the path, and until its connections have ended.
bool Containers::has_moved(Entry& entry) const {
  const uint64_t inode = netns_inode_at(entry.endpoint->netns);
  if (inode == entry.inode || !entry.open->is_set_up()) return false;
  const bool is_in_use = entry.open->gate().has_connections();
  if (is_in_use) entry.open->hurry_socket_dump();
  if (inode == 0 || is_in_use) return false;
  return entry.alarm.attempt([&] { std::ignore = find_namespace(entry); });
}

Netns Containers::find_namespace(const Entry& entry) const {
  const std::string& path = entry.endpoint->netns;
  if (std::ranges::none_of(node_.options.namespaces, [&](const auto& folder) { return is_within(path, folder); })) {
    throw Error("this gate may not enter {}; start it with --namespaces {}", path,
                std::filesystem::path(path).parent_path().string());
  }
  Netns netns = Netns::open(path);
  if (netns.inode() == node_.netns.inode())
    throw Error("{} is the host's own namespace; add {} itself as a backend", path, node_.options.address);
  for (const auto& [alias, other] : entries_) {
    if (&other != &entry && other.inode == netns.inode())
      throw Error("{} is still {}'s", path, to_string(*other.endpoint));
  }
  return netns;
}

void Containers::begin_opening(Entry& entry) {
  std::optional<Netns> netns;
  try {
    netns = find_namespace(entry);
    entry.inode = netns->inode();
  } catch (const Error& error) {
    entry.alarm.set(error.what());
    if (has_door(*entry.endpoint) || node_.options.namespaces.empty()) return;
  }
  entry.opening = std::async(std::launch::async, [this, endpoint = entry.endpoint, netns = std::move(netns)]() mutable {
    return std::make_unique<Container>(node_, endpoint, netns ? std::move(*netns) : Netns::make_empty());
  });
  ++busy_;
}

void Containers::begin_closing(Entry& entry, bool for_good) {
  closed_counts_ += entry.open->counts();
  entry.look_at = Instant::min();
  const std::filesystem::path folder = node_.options.state_dir / "endpoints" / entry.endpoint->name;
  entry.closing = std::async(std::launch::async, [container = std::move(entry.open), folder, for_good]() mutable {
    std::exchange(container, nullptr)->close();
    std::error_code ignored;
    if (for_good) std::filesystem::remove_all(folder, ignored);
  });
}

// An endpoint that is yet to be taken over keeps the door that the last process gave it.
void Containers::publish_doors() {
  std::map<BackendId, uint64_t> wanted;
  for (const auto& [alias, entry] : entries_) {
    if (!entry.id || entry.closing.valid()) continue;
    const auto earlier = published_.find(*entry.id);
    if (const std::optional<SideDoor> door = entry.open ? entry.open->door() : std::nullopt) {
      wanted[*entry.id] = door->pack();
    } else if (earlier != published_.end() && SideDoor::unpack(earlier->second).name == alias.value) {
      wanted.insert(*earlier);
    }
  }
  if (wanted == published_) return;
  SideDoors& doors = doors_in(doors_);
  for (const auto& [id, door] : published_) {
    if (!wanted.contains(id)) doors.by_id[index_of(id)].set(0);
  }
  for (const auto& [id, door] : wanted) doors.by_id[index_of(id)].set(door);
  doors.has_any.set(wanted.empty() ? 0 : 1);
  published_ = std::move(wanted);
}

GateCounts Containers::counts() const {
  GateCounts total = closed_counts_;
  for (const auto& [alias, entry] : entries_) {
    if (entry.open) total += entry.open->counts();
  }
  return total;
}

void Containers::describe(Metrics& metrics, Instant now) const {
  std::vector<std::pair<Metrics::Labels, GateStatus>> all;
  all.reserve(entries_.size());
  for (const auto& [alias, entry] : entries_)
    all.emplace_back(Metrics::Labels{{"endpoint", entry.endpoint->name}},
                     entry.open ? entry.open->gate().stats(now).status : GateStatus{});
  for (const auto& [labels, status] : all)
    metrics.gauge("endpoint_accepting", "Whether an endpoint takes new connections.", status.accepting, labels);
  for (const auto& [labels, status] : all)
    metrics.gauge("endpoint_connections", "Connections that an endpoint holds.", status.connections, labels);
  for (const auto& [labels, status] : all)
    metrics.counter("endpoint_opened_connections_total", "Handshakes that finished at an endpoint.", status.opened,
                    labels);
}

}  // namespace hover
