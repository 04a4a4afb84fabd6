#include "daemon/controller/learner_check.hpp"

#include "control/ledger.hpp"

namespace hover {
namespace {

constexpr Duration read_patience = 15s;
constexpr size_t records_at_once = 120;  // etcd takes 128 operations in a transaction.
constexpr int max_rounds = 32;           // Enough for the longest chain.

// The voter's records that take a copy from `head` to the end, or nothing if it is there.
std::optional<std::vector<Bytes>> records_after(EtcdClient& voter, const Head& head) {
  try {
    StoreReply reply = voter.call({.expected = head}, read_patience);
    if (reply.status == StoreReply::Status::matched) return std::nullopt;
    if (!reply.records.empty() && head_before(reply.records.front()) == head) return std::move(reply.records);
    std::vector<Bytes> all = voter.call({}, read_patience).records;
    // A head that the voter has yet to pass could become its own, and then hand_down() would take it back.
    const bool is_passed = !all.empty() && head_before(all.back()).sequence >= head.sequence;
    if (!is_passed) throw HttpFailure("it has a record that the only voter lacks, and waits for a change");
    return all;
  } catch (const DamagedChain&) {
    throw HttpFailure("the only voter's records are damaged");
  }
}

}  // namespace

bool LearnerCheck::is_in_step(EtcdClient& learner, EtcdClient& voter) {
  Head head = learner.head();
  std::optional<std::vector<Bytes>> missing = records_after(voter, head);
  // One that has taken a record by itself only lags.
  if (!missing || (handed_ && head.sequence > *handed_ && head_before(missing->front()) == head)) return true;

  // A change that is committed meanwhile fails on the learner, and is handed down in the next round.
  for (int round = 0; missing && round < max_rounds; ++round) {
    handed_ = head_before(missing->back()).sequence + 1;
    head = voter.hand_down(head, std::span(*missing).first(std::min(missing->size(), records_at_once)));
    missing = records_after(voter, head);
  }
  return false;
}

}  // namespace hover
