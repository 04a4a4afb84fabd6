#include <gtest/gtest.h>

#include <set>

#include "fleet/channel/replay_window.hpp"
#include "packet/hash.hpp"

namespace hover {
namespace {

TEST(ReplayWindow, AgreesWithAListOfAllThatItHasAdmitted) {
  constexpr uint64_t first = 5'000;
  for (const size_t width : {64, 1'024}) {
    ReplayWindow window(width, first);
    std::set<uint64_t> admitted{first};
    for (uint64_t step = 1; step < 50'000; ++step) {
      const uint64_t newest = *admitted.rbegin();
      const uint64_t ahead = step % 500 == 0 ? 3 * width : 8;
      const uint64_t counter = newest + ahead - remix(step) % (width + ahead + 8);
      const bool is_fresh = counter > first && counter + width > newest && admitted.insert(counter).second;
      ASSERT_EQ(window.admit(counter), is_fresh) << "width " << width << ", step " << step;
    }
  }
}

}  // namespace
}  // namespace hover
