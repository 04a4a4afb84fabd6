#include "lab/traffic/crowd.hpp"

#include <sched.h>

#include <algorithm>
#include <cmath>

#include "lab/traffic/pace.hpp"

namespace hover::lab {
namespace {

constexpr Micros least_message_gap = 10 * one_millisecond;
constexpr Micros final_check_limit = 120 * one_second;
constexpr double sweeps_per_second = 4;
// The final check waits for a router that is further behind, and between machines so does all talk. The router's queue
// would grow to seconds, and fill with what TCP sends again.
constexpr Duration longest_router_lag = 250ms;
// Fewer than the answers that a turn reads. So a crowd that is short of CPU sends less, and leaves no answer unread.
constexpr size_t most_messages_per_turn = Epoll::most_events / 2;

void prefetch(const auto& object) {
  constexpr size_t cache_line = 64;
  for (size_t at = 0; at < sizeof object; at += cache_line)
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + at);
}

}  // namespace

std::optional<Micros> Metronome::take(Micros now, double per_second) {
  const Micros present = now / one_millisecond;
  tick_ = tick_ < 0 ? present : std::max(tick_, present - (one_second / one_millisecond));
  for (; credit_ < 1 && tick_ < present; ++tick_) credit_ += per_second * one_millisecond / one_second;
  if (credit_ < 1) return std::nullopt;
  credit_ -= 1;
  return tick_ * one_millisecond;
}

Crowd::Crowd(const RoleSetup& role, const Scenario& scenario, const CrowdPlan& plan, Cues& cues)
    : role_(role),
      scenario_(scenario),
      plan_(plan),
      cues_(cues),
      outlook_(scenario),
      random_(scramble(scenario.seed) + role.index, plan.worker),
      dialer_(role.index, plan.worker, scenario.fleet.services, plan.only_service),
      epoll_(role.plan.ends_gathering(scenario.traffic)),
      clients_(plan.clients),
      calls_(role.folder.records()),
      stalls_(role.folder.records()),
      waits_(role.folder.records()) {
  const TrafficPlan& traffic = scenario.traffic;
  if (plan.light) {
    checked(setns(router_space_fd, CLONE_NEWNET), "enter the router's namespace");
    light_ =
        std::make_unique<LightStack>(role, plan.worker, scenario.fleet.services,
                                     [this](size_t owner, const LightTcp::News& news) { hear(clients_[owner], news); });
  }
  double popularity = 0;
  for (Client& client : clients_) {
    client.handset = {.ipv6 = random_.chance(traffic.ipv6_share),
                      .timestamps = !random_.chance(traffic.no_timestamps_share),
                      .keepalive = random_.chance(traffic.bare_keepalive_share)};
    if (random_.chance(traffic.idle_share)) continue;
    popularity += std::pow(1 + plan.rank + (talkers_.size() * plan.crowds), -traffic.zipf);
    popularity_.push_back(popularity);
    talkers_.push_back(&client);
  }
}

void Crowd::run() {
  const Micros turn = std::max(one_millisecond, 2 * micros(role_.plan.routers_gathering(scenario_.traffic)));
  Micros last_turn = now();
  for (phase_ = cues_.phase; phase_ != RunPhase::over; phase_ = cues_.phase) {
    const Micros began = now();
    if (const Micros took = began - std::exchange(last_turn, began); took > cues_.longest_turn)
      cues_.longest_turn = took;
    dial_newcomers();
    const bool has_room = router_lag_.at(steady_now()) < longest_router_lag;
    if (phase_ == RunPhase::running && (has_room || role_.plan.machines == 1)) {
      talk();
      hang_up_some();
    }
    if (!has_room) checks_ = {};  // Questions that fall due meanwhile must not all come at once.
    if (phase_ == RunPhase::final_check && !check_done_ && has_room) check_some();
    sweep();
    if (light_) poll_light();
    const std::span<const epoll_event> events = epoll_.wait(turn - (now() % turn));
    for (const epoll_event& event : events) prefetch(clients_[event.data.u64]);
    for (const epoll_event& event : events) handle(clients_[event.data.u64], event.events);
  }
  if (light_) return;
  for (Client& client : clients_) vanish(std::move(client.line.socket));
}

void Crowd::poll_light() {
  cues_.light_sent += light_->poll();
  const uint32_t before = std::exchange(light_drops_, light_->drops());
  cues_.light_dropped += light_drops_ - before;
}

