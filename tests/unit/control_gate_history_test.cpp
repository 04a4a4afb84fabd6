#include <gmock/gmock.h>

#include "gate/standing.hpp"
#include "unit/control_rig.hpp"

namespace hover {
namespace {

using enum BackendState;

constexpr Ipv4 backend{101};
constexpr Ipv4 other{102};

// A gate that follows the set as a real one does, and has seen changes that the balancer has not.
class GateHistory : public testing::Test, public ControlRig {
 protected:
  GateHistory() {
    intercept = [this](Ipv4 from, const Datagram& datagram) {
      if (datagram.to == backend && !cut.contains(backend)) receive(from, datagram);
      return datagram.to == backend;
    };
    each_step = [this] {
      member_->tick(now);
      for (const Datagram& datagram : channel_.take_outgoing()) deliver(backend, datagram);
    };
    commit({.op = Op::add, .targets = {{backend}, {other}}});
    run(1s);
    cut = {balancer_address};
  }

  void change(Op op, Ipv4 address, uint16_t weight = 1) {
    ASSERT_EQ(commit({.op = op, .targets = {{address, weight}}, .force = true}).effect.ruling, Ruling::done);
    run(1s);
  }

  // The store comes back from the balancer while the gate is out of reach.
  void lose_store() {
    cut = {backend};
    restart_on({});
    run(3s);
  }

  BackendState state_at_gate() {
    cut = {};
    run(5s);
    return member_->standing().entry.state;
  }

  // The id that a restore gives the backend, after a founding that gave it another. The balancer is silent throughout.
  BackendId id_after_blind_restore() {
    for (const uint16_t weight : {2, 3, 4, 5, 6, 7}) change(Op::weight, other, weight);
    const Change saved = restore_of_now();
    restart_on({}, true);
    member_.emplace(backend, fleet, keys, channel_, ByteView{}, 2, 2, now);
    change(Op::add, other);
    change(Op::add, backend);
    change(Op::drain, backend);
    founded_id = entry(backend).id;
    EXPECT_EQ(commit(saved).effect.source, Source::backup);
    return entry(backend).id;
  }

  bool accepts = false;
  BackendId founded_id{};

 private:
  void receive(Ipv4 from, const Datagram& datagram) {
    const std::optional<Received> received = channel_.receive(from, datagram.bytes);
    if (!received) return;
    member_->handle(*received, now);
    const auto* poll = std::get_if<Poll>(&received->message);
    if (poll == nullptr) return;
    PollAnswer answer{.serial = poll->serial, .version = member_->version()};
    answer.status.applied = member_->standing().version.counter;
    answer.status.accepting = accepts && member_->is_active();
    answer.status.drain = member_->drain_age(now);
    channel_.reply(*received, answer);
  }

  Channel channel_{backend, keys.control, 5};
  std::optional<Member> member_{std::in_place, backend, fleet, keys, channel_, ByteView{}, 1, 1, now};
};

TEST_F(GateHistory, GateOfALaterEpochIsHeardAndThenObeys) {
  for (int restores = 0; restores < 3; ++restores) commit(restore_of_now());
  change(Op::weight, other, 5);
  change(Op::weight, backend, 7);
  lose_store();
  change(Op::drain, backend);
  EXPECT_EQ(state_at_gate(), draining);
  EXPECT_EQ(entry(other).weight, 5) << "only the gate had that";
}

TEST_F(GateHistory, GateThatFetchesLateCausesNoNewEpoch) {
  cut = {backend};
  change(Op::weight, backend, 2);
  change(Op::weight, other, 3);
  EXPECT_EQ(state_at_gate(), active);
  EXPECT_EQ(controller().set()->version.epoch, 1);
}

TEST_F(GateHistory, BlindRestoreKeepsTheIdOfAGateThatHasTakenClients) {
  accepts = true;
  const BackendId id = id_after_blind_restore();
  EXPECT_EQ(id, founded_id);
}

}  // namespace
}  // namespace hover
