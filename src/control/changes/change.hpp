// What can be asked of the control plane, and what it answers.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/changes/settings_edit.hpp"
#include "fleet/base/error.hpp"
#include "fleet/base/prefix.hpp"
#include "fleet/base/time.hpp"
#include "fleet/records/schema.hpp"
#include "fleet/set/backend_set.hpp"
#include "fleet/set/drain.hpp"

namespace hover {

// The values are stored in the log.
enum class Op : uint8_t {
  add,
  drain,
  undrain,
  weight,
  remove,
  apply,
  stamps,
  restore,  // Joins in a backup or a node's copy, and opens a new epoch.
  finish,   // A controller's own: a leaving backend is empty, or has been silent past its deadline.
  crashed,  // A controller's own: a host lost connections, so clients may carry its id for a long time.
  rekey,    // A controller's own: makes a new version, so that every node gets a signature by the new key.
  settings,
  upgrade,  // Only in old logs: the store left format 1.
  keep_id,  // A controller's own: a gate has begun or ceased to stamp with an id that is not its entry's.
  add_service,
  split,
  remove_service,
  close_service,  // A controller's own: a service's removal is due for its next stage.
  block,
  unblock,
  exempt,
  unexempt,
  finish_upgrade,  // Raises the level. 0.6.1 cannot read it.
};
constexpr Op last_of(Op /*tag*/) { return Op::finish_upgrade; }

// Every controller reports these, and a repeat does no harm.
[[nodiscard]] constexpr bool is_finding(Op op) {
  return op == Op::finish || op == Op::crashed || op == Op::keep_id || op == Op::close_service;
}
[[nodiscard]] constexpr bool is_about_a_service(Op op) { return op >= Op::add_service && op <= Op::close_service; }

[[nodiscard]] inline const char* to_string(Op op) {
  constexpr std::array names = {"add",     "drain",   "undrain",     "weight",   "remove",         "apply",
                                "stamps",  "restore", "finish",      "crashed",  "rekey",          "settings",
                                "upgrade", "keep_id", "add_service", "split",    "remove_service", "close_service",
                                "block",   "unblock", "exempt",      "unexempt", "upgrade"};
  return names.at(static_cast<size_t>(op));
}

// A drain's serial is the low half of the counter of the version that began it, under some random bits. Nodes time a
// drain by its serial, and those bits keep it from passing for a drain that a lost history began at the same counter.
[[nodiscard]] inline uint64_t drain_serial(uint64_t counter, uint64_t random) {
  return drain_counter((random | 1) << 32 | static_cast<uint32_t>(counter));
}
[[nodiscard]] inline bool began_at(uint64_t drain, uint64_t counter) {
  return static_cast<uint32_t>(drain ^ counter) == 0;
}

// One backend that a change names.
struct Target {
  Ipv4 address;
  std::optional<uint16_t> weight;
  std::optional<BackendState> state;  // For `apply` and `finish`.
  uint64_t drain = 0;                 // For `finish`: the drain that has ended. Any other is left alone.
  BackendId stamped_id = {};          // For `keep_id`.
  std::optional<std::string> zone;    // This and the next two are for `add` and `apply`.
  std::optional<uint32_t> max_connections;
  std::optional<std::string> pool;
  // If `address` is an alias. Without a `netns` it only names the endpoint, which keeps the terms that it has.
  std::optional<Endpoint> endpoint;

  friend bool operator==(const Target&, const Target&) = default;
};

// One service that a change names.
struct ServiceEdit {
  std::string name;
  std::optional<Address> ipv4;  // The zero address takes a family away.
  std::optional<Address> ipv6;
  // All that it is to have, or for `split` those to change. Empty means those that it has.
  std::vector<ServicePort> ports;
  std::vector<PoolShare> split;
  uint64_t removal = 0;  // For `close_service`: the removal that is due for `stage`. Any other is left alone.
  ServiceStage stage = ServiceStage::open;
};

struct HealthSurvey;

// One atomic change. It names an address once at most.
struct Change {
  Op op = Op::add;
  std::vector<Target> targets;
  bool stamps = false;
  SettingsEdit settings;
  std::optional<uint32_t> deadline_s;  // For `drain` and `remove`, in place of the fleet's.
  std::optional<uint32_t> spread_s;    // For the same two.
  bool force = false;
  bool dry_run = false;
  bool is_eviction = false;  // A controller's own `remove` of a dead backend, or its `add` once that is back.
  bool is_witnessed =
      false;     // The host is known to be off. Any other eviction is by the setting that stood at `as_of`.
  Bytes backup;  // For `restore`: a whole store, which is known to be readable.
  std::shared_ptr<const HealthSurvey> survey;  // The controller adds it to a change that can take backends out.
  uint32_t file_deadline_s =
      ServiceSettings().drain_deadline_s;  // It adds its own, for a service that has no settings yet.
  // It adds these two to one that can bring addresses in.
  std::vector<Ipv4> nodes;             // The controllers, balancers and routers.
  uint64_t resting_from = UINT64_MAX;  // Clients may still carry an id that was abandoned at this counter or later.
  uint64_t resting_on_node_from = UINT64_MAX;  // The same for an endpoint's id, on its own node.
  std::vector<Ipv4> holding;                   // It adds the members whose gates hold their drains back.
  std::vector<Ipv4> switched_off;              // And those whose drains are spent, and whose gates it does not hear.

