#pragma once

#include <bitset>
#include <map>

#include "fleet/base/codec.hpp"
#include "fleet/base/time.hpp"
#include "packet/hash.hpp"
#include "packet/parse.hpp"

namespace hover {

// What one IP fragment says of itself.
struct Fragment {
  // `packet` is a fragment that was parsed from `bytes`.
  Fragment(const FlowKey& flow_key, const Packet& packet, ByteView bytes);

  Address source;
  Address destination;
  uint64_t key = 0;  // The same for all fragments of one packet, on every balancer.
  uint32_t offset = 0;
  uint8_t protocol = 0;
  bool last = false;
  uint8_t ecn = 0;  // Its codepoint (RFC 3168).
  ByteView data;
};

// Puts IP packets back together, in bounded memory. Only a packet's first fragment has the ports, so none of them can
// be placed until they have all met.
class Reassembler {
 public:
  explicit Reassembler(DropCounts& drops) : drops_(drops) {}

  // The whole packet, if this was its missing piece.
  [[nodiscard]] std::optional<Bytes> add(const Fragment& fragment, Instant now);
  void tick(Instant now);

 private:
  struct Partial {
    Instant expires;
    Address source;
    std::map<uint32_t, Bytes> pieces;  // By offset.
    size_t bytes = 0;
    size_t size = 0;  // Known from the last fragment.
    uint8_t protocol = 0;
    std::bitset<4> codepoints;  // Which the pieces had.
  };
  using Partials = std::map<uint64_t, Partial>;

  void make_room(const Address& source);
  Partials::iterator abandon(Partials::iterator partial);

  DropCounts& drops_;
  Partials partials_;
};

}  // namespace hover