void Crowd::hear(Client& client, const LightTcp::News& news) {
  if (client.state == State::checked) return;
  if (news.connected) connected(client);
  std::optional<Ending> fault = client.conversation.hear(news.bytes, [&](Micros due) { answered(client, due); });
  if (!fault) fault = news.ending;
  if (!fault && send(client)) return settle(client);
  end(client, fault.value_or(Ending::reset));
}

// False if the connection has failed.
bool Crowd::send(Client& client) {
  if (!light_) return send_some(client.line.socket, client.unsent);
  if (!client.unsent.empty()) light_->send(client.line.flow, std::exchange(client.unsent, {}));
  return true;
}

// The starting connections slow down when the fleet does. A surge does not.
void Crowd::dial_newcomers() {
  const double most_in_flight = 16 + (plan_.dials_per_s * (0.1 + scenario_.traffic.rtt_ms.high / 1000));
  while (dialed_ < clients_.size() && phase_ != RunPhase::final_check && dials_.take(now(), plan_.dials_per_s)) {
    if (!plan_.surge_until && static_cast<double>(dialed_ - have_connected_) > most_in_flight) continue;
    Client& client = clients_[dialed_++];
    dial(client);
    client.call.surge = plan_.surge_until && client.call.at <= *plan_.surge_until;
    if (dialed_talkers_ < talkers_.size() && talkers_[dialed_talkers_] == &client) {
      ++dialed_talkers_;
      ++cues_.talkers;
    }
  }
}

void Crowd::talk() {
  const double rate = cues_.messages_per_talker_s * static_cast<double>(dialed_talkers_);
  const Micros present = now();
  bool all_busy = dialed_talkers_ == 0;
  for (size_t said = 0; said < most_messages_per_turn;) {
    const auto due = messages_.take(present, rate);
    if (!due) return;
    Client* client = all_busy ? nullptr : pick_talker(*due);
    all_busy = client == nullptr;
    if (all_busy) continue;
    say(*client, *due);
    ++said;
  }
}

// A message that falls to a client which cannot send goes to the next busiest one that can.
Crowd::Client* Crowd::pick_talker(Micros due) {
  const std::span popularity = std::span(popularity_).first(dialed_talkers_);
  const size_t drawn =
      std::ranges::lower_bound(popularity, random_.fraction() * popularity.back()) - popularity.begin();
  for (size_t step = 0; step < dialed_talkers_; ++step) {
    Client* client = talkers_[(drawn + step) % dialed_talkers_];
    const bool has_room = client->conversation.unanswered() < Conversation::max_unanswered;
    if (client->state == State::open && has_room && due - client->last_due >= least_message_gap) return client;
  }
  return nullptr;
}

// Lifetimes are exponential, so each client is as likely as any other to be the next to leave.
void Crowd::hang_up_some() {
  const double lifetime_s = scenario_.traffic.mean_lifetime_s;
  if (lifetime_s == 0) return;
  const Micros present = now();
  while (hang_ups_.take(present, static_cast<double>(clients_.size()) / std::max(lifetime_s, 0.01))) {
    Client& client = clients_[random_.below(clients_.size())];
    if (client.state != State::open) continue;
    client.state = State::leaving;
    settle(client);
  }
}

void Crowd::check_some() {
  const Micros present = now();
  if (!check_began_at_) check_began_at_ = present;
  const double pace = static_cast<double>(clients_.size()) / cues_.check_round_s;
  while (asked_ < clients_.size() && checks_.take(present, pace)) inspect(clients_[asked_++]);
  if (live_ > 0) return;

  RecordWriter<WaitBin> bins(role_.folder.records());
  for (const auto& [service, histogram] : histograms_) {
    for (const WaitBin& bin : histogram.bins()) bins.write({bin.added, bin.messages, service});
  }
  RecordWriter<WaitTally> tallies(role_.folder.records());
  for (const WaitTally& counts : tallies_) tallies.write(counts);
  check_done_ = true;
  ++cues_.crowds_checked;
}

