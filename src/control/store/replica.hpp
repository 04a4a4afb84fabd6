#pragma once

#include <random>

#include "control/store/clocks.hpp"
#include "control/store/leavers.hpp"
#include "control/store/local_copy.hpp"
#include "control/store/lost_time.hpp"

namespace hover::replication {

// One controller's part of the store, without sockets, clocks or disks.
//
// etcd only puts records in order. A record is committed once a majority of the controllers have synced it to their own
// copies, and a read is confirmed by asking a majority. So a faulty etcd can cost time, but no answer, and it is thrown
// away whenever it is in doubt (recovery.hpp).
//
// Call poll() after each event and every few milliseconds, and start all the work that it returns. Each write, call
// and question must get its handle_ call, if only with a failure. Not thread-safe.
class Replica {
 public:
  struct Options {
    Ipv4 address;
    std::vector<Ipv4> controllers;
    // The operator's word that silent controllers need not be waited for. That holds for those that the list has
    // dropped, and for any once a majority say so and have no data.
    bool bootstrap = false;
    uint64_t seed = 0;  // Must differ between starts.
    ControlKey key;     // Signs the records and the copy. It must outlast every rotation.
  };

  struct Launch {
    TermRecord term_record;
    bool resumes = false;     // On the files that etcd has. Otherwise on none.
    bool is_trial = false;    // Alone and on files of its own, only to see whether etcd runs.
    bool is_refused = false;  // It would clash with the others' etcd. End any that runs, and report an exit.
  };

  struct Work {
    std::optional<DiskWrite> write;
    std::optional<Launch> launch;  // Of this controller's member of etcd, in place of any that runs.
    std::optional<SequencerCall> call;
    std::vector<std::pair<Ipv4, Question>> questions;
    std::vector<std::pair<uint64_t, Report>> answers;  // By the ticket of the question.
  };

  Replica(Options options, SavedCopy saved, Contents& contents);

  // Whether the contents are the latest known, and no proposal of this controller's is under way.
  [[nodiscard]] bool can_propose() const;
  // The edit is committed on top of the present contents, or not at all. If can_propose() is true again before the
  // edit has been applied, it has lost a race or its outcome is unknown.
  void propose(Bytes edit);

  // Makes confirmed_at() reach `now` as soon as it can.
  void confirm(Instant now) { confirm_from_ = std::max(confirm_from_, now); }
  // The contents hold all that was acknowledged before this.
  [[nodiscard]] Instant confirmed_at() const { return confirmed_at_; }
  [[nodiscard]] bool has_quorum(Instant now) const;
  // The fleet's time, which is only a guess unless the clocks agree.
  [[nodiscard]] uint64_t unix_ms(Instant now) const { return clocks_.unix_ms(now); }
  [[nodiscard]] bool clocks_agree() const { return clocks_.agree(); }
  [[nodiscard]] bool time_may_be_behind() const { return clocks_.may_be_behind(); }
  void recall_time(uint64_t unix_ms) { clocks_.recall(unix_ms); }
  // As in Report. Nothing is launched while it is still being found out.
  void set_etcd_minor(std::optional<uint32_t> minor) { etcd_minor_ = minor; }
  [[nodiscard]] uint64_t token() const { return term().token; }
  // The contents with the record that is in doubt, if any. Another controller may have acknowledged that one.
  [[nodiscard]] Bytes salvage() const;
  // Whether neither this controller nor any that it hears has data.
  [[nodiscard]] bool is_blank() const;
  // Why it has no quorum, for the log.
  [[nodiscard]] std::string_view trouble(Instant now) const;

  [[nodiscard]] Work poll(Instant now, uint64_t own_unix_ms);
  void handle_written(bool synced, Instant now);
  void handle_reply(const SequencerReply& reply, Instant now);
  void handle_report(Ipv4 from, std::optional<Report> report, Instant now);
  void handle_question(uint64_t ticket, const Question& question, Instant now);
  // A node that the list lacks says that it is a controller. Only its answer to a question is believed.
  void hear_of(Ipv4 stranger) { leavers_.hear_of(stranger); }
  // The list of controllers that the nodes' copy names. Call this while the store is known to be empty.
  void recall_list(const std::vector<Ipv4>& old_list);
  // The member of etcd that was launched for this term has ended.
  void handle_exit(const Term& ended);

