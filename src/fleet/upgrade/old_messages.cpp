#include "fleet/upgrade/old_messages.hpp"

#include <tuple>

namespace hover::upgrade {
namespace {

template <typename T, typename Plain>
concept Is = std::same_as<std::remove_const_t<T>, Plain>;

// ---- The fields that 0.5.0 has, in its order. These lists are frozen, and tests/golden pins their widths. ----

// 0.5.0 drops a message with a value that it does not know. A new value must be sent to it as one of these.
// It lacks Ill::outdated and Ill::unknown too, but no gate sends those.
static_assert(last_of(Ill{}) == Ill::unknown && last_of(Role{}) == Role::router && last_of(Proof{}) == Proof::none &&
              last_of(RouterSign{}) == RouterSign::bgp && last_of(PageKind{}) == PageKind::outline &&
              last_of(Ownership{}) == Ownership::remnant);

auto layout(Is<Flow> auto& it) { return std::tie(it.client, it.client_port, it.service_port); }
auto layout(Is<Version> auto& it) { return std::tie(it.epoch, it.counter, it.content); }
auto layout(Is<Door> auto& it) { return std::tie(it.port, it.ipv6); }

auto layout(Is<BalancerLoad> auto& it) {
  return std::tie(it.forwarded, it.dropped, it.lookups, it.claims, it.silent_backends, it.detoured_backends);
}
auto layout(Is<Greeting> auto& it) {
  return std::tie(it.role, it.ready, it.version, it.table_counter, it.table_digest, it.load);
}
auto layout(Is<NodeReport> auto& it) { return std::tie(it.release, it.engine, it.fault, it.data_path); }
auto layout(Is<Reach> auto& it) { return std::tie(it.first, it.bits); }
auto layout(Is<Hints::Hint> auto& it) { return std::tie(it.gate, it.state); }
auto layout(Is<Hints> auto& it) { return std::tie(it.hints, it.has_fault); }
auto layout(Is<Roll> auto& it) { return std::tie(it.balancers, it.unused); }
auto layout(Is<Fitness> auto& it) { return std::tie(it.router, it.is_sound, it.still_relays, it.version, it.unproven); }
auto layout(Is<Losses> auto& it) { return std::tie(it.members_since, it.gates); }
auto layout(Is<ServedDoors::Entry> auto& it) { return std::tie(it.door, it.served_s_ago); }
auto layout(Is<ServedDoors> auto& it) { return std::tie(it.backend, it.doors); }

auto layout(Is<DrainAge> auto& it) { return std::tie(it.drain, it.milliseconds); }
auto layout(Is<ClaimCursor> auto& it) { return std::tie(it.log, it.position, it.copy_from); }
auto layout(Is<Poll> auto& it) {
  return std::tie(it.serial, it.version, it.concerns, it.members, it.drain, it.wants_claims, it.cursor);
}
auto layout(Is<GateStatus> auto& it) {
  return std::tie(it.accepting, it.listening, it.applied, it.drain, it.connections, it.handshakes, it.opened, it.life);
}
auto layout(Is<ClaimPage> auto& it) { return std::tie(it.follows, it.next, it.kind, it.more, it.held, it.released); }
auto layout(Is<PollAnswer> auto& it) { return std::tie(it.serial, it.version, it.status, it.claims); }
auto layout(Is<Ailment> auto& it) { return std::tie(it.door, it.ill); }
auto layout(Is<Sealing> auto& it) { return std::tie(it.life, it.period); }
auto layout(Is<Checkup> auto& it) { return std::tie(it.release, it.ailments, it.sealing); }

auto layout(Is<Lookup> auto& it) { return std::tie(it.serial, it.flow, it.proof, it.seq, it.ack); }
auto layout(Is<Orphan> auto& it) { return std::tie(it.flow, it.seq, it.ack, it.timestamp_echo, it.tracked); }
auto layout(Is<Located> auto& it) { return std::tie(it.flow, it.seq, it.ack); }
auto layout(Is<Recalled> auto& it) { return std::tie(it.serial, it.gate); }
auto layout(Is<Explain> auto& it) { return std::tie(it.serial, it.flow); }
auto layout(Is<Explanation> auto& it) {
  return std::tie(it.serial, it.version, it.syn_goes_to, it.tracked, it.claimants);
}
auto layout(Is<FindClient> auto& it) { return std::tie(it.serial, it.first); }

auto layout(Is<DrainQuestion> auto& it) { return std::tie(it.gate, it.drain, it.deadline_s, it.nonce); }
auto layout(Is<AskDrain> auto& it) { return std::tie(it.question, it.way_back); }
auto layout(Is<DrainStands> auto& it) { return std::tie(it.question, it.signature, it.way_back); }
auto layout(Is<SeekQuorum> auto& it) { return std::tie(it.sent_at); }
auto layout(Is<QuorumPath> auto& it) {
  return std::tie(it.sent_at, it.round_trip_ms, it.beyond, it.newest, it.confirmed_ms_ago);
}

// ---- The type that each part has in 0.5.0, in the order in which they are sent. ----

void for_each_part(Is<Status> auto& status, auto visit) {
  visit(20, status.hints);
  visit(17, status.report);
  visit(25, status.fitness);
  visit(1, status.greeting);
  visit(31, status.is_deaf);
  visit(32, status.has_bfd);
  visit(2, status.reach);
  visit(26, status.losses);
  visit(27, status.better_balancers);
  visit(21, status.wants_roll);
  visit(22, status.roll);
  visit(30, status.served_doors);
}

void for_each_part(Is<Quorum> auto& quorum, auto visit) {
  visit(12, quorum.ask_drain);
  visit(13, quorum.drain_stands);
  visit(14, quorum.seek);
  visit(15, quorum.path);
}

void for_each_part(Is<Query> auto& query, auto visit) {
  visit(7, query.lookups);
  visit(11, query.orphans);
  visit(23, query.locates);
  visit(28, query.recalls);
  visit(9, query.explain);
  visit(18, query.find_client);
}

void for_each_part(Is<Answers> auto& answers, auto visit) {
  visit(8, answers.lookups);
  visit(24, answers.located);
  visit(29, answers.recalled);
  visit(10, answers.explanation);
  visit(19, answers.client_found);
}

// ---- The two parts whose shape has changed. ----

struct OldLookupAnswer {
  uint64_t serial = 0;
  Ownership ownership = Ownership::none;  // None, half open or established.
  bool flag = false;                      // With those three it means: unsure, a remnant, stamped.
};

OldLookupAnswer to_old(const LookupAnswer& answer) {
  if (answer.ownership == Ownership::unsure) return {answer.serial, Ownership::none, true};
  if (answer.ownership == Ownership::remnant) return {answer.serial, Ownership::half_open, true};
  return {answer.serial, answer.ownership, answer.ownership == Ownership::established && answer.stamped};
}

LookupAnswer from_old(const OldLookupAnswer& old) {
  if (!old.flag || old.ownership == Ownership::established) return {old.serial, old.ownership, old.flag};
  return {old.serial, old.ownership == Ownership::none ? Ownership::unsure : Ownership::remnant};
}

struct OldClientFound {
  struct Claimant {
    uint16_t client_port = 0;
    Ipv4 gate;
  };

