#pragma once

#include "simulation/fleet.hpp"

namespace hover::sim {

// Changes the backend set, sending each change to one controller after another until it is acknowledged. It has one
// change under way for each backend at most, so it always knows what the set should say.
class Operator {
 public:
  // What has been acknowledged about a backend.
  struct Intent {
    BackendState state = BackendState::removed;
    uint16_t weight = 1;
  };

  // Adds every backend but the spare.
  Operator(World& world, Fleet& fleet);

  // From now until stop(), it deploys, drains, reweighs, rebalances, removes and adds at random.
  void start();
  void stop() { stopped_ = true; }

  void set_weight(size_t backend, uint16_t weight);
  void set_balance(Balance balance, uint32_t slow_start_s);
  // Asks again for each drain or removal that a recovery has taken in late. Until then those reset nothing.
  void repeat_held_drains();

  // Ends each block, cap and removal of a service, so that every client can be served.
  void clear_the_way();

  [[nodiscard]] bool is_idle() const { return under_way_ == 0 && !is_applying_; }
  [[nodiscard]] const std::vector<Intent>& intents() const { return intents_; }
  [[nodiscard]] Duration deadline() const { return deadline_; }
  [[nodiscard]] bool has_second_port() const { return has_second_port_; }
  [[nodiscard]] bool stamps() const { return stamps_; }

 private:
  struct Request {
    Change change;
    ControllerNode::Reader then;
    Action if_refused;  // Without one, a refusal is a failure.
    Version newest;     // Of the changes that were acknowledged before it.
    bool answered = false;
  };

  void submit(Change change, ControllerNode::Reader then, Action if_refused = {});
  void try_again(const std::shared_ptr<Request>& request);
  void rest(size_t backend);
  void act(size_t backend);
  void take_out(size_t backend, Op op, bool force, const Action& then);
  void bring_back(size_t backend);
  void deploy_when_drained(size_t backend);
  void watch_removal(size_t backend);
  void switch_stamps(bool on);
  void change_settings();
  // Repeats the request `renewals` times, as the command would until it was killed, and later starts another.
  void rebalance(const RebalanceRequest& request, size_t controller, uint32_t renewals);

  // These are in service_operator.cpp.
  [[nodiscard]] Target enrolment_of(size_t backend) const;
  [[nodiscard]] ServiceEdit definition_of(size_t service) const;
  [[nodiscard]] MemberTerms other_terms(MemberTerms terms);
  [[nodiscard]] std::vector<PoolShare> any_split();
  void trace_details(const Change& change) const;
  void place_in_pools();
  void add_media();
  void try_to(Change change, const std::function<void(bool is_done)>& then);
  void change_terms(size_t backend);
  void tend_services();
  void change_split(size_t service, const Action& then);
  void remove_media(const Action& then);
  void keep_media(const Action& then);
  void set_block(bool blocks, const Action& then);
  void apply_list(bool lifts_caps, const Action& then);

  void settle(auto& history, bool is_done) const {
    is_done ? history.acknowledge(world_.time.now()) : history.refuse();
  }
  [[nodiscard]] History<MemberTerms>& terms_of(size_t backend) const {
    return world_.services.terms.at(number_of(address_of(backend)));
  }
  [[nodiscard]] Ipv4 address_of(size_t backend) const { return world_.plan.backends[backend]; }

  World& world_;
  Fleet& fleet_;
  Dice pacing_{world_.plan.keys.flow.first, 7};  // Drawn apart, so that seeds that pace nothing keep their stories.
  bool paces_ = pacing_.chance(0.5) && world_.plan.sabotage == Sabotage{};
  std::vector<Intent> intents_;
  size_t active_;  // Counting none that is on its way in or out.
  Version newest_;
  uint64_t requests_ = 0;
  int under_way_ = 0;
  Duration deadline_;
  bool has_second_port_ = false;
  bool stamps_ = true;
  bool is_applying_ = false;
  bool stopped_ = false;
};

}  // namespace hover::sim
