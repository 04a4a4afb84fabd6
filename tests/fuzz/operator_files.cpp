// Each file or URL that an operator writes is refused with an Error, or is read as something that can be written back.
#include <fstream>

#include "cli/backend_list.hpp"
#include "daemon/controller/api/tokens.hpp"
#include "daemon/gate/server/ready_check.hpp"
#include "fuzz/input.hpp"
#include "os/text_file.hpp"
#include "unit/scratch_fleet.hpp"

namespace hover::fuzz {
namespace {

// The files of a new fleet.
struct Samples : ScratchFleet {
  std::string node = read_text(keys.node());
  std::string signing = read_text(keys.signing());
  std::string tokens = read_text(keys.tokens());
};

// `reformat` reads the file at `path` and returns what it would write for it. That must then read as itself.
void round_trip(const std::filesystem::path& path, const std::string& text, const auto& reformat) {
  std::string clean;
  std::ofstream(path) << text;
  attempt([&] { clean = reformat(); });
  if (clean.empty()) return;
  std::ofstream(path) << clean;
  require(reformat() == clean);
}

void read_any_file(FuzzedDataProvider& input) {
  static const Samples fleet;
  const KeyFolder& keys = fleet.keys;
  const auto config = fleet.root / "fleet.toml";
  const std::string backends = "[[backend]]\naddress = \"10.0.2.1\"\nweight = 2\nstate = \"draining\"\n";
  const std::string service = "[[service]]\nname = 'a'\nipv4 = '192.0.2.1'\nports = [443]\nsplit = 'a=95 b=5'\n";
  switch (input.ConsumeIntegralInRange(0, 6)) {
    case 0:
      return round_trip(config, edited(format_config(fleet.config), input),
                        [&] { return format_config(load_config(config)); });
    case 1:
      return round_trip(keys.node(), edited(fleet.node, input), [&] { return format_node_keys(load_node_keys(keys)); });
    case 2:
      return round_trip(keys.signing(), edited(fleet.signing, input),
                        [&] { return format_signing_keys(load_signing_keys(keys)); });
    case 3:
      return round_trip(keys.tokens(), edited(fleet.tokens, input),
                        [&] { return format_tokens(read_tokens(keys.tokens())); });
    case 4:
      return attempt([&] {
        require(load_in(edited(std::string("load=0.73\n"), input)) <= 1e15);
        const ReadyTarget target = ReadyTarget::parse(edited(std::string("http://[::1]:8080/ready?deep=1"), input));
        require(target.port != 0 && target.request.target.starts_with('/'));
      });
    case 5:
      return attempt([&] { return parse_service_list(parse_toml(edited(service + service, input), "backends.toml")); });
    default:
      attempt([&] { return parse_backend_list(parse_toml(edited(backends + backends, input), "backends.toml")); });
  }
}

}  // namespace
}  // namespace hover::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  hover::fuzz::read_any_file(input);
  return 0;
}
