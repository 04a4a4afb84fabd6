#pragma once

#include "fleet/channel/channel.hpp"
#include "fleet/records/shelf.hpp"

namespace hover {

// Fetches signed copies from other nodes, and puts each on the shelf once all of it has come. It asks only for the
// pages that it lacks, and any page is checked against the signed head, so a fetch can go on from any source.
class CopyFetcher {
 public:
  // A gate gives its address, and fetches only the services that list it.
  CopyFetcher(Channel& channel, Shelf& shelf, Ipv4 gate) : channel_(channel), shelf_(shelf), gate_(gate) {}

  // Fetches from the sender of `message`, unless `theirs` is older than the shelf's or has been seen.
  void heard(const Received& message, const Version& theirs, Instant now);
  // The same, if the sender says which part of that version it has.
  void heard(const Received& message, const Version& theirs, const Scope& scope, Instant now);
  void take(const Received& message, const CopyPart& part, std::span<const VerifyingKey> keys, Instant now);
  void tick(Instant now);

  // Whether a source is answering with a newer copy, whose signature is good.
  [[nodiscard]] bool is_fetching() const { return newer_ && !newer_->copy.head.statement.empty(); }

  // Gives up on versions up to this one, which the node has got in another way.
  void skip_to(const Version& version);

 private:
  struct Fetch {
    Ipv4 source;
    Ipv4 via;
    SignedCopy copy;  // Until the first answer, only its version is known.
    Digest root{};
    std::vector<PageGap> gaps;
    Instant retry_at;
    int silent_tries = 0;
  };

  [[nodiscard]] bool is_free_for(const std::optional<Fetch>& slot, const Version& version) const;
  [[nodiscard]] Records progress(const std::optional<Fetch>& slot, const Scope& scope) const;
  // Adds the loose pages to the fetch. Returns whether that has finished it.
  bool advance(Fetch& fetch);
  void put_services_first(Fetch& fetch);
  void ask(Fetch& fetch, Instant now);
  void retry(std::optional<Fetch>& fetch, int most_tries, Instant now);
  [[nodiscard]] Scope own_scope() const;

  Channel& channel_;
  Shelf& shelf_;
  Ipv4 gate_;
  LoosePages loose_;
  absl::flat_hash_map<Ipv4, Scope> scopes_;  // What each source last said that it holds. A gate has only a part.
  // Apart, so that no offer of an old copy holds up a change.
  std::optional<Fetch> newer_;
  std::optional<Fetch> older_;
  Records blocks_so_far_;      // What has come of a whole copy whose fetch may give way to a change.
  std::optional<Fetch> next_;  // The last other source or version that was heard to be ahead.
};

}  // namespace hover
