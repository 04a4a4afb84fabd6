#include "balancer/fragments.hpp"

#include "fleet/base/build_packet.hpp"
#include "packet/checksum.hpp"

namespace hover {
namespace {

constexpr size_t max_partials = 512;
constexpr ptrdiff_t partials_per_source = 32;
constexpr size_t max_pieces = 64;
constexpr size_t max_payload = 9'000;
constexpr Duration patience = 2s;

constexpr uint8_t not_ecn_capable = 0, congested = 3;

// Where the two ECN bits are in the second byte of an IP header.
int ecn_shift(const Address& source) { return source.is_ipv4() ? 0 : 4; }

Bytes whole_packet(const Fragment& any, uint8_t protocol, uint8_t ecn, ByteView payload) {
  Bytes whole = build_ip(any.source, any.destination, protocol, payload);
  whole[1] = ecn << ecn_shift(any.source);
  if (any.source.is_ipv4()) seal_ipv4_header(whole.data(), 20);
  return whole;
}

}  // namespace

Fragment::Fragment(const FlowKey& flow_key, const Packet& packet, ByteView bytes)
    : source(packet.source),
      destination(packet.destination),
      data(bytes.first(packet.length).subspan(packet.transport_at)) {
  ecn = bytes[1] >> ecn_shift(source) & 3;
  uint32_t identification = 0;
  if (source.is_ipv4()) {
    identification = load16(&bytes[4]) | bytes[9] << 16;
    offset = (load16(&bytes[6]) & 0x1fff) * 8;
    last = (bytes[6] & 0x20) == 0;
    protocol = bytes[9];
  } else {
    identification = load32(&data[4]);
    offset = load16(&data[2]) & 0xfff8;
    last = (data[3] & 1) == 0;
    protocol = data[0];
    data = data.subspan(8);
  }
  key = hash_flow(flow_key, {source, static_cast<uint16_t>(identification >> 16), static_cast<uint16_t>(identification),
                             packet.called})
            .bits;
}

std::optional<Bytes> Reassembler::add(const Fragment& fragment, Instant now) {
  // An atomic fragment has nothing to do with others of its identification (RFC 8200, section 4.5).
  if (fragment.offset == 0 && fragment.last) {
    return whole_packet(fragment, fragment.protocol, fragment.ecn, fragment.data);
  }
  if (partials_.size() >= max_partials && !partials_.contains(fragment.key)) make_room(fragment.source);
  const auto found = partials_.try_emplace(fragment.key, Partial{now + patience, fragment.source}).first;
  Partial& partial = found->second;
  const auto [place, fresh] = partial.pieces.try_emplace(fragment.offset, fragment.data.begin(), fragment.data.end());
  if (!fresh) {
    if (!std::ranges::equal(place->second, fragment.data)) abandon(found);
    return std::nullopt;
  }
  partial.bytes += fragment.data.size();
  partial.codepoints.set(fragment.ecn);
  if (fragment.offset == 0) partial.protocol = fragment.protocol;
  if (fragment.last) partial.size = fragment.offset + fragment.data.size();
  const bool too_large = partial.bytes > max_payload || partial.pieces.size() > max_pieces;
  if (!too_large && (partial.size == 0 || partial.bytes < partial.size)) return std::nullopt;

  // The pieces must fit end to end. Overlaps are how filters are evaded, so they void the packet (RFC 5722).
  Bytes payload;
  for (const auto& [offset, piece] : partial.pieces) {
    if (offset != payload.size()) break;
    payload.insert(payload.end(), piece.begin(), piece.end());
  }
  // A mark of congestion may be neither lost nor given to a sender that cannot read it (RFC 3168, section 5.3).
  const bool marked = partial.codepoints[congested];
  if (too_large || payload.size() != partial.size || partial.bytes != partial.size ||
      (marked && partial.codepoints[not_ecn_capable])) {
    abandon(found);
    return std::nullopt;
  }
  Bytes whole = whole_packet(fragment, partial.protocol, marked ? congested : fragment.ecn, payload);
  partials_.erase(found);
  return whole;
}

// A source that has more than its share pushes out only its own.
void Reassembler::make_room(const Address& source) {
  const auto is_own = [&](const auto& entry) { return entry.second.source == source; };
  const bool has_share = std::ranges::count_if(partials_, is_own) >= partials_per_source;
  abandon(std::ranges::min_element(partials_, {}, [&](const auto& entry) {
    return has_share && !is_own(entry) ? Instant::max() : entry.second.expires;
  }));
}

void Reassembler::tick(Instant now) {
  for (auto partial = partials_.begin(); partial != partials_.end();) {
    partial = partial->second.expires <= now ? abandon(partial) : std::next(partial);
  }
}

Reassembler::Partials::iterator Reassembler::abandon(Partials::iterator partial) {
  drops_.count(Drop::bad_fragment, partial->second.pieces.size());
  return partials_.erase(partial);
}

}  // namespace hover
