// The state folders that each release's gate and balancer left in a working fleet still open whole.
// tests/golden/save_release.py has what that fleet was asked to do.
#include <gmock/gmock.h>

#include "daemon/config.hpp"
#include "fleet/base/text.hpp"
#include "fleet/channel/message_body.hpp"
#include "fleet/records/view.hpp"
#include "fleet/set/saved_state.hpp"
#include "gate/claims/claims.hpp"
#include "gate/handshake/seals.hpp"
#include "gate/standing.hpp"
#include "os/files.hpp"
#include "support/gate_programs.hpp"

namespace hover::testing {
namespace {

struct ReleasedFolder : ::testing::TestWithParam<const char*> {
  [[nodiscard]] Bytes golden(const char* name) const { return read_file(folder / name, 1 << 20).value(); }

  static void expect_the_drained_entry(const Backend& entry) {
    const std::map<std::string, uint16_t> ids{{"0.4.0", 15}, {"0.5.0", 16}, {"0.6.0", 0}, {"0.6.1", 0}};
    EXPECT_EQ(entry.id, backend_id(ids.at(GetParam()))) << "as in contents.json";
    EXPECT_EQ(entry.weight, 7);
    EXPECT_EQ(entry.state, BackendState::draining);
    EXPECT_EQ(deadline_of(entry.drain, 1s), 1h);
  }

  static void expect_the_ports(const Service& carried, const Service& opening) {
    for (const uint16_t port : {5222, 8883, 443}) {
      EXPECT_TRUE(carried.has_port(port)) << port;
      EXPECT_EQ(opening.has_port(port), port != 443) << port;
    }
  }

  static constexpr uint64_t this_boot = 1;
  const std::filesystem::path folder = std::filesystem::path(HOVER_GOLDEN) / GetParam() / "fleet";
  const NodeKeys keys = load_node_keys(KeyFolder(folder / "fleet.toml"));
  const Ipv4 drained{0x0a800001};
  GateMemory memory{{1}};
};
INSTANTIATE_TEST_SUITE_P(Each, ReleasedFolder, ::testing::Values("0.4.0", "0.5.0", "0.6.0", "0.6.1"));

TEST_P(ReleasedFolder, ABalancerFindsTheBackendsAndEverySetting) {
  const SavedState held = load_saved_state(golden("backend-set"), keys.set);
  const SharedSet set = held.copies.empty() ? held.imported->set : view_of(held.copies.front(), default_name);
  ASSERT_NE(set, nullptr);
  ASSERT_NE(set->set.find(drained), nullptr);
  expect_the_drained_entry(*set->set.find(drained));
  const InForce settings = in_force(set.get(), {});
  expect_the_ports(settings.service, settings.opening);
  EXPECT_EQ(settings.mtu, 1450);
  EXPECT_EQ(settings.drain_deadline, 700s);
  EXPECT_FALSE(set->set.settings.stamps);
}

TEST_P(ReleasedFolder, AGateFindsItsDrainAndEverySetting) {
  Channel channel(drained, keys.control, 1);
  const Member member(drained, {}, keys, channel, golden("standing"), this_boot, 1, {});
  expect_the_drained_entry(member.standing().entry);
  expect_the_ports(member.carried(), member.opening());
  EXPECT_TRUE(member.is_draining());
  EXPECT_EQ(member.mtu(), 1450);
  EXPECT_FALSE(member.standing().stamps);
}

TEST_P(ReleasedFolder, AGateClaimsTheConnectionsThatItHadAndNoOther) {
  const Claims claims(*memory.view().tables, 1, golden("opened"), {});
  const Bytes text = golden("phone");
  const Address client = parse_address(std::string(text.begin(), text.end())).value();
  for (const uint16_t port : {20'000, 20'001, 20'002, 20'003})
    EXPECT_EQ(claims.includes(hash_flow(keys.flow, {client, port, 5222})), port != 20'000) << port;
}

using ReleasedSeals = ReleasedFolder;
INSTANTIATE_TEST_SUITE_P(Each, ReleasedSeals, ::testing::Values("0.5.0", "0.6.0", "0.6.1"));

// A gate that could not read the file would seal its cookies with this boot's name.
TEST_P(ReleasedSeals, AGateGoesOnCountingFromTheBootThatWroteThem) {
  const Bytes stored = golden("seals");
  const uint64_t that_boot = decode<uint64_t>(ByteView(stored).subspan(4, 8)).value();
  const Seals seals(memory.view(), this_boot, stored, 0);
  EXPECT_EQ(memory.view().tables->sealing.life, that_boot);
  EXPECT_EQ(memory.view().tables->last_boot.life, that_boot);
}

using ReleasedMessages = ReleasedFolder;
INSTANTIATE_TEST_SUITE_P(Each, ReleasedMessages, ::testing::Values("0.6.1"));

// A field that was skipped, or whose form has changed, would not be written again as it came.
TEST_P(ReleasedMessages, EachIsReadWhole) {
  std::set<uint8_t> types;
  for (const auto& file : std::filesystem::directory_iterator(folder / "messages")) {
    const Bytes datagram = read_file(file, max_message_size).value();
    const Message message = peek(datagram).value().message;
    Bytes body;
    append_body(body, message);
    EXPECT_EQ(body, Bytes(datagram.begin() + Knock::envelope_size, datagram.end() - sizeof(Digest))) << file;
    types.insert(type_of(message));
  }
  EXPECT_THAT(types, ::testing::IsSupersetOf({Status::type, Quorum::type, Poll::type, PollAnswer::type,
                                              CopyRequest::type, CopyPart::type, ListUpdates::type}));
}

}  // namespace
}  // namespace hover::testing
