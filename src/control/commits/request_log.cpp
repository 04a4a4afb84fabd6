#include "control/commits/request_log.hpp"

#include <absl/container/flat_hash_set.h>

namespace hover {
namespace {

// Stored logs hold these digests, so a request that an earlier release could make must keep its own.
Digest content_of(const Change& change) {
  Bytes bytes;
  Writer writer(bytes);
  const auto write_named = [&](const std::string& name, const auto& value) {
    if (!value) return;
    writer.write(name);
    writer.write(*value);
  };
  writer.write(change.op);
  writer.write(std::array{change.stamps, change.force});
  for (const Target& target : change.targets) {
    writer.write(target.address);
    writer.write(target.weight.value_or(0));
    writer.write(target.state.value_or(BackendState::removed));
    write_named("zone", target.zone);
    write_named("max_connections", target.max_connections);
    write_named("pool", target.pool);
    write_named("endpoint", target.endpoint);
  }
  if (change.deadline_s) writer.write(*change.deadline_s);
  if (!change.backup.empty()) writer.write(digest(change.backup));
  if (change.op == Op::settings) {
    const SettingsEdit& edit = change.settings;
    writer.write(std::array{edit.ipv4.has_value(), edit.ipv6.has_value()});
    writer.write(ServiceSettings{edit.ipv4.value_or(Address{}), edit.ipv6.value_or(Address{}),
                                 edit.drain_deadline_s.value_or(0), edit.mtu.value_or(0), edit.add_ports,
                                 edit.remove_ports});
  }
  if (change.service != default_name) writer.write(change.service);
  write_named("pool", change.pool);
  if (change.services) {
    writer.write(std::string("services"));
    for (const ServiceEdit& edit : *change.services) {
      writer.write(edit.name);
      write_named("ipv4", edit.ipv4);
      write_named("ipv6", edit.ipv6);
      writer.write(edit.ports);
      writer.write(edit.split);
    }
  }
  write_named("spread_s", change.spread_s);
  write_named("balance", change.settings.balance);
  write_named("slow_start_s", change.settings.slow_start_s);
  write_named("evict_silent_after_s", change.settings.evict_silent_after_s);
  write_named("syns_per_source", change.settings.syns_per_source);
  write_named("redials_per_s", change.settings.redials_per_s);
  write_named("for_s", change.for_s);
  for (const Prefix& prefix : change.prefixes) writer.write(prefix);
  return digest(bytes);
}

uint64_t tag_of(const Digest& request) { return load<uint64_t>(request.data()); }

}  // namespace

LogEntry entry_for(const Change& change, uint64_t unix_seconds) {
  return {.request = digest(encode(change.request_id)),
          .content = content_of(change),
          .unix_seconds = unix_seconds,
          .who = change.who,
          .op = change.op,
          .force = change.force && change.op != Op::restore};
}

void LogEntry::conclude(const Outcome& outcome) {
  epoch = outcome.version.epoch;
  counter = outcome.version.counter;
  effect = outcome.effect;
  effect.changed.resize(std::min<size_t>(effect.count, max_differences));
  effect.changed.shrink_to_fit();
  abridge();
}

void LogEntry::abridge() {
  if (effect.reason.size() <= max_reason) return;
  constexpr std::string_view ellipsis = " ...";
  size_t kept = max_reason - ellipsis.size();
  while (kept > 0 && (effect.reason[kept] & 0xc0) == 0x80) --kept;  // Not within a character of UTF-8.
  effect.reason = effect.reason.substr(0, kept).append(ellipsis);
}

Outcome LogEntry::answer_to(const LogEntry& retry) const {
  if (content == retry.content) return {.effect = effect, .version = {epoch, counter}, .replayed = true};
  return {.effect = {Ruling::conflict, "request_id: it was used for another change; make a new one for each"}};
}

void RequestLog::append(LogEntry entry) {
  places_[entry.request] = dropped_ + entries_.size();
  entries_.push_back(std::move(entry));
  if (entries_.size() <= max_size) return;
  places_.erase(entries_.front().request);
  if (const LogEntry& oldest = entries_.front(); oldest.effect.ruling == Ruling::done && !is_finding(oldest.op))
    expire(tag_of(oldest.request));
  entries_.pop_front();
  ++dropped_;
}

void RequestLog::expire(uint64_t tag) {
  expired_.push_back(tag);
  if (expired_.size() > max_expired) expired_.pop_front();
}

bool RequestLog::has_expired(const Digest& request) const {
  return std::ranges::find(expired_, tag_of(request)) != expired_.end();
}

// A clock may have gone back, so neither log need be sorted by time, as std::merge would require.
void RequestLog::weave(std::span<const LogEntry> others) {
  const auto age = [](const LogEntry& entry) { return std::tie(entry.unix_seconds, entry.epoch, entry.counter); };
  RequestLog own = std::exchange(*this, {});
  expired_ = std::move(own.expired_);
  auto other = others.begin();
  for (LogEntry& entry : own.entries_) {
    while (other != others.end() && age(*other) <= age(entry)) append(*other++);
    append(std::move(entry));
  }
  while (other != others.end()) append(*other++);
}

const LogEntry* RequestLog::find(const Digest& request) const {
  const auto found = places_.find(request);
  return found == places_.end() ? nullptr : &entries_[found->second - dropped_];
}

bool RequestLog::may_have_dropped(uint64_t from_unix_s, uint64_t to_unix_s) const {
  if (entries_.size() < max_size) return false;
  return from_unix_s <= entries_.front().unix_seconds && entries_.front().unix_seconds <= to_unix_s;
}

std::vector<LogEntry> RequestLog::last_changes(size_t limit) const {
  bool is_imported = false;  // From format 1, which also logged requests that made no version.
  std::vector<LogEntry> changes;
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && changes.size() < limit; ++entry) {
    const Effect& effect = entry->effect;
    const bool is_done = effect.ruling == Ruling::done && entry->request != Digest{};
    const bool altered = effect.count > 0 || effect.stamps_before != effect.stamps_after || !effect.reason.empty();
    const bool made_version = !is_imported || (entry + 1 != entries_.rend() && entry[1].epoch == entry->epoch &&
                                               entry[1].counter < entry->counter);
    if (entry->op == Op::upgrade) is_imported = true;
    if ((is_done && (altered || made_version)) || entry->op == Op::restore || entry->op == Op::rekey) {
      changes.push_back(*entry);
    }
  }
  std::ranges::reverse(changes);
  return changes;
}

bool has_lost_changes(std::span<const LogEntry> later, std::span<const LogEntry> earlier, size_t refusals) {
  absl::flat_hash_set<Digest> known;
  for (const LogEntry& entry : later) known.insert(entry.request);
  const auto has_aged_out = [&](const LogEntry& entry) {
    return !later.empty() && later.size() + refusals >= RequestLog::max_size &&
           std::tie(entry.epoch, entry.counter) <= std::tie(later.front().epoch, later.front().counter);
  };
  return std::ranges::any_of(earlier, [&](const LogEntry& entry) {
    return entry.request != Digest{} && entry.effect.ruling == Ruling::done && !known.contains(entry.request) &&
           !has_aged_out(entry);
  });
}

}  // namespace hover
