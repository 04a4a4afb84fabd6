#include <gtest/gtest.h>

#include <thread>

#include "os/sockets/fuse.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

TEST(Fuse, AThreadThatIsHeldUpAfterItsLookAtTheClockHasNothingLeftToSend) {
  iovec message{nullptr, 100};
  const Fuse fuse(message, now() + 10ms);
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(message.iov_len, 0);
}

TEST(Fuse, ItLeavesAMessageAloneUntilItsTimeAndOnceItIsGone) {
  iovec message{nullptr, 100};
  const Fuse far(message, now() + 1h);
  {
    const Fuse near(message, now() + 500ms);
  }
  std::this_thread::sleep_for(600ms);
  EXPECT_EQ(message.iov_len, 100);
}

}  // namespace
}  // namespace hover