  bool backup_is_ours = false;  // It names this fleet. One from before 0.5.0 names none.

  std::string request_id;  // The same for each retry of one request. May be empty.
  std::string who;
  Duration waited{};  // Since it was first sent. A drain's deadline counts from then.
  // Its sender gives up then, and may go on to ask for the opposite. So it is not taken to the store any later.
  Instant expires = Instant::max();
  uint64_t as_of = UINT64_MAX;        // The latest date that its sender had seen.
  std::optional<Instant> sent_after;  // The earliest that it can have left its sender.

  std::string service{default_name};
  // For `add` and `apply`: the pool of each target that names none. A list then leaves the other pools alone.
  std::optional<std::string> pool;
  std::optional<std::vector<ServiceEdit>> services;  // A list without these leaves the services alone.
  std::string only_service;                          // If its sender's token is limited to one.

  // For `block` and the three after it.
  std::vector<Prefix> prefixes;  // In order, and each once.
  std::optional<uint32_t> for_s;
  std::vector<Address> bfd_routers;  // The controller adds those that the balancers have named.
  uint32_t added_before = 0;         // For a dry run of one part of a list: the room that the earlier parts would take.
};

// A backend's state and weight, before or after a change.
struct Posting {
  BackendState state = BackendState::removed;
  uint16_t weight = 0;

  friend bool operator==(const Posting&, const Posting&) = default;
  static void fields(auto& self, auto& field) {
    field(1, self.state);
    field(2, self.weight);
  }
};

struct Difference {
  Ipv4 address;
  Posting before;
  Posting after;

  static void fields(auto& self, auto& field) {
    field(1, self.address);
    field(2, self.before);
    field(3, self.after);
  }
};

enum class Ruling : uint8_t {
  done,
  unknown_backend,
  conflict,     // The change does not fit the present set.
  unavailable,  // No quorum answered in time, so the change may or may not have been committed.
  // These three are not logged, so the request can be made again under its id.
  overtaken,  // It would alter what was asked for after its `as_of`.
  forbidden,  // It goes beyond the service that its sender is limited to.
  undecided,  // It depends on a backend whose gate has yet to answer. The controller waits, and tries again.
};
constexpr Ruling last_of(Ruling /*tag*/) { return Ruling::unavailable; }

// Where a restore found the newest set.
enum class Source : uint8_t { store, backup, fleet };
constexpr Source last_of(Source /*tag*/) { return Source::fleet; }

// What a change did.
struct Effect {
  Ruling ruling = Ruling::done;
  std::string reason;  // Unless it is done. If it is, how the service's settings differ.
  uint32_t count = 0;  // Of backends altered, or of a dry run's new prefixes. The log keeps few of `changed`.
  std::vector<Difference> changed;
  bool stamps_before = false;
  bool stamps_after = false;
  Source source = Source::store;

  static void fields(auto& self, auto& field) {
    field(1, self.ruling);
    field(2, self.reason);
    field(3, self.count);
    field(4, self.changed);
    field(5, self.stamps_before);
    field(6, self.stamps_after);
    field(7, self.source);
  }
};

struct Outcome {
  Effect effect;
  Version version;  // One that holds the change.
  bool replayed = false;
  std::vector<Ipv4> unconfirmed;       // Gates that have not said that they refuse new connections.
  std::vector<Ipv4> balancers_behind;  // If there are such gates: the balancers that may still send them SYNs.
};

// Chosen by the caller, to match an answer to its request.
using Ticket = uint64_t;
inline constexpr Ticket no_answer = 0;

}  // namespace hover