 private:
  // A controller's word that at some time after `at` it was still in this term, and held nothing beyond `sequence`.
  struct Claim {
    Instant at;
    uint64_t sequence = 0;
  };

  // What is known of one controller, which may be this one.
  struct Peer {
    Ipv4 address;
    std::optional<Report> report;    // Its last answer, unless a question has failed since.
    std::optional<Report> gathered;  // Its contribution to this term's origin.
    Instant heard_at;
    Question question;  // The last.
    Instant asked_at;
    bool asking = false;
    bool omits_us = false;       // From the list of controllers in its last answer.
    std::optional<Claim> claim;  // Not yet met by the contents.
    Instant vouched_at;          // Of its last claim that has been.
  };

  struct Asked {
    uint64_t ticket = 0;
    Question question;
    Instant deadline;
  };

  [[nodiscard]] const Term& term() const { return copy_.latest().term_record.term; }
  [[nodiscard]] const Position& held() const { return copy_.latest().held; }
  [[nodiscard]] bool is_member() const { return seated_ && copy_.synced().term_record.term == term(); }
  [[nodiscard]] bool lacks_origin() const { return is_member() && held().term != term() && !proposal_; }
  [[nodiscard]] bool is_dropped() const { return std::ranges::any_of(peers_, &Peer::omits_us); }
  [[nodiscard]] std::span<Peer> others() { return std::span(peers_).subspan(1); }
  [[nodiscard]] Report report(Instant now) const;
  [[nodiscard]] Reports reports(Instant now) const;

  void take(ByteView bytes);
  void note_claim(Peer& peer, const Promise& promise, Instant at);
  void count_votes(Instant now);
  void give_up_vote();
  void consider_founding(Instant now);
  [[nodiscard]] bool is_turn_to_propose(Instant now) const;
  void propose_origin(Instant now);
  void end_trial();
  [[nodiscard]] bool can_judge_etcd(Instant now) const;
  [[nodiscard]] std::optional<Launch> next_launch(Instant now);
  [[nodiscard]] std::optional<SequencerCall> next_call(Instant now);
  void ask_peers(Work& work, Instant now);
  void answer_peers(Work& work, Instant now);

  Options options_;
  Contents& contents_;
  LocalCopy copy_;
  std::mt19937_64 random_;
  uint64_t run_;
  std::vector<Peer> peers_;  // This controller is the first.
  std::vector<Asked> asked_;

  Clocks clocks_;
  LostTime lost_time_;
  uint64_t own_unix_ms_ = 0;  // As of the last poll.
  Leavers leavers_;
  Founder founder_;
  bool seated_;  // It has a place in term()'s cluster, and has seen nothing wrong with that.
  std::optional<Launch> launch_;
  std::optional<Instant> started_at_;
  Instant entered_at_;
  std::optional<Instant> gathering_since_;
  bool unfit_ = false;         // Its etcd ended before it ever answered, and has passed no trial since.
  std::optional<Term> trial_;  // The one that runs.
  Instant tried_at_;
  std::optional<uint32_t> etcd_minor_ = 0;

  std::optional<Record> proposal_;
  uint64_t proposed_id_ = 0;
  std::optional<Term> calling_;
  bool call_proposes_ = false;
  bool behind_ = false;  // Another controller is said to hold a later record.
  Instant call_from_;
  Instant refresh_at_;
  uint64_t trimmed_at_ = 0;     // The sequence at which etcd was last told to forget.
  size_t untrimmed_bytes_ = 0;  // Of the records since.

  Instant confirm_from_;
  Instant confirmed_at_;
  Instant confirmed_until_;
  Instant sequenced_until_;
  bool serving_ = false;
};

}  // namespace hover::replication

namespace hover {
using replication::Replica;
using replication::SavedCopy;
}  // namespace hover
