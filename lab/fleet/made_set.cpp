#include "lab/fleet/made_set.hpp"

#include "control/changes/edit.hpp"
#include "fleet/records/view.hpp"

namespace hover {
namespace {

Date date_at(uint64_t counter) { return {Date::least_clock + counter, 1}; }

Row changed_at(uint64_t counter, Row row) {
  row.changed_at = counter;
  return row;
}

Row member_row(const Backend& entry, Duration usual_deadline) {
  const Date date = date_at(entry.changed_at);
  MemberRecord member{
      .id = {entry.id, date}, .presence = {Presence::in, date}, .drain = {{}, date}, .weight = {entry.weight, date}};
  if (entry.state >= BackendState::leaving) member.presence.value = Presence::leaving;
  if (entry.state == BackendState::removed) member.ended = {true, date};
  if (entry.state == BackendState::abandoned) member.presence.value = Presence::forced_out;
  if (entry.state == BackendState::draining || entry.state == BackendState::leaving) {
    member.drain.value = {std::max<uint64_t>(drain_counter(entry.drain), 1),
                          static_cast<uint32_t>(deadline_of(entry.drain, usual_deadline) / 1s)};
  }
  return changed_at(entry.changed_at, member_key(default_name, entry.address).row(member));
}

}  // namespace

SharedSet sign_set(const BackendSet& set, const SigningKey& key, const FleetConfig& config, Level level) {
  std::vector<Row> rows;
  if (const std::optional<ServiceSettings> settings = settings_in(config)) rows = first_rows(*settings, 1);
  rows.push_back(fleet_key().row({.level = {level, date_at(level)}}));
  const auto [stamps, switched_at] = set.settings;
  rows.push_back(changed_at(switched_at, service_key(default_name).row({.stamps = {stamps, date_at(switched_at)}})));
  for (const Backend& entry : set.backends) {
    if (entry.address) rows.push_back(member_row(entry, config.drain_deadline));
  }
  return view_of(sign_copy(Records().with(std::move(rows)), set.epoch, set.counter, key), default_name);
}

}  // namespace hover
