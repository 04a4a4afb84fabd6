#include "fleet/records/schema.hpp"

#include "fleet/base/text.hpp"

namespace hover {
namespace {

constexpr char service_mark = 's';

// Big-endian, so that keys sort as their numbers do. The dot keeps a key from ending in a zero byte.
std::string spelled(uint64_t number, size_t size) {
  std::string text;
  while (size-- > 0) text.push_back(static_cast<char>(number >> 8 * size));
  return text + '.';
}

uint64_t number_in(std::string_view key) {
  uint64_t number = 0;
  for (size_t at = document_of(key).size() + 1; at + 1 < key.size(); ++at) {
    number = number << 8 | static_cast<uint8_t>(key[at]);
  }
  return number;
}

void collect_services(const SharedPage& page, std::vector<std::string>& names) {
  if (!page) return;
  const std::string shared = page->prefix.bytes.substr(0, page->prefix.digits / KeyPrefix::digits_per_byte);
  if (const std::string_view name = service_in(shared); !name.empty()) {
    names.emplace_back(name);
    return;
  }
  for (const SharedPage& child : page->children) collect_services(child, names);
}

}  // namespace

std::string fleet_document() { return {'f', '\0'}; }
std::string node_document(Ipv4 node) { return fmt::format("n{}{}", node, '\0'); }
std::string service_document(std::string_view service) { return fmt::format("{}{}{}", service_mark, service, '\0'); }
std::string all_service_documents() { return {service_mark}; }
std::string keys_of(std::string document, RecordKind kind) { return std::move(document) + static_cast<char>(kind); }

RecordKey<FleetRecord> fleet_key() { return {keys_of(fleet_document(), RecordKind::fleet)}; }

RecordKey<NodeRecord> node_key(Ipv4 node) { return {keys_of(node_document(node), RecordKind::node)}; }

RecordKey<BootRecord> boot_key(Ipv4 node, uint64_t boot) {
  return {keys_of(node_document(node), RecordKind::boot) + spelled(boot, 8)};
}

RecordKey<ServiceRecord> service_key(std::string_view service) {
  return {keys_of(service_document(service), RecordKind::service)};
}

RecordKey<ListenerRecord> listener_key(std::string_view service, ServicePort port) {
  const uint32_t number = static_cast<uint32_t>(port.protocol) << 16 | port.number;
  return {keys_of(service_document(service), RecordKind::listener) + spelled(number, 3)};
}

RecordKey<PoolRecord> pool_key(std::string_view service, std::string_view pool) {
  return {keys_of(service_document(service), RecordKind::pool).append(pool)};
}

RecordKey<ListRecord> list_key(std::string_view service) {
  return {keys_of(service_document(service), RecordKind::list)};
}

RecordKey<MemberRecord> member_key(std::string_view service, Ipv4 address) {
  return {keys_of(service_document(service), RecordKind::member) + spelled(address.value, 4)};
}

RecordKind kind_in(std::string_view key) {
  const size_t at = document_of(key).size();
  return static_cast<RecordKind>(at < key.size() ? key[at] : '\0');
}

std::string_view service_in(std::string_view key) {
  const std::string_view document = document_of(key);
  return document.starts_with(service_mark) ? document.substr(1, document.size() - 2) : std::string_view();
}

Ipv4 member_in(std::string_view key) { return {static_cast<uint32_t>(number_in(key))}; }

ServicePort listener_in(std::string_view key) {
  const uint64_t number = number_in(key);
  return {static_cast<uint16_t>(number), static_cast<Protocol>(number >> 16)};
}

std::vector<std::string> services_in(const Records& records) {
  std::vector<std::string> names;
  collect_services(page_at(records.root(), KeyPrefix::starting({&service_mark, 1})), names);
  return names;
}

}  // namespace hover