  uint64_t serial = 0;
  std::vector<Claimant> claimants;
};

OldClientFound to_old(const ClientFound& found) {
  OldClientFound old{found.serial};
  for (size_t i = 0; i < std::min(found.client_ports.size(), found.gates.size()); ++i)
    old.claimants.push_back({found.client_ports[i], found.gates[i]});
  return old;
}

ClientFound from_old(const OldClientFound& old) {
  ClientFound found{old.serial};
  for (const auto& [client_port, gate] : old.claimants) {
    found.client_ports.push_back(client_port);
    found.gates.push_back(gate);
  }
  return found;
}

// ---- Writing and reading by those lists. ----

template <typename T>
void put(Writer& out, const T& value) {
  if constexpr (requires { layout(value); }) {
    std::apply([&](const auto&... field) { (put(out, field), ...); }, layout(value));
  } else if constexpr (requires { to_old(value); }) {
    out.write(to_old(value));
  } else if constexpr (tagged::List<T>) {
    out.write(static_cast<uint16_t>(value.size()));
    for (const auto& element : value) put(out, element);
  } else {
    out.write(value);
  }
}

template <typename T>
void take(Reader& in, T& value) {
  if constexpr (requires { layout(value); }) {
    std::apply([&](auto&... field) { (take(in, field), ...); }, layout(value));
  } else if constexpr (requires { to_old(value); }) {
    decltype(to_old(value)) old;
    in.read(old);
    value = from_old(old);
  } else if constexpr (tagged::List<T>) {
    uint16_t count = 0;
    for (in.read(count); count != 0 && in.ok(); --count) take(in, value.emplace_back());
  } else {
    in.read(value);
  }
}

OldMessage old_message(uint8_t type, const auto&... fields) {
  OldMessage message{type};
  Writer out(message.body);
  (put(out, fields), ...);
  return message;
}

// Returns whether `body` is exactly those fields.
bool read_exactly(ByteView body, auto&... fields) {
  Reader in(body);
  (take(in, fields), ...);
  return in.ok() && in.rest().empty();
}

std::vector<OldMessage> write_parts(const auto& whole) {
  std::vector<OldMessage> messages;
  for_each_part(whole, [&]<typename Part>(uint8_t type, const Part& part) {
    if constexpr (tagged::List<Part>) {
      for (const auto& element : part) messages.push_back(old_message(type, element));
    } else if constexpr (tagged::Optional<Part>) {
      if (part) messages.push_back(old_message(type, *part));
    } else if (part) {
      messages.push_back({type});
    }
  });
  return messages;
}

// Nothing unless `type` is that of one of the parts of a Whole.
template <typename Whole>
std::optional<Message> read_part(uint8_t type, ByteView body) {
  Whole whole;
  bool is_read = false;
  for_each_part(whole, [&]<typename Part>(uint8_t its_type, Part& part) {
    if (its_type != type) return;
    if constexpr (tagged::List<Part>) {
      is_read = read_exactly(body, part.emplace_back());
    } else if constexpr (tagged::Optional<Part>) {
      is_read = read_exactly(body, part.emplace());
    } else {
      is_read = part = body.empty();
    }
  });
  return is_read ? std::optional<Message>(std::move(whole)) : std::nullopt;
}

template <typename Whole>
std::optional<Message> read_whole(ByteView body) {
  Whole whole;
  return read_exactly(body, whole) ? std::optional<Message>(std::move(whole)) : std::nullopt;
}

Checkup with_old_reasons(Checkup checkup) {
  for (Ailment& ailment : checkup.ailments) {
    if (ailment.ill == Ill::unanswered || ailment.ill == Ill::dropping) ailment.ill = Ill::blocked;
    if (ailment.ill == Ill::hanging_up || ailment.ill == Ill::slow) ailment.ill = Ill::not_accepting;
  }
  return checkup;
}

// Packed claims follow the last field, with no count.
std::vector<OldMessage> write_answer(const PollAnswer& answer) {
  std::vector<OldMessage> messages;
  if (answer.checkup)
    messages.push_back(old_message(old_checkup_type, answer.serial, with_old_reasons(*answer.checkup)));
  messages.push_back(old_message(PollAnswer::type, answer, Tail{answer.claims.packed}));
  return messages;
}

std::optional<Message> read_answer(uint8_t type, ByteView body) {
  PollAnswer answer;
  Tail packed;
  const bool is_read = type == old_checkup_type ? read_exactly(body, answer.serial, answer.checkup.emplace())
                                                : read_exactly(body, answer, packed);
  answer.claims.packed = std::move(packed.bytes);
  return is_read ? std::optional<Message>(std::move(answer)) : std::nullopt;
}

template <typename T, typename... Types>
concept OneOf = (std::same_as<T, Types> || ...);

}  // namespace

std::vector<OldMessage> write_old(const Message& message) {
  const auto write = []<typename Body>(const Body& body) -> std::vector<OldMessage> {
    if constexpr (OneOf<Body, Status, Quorum, Query, Answers>) return write_parts(body);
    if constexpr (OneOf<Body, Hello, SetRequest, SetPart, Poll, Knock>) return {old_message(Body::type, body)};
    if constexpr (OneOf<Body, PollAnswer>) return write_answer(body);
    return {};
  };
  return std::visit(write, message);
}

std::optional<Message> read_old(uint8_t type, ByteView body) {
  if (type == Hello::type) return read_whole<Hello>(body);
  if (type == SetRequest::type) return read_whole<SetRequest>(body);
  if (type == SetPart::type) return read_whole<SetPart>(body);
  if (type == Poll::type) return read_whole<Poll>(body);
  if (type == Knock::type) return read_whole<Knock>(body);
  if (type == PollAnswer::type || type == old_checkup_type) return read_answer(type, body);
  for (const auto read : {read_part<Query>, read_part<Answers>, read_part<Status>, read_part<Quorum>}) {
    if (auto message = read(type, body)) return message;
  }
  return std::nullopt;
}

}  // namespace hover::upgrade