// Looking at each client a few times a second costs less than a timer for each message.
void Crowd::sweep() {
  const Micros present = now();
  while (dialed_ > 0 && sweeps_.take(present, static_cast<double>(dialed_) * sweeps_per_second)) {
    swept_ = (swept_ + 1) % dialed_;
    const Client& client = clients_[swept_];
    const bool at_rest = client.state == State::open && client.conversation.unanswered() == 0 && swept_ >= asked_;
    if (!at_rest) inspect(clients_[swept_]);
  }
}

// Does whatever the passing of time asks of this client.
void Crowd::inspect(Client& client) {
  if (client.state == State::checked) return;
  const Micros present = now();
  const uint32_t unanswered = client.conversation.unanswered();
  const Micros waited = unanswered > 0 ? present - client.conversation.oldest_due() : 0;
  const std::optional<double> patience_s = scenario_.traffic.patience_s;
  const Micros patience = patience_s && !check_began_at_ ? micros(*patience_s) : client_patience;
  if (client.state == State::off) {
    if (phase_ != RunPhase::final_check && present >= client.redial_at) dial(client);
  } else if (client.state == State::connecting) {
    if (present - client.call.at > client_patience) end(client, Ending::never_connected);
  } else if (client.state == State::open && static_cast<size_t>(&client - clients_.data()) < asked_) {
    client.state = State::checking;
    if (unanswered < Conversation::max_unanswered) say(client, present);
  } else if (waited > std::min(patience, client_patience)) {
    if (waited > client_patience) note_if_stalled(client, client.conversation.oldest_due());
    const Micros began_at = cues_.began_at;
    if (waited > patience &&
        outlook_.may_have_lost(client.conversation.backend(), client.call.at - began_at, present - began_at)) {
      end(client, Ending::gave_up);
    } else if (check_began_at_ && present - *check_began_at_ > final_check_limit) {
      end(client, Ending::failed_final_check);
    }
  }
}

void Crowd::dial(Client& client, FlowId reuse) {
  client.call = {.at = now()};
  if (light_) {
    client.line.flow = dialer_.free_flow(client.handset, reuse, [&](FlowId flow) { return light_->is_taken(flow); });
    light_->dial(client.line.flow, client.handset, &client - clients_.data());
  } else {
    client.line = dialer_.dial(client.handset, reuse);
    epoll_.add(client.line.socket, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, &client - clients_.data());
  }
  client.call.flow = client.line.flow;
  client.conversation = Conversation(random_.next(), scenario_.traffic.payload_bytes);
  client.unsent.clear();
  client.state = State::connecting;
  ++live_;
}

