#include "fleet/format_1/former_set.hpp"

namespace hover {
namespace {

constexpr uint8_t note_network = 239;
constexpr size_t bytes_per_note = 3;

struct StoredSet {
  static constexpr uint32_t current_format = 0x57485301;  // "WHS", then 1.

  uint32_t format = current_format;
  BackendSet set;
  Signature signature{};
};

}  // namespace

Version version_of(const BackendSet& former) { return {former.epoch, former.counter, digest(encode(former))}; }

std::optional<BackendSet> load_former_set(ByteView stored, std::span<const VerifyingKey> keys) {
  auto decoded = decode<StoredSet>(stored);
  if (!decoded || decoded->format != StoredSet::current_format) return std::nullopt;
  if (!signed_by_any(keys, encode(version_of(decoded->set)), decoded->signature)) return std::nullopt;
  return std::move(decoded->set);
}

std::optional<ServiceSettings> settings_in(const BackendSet& set) {
  std::vector<Backend> notes;
  std::ranges::copy_if(set.backends, std::back_inserter(notes), is_note);
  std::ranges::sort(notes, {}, &Backend::weight);
  Bytes bytes;
  for (size_t place = 0; place < notes.size() && notes[place].weight == place + 1; ++place) {
    const Bytes address = encode(notes[place].address);
    bytes.insert(bytes.end(), address.end() - bytes_per_note, address.end());
  }

  ServiceSettings settings;
  Reader reader(bytes);
  reader.read(settings);
  if (!reader.ok() || settings.ports.size() + settings.removed_ports.size() > Service::max_ports) return std::nullopt;
  return settings;
}

bool is_note(const Backend& entry) { return !entry.is_member() && entry.address.value >> 24 == note_network; }

}  // namespace hover
