#include "fleet/upgrade/former_set.hpp"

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

Version version_of(const BackendSet& set) { return {set.epoch, set.counter, digest(encode(set))}; }

SharedSet make_set(BackendSet set, const Version& version, const Signature& signature) {
  std::optional<ServiceSettings> service = settings_in(set);
  return std::make_shared<SignedSet>(SignedSet{std::move(set), version, signature, std::move(service)});
}

}  // namespace

SharedSet sign_set(BackendSet set, const SigningKey& key) {
  const Version version = version_of(set);
  return make_set(std::move(set), version, sign(key, encode(version)));
}

SharedSet verify_set(BackendSet set, const Signature& signature, std::span<const VerifyingKey> keys) {
  const Version version = version_of(set);
  if (!signed_by_any(keys, encode(version), signature)) return nullptr;
  return make_set(std::move(set), version, signature);
}

Bytes store_set(const SignedSet& set) { return encode(StoredSet{.set = set.set, .signature = set.signature}); }

SharedSet load_set(ByteView stored, std::span<const VerifyingKey> keys) {
  auto decoded = decode<StoredSet>(stored);
  if (!decoded || decoded->format != StoredSet::current_format) return nullptr;
  return verify_set(std::move(decoded->set), decoded->signature, keys);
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

std::vector<Backend> notes_for(const ServiceSettings& settings) {
  const Bytes bytes = encode(settings);
  std::vector<Backend> notes;
  for (size_t first = 0; first < bytes.size(); first += bytes_per_note) {
    uint32_t address = note_network;
    for (size_t at = first; at < first + bytes_per_note; ++at) {
      address = address << 8 | (at < bytes.size() ? bytes[at] : 0U);
    }
    notes.push_back(
        {.address = {address}, .weight = static_cast<uint16_t>(notes.size() + 1), .state = BackendState::abandoned});
  }
  return notes;
}

}  // namespace hover
