// Explains a reset from the RSTs that the router saw and from what the connection's server made of it.

#include <fmt/format.h>

#include "lab/check/rules.hpp"

namespace hover::lab {
namespace {

template <typename Record, typename Wanted>
const Record* last_of(std::span<const Record> records, Wanted wanted) {
  const auto found = std::find_if(records.rbegin(), records.rend(), wanted);
  return found == records.rend() ? nullptr : &*found;
}

// A RST whose number is far from the SYN's was for the 5-tuple's last connection. One past it answers a handshake.
std::string describe_handshake(const JoinedConnection& connection, const Reset& reset, const Run& run) {
  if (connection.syns.empty()) return "";
  const Call& call = *connection.call;
  std::string text = fmt::format(", {} past its SYN", static_cast<int32_t>(reset.seq - connection.syns.front().seq));
  for (const Syn& syn : connection.syns)
    text += fmt::format("; a SYN by {} at {}", ipv4_text(syn.balancer), run.when(syn.at));
  for (const SynAck& answer : run.evidence.syn_acks.of(call.flow, call.at, call.ended_at()))
    text += fmt::format("; an answer from {} at {}", ipv4_text(answer.backend), run.when(answer.at));
  return text;
}

// The reason for a RST from the connection's own backend.
ResetCause ask_server(const JoinedConnection& connection, const Run& run) {
  const Call& call = *connection.call;
  const auto events = run.evidence.server_events.of(call.flow, connection.held_from(), call.ended_at());
  const auto* last = last_of(events, [&](const ServerEvent& event) { return event.backend == connection.backend; });
  if (last == nullptr) {
    const auto syn_acks = run.evidence.syn_acks.of(call.flow, connection.held_from(), call.ended_at());
    return {"never_accepted", fmt::format("no server had accepted it, after {} SYN-ACKs", syn_acks.size())};
  }
  const std::string when = run.when(last->at);
  if (last->kind == ServerEvent::Kind::accepted) return {"still_held", "its server had held it since " + when};
  if (last->kind == ServerEvent::Kind::hung_up) return {"closed_on_server", "its server saw it close at " + when};

  const auto resets = run.evidence.resets.of(call.flow, call.at - client_patience, last->at);
  if (const auto* own = last_of(resets, [](const Reset& reset) { return reset.backend == 0; })) {
    return {"phone_reset_server", fmt::format("its server lost it at {}, after a RST from the phone's address at {}{}",
                                              when, run.when(own->at), describe_handshake(connection, *own, run))};
  }
  return {"aborted_on_server", "its server lost it at " + when};
}

}  // namespace

ResetCause trace_reset(const JoinedConnection& connection, const Run& run) {
  const Call& call = *connection.call;
  const Reset* fatal = last_of(run.evidence.resets.of(call.flow, call.at, call.ended_at()),
                               [](const Reset& reset) { return reset.backend != 0; });
  if (fatal == nullptr) return {"no_rst", "the router passed the phone no RST"};
  const std::string sent = fmt::format("{} sent a RST at {}", ipv4_text(fatal->backend), run.when(fatal->at));
  if (fatal->backend != connection.backend) return {"other_backend", sent};
  const ResetCause cause = ask_server(connection, run);
  return {cause.name, fmt::format("{}; {}", sent, cause.story)};
}

}  // namespace hover::lab
