#include "daemon/controller/file_settings.hpp"

#include "os/files.hpp"

namespace hover {
namespace {

constexpr size_t max_file_bytes = size_t{1} << 20;
constexpr const char* gains_file = "file-gains";

// What the set is still owed.
struct Gains {
  uint64_t request = 0;
  Address ipv4;
  Address ipv6;
  std::vector<uint16_t> ports;
};

template <typename Content>
std::optional<Content> read_as(const std::filesystem::path& path) {
  return decode<Content>(read_file(path, max_file_bytes).value_or(Bytes{}));
}

void add_gains(Gains& gains, const ServiceSettings& before, const ServiceSettings& in_file) {
  gains.request = random_seed();
  if (!before.ipv4) gains.ipv4 = in_file.ipv4;
  if (!before.ipv6) gains.ipv6 = in_file.ipv6;
  for (const uint16_t port : in_file.ports) {
    if (std::ranges::count(before.ports, port) + std::ranges::count(gains.ports, port) == 0)
      gains.ports.push_back(port);
  }
}

}  // namespace

std::optional<Change> note_file_settings(const std::optional<ServiceSettings>& in_file,
                                         const std::filesystem::path& state_dir, bool went_back) {
  const std::filesystem::path path = state_dir / "file-settings";
  const auto before = read_as<ServiceSettings>(path);
  Gains gains = read_as<Gains>(state_dir / gains_file).value_or(Gains{});
  const auto is_owed = [&] { return gains.ipv4 || gains.ipv6 || !gains.ports.empty(); };
  if (in_file && before != in_file) {
    if (before && went_back) add_gains(gains, *before, *in_file);
    if (is_owed()) replace_file(state_dir / gains_file, encode(gains));
    replace_file(path, encode(*in_file));
  }
  if (!is_owed()) return std::nullopt;

  // The way back writes the removed ports into the file too, so that their connections last.
  SettingsEdit edit{.add_ports = gains.ports, .keeps_removed_ports = true};
  if (gains.ipv4) edit.ipv4 = gains.ipv4;
  if (gains.ipv6) edit.ipv6 = gains.ipv6;
  return Change{.op = Op::settings,
                .settings = std::move(edit),
                .request_id = fmt::format("fleet.toml/{:016x}", gains.request),
                .who = "fleet.toml"};
}

// If it stays, the request is only sent again.
void forget_file_gains(const std::filesystem::path& state_dir) {
  std::error_code ignored;
  std::filesystem::remove(state_dir / gains_file, ignored);
}

}  // namespace hover
