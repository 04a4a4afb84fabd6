#include "balancer/placement/syn_search.hpp"

namespace hover {
namespace {

constexpr Duration time_to_reply = 100ms;
constexpr size_t questions_per_datagram = 28;

}  // namespace

// No more wait for their questions than the budget can ask in `time_to_reply`.
bool SynSearch::hold(const Arrival& syn, ByteView bytes, Instant now) {
  constexpr auto most_questions = questions_per_datagram * datagrams_per_second * time_to_reply / 1s;
  if (unasked_ * peers_.count() >= static_cast<size_t>(most_questions)) return false;
  searches_.push_back({{syn, {bytes.begin(), bytes.end()}}, now + time_to_reply});
  ++unasked_;
  return true;
}

void SynSearch::send_questions(Instant now) {
  while (unasked_ != 0 && datagrams_.spend(static_cast<double>(peers_.count()))) {
    Query query;
    for (; unasked_ != 0 && query.recalls.size() < questions_per_datagram; --unasked_) {
      const size_t place = searches_.size() - unasked_;
      Search& search = searches_[place];
      search.replies_due = peers_.count();
      search.ends_at = std::min(now, search.ends_at) + time_to_reply;
      const Packet& syn = search.syn.arrival.packet;
      query.recalls.push_back({.serial = first_serial_ + place, .flow = syn.inbound_flow(), .seq = syn.seq});
    }
    for (const Ipv4 peer : peers_.addresses()) channel_.send(peer, query);
  }
}

void SynSearch::answer(const Received& message, std::span<const Lookup> recalls) {
  Answers answers;
  for (const Lookup& question : recalls) {
    if (!is_about_syn(question)) continue;
    const RecentSyns::Memory last = tables_.recent_syns.find(hash_flow(tables_.key, question.flow), question.seq);
    answers.lookups.push_back({question.serial, last.is_awaited ? Ownership::half_open : Ownership::none});
  }
  if (!answers.lookups.empty()) channel_.reply(message, std::move(answers));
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
  datagrams_.earn(elapsed);
  std::vector<Held> unknown;
  for (; searches_.size() > unasked_ && searches_.front().ends_at <= now; searches_.pop_front(), ++first_serial_) {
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
