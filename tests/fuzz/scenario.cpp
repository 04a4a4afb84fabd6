// A scenario file, or the words of `hover-lab do`, is either read or refused with an Error.
#include "lab/scenario/scenario.hpp"

#include <sys/mman.h>

#include <boost/algorithm/string.hpp>
#include <fstream>

#include "embedded/demo_toml.hpp"
#include "fuzz/input.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hover;
  static const std::string path = fmt::format("/proc/self/fd/{}", memfd_create("scenario", 0));
  FuzzedDataProvider input(data, size);
  if (input.ConsumeBool()) {
    std::ofstream(path) << fuzz::edited(std::string(embedded::demo_toml()), input);
    fuzz::attempt([&] { return lab::load_scenario(path); });
    return 0;
  }
  const std::string sample = input.PickValueInArray(
      {"kill balancer:25% for_s=2 disk=old", "partition backend:0-2 from=router,control:leader for_s=1 one_way=true",
       "deploy backend:all percent_per_min=5 step_s=1 replace=true", "flood kind=syn flows=10 for_s=1"});
  std::vector<std::string> words;
  boost::split(words, fuzz::edited(sample, input), boost::is_space());
  fuzz::attempt([&] { return lab::parse_event(words, lab::Lineup(lab::FleetPlan{.balancers = 4, .backends = 4}), 1); });
  return 0;
}
