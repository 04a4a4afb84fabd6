#include "fleet/records/copy.hpp"

namespace hover {
namespace {

constexpr size_t founding_at = sizeof(Digest) - sizeof(CopyHead::founding);

CopyHead head_of(const Records& records, uint64_t epoch, uint64_t counter) {
  return {epoch, counter, records.latest().founding, records.digest()};
}

}  // namespace

Version CopyHead::version() const {
  Version named{epoch, counter, root};
  store(&named.content[founding_at], founding);
  return named;
}

bool have_same_founding(const Version& left, const Version& right) {
  return load<uint64_t>(&left.content[founding_at]) == load<uint64_t>(&right.content[founding_at]);
}

bool Scope::includes(const Scope& other) const {
  return documents.empty() || (!other.documents.empty() && std::ranges::includes(documents, other.documents));
}

bool Scope::fits_a_datagram() const { return tagged::encode(*this).size() <= Page::max_size; }

bool Scope::overlaps(const KeyPrefix& prefix) const {
  return documents.empty() || std::ranges::any_of(documents, [&](const std::string& document) {
           return KeyPrefix::starting(document).overlaps(prefix);
         });
}

Version version_of(const Records& records, uint64_t epoch, uint64_t counter) {
  return head_of(records, epoch, counter).version();
}

SharedCopy sign_copy(const Records& records, uint64_t epoch, uint64_t counter, const SigningKey& key) {
  const CopyHead head = head_of(records, epoch, counter);
  return std::make_shared<SignedCopy>(SignedCopy{Signed<CopyHead>::by(key, head), head.version(), records});
}

}  // namespace hover
