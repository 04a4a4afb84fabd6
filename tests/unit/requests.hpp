// One history of a store, to which requests are made directly.
#pragma once

#include "fleet/records/commit.hpp"
#include "fleet/records/view.hpp"

namespace hover {

struct Requests {
  Records records;
  uint64_t founding = 1;
  uint64_t unix_ms = 1'800'000'000'000;
  uint64_t epoch = 1;
  uint64_t counter = 0;

  [[nodiscard]] Date date() const { return records.latest().next(unix_ms, founding); }

  void commit(const Records& after) { records = with_counter(records, after, ++counter); }
  void ask(std::vector<Row> rows) { commit(records.with(std::move(rows))); }
  void absorb(const Records& theirs) { commit(hover::absorb(records, theirs, unix_ms, founding)); }

  // So many members, from the address `first` on.
  void add(Ipv4 first, uint32_t count = 1, std::string_view service = default_name) {
    std::vector<Row> rows;
    for (const BackendId id : spare_ids(backends_of(records, service), count)) {
      const MemberRecord member{{id, date()}, {Presence::in, date()}, {{}, date()}, {1, date()}};
      rows.push_back(member_key(service, {first.value++}).row(member));
    }
    ask(std::move(rows));
  }
  void edit(Ipv4 address, const MemberRecord& member, std::string_view service = default_name) {
    ask({member_key(service, address).row(member)});
  }
  void drain(Ipv4 address) { edit(address, {.drain = {{counter + 1, 600}, date()}}); }
  void undrain(Ipv4 address) { edit(address, {.presence = {Presence::in, date()}, .drain = {{}, date()}}); }
  void force_out(Ipv4 address) { edit(address, {.presence = {Presence::forced_out, date()}}); }

  // The store as it would be if it were recovered from this state, so much later.
  [[nodiscard]] Requests recovered(uint64_t after_ms = 60'000) const {
    Requests next{records, founding + after_ms, unix_ms + after_ms, epoch + 1, counter};
    next.absorb({});
    return next;
  }

  [[nodiscard]] Membership member(Ipv4 address) const {
    return membership_of(records, default_name, address).value_or(Membership{});
  }
  [[nodiscard]] SharedCopy copy(const SigningKey& key = {{9}}) const { return sign_copy(records, epoch, counter, key); }
};

}  // namespace hover
