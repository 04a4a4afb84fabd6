#pragma once

#include <absl/container/inlined_vector.h>

#include "balancer/health/poller.hpp"
#include "packet/balancer/decide.hpp"

namespace hover {

// One lookup's question, the gates that might own its connection, and what each has said. Lookups decides when to ask.
class Inquiry {
 public:
  static constexpr uint8_t max_asks = 3;

  struct Candidate {
    BackendId gate;
    uint8_t asks = 0;
    uint8_t first_asked_in = 0;  // The lookup's round.
    bool asked = false;          // The question as it now stands.
    bool answered = false;
    bool half_open = false;
    bool remnant = false;
    bool claims_bucket = false;
    bool long_odds = false;  // Only the table points to it, and not the packet.
    // The evidence that it opened the connection.
    bool claims = false;
    bool stamped = false;
    bool tracked = false;

    // Whether the evidence is of this very connection, as a closed record is, and not just of its 5-tuple or its
    // timestamp. An entry is too coarse: a device's next connection from the same port and number fits it once in
    // 11,000.
    [[nodiscard]] bool has_record() const { return stamped && claims; }
    [[nodiscard]] bool has_evidence() const { return claims || stamped || tracked; }
  };

  explicit Inquiry(const Poller& poller) : poller_(&poller) {}

  // Makes this packet the question, and takes in the gates that it and the tables point to.
  void pose(const TableView& view, const Arrival& arrival, uint64_t serial);

  // Takes in the exact claimants, and the bucket's if the cookie names them or the
  // inquiry has been widened.
  void gather(const TableView& view, const ClaimIndex& claims);
  void widen() { wide_ = true; }

  // Takes in the gate of a peer's tracking entry.
  void recall(const TableView& view, BackendId gate);
  // The will of one of that gate's ended boots has the 5-tuple. That is a reason to seek a proof, and no part of one.
  void note_will_of(BackendId gate) { list_sender_ = gate; }
  // Takes in the gate that the echo names. A socket goes on stamping after stamps are turned off.
  void heed_stamp(const TableView& view);
  // Notes a gate that only the cookie names, if its reboot or removal may have cut that handshake short.
  void heed_cookie(const TableView& view, Instant booted_since);

  // Asks everyone again.
  void reopen(uint64_t serial);

  // A no counts only for the question as it now stands.
  void note(BackendId gate, const LookupAnswer& answer);

  // The gate whose handshake the question ends, or failing that the one whose closed connection it fits, if no gate
  // with better evidence may still own the connection.
  [[nodiscard]] std::optional<BackendId> weak_owner() const;

  // Whether a cookie that no cache knows would win over the claim of a backend that has left or lost the connection.
  // One of the two is chance, and only the entry of the balancer that carried that connection can say which.
  [[nodiscard]] bool is_cookie_against_claim() const;

  // The silent gate whose entry is within a window of the question, or that bears its contested stamp, once the other
  // candidates have denied it.
  [[nodiscard]] std::optional<BackendId> silent_owner(const TableView& view) const;

  // None if nothing more is to come for `owner`.
  [[nodiscard]] std::optional<Tracked> entry_for(BackendId owner) const;

  // The question, as it is shown to a gate that may reset its client.
  [[nodiscard]] Orphan orphan() const { return {question_.flow, question_.seq, question_.ack, stamp_}; }
  // Whether every candidate has said no, but for silent ones that only the table or a bucket points to.
  [[nodiscard]] bool is_denied(const TableView& view) const;
  [[nodiscard]] bool is_unsure() const { return unsure_; }
  // Tells each gate that there is evidence for that nobody owns the connection.
  void report_orphan(Poller& poller) const;

  [[nodiscard]] bool any(auto test) const { return std::ranges::any_of(candidates_, test); }
  [[nodiscard]] bool all_answered() const { return std::ranges::all_of(candidates_, &Candidate::answered); }
  // The same, but given a record a silent gate need not answer if only chance or the table points to it.
  [[nodiscard]] bool all_rivals_answered(const TableView& view) const;
  [[nodiscard]] bool expects_reply() const { return expects_reply_; }
  [[nodiscard]] bool ends_handshake() const { return ends_handshake_; }
  [[nodiscard]] bool may_be_orphan() const;
  [[nodiscard]] std::optional<BackendId> list_sender() const { return list_sender_; }
  [[nodiscard]] bool is_wide() const { return wide_; }
  [[nodiscard]] const Lookup& question() const { return question_; }
  [[nodiscard]] uint32_t echo() const { return echo_; }
  [[nodiscard]] FlowHash hash() const { return hash_; }
  [[nodiscard]] std::span<Candidate> candidates() { return candidates_; }

 private:
  [[nodiscard]] std::optional<BackendId> silent_bearer(const Tables& tables) const;
  // Only members are candidates, and with evidence those that have lately departed. Returns null for another.
  Candidate* consider(const TableView& view, BackendId gate, bool Candidate::* reason = nullptr);
  [[nodiscard]] bool is_named(BackendId gate) const { return std::ranges::count(named_, gate) != 0; }
  [[nodiscard]] bool is_told_of_orphan(const Candidate& candidate) const;
  [[nodiscard]] bool rests_on_cookie() const;

  const Poller* poller_;
  Lookup question_;
  FlowHash hash_;
  uint32_t echo_ = 0;
  uint32_t stamp_ = 0;                       // The latest echo that was taken for one.
  absl::InlinedVector<BackendId, 4> named_;  // By the cookie that the question would answer.
  absl::InlinedVector<BackendId, 2> gone_;   // Those of them that heed_cookie() has noted.
  absl::InlinedVector<Candidate, 2> candidates_;
  std::optional<BackendId> foreign_to_;  // The backend of the flow's entry, if that is foreign.
  std::optional<BackendId> presumed_;    // The gate that silent_owner() may name.
  std::optional<BackendId> list_sender_;
  std::optional<BackendId> spared_;  // A gate that is never a candidate.
  bool lacks_claims_ = false;        // The owner's may be among those that have yet to come.
  bool has_timestamp_ = false;
  bool is_tracked_ = false;     // Even to a backend that is no candidate, since it left long ago.
  bool expects_reply_ = false;  // RSTs and ICMP errors are not followed by more, and are not answered.
  bool ends_handshake_ = false;
  bool wide_ = false;
  bool unsure_ = false;
};

}  // namespace hover
