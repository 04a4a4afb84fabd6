#include "gate/resets/resetter.hpp"

#include "packet/gate/tcp/judge.hpp"

namespace hover {
namespace {

constexpr Duration pace_interval = 100ms;
constexpr Duration pace_life = 2s;
// With no pace, as when the pool has no survivor, a pass is spread over this time.
constexpr Duration unpaced_pass = 20s;
constexpr double least_unpaced_per_second = 100;

constexpr size_t most_indexed_per_tick = 20'000;
constexpr size_t most_speakers = 65'536;

// If the server sent more after its line was last copied, the client ignores a RST with that line's number. Another,
// this far ahead, is in its window and draws an ACK with the right one (RFC 5961, 3.2). A closed client ignores both.
constexpr uint32_t second_reset_lead = 16'384;

// A stranger on the same 5-tuple fits both numbers once in 2^34. One with the boot's stamp may be
// further on, since a stranger has that stamp only once in 2^24.
bool fits(const ListEntry& entry, const Orphan& orphan, bool is_stamped) {
  const uint32_t reach = is_stamped ? 1U << 26 : second_reset_lead;
  return between(entry.receive_next - reach, orphan.seq, entry.receive_next + reach) &&
         between(entry.send_next - reach, orphan.ack, entry.send_next + reach);
}

}  // namespace

Resetter::Resetter(Means& means, const ConnectionList& terms, HeldLines& lines, uint64_t secret, Instant now)
    : means_(means),
      lines_(lines),
      plan_(lines, terms.has_odd_lines),
      checks_(secret),
      notice_{terms.id, terms.part, static_cast<uint32_t>(remix(terms.edition ^ terms.life))},
      began_at_(now) {}

// None if the list lacks the flow, or that part of it has yet to be indexed.
std::optional<uint32_t> Resetter::line_for(const Flow& flow, FlowHash hash) const {
  const auto found = line_by_hash_.find(hash.bits);
  const bool is_listed = found != line_by_hash_.end() && lines_[found->second].flow == flow;
  return is_listed ? std::optional(found->second) : std::nullopt;
}

bool Resetter::lists(const Flow& flow) const {
  return line_for(flow, hash_flow(means_.gate.tables->key, flow)).has_value();
}

void Resetter::take(const Orphan& orphan, FlowHash hash) {
  const uint32_t echo = orphan.timestamp_echo;
  const bool is_stamped = Stamp::is_one(echo, hash) && Stamp::read(echo, hash).backend == notice_.id;
  const std::optional<uint32_t> line = line_for(orphan.flow, hash);
  if (line && fits(lines_[*line], orphan, is_stamped)) {
    lines_.correct(*line, orphan);
    if (plan_.hear(*line) == ResetPlan::Answer::later) return;
  } else if (!orphan.tracked || (!line && !is_stamped && orphan.tracked_to != notice_.id)) {
    return;
  }
  if (speakers_.size() < most_speakers) speakers_.push_back({orphan.flow, orphan.ack});
}

void Resetter::take(const ResetPace& pace, Instant now) {
  if (pace.list != notice_.list) return;
  pace_ = pace.per_second;
  paced_at_ = now;
  // The partner may get its permit a little later. Until this heir has nothing else to do, it waits to see.
  plan_.set_partner(pace.has_partner || (plan_.is_in_first_pass() && now < began_at_ + DeathNotice::busy_interval));
}

// Each balancer divides the pace by what all the heirs have left, so the start and end of a pass are news to all.
void Resetter::announce(const absl::btree_set<Ipv4>& balancers, bool has_permit, Instant now) {
  DeathNotice notice = notice_;
  notice.untold = has_permit ? plan_.untold() : 0;
  notice.is_repeating = plan_.is_repeating();
  const bool is_news = (notice.untold == 0) != (notice_.untold == 0) || notice.is_repeating != notice_.is_repeating;
  const Duration longest = notice.untold != 0 ? DeathNotice::busy_interval : DeathNotice::longest_interval;
  const Duration interval = is_news ? pace_interval : std::clamp<Duration>((now - began_at_) / 2, 200ms, longest);
  if (now >= announced_at_ + interval) {
    announced_at_ = now;
    notice_ = notice;
    for (const Ipv4 balancer : balancers) means_.channel.send(balancer, ListUpdates{.death_notice = notice});
  }
  if (!has_permit || plan_.is_done() || now < ask_pace_at_ || !means_.balancer) return;
  ask_pace_at_ = now + pace_interval;
  notice.wants_pace = true;
  means_.channel.send(means_.balancer, ListUpdates{.death_notice = notice}, means_.via);
}

double Resetter::per_second(Instant now) const {
  if (!paced_at_ && now < began_at_ + 2 * pace_interval) return 0;
  if (pace_ && paced_at_ && now < *paced_at_ + pace_life) return *pace_;
  return std::max<double>(lines_.connections() / 2.0 / (unpaced_pass / 1.0s), least_unpaced_per_second);
}

void Resetter::index() {
  line_by_hash_.reserve(lines_.connections());
  for (const size_t end = std::min(lines_.size(), indexed_ + most_indexed_per_tick); indexed_ < end; ++indexed_) {
    if (const ListEntry& entry = lines_[indexed_])
      line_by_hash_[hash_flow(means_.gate.tables->key, entry.flow).bits] = indexed_;
  }
}

void Resetter::choose_lines(Duration elapsed, Instant now) {
  plan_.tick(now);
  const double rate = per_second(now);
  allowance_ = std::min(allowance_ + rate * (elapsed / 1.0s), 1 + rate * (pace_interval / 1.0s));
  while (allowance_ >= 1 && checks_.has_room()) {
    const std::optional<uint32_t> line = plan_.next();
    if (!line) break;
    checks_.add(*line, lines_[*line].flow);
    --allowance_;
  }
  for (AskResetCheck& question : checks_.take_questions(now)) {
    if (means_.balancer)
      means_.channel.send(means_.balancer, Query{.ask_reset_check = std::move(question)}, means_.via);
  }
}

// A NAT may forget a connection at the first RST in its window, so the likeliest number leads in the first try. In a
// repeat the other does, so that a client which was missed shows itself.
size_t Resetter::work(size_t most, Instant permitted_until, Duration elapsed, Instant now) {
  index();
  std::vector<Reset> resets;
  for (; !speakers_.empty() && resets.size() < most; speakers_.pop_front()) resets.push_back(speakers_.front());
  for (const auto& [line, flow] : checks_.take_cleared(most - resets.size(), now)) {
    if (lines_[line].flow != flow) continue;
    const uint32_t likeliest = lines_[line].send_next;
    const uint32_t ahead = likeliest + second_reset_lead;
    resets.push_back(plan_.is_repeating() ? Reset{flow, ahead, likeliest} : Reset{flow, likeliest, ahead});
  }
  send(resets, permitted_until);
  choose_lines(elapsed, now);
  return resets.size();
}

// A client that has a connection here on the same 5-tuple has redialled already.
void Resetter::send(std::span<const Reset> resets, Instant permitted_until) {
  std::vector<SocketName> names;
  std::vector<const Reset*> served;
  for (const Reset& reset : resets) {
    const Address service = address_for(means_.gate, reset.flow);
    if (!service) continue;
    names.push_back({service, reset.flow});
    served.push_back(&reset);
  }
  const std::vector<SocketView> own = means_.host.sockets(names);
  for (size_t index = 0; index < names.size() && !means_.host.has_passed(permitted_until); ++index) {
    if (own[index].state == SocketState::open || own[index].is_away) continue;
    const auto& [flow, number, second_number] = *served[index];
    means_.host.send_to_client(names[index].service, flow, reset_for(number));
    if (second_number) means_.host.send_to_client(names[index].service, flow, reset_for(*second_number));
    ++means_.told;
  }
}

}  // namespace hover
