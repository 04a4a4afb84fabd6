#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>

#include "daemon/controller/api/tokens.hpp"
#include "fleet/records/copy.hpp"
#include "fleet/set/backend_set.hpp"
#include "lab/fleet/made_set.hpp"
#include "os/http/certificates.hpp"
#include "os/text_file.hpp"
#include "unit/scratch_fleet.hpp"

namespace hover {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// The keys of a node that has loaded the files as they are now.
struct Loaded {
  explicit Loaded(const KeyFolder& folder) : node(load_node_keys(folder)), signing(load_signing_keys(folder).front()) {}

  [[nodiscard]] bool accepts_messages_of(const Loaded& other) const {
    return std::ranges::count(node.control, other.node.control.front().bytes, &ControlKey::bytes) == 1;
  }
  [[nodiscard]] bool accepts_sets_of(const Loaded& other) const {
    return sign_set({}, other.signing)->copy->head.open(node.set).has_value();
  }

  NodeKeys node;
  SigningKey signing;
};

TEST(Keyring, NodesOneStepOfARotationApartUnderstandEachOther) {
  const ScratchFleet fleet;
  const Loaded first(fleet.keys);
  Loaded before = first;
  for (const RotationStep step : {RotationStep::add, RotationStep::use, RotationStep::retire}) {
    rotate_keys(fleet.keys, step);
    const Loaded after(fleet.keys);
    EXPECT_TRUE(before.accepts_messages_of(after) && after.accepts_messages_of(before));
    EXPECT_TRUE(before.accepts_sets_of(after) && after.accepts_sets_of(before));
    EXPECT_EQ(fingerprint(after.node.flow), fingerprint(first.node.flow));
    rotate_keys(fleet.keys, step);
    EXPECT_EQ(read_text(fleet.keys.node()), format_node_keys(after.node)) << "a repeated step changes nothing";
    before = after;
  }
  EXPECT_FALSE(before.accepts_messages_of(first));
  EXPECT_FALSE(before.accepts_sets_of(first));
}

TEST(Keyring, AStepThatStoppedBetweenItsTwoFilesCanBeRunAgain) {
  const ScratchFleet fleet;
  const Loaded first(fleet.keys);
  for (const RotationStep step : {RotationStep::add, RotationStep::use, RotationStep::retire}) {
    // node.toml is written by way of this name.
    const std::filesystem::path blocker = fleet.keys.node().string() + ".new";
    create_directory(blocker);
    EXPECT_ANY_THROW(rotate_keys(fleet.keys, step));
    remove(blocker);
    rotate_keys(fleet.keys, step);
  }
  const Loaded last(fleet.keys);
  EXPECT_FALSE(last.accepts_messages_of(first));
  EXPECT_FALSE(last.accepts_sets_of(first));
}

TEST(Keyring, NoStepOfARotationCanBeSkipped) {
  const ScratchFleet fleet;
  EXPECT_THROW(rotate_keys(fleet.keys, RotationStep::use), Error);
  rotate_keys(fleet.keys, RotationStep::add);
  EXPECT_THROW(rotate_keys(fleet.keys, RotationStep::retire), Error);
  rotate_keys(fleet.keys, RotationStep::use);
  EXPECT_THROW(rotate_keys(fleet.keys, RotationStep::add), Error);
}

TEST(Keyring, AFleetsKeysAreNeverOverwritten) {
  const ScratchFleet fleet;
  const std::string keys = read_text(fleet.keys.node());
  remove(fleet.root / "fleet.toml");
  EXPECT_THROW(create_fleet(fleet.root, fleet.config), Error);
  EXPECT_EQ(read_text(fleet.keys.node()), keys);
}

TEST(Keyring, ATokenWorksFromWhenItIsAddedUntilItIsRevoked) {
  const ScratchFleet fleet;
  EXPECT_THAT([&] { revoke_token(fleet.keys, "admin"); }, ThrowsMessage<Error>(HasSubstr("last write token")));
  EXPECT_THROW(add_token(fleet.keys, "../up", true), Error);
  add_token(fleet.keys, "deploy", true);
  const std::string secret = boost::trim_copy(read_text(fleet.keys.secret_of("deploy")));
  EXPECT_THAT(read_text(fleet.keys.tokens()), testing::Not(HasSubstr(secret)));

  const std::vector<Token> tokens = read_tokens(fleet.keys.tokens());
  ASSERT_EQ(authenticate(tokens, secret), &tokens.back());
  EXPECT_TRUE(tokens.back().write);
  EXPECT_EQ(authenticate(tokens, tokens.back().digest), nullptr);
  EXPECT_EQ(authenticate(tokens, ""), nullptr);

  revoke_token(fleet.keys, "deploy");
  EXPECT_EQ(authenticate(read_tokens(fleet.keys.tokens()), secret), nullptr);
}

TEST(Keyring, ACertificateIsGoodOnlyForItsFleetsControllers) {
  const ScratchFleet fleet;
  const Credential credential{read_text(fleet.keys.certificate()), read_text(fleet.keys.certificate_key())};
  const std::string authority = read_text(fleet.keys.authority());
  EXPECT_NO_THROW(check_credential(credential, authority, "10.0.0.1"));
  EXPECT_THROW(check_credential(credential, authority, "10.0.1.1"), Error);
  EXPECT_THROW(check_credential(credential, make_authority().certificate, "10.0.0.1"), Error);
}

}  // namespace
}  // namespace hover
