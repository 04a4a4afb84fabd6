#include "fleet/service_settings.hpp"

#include "fleet/backend_set.hpp"

namespace hover {
namespace {

constexpr uint8_t note_network = 239;
constexpr size_t bytes_per_note = 3;

}  // namespace

std::optional<ServiceSettings> settings_in(const FleetConfig& config) {
  const Service& service = config.service;
  if (!service.ipv4 && !service.ipv6) return std::nullopt;
  return ServiceSettings{.ipv4 = service.ipv4,
                         .ipv6 = service.ipv6,
                         .drain_deadline_s = static_cast<uint32_t>(config.drain_deadline / 1s),
                         .mtu = static_cast<uint16_t>(config.mtu),
                         .ports = {std::begin(service.ports), std::ranges::find(service.ports, 0)}};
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
