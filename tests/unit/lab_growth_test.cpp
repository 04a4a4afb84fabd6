// A leak shows in the report, whatever else restarts.

#include <bpf/bpf.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <boost/json.hpp>

#include "lab/check/growth.hpp"
#include "lab/run/footprints.hpp"
#include "os/files.hpp"

namespace hover::lab {
namespace {

TEST(Growth, OneProcessThatLeaksShowsThoughRestartsKeepTheMeanLevel) {
  const auto gate = [](double at_s, int pid, double megabytes) {
    return Footprint{at_s, {"gate"}, 0, pid, {.resident_mb = megabytes}};
  };
  const GrowthByProgram growth =
      measure_growth({gate(120, 1, 30), gate(0, 1, 10), gate(60, 1, 20), gate(0, 2, 30), gate(120, 3, 10)});
  EXPECT_THAT(to_text(growth), testing::HasSubstr("gate                resident_mb 20.0 20.0 20.0 (+20.0)\n"));
  const boost::json::value json = to_json(growth).at("gate");
  EXPECT_EQ(json.at("processes"), boost::json::parse("[2, 1, 2]"));
  EXPECT_EQ(json.at("resident_mb").at("most"), boost::json::parse("[30.0, 20.0, 30.0]"));
}

TEST(Growth, CountsMemoryDescriptorsMapsAndTheirEntries) {
  const Resources before = resources_of(::getpid(), true);
  const Mapping memory(50'000'000);  // The heap may have that much resident already.
  std::ranges::fill(memory.bytes(), 1);
  const Fd map(checked(bpf_map_create(BPF_MAP_TYPE_HASH, "leak", 4, 4, 100'000, nullptr), "make a map"));
  const Fd same_map(::dup(map.get()));
  for (uint32_t key = 0; key < 7; ++key) ASSERT_EQ(bpf_map_update_elem(map.get(), &key, &key, BPF_ANY), 0);

  const Resources after = resources_of(::getpid(), true);
  EXPECT_GT(after.resident_mb - before.resident_mb, 40);
  EXPECT_EQ(after.descriptors - before.descriptors, 2);
  EXPECT_EQ(after.bpf_maps - before.bpf_maps, 1);
  EXPECT_EQ(after.bpf_entries - before.bpf_entries, 7);
  EXPECT_GT(after.bpf_mb - before.bpf_mb, 0.8);
}

}  // namespace
}  // namespace hover::lab
