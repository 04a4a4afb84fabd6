// SPDX-License-Identifier: MIT OR GPL-2.0
// The host's routes to the fleet, as the XDP program follows them. The process copies them here, because asking the
// kernel for each packet would cost more than all the rest of its way. One thread writes, and each word stands alone.
#pragma once

#include "packet/address.hpp"
#include "packet/paths.hpp"
#include "packet/shared.hpp"

namespace hover {

// A MAC address is held in the low six bytes of a word, as it lies in a frame.
HOVER_INLINE uint64_t mac_in(uint64_t word) { return word << 16 >> 16; }

// How a frame leaves: the neighbour's MAC address, and above it the number of an Outlet.
struct Exit {
  static constexpr uint64_t same_card = 0;  // Untagged, by the card that the frame came by.
  static constexpr uint64_t own_gate = 1;   // Up to the gate on this host.
  static constexpr uint64_t first_outlet = 2;

  uint64_t word = 0;  // Zero leaves the packet to the threads, and so to the kernel's routing.

  HOVER_INLINE static Exit to(uint64_t neighbour, uint64_t outlet) { return {outlet << 48 | neighbour}; }
  [[nodiscard]] HOVER_INLINE uint32_t outlet() const { return word >> 48; }
};

// A VLAN, or another card than the one that the frame came by, or both.
struct Outlet {
  Shared<uint64_t> mac;
  Shared<uint32_t> vlan;        // Zero for no tag.
  Shared<uint32_t> other_card;  // Its index, or zero.
};

struct Exits {
  static constexpr uint32_t max_cards = 7;
  static constexpr uint32_t max_outlets = 64;
  static constexpr uint32_t max_gateways = 16;
  static constexpr uint32_t place_bits = 15;
  static constexpr uint32_t places_tried = 8;  // A next hop that finds them all taken is left to the threads.

  // The outlet for answers to hellos, on a card with VLANs, until its routers are known to be on just one of them.
  static constexpr uint32_t unknown_outlet = max_outlets;

  struct Card {
    Shared<uint64_t> mac;
    Shared<uint32_t> has_vlans;
    Shared<uint32_t> hello_outlet;  // A card may take the tag off a frame before XDP sees it.
  };

  struct Neighbour {
    Shared<uint64_t> from_card[max_cards];  // An Exit.
  };

  struct NextHop {
    Shared<uint64_t> address;
    Shared<uint64_t> choices;  // Four bits for each path: its place in `gateways`, or zero for `only`.
    Neighbour only;
  };

  // On most hosts one card leads to one router for the whole fleet. This is then its Exit, and `next_hops` is not read.
  Shared<uint64_t> only_exit;
  Card cards[max_cards];
  Outlet outlets[max_outlets];
  Neighbour gateways[max_gateways];  // Of the routes that have several. The first is not used.
  alignas(64) NextHop next_hops[1 << place_bits];

  // For a program that is run with no host to follow, as in a benchmark.
  void assume_one_router(uint64_t card_mac, uint64_t router_mac) {
    cards[0].mac.set(card_mac);
    only_exit.set(Exit::to(router_mac, Exit::same_card).word);
  }

  // The number of the card that has this address, or max_cards.
  [[nodiscard]] HOVER_INLINE uint32_t card_with(uint64_t mac) const {
#pragma GCC unroll 7
    for (uint32_t card = 0; card < max_cards; ++card) {
      if (cards[card].mac.get() == mac) [[likely]]
        return card;
    }
    return max_cards;
  }

  // The first of the places for `address` that holds `held`, or null. A free one holds no address.
  [[nodiscard]] HOVER_INLINE NextHop* find(Ipv4 address, Ipv4 held) {
    const uint32_t first = address.value * 0x9e37'79b1U >> (32 - place_bits);
    for (uint32_t tried = 0; tried < places_tried; ++tried) {
      NextHop& place = next_hops[(first + tried) % (1 << place_bits)];
      if (place.address.get() == held.value) return &place;
    }
    return nullptr;
  }

  [[nodiscard]] HOVER_INLINE Exit look_up(uint64_t card_mac, Ipv4 next_hop, uint32_t path) {
    const uint32_t card = card_with(card_mac);
    const NextHop* known = find(next_hop, next_hop);
    if (known == nullptr) return {};
    const uint64_t choice = known->choices.get() >> 4 * (path % path_count) & (max_gateways - 1);
    const Neighbour& neighbour = choice == 0 ? known->only : gateways[bounded(choice, max_gateways)];
    return {neighbour.from_card[bounded(card, max_cards)].get()};
  }
};

}  // namespace hover
