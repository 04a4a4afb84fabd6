#include "fleet/backend_set.hpp"

#include <algorithm>

namespace hover {
namespace {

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

const char* to_string(BackendState state) {
  constexpr std::array names = {"active", "draining", "leaving", "removed", "abandoned"};
  return names.at(static_cast<size_t>(state));
}

uint64_t total_weight(std::span<const Backend> backends) {
  uint64_t total = 0;
  for (const Backend& backend : backends) total += backend.weight;
  return total;
}

const Backend* BackendSet::find(Ipv4 address) const {
  const Backend* latest = nullptr;
  for (const Backend& backend : backends) {
    if (backend.address != address) continue;
    if (backend.is_member()) return &backend;
    if (latest == nullptr || backend.changed_at > latest->changed_at) latest = &backend;
  }
  return latest;
}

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

}  // namespace hover
