// The tunnel between machines rides out a stall, and no overload makes its queue grow without end.

#include <gtest/gtest.h>

#include "embedded/link_exit_bpf.hpp"
#include "fleet/base/ports.hpp"
#include "lab/fleet/link_exit.hpp"
#include "lab/fleet/link_lane.hpp"
#include "os/bpf.hpp"

namespace hover::lab {
namespace {

TEST(LinkLane, KeepsFourSecondsInOrderAndCountsWhatIsOlder) {
  LinkLane lane;
  std::int64_t dropped = 0;
  for (uint8_t tenth = 0; tenth <= 45; ++tenth) {
    lane.add(Bytes{tenth}, tenth * 100ms);
    lane.add(Bytes{tenth}, tenth * 100ms - 7ms);
    dropped += lane.hand_over(Instant(tenth * 100ms));
  }
  EXPECT_EQ(dropped, 10);
  for (uint8_t tenth = 5; tenth <= 45; ++tenth) {
    const LinkLane::Batch batch = lane.take();
    EXPECT_EQ(batch.packets, (Bytes{tenth, tenth}));
    EXPECT_EQ(batch.sent, tenth * 100ms - 7ms);
  }
}

TEST(LinkExit, TakesOnlyClientsPacketsThatAreReadyToSend) {
  BpfObject program(embedded::link_exit_bpf());
  program.set_value_size("scratch", link_exit_room);
  program.load();
  std::vector<Bytes> taken;
  RingReader ring(program.map_fd("leaving"), [&](ByteView bytes) { taken.emplace_back(bytes.begin(), bytes.end()); });

  Bytes data(outer_size + 100, 7);
  write_outer_headers(data.data(), Ipv4{1}, Ipv4{2}, {}, 100);
  Bytes poll = data;
  store16(&poll[22], control_port);
  Bytes unfinished = data;
  store16(&unfinished[26], 1);
  for (Bytes packet : {poll, data, unfinished}) run_program(program.program_fd("take_leaving"), packet);
  ring.read();
  EXPECT_EQ(taken, std::vector<Bytes>(1, data));
}

}  // namespace
}  // namespace hover::lab
