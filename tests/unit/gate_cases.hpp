// The gate's rules, as tables of cases. Each is played against the pure functions with a model of the host, and against
// the loaded programs with the real kernel, and must end the same way.
#pragma once

#include "unit/gate_bench.hpp"

namespace hover::testing {

struct Case {
  const char* name;
  void (*play)(Client& client, Bench& bench);

  friend std::ostream& operator<<(std::ostream& out, const Case& one) { return out << one.name; }
};

struct GateCase : ::testing::TestWithParam<Case> {};

inline constexpr int32_t far = 100'000'000;

inline bool has_reset(const std::vector<Packet>& packets) {
  return std::ranges::any_of(packets, [](const Packet& packet) { return packet.has(tcp::rst); });
}

inline std::vector<Notice::Kind> notices(Bench& bench) {
  std::vector<Notice::Kind> kinds;
  for (const Notice& notice : bench.take_notices()) kinds.push_back(notice.kind);
  return kinds;
}

inline void expect_stamp(const Client& client, const Packet& packet) {
  ASSERT_EQ(packet.timestamp_at != 0, client.timestamps);
  if (!client.timestamps) return;
  EXPECT_TRUE(Stamp::is_one(packet.timestamp, client.hash()));
  EXPECT_EQ(Stamp::read(packet.timestamp, client.hash()).backend, Bench::id);
}

inline void expect_conversation(Client& client, Bench& bench) {
  const std::string before = bench.received(client.flow);
  EXPECT_EQ(client.say("ping"), delivered);
  EXPECT_EQ(bench.received(client.flow), before + "ping");
  bench.write(client.flow, "pong");
  const Packet pong = client.listen();
  EXPECT_EQ(std::tuple(pong.payload_size(), pong.ack), std::tuple(4, client.client_seq));
  EXPECT_EQ(client.say(""), delivered);
  EXPECT_EQ(bench.socket(client.flow).send_unacked, client.server_seq);
}

}  // namespace hover::testing
