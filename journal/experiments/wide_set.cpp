// Writes a balancer's file with 999 services of 20 backends, as if a lost store had signed it. The balancer offers it,
// and so a real fleet comes to hold them (control_speed.py, journal/records-in-a-tree.md).
//   experiment-wide_set FLEET_TOML FILE
#include "daemon/config.hpp"
#include "fleet/holdings.hpp"
#include "fleet/records/schema.hpp"
#include "os/files.hpp"

int main(int argc, char** argv) {
  using namespace hover;
  if (argc != 3) return 2;
  const Date date = Date().next(1'700'000'000'000, 1);
  std::vector<Row> rows;
  for (uint32_t number = 20; number < 20'000; ++number) {
    const MemberRecord member{{backend_id(number % 20), date}, {Presence::in, date}, {{}, date}, {1, date}};
    rows.push_back(member_key("service-" + std::to_string(number / 20), {0x0ac80000 + number}).row(member));
  }
  Holdings held;
  held.copies = {sign_copy(Records().with(rows), 1, 1, load_signing_keys(KeyFolder(argv[1])).front())};
  replace_file(argv[2], store_holdings(held));
}
