// A store that takes each request in a commit of its own.
#pragma once

#include <gmock/gmock.h>

#include "control/changes/draft.hpp"

namespace hover {

class Edits : public testing::Test {
 protected:
  Edits() { found(); }

  void found() {
    archive = {};
    unix_ms += 60'000;
    commit([](Draft& draft) { draft.open_epoch(); });
  }

  void commit(const std::function<void(Draft&)>& fill) {
    Draft draft(archive, viewer, unix_ms, unix_ms, controllers);
    if (!controllers.empty()) draft.hold_office();
    fill(draft);
    if (!controllers.empty()) draft.note_office();
    const std::optional<Commit> made = draft.commit();
    written = made ? write_commit(*made).size() : 0;
    if (made) archive.apply(*made);
  }

  Effect ask(Change change) {
    if (change.request_id.empty()) change.request_id = std::to_string(++requests);
    Effect effect;
    commit([&](Draft& draft) { effect = draft.add(change).effect; });
    return effect;
  }
  Effect ask(Op op, Ipv4 address) { return ask({.op = op, .targets = {{address}}}); }
  Effect restore(const Bytes& backup) { return ask({.op = Op::restore, .backup = backup, .backup_is_ours = true}); }

  [[nodiscard]] Membership member(Ipv4 address, std::string_view service = default_name) const {
    return membership_of(archive.records, service, address).value_or(Membership{});
  }

  std::vector<Ipv4> controllers;  // Without any, the store has no tenure.
  Archive archive;
  Viewer viewer;
  uint64_t unix_ms = 1'800'000'000'000;
  size_t requests = 0;
  size_t written = 0;
};

}  // namespace hover
