#include "balancer/placement/syn_search.hpp"

namespace hover {
namespace {

constexpr Duration time_to_reply = 100ms;

}  // namespace

bool SynSearch::hold(const Arrival& syn, ByteView bytes, Instant now) {
  if (!questions_.spend(static_cast<double>(peers_.count()))) return false;
  const Lookup question{
      .serial = first_serial_ + searches_.size(), .flow = syn.packet.inbound_flow(), .seq = syn.packet.seq};
  for (const Ipv4 peer : peers_.addresses()) channel_.send(peer, Query{.recalls = {question}});
  searches_.push_back({{syn, {bytes.begin(), bytes.end()}}, now + time_to_reply, peers_.count()});
  return true;
}

void SynSearch::answer(const Received& message, const Lookup& question) {
  const RecentSyns::Memory last = tables_.recent_syns.find(hash_flow(tables_.key, question.flow), question.seq);
  channel_.reply(message,
                 Answers{.lookups = {{question.serial, last.is_awaited ? Ownership::half_open : Ownership::none}}});
}

std::optional<SynSearch::Held> SynSearch::take(const LookupAnswer& reply, Instant now) {
  const uint64_t place = reply.serial - first_serial_;
  if (place >= searches_.size() || searches_[place].replies_due == 0) return std::nullopt;
  Search& search = searches_[place];
  if (reply.fits() || now > search.ends_at + time_to_reply) {
    search.replies_due = 0;
    drops_.count(Drop::out_of_order);
    return std::nullopt;
  }
  if (--search.replies_due != 0) return std::nullopt;
  return std::move(search.syn);
}

std::vector<SynSearch::Held> SynSearch::tick(Duration elapsed, Instant now) {
  questions_.earn(elapsed);
  std::vector<Held> unknown;
  for (; !searches_.empty() && searches_.front().ends_at <= now; searches_.pop_front(), ++first_serial_) {
    Search& search = searches_.front();
    if (search.replies_due == 0) continue;
    // After a pause the replies may still be queued, and the client has sent the SYN again.
    if (now > search.ends_at + time_to_reply) {
      drops_.count(Drop::out_of_order);
    } else {
      unknown.push_back(std::move(search.syn));
    }
  }
  return unknown;
}

}  // namespace hover