void Crowd::handle(Client& client, uint32_t events) {
  if (client.state == State::off || client.state == State::checked) return;
  if (client.state == State::connecting) {
    int error = 0;
    socklen_t size = sizeof error;
    if ((events & EPOLLERR) != 0) getsockopt(client.line.socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    // A connection that was reset before this process got to look at it had still opened.
    const bool was_reset = error == ECONNRESET || error == EPIPE;
    if (error == 0 || was_reset) connected(client);
    if (error != 0) {
      end(client, was_reset ? Ending::reset : Ending::never_connected);
      return;
    }
  }
  std::optional<Ending> fault = receive(client, events);
  if (!fault && !send(client)) fault = Ending::reset;
  if (fault) {
    end(client, *fault);
  } else {
    settle(client);
  }
}

void Crowd::connected(Client& client) {
  client.state = State::open;
  client.call.connect_took = now() - client.call.at;
  client.last_due = client.call.connected_at() - least_message_gap;
  if (!std::exchange(client.has_connected, true) && ++have_connected_ == clients_.size()) ++cues_.crowds_open;
  if (!client.was_cut_off || !scenario_.traffic.patience_s) return note_comeback(client);
  // Like an app that fetches what it missed, even a silent client speaks once. The caller sends it.
  compose(client, now());
}

void Crowd::note_comeback(Client& client) {
  for (const FlowId flow : std::exchange(client.ended, {})) comebacks_.write({now(), flow});
  client.was_cut_off = false;
}

// Events are edge-triggered. A short read has emptied the socket, unless its end is waiting behind the data.
std::optional<Ending> Crowd::receive(Client& client, uint32_t events) {
  const bool is_ending = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  for (bool more = is_ending || (events & EPOLLIN) != 0; more;) {
    const ssize_t size = recv(client.line.socket.get(), buffer_.data(), buffer_.size(), 0);
    if (size == 0) return Ending::closed_by_server;
    if (size < 0 && errno == EAGAIN) break;
    if (size < 0) return errno == ETIMEDOUT ? Ending::gave_up : Ending::reset;
    const std::string_view bytes(buffer_.data(), size);
    if (const auto fault = client.conversation.hear(bytes, [&](Micros due) { answered(client, due); })) return fault;
    more = is_ending || bytes.size() == buffer_.size();
  }
  return std::nullopt;
}

void Crowd::answered(Client& client, Micros due) {
  const Micros present = now();
  const Micros added = present - due - round_trip_us(scenario_.traffic.rtt_ms, scenario_.seed, client.line.flow);
  if (present - due > client_patience) note_if_stalled(client, due);
  histograms_[scenario_.fleet.services.of_flow(client.line.flow)].add(added);
  note_comeback(client);
  if (client.state == State::checking) {
    ++cues_.check_answers;
    if (added > CheckPace::late) ++cues_.late_check_answers;
  }
  const Micros began_at = cues_.began_at;
  if (outlook_.near_balancer_failure(due - began_at, present - began_at)) waits_.write({due, client.line.flow, added});
  if (began_at != 0) tally(due - began_at, added, due <= client.busy_since);
}

void Crowd::tally(Micros scenario_time, Micros added, bool fresh) {
  if (scenario_time < 0 || scenario_time >= micros(scenario_.duration_s)) return;
  const auto second = static_cast<size_t>(scenario_time / one_second);
  while (tallies_.size() <= second) tallies_.push_back({.second = static_cast<uint32_t>(tallies_.size())});
  WaitTally& counts = tallies_[second];
  ++counts.messages;
  if (added > 100 * one_millisecond) ++counts.over_100_ms;
  if (added > one_second) ++counts.over_1_s;
  if (fresh) ++counts.fresh;
  if (fresh && added > one_second) ++counts.fresh_over_1_s;
}

// One record covers a busy spell: whatever excuses its first long wait excuses the later ones too.
void Crowd::note_if_stalled(Client& client, Micros due) {
  if (std::exchange(client.stall_noted, true)) return;
  stalls_.write({client.busy_since, client.line.flow, due + client_patience});
}

void Crowd::compose(Client& client, Micros due) {
  if (client.conversation.unanswered() == 0) {
    client.busy_since = now();
    client.stall_noted = false;
  }
  const size_t waiting = client.unsent.size();
  client.conversation.say(due, client.unsent);
  client.call.bytes_sent += client.unsent.size() - waiting;
  client.last_due = due;
}

void Crowd::say(Client& client, Micros due) {
  compose(client, due);
  if (!send(client)) end(client, Ending::reset);
}

// Completes a hang-up or a final check that was waiting for answers.
void Crowd::settle(Client& client) {
  if (client.conversation.unanswered() > 0) return;
  if (client.state == State::checking) {
    end(client, Ending::passed_final_check);
  } else if (client.state == State::leaving) {
    end(client, random_.chance(scenario_.traffic.vanish_share) ? Ending::vanished : Ending::hung_up);
  }
}

void Crowd::end(Client& client, Ending ending) {
  client.call.lasted = now() - client.call.at;
  client.call.backend = client.conversation.backend();
  client.call.ending = ending;
  calls_.write(client.call);
  --live_;
  if (ending == Ending::passed_final_check) {
    client.state = State::checked;
    return;
  }
  if (ending != Ending::never_connected) {
    client.ended.push_back(client.call.flow);
    client.was_cut_off = ending != Ending::hung_up && ending != Ending::vanished;
  }
  if (light_) {
    light_->close(client.line.flow, ending);
  } else if (ending == Ending::vanished) {
    vanish(std::move(client.line.socket));
  } else if (ending == Ending::hung_up) {
    set_abortive_close(client.line.socket, false);
  }
  client.line.socket = Fd();
  client.state = State::off;
  if (const auto [least, most] = scenario_.traffic.backoff_s;
      most > 0 && ending != Ending::hung_up && ending != Ending::vanished) {
    client.redial_at = now() + micros(std::lerp(least, most, random_.fraction()));
    return;
  }
  // A client that was refused tries again at the next sweep, so that it cannot spin.
  if (phase_ != RunPhase::final_check && ending != Ending::never_connected) {
    dial(client, ending == Ending::vanished ? client.call.flow : 0);
  }
}

}  // namespace hover::lab
