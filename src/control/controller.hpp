#pragma once

#include <variant>

#include "control/changes/confirmations.hpp"
#include "control/commits/keeper.hpp"
#include "control/drain/permit_signer.hpp"
#include "control/drain/service_removals.hpp"
#include "control/health/eviction.hpp"
#include "control/health/gate_watch.hpp"
#include "control/health/node_watch.hpp"
#include "control/health/readmission.hpp"
#include "control/inspect/client_search.hpp"
#include "control/inspect/explainer.hpp"
#include "control/inspect/traffic_watch.hpp"
#include "control/placement/rebalancer.hpp"
#include "control/placement/weight_signer.hpp"
#include "fleet/set/in_force.hpp"
#include "fleet/set/set_exchange.hpp"

namespace hover {

// One controller, without sockets, clocks or disks. It keeps nothing that it cannot do without.
//
// Give it requests, datagrams and the store's replies as they come. After each round of those, and at least every
// `tick_interval`, call tick() and act on take_datagrams() and take_answers(). Every request is answered
// once, within about six seconds. Not thread-safe.
class Controller {
 public:
  static constexpr Duration tick_interval = 10ms;

  struct Options {
    Ipv4 address;
    FleetConfig fleet;
    NodeKeys keys;
    SigningKey signing;
    uint64_t seed = 0;                  // Must differ between starts.
    Level first_level = current_level;  // Of a fleet that it founds.
  };

  struct Answer {
    Ticket ticket = 0;
    std::variant<Outcome, std::vector<FlowReport>> result;
  };

  struct Store {
    Replica::Options options;
    SavedCopy saved;
  };

  Controller(const Options& options, Instant now, Store store);

  void set_keys(const NodeKeys& keys, const SigningKey& signing, Instant now);
  // Names the keys that it had when it last made the fleet a new signature. While its keys are others, it keeps asking
  // for one. Keep this between starts, and recall it: nodes still hold the set as it was signed then.
  [[nodiscard]] const Bytes& signed_with() const { return signed_with_; }
  void recall_signature(Bytes signed_with) { signed_with_ = std::move(signed_with); }
  // Keep this between starts too. Recall it before the first tick, with the time at which it was true.
  [[nodiscard]] SavedObservations recollect(Instant now) const {
    return {gates_.recollect(now), balancers_.known_to_run(), gates_.seals(), removals_.recollect(now)};
  }
  void recall(SavedObservations saved_observations, Instant at);

  // Answered with an Outcome once it is committed and the gates concerned have confirmed or had their time.
  void submit(Ticket ticket, Change change, Instant now);
  // Answered with an Outcome once view() and store() hold every change that any controller has acknowledged.
  void read(Ticket ticket, Instant now);
  // Answered with a report for each flow.
  void explain(Ticket ticket, const std::vector<Flow>& flows, Instant now);
  // The same for every connection of a client, whatever its port. If that cannot be known, the answer is an Outcome.
  void explain_client(Ticket ticket, const std::vector<Flow>& flows, Instant now);
  // Starts a rebalance or keeps it going, unless there is a reason to refuse.
  std::variant<RebalanceProgress, Effect> rebalance(const RebalanceRequest& request, Instant now);
  [[nodiscard]] TrafficWatch& traffic() { return traffic_; }
  [[nodiscard]] Eviction& eviction() { return eviction_; }  // For a witness.

  void handle_message(Ipv4 source, ByteView datagram, Instant now);
  void tick(Instant now);

  // Its caller drives it, and calls tick() after each of its events.
  [[nodiscard]] Replica& replica() { return keeper_.replica(); }

  [[nodiscard]] std::vector<Datagram> take_datagrams() { return channel_.take_outgoing(); }
  [[nodiscard]] std::vector<Answer> take_answers() { return std::exchange(answers_, {}); }

  // Changes of health, for the log. Take them about once a second.
  [[nodiscard]] std::vector<std::string> take_news() { return news_.take(); }

