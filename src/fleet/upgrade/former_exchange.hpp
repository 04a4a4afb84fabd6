#pragma once

#include <deque>
#include <map>

#include "fleet/base/time.hpp"
#include "fleet/channel/channel.hpp"
#include "fleet/upgrade/former_set.hpp"

namespace hover {

// Holds a set of format 1, serves it to others, and fetches a newer one from whoever has it.
// The set never goes backwards, and changes whole or not at all.
//
// Tell it of every version that another node mentions, give it each SetRequest and SetPart, and call tick() every few
// tens of milliseconds.
class FormerExchange {
 public:
  FormerExchange(Channel& channel, const std::vector<VerifyingKey>& keys) : channel_(channel), keys_(keys) {}

  // Null until there is one.
  [[nodiscard]] const SharedSet& set() const { return set_; }
  [[nodiscard]] Version version() const { return set_ ? set_->version : Version{}; }

  // Takes a set that is already verified, if it is newer. Returns whether it was.
  bool adopt(SharedSet set);
  // Drops the set, and any fetch.
  void forget();

  // Fetches from the sender of `message` if `theirs` is newer.
  void heard(const Received& message, const Version& theirs, Instant now);

  // Sends, unasked, the start of what a node that holds `theirs` lacks.
  void push(Ipv4 to, const Version& theirs);

  void serve(const Received& message, const SetRequest& request);

  // Returns whether the set has changed.
  bool take(const Received& message, const SetPart& part, Instant now);

  void tick(Instant now);

 private:
  struct Source {
    Ipv4 node;
    Ipv4 via;
    Version version;
  };

  // A fetch in progress.
  struct Fetch {
    Source source;
    Instant retry_at;
    int silent_tries = 0;
    std::map<uint16_t, SetPart> parts;  // All of one version and one `since`.
    size_t awaited = 0;                 // Parts asked for and not yet here.
  };

  void send_parts(Ipv4 to, Ipv4 via, const SignedSet& set, const Version& since, std::vector<uint16_t> wanted);
  void ask(Instant now);
  [[nodiscard]] bool applies(const SetPart& part) const;
  [[nodiscard]] bool finish(const std::map<uint16_t, SetPart>& parts);

  Channel& channel_;
  const std::vector<VerifyingKey>& keys_;
  SharedSet set_;
  std::deque<SharedSet> being_fetched_;  // Recent sets that others are part of the way through fetching.
  std::optional<Fetch> fetch_;
  std::optional<Source> next_source_;  // The last other node heard to be ahead.
  bool want_whole_ = false;            // A delta did not lead to the signed content.
};

}  // namespace hover