  [[nodiscard]] const SharedSet& set() const { return exchange_.set(); }
  [[nodiscard]] const InForce& settings() const { return settings_; }
  [[nodiscard]] const Keeper& store() const { return keeper_; }
  // By the controllers' clocks.
  [[nodiscard]] uint64_t unix_ms(Instant now) const { return keeper_.replica().unix_ms(now); }
  [[nodiscard]] bool knows_time(Instant now) const;  // Otherwise that is a guess.
  [[nodiscard]] bool has_quorum(Instant now) const { return keeper_.current(now); }
  [[nodiscard]] std::vector<Ipv4> unreached_gates(Instant now) const { return gates_.unreached(now); }
  [[nodiscard]] std::vector<Ipv4> silent_balancers(Instant now) const { return balancers_.down(now); }
  // Nodes that greet it as controllers, and that its fleet.toml does not list.
  [[nodiscard]] std::vector<Ipv4> strangers(Instant now) const;
  [[nodiscard]] const DropCounts& drops() const { return channel_.drops(); }
  [[nodiscard]] FleetView view(Instant now) const;

 private:
  struct Arrival {
    Ticket ticket = 0;
    Change change;
    Instant at;
    Instant not_before;
  };

  void pass_on(Arrival arrival, Instant now);
  void handle(const Received& message, Instant now);
  void handle_status(const Received& message, const Status& status, Instant now);
  void handle_quorum(const Received& message, const Quorum& quorum, Instant now);
  void handle_answers(Ipv4 from, const Answers& answers);
  void handle_greeting(const Received& message, const Greeting& theirs, Instant now);
  void handle_answer(Ipv4 from, const PollAnswer& answer, Instant now);
  void tell_controllers(const Message& message);
  void handle_report(Ipv4 from, const NodeReport& report);
  void answer_inquiries(Instant now);
  void ask_for_signature(Instant now);
  void renew_signature(Instant now);
  void follow_store(Instant now);
  void publish(Instant now);
  void announce(Instant now);
  void greet_controllers(Instant now);
  void introduce(Instant now);
  [[nodiscard]] bool is_of_living_boot(const DrainQuestion& question, Instant now) const;
  void evict_and_readmit(Instant now);
  void prompt_heir(Ipv4 heir, const GateFindings& findings);
  void advance_removals(Instant now);
  void begin_permit_signer_read(Instant now);
  void end_permit_signer_read(const Outcome& outcome, Instant now);
  void collect_finished(Instant now);
  [[nodiscard]] Greeting greeting(Instant now) const;
  [[nodiscard]] QuorumPath path_for(const SeekQuorum& probe, Instant now) const;
  [[nodiscard]] bool settled(Instant now) const { return now >= settled_at_ || balancers_.all_heard(); }
  [[nodiscard]] FleetWitness witness(Instant now) const;

  Ipv4 address_;
  FleetConfig config_;
  InForce settings_;
  SigningKey signing_;
  Bytes set_keys_;
  Bytes signed_with_;
  std::pair<Version, Bytes> renewed_;  // The version and the keys that renew_signature() last tried.
  std::optional<Bytes> rekeying_;      // The keys that it had when it asked.
  bool retiring_ = false;              // An operator has taken away a key that the set may still be signed with.
  Instant settled_at_;
  Instant greet_at_;
  Instant report_at_;

  Channel channel_;
  SetExchange exchange_;
  Keeper keeper_;
  SharedSet stored_;        // What the store has, which after a loss is less than the exchange has.
  Version stored_version_;  // As the keeper names it.
  News news_;
  std::map<std::string, Instant> refusals_;  // Of copies that were too old, with the time of each.
  Rebalancer rebalancer_;
  GateWatch gates_;
  NodeWatch balancers_;
  NodeWatch controllers_;
  std::map<Ipv4, std::vector<Address>> bfd_routers_;  // The last that each balancer named.
  Explainer explainer_;
  ClientSearch client_search_;
  TrafficWatch traffic_;
  PermitSigner permit_signer_;
  Eviction eviction_;
  Readmission readmission_;
  ServiceRemovals removals_;
  Version permit_signer_needs_;      // The fleet's newest when the permit signer's read began.
  std::vector<Arrival> unsurveyed_;  // They came before this controller knew which backends serve.
  WeightSigner weight_signer_{address_, channel_, {gates_, balancers_, controllers_}};
  Confirmations confirmations_{gates_, balancers_};
  std::vector<Answer> answers_;
};

}  // namespace hover
