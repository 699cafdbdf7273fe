// One replica of a member: its roles, as a state machine of messages and ticks.
// docs/internals/replication.md has the rules. The caller serializes all calls.
//
//   kUnassigned --log--> kJoining --ticket--> kBackup --log closed--> kCandidate --won--> kPrimary
//
// In a handover, the primary goes through kSuspended to kBackup, and its backup becomes kPrimary.
//
// Invariants:
// 1. A primary releases a reply only if it is sole, or every other holder of its ticket has
//    acknowledged it.
// 2. A replica becomes sole only if it has every released reply's effects, and its partner can
//    never become sole: it has won every ticket, or the partner has given up its own.
// 3. `state_id_` is new after each change of the role. A reply or a log that names an older one
//    changes no role.
// 4. A join leaves the content of the partner's complete file unchanged until its copy has ended or
// exceeds
//    the staged size. From the end of the copy on, replies wait for the target.
#pragma once

#include "server/replication/log_receiver.h"
#include "server/replication/partner_monitor.h"
#include "server/replication/peer_table.h"
#include "server/replication/primary_run.h"
#include "server/replication/ticket_holder.h"

namespace poolfs {

// A sole file also outranks a partner whose term an unfinished handover or move has raised by 1.
inline constexpr uint32_t kSoleTermIncrement = 2;

// The state of one connection, on which a request follows the reception of the previous reply.
struct PollConnection {
  uint64_t claimant_id = 0;  // Of the claim that the previous status has reported, or 0.
};

class Replica {
 public:
  // Starts unassigned, whatever `file` says (rule 9). Its memory is empty, or has at least 4 KiB.
  Replica(ReplicaOptions options, ReplicaFile file, ReplicaEnvironment& environment);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  ReplicaStatus get_status() const;
  const PeerTable& get_peers() const { return peers_; }
  // Null unless the role is kPrimary. A host's connection belongs to the run that welcomed it.
  PrimaryRun* get_primary_run() { return run_.get(); }
  // For each request of a host. A primary then does not hand over (rule 17).
  void record_host_contact();
  // Requests queue in this server. Its partner then does not take late replies for a fault.
  void record_overload() { overload_expiry_tick_ = tick_count_ + 2 * options_.timeout_tick_count; }
  // Closes the log and claims the ticket, if `process_id` is still the excludable partner (rule
  // 22).
  void exclude_partner(uint64_t process_id);

  void set_assignment(const ReplicaAssignment& assignment);

  // For a primary that has verified the pages of `operations`. Calls `execute_writes` if they can
  // write, unless the batch is refused. Otherwise they have been executed. `written_regions` is the
  // result of list_written_regions().
  Result<ReplyPlan> execute_batch(std::span<const PoolOperation> operations,
                                  std::vector<Region> written_regions, const BackupRoute& route,
                                  const std::function<Result<void>()>& execute_writes);
  // For a primary. Must precede the admission of each host. Fails with ECANCELED while the batch
  // history is damaged.
  Result<void> ensure_run_stored();

  // The size to which the caller is to extend the memory, which needs no further call, or 0.
  uint64_t get_due_size() const;
  void record_growth_failure(int error_code);
  // The size of the part of the memory that hosts may use. Thread-safe.
  uint64_t load_required_size() const;

  // These four are thread-safe. Of the pages that a primary must verify for `operations`, or of
  // those of `region`, the first two return the ones that they have not found intact.
  PageIndexes find_suspect_pages(std::span<const PoolOperation> operations) const;
  PageIndexes find_suspect_pages(Region region) const;
  uint64_t get_repair_version() const { return checksum_.get_repair_version(); }
  Result<Region> get_scrub_segment(uint64_t segment_index) const;
  // Starts the repair of each damaged one of `pages`, and returns the refusal for the first.
  std::optional<BatchRefusal> verify_pages(const PageIndexes& pages);
  Result<ScrubReply> scrub_pages(const PageIndexes& pages, ScrubMode mode);

  void handle_tick();
  bool has_join() const { return run_ && run_->join_log_; }
  // Performs a bounded part of a join's copy. Call it until it returns false, and again after each
  // other call.
  bool continue_join();
  // The bytes that continue_join() hashes next.
  Region get_next_join_region() const;
  // As in LogReceiver.
  std::vector<Region> list_hashed_regions(uint64_t hash_count) const {
    return receiver_ ? receiver_->list_hashed_regions(hash_count) : std::vector<Region>();
  }
  // Gives up the role for good (rule 15).
  void abandon_file(std::string_view cause);
  void discard_file() { abandon_file("its file was overwritten"); }

  // Thread-safe, so that a host's read waits for no log record.
  Result<ByteBuffer> answer_backup_query(const Frame& request) const;
  // Returns the reply to any other request of pool/protocol/replica_protocol.h.
  // `connection` is null unless the sender may be a host.
  Result<ByteBuffer> handle_request(const Frame& request, PollConnection* connection = nullptr);
  // For the reply to ReplicaEnvironment::send_request().
  Result<void> handle_reply(const std::string& address, const Frame& reply);
  // The connection to `address` broke. Without this call, a timeout has the same effect.
  void handle_failed_request(const std::string& address) {
    tickets_.handle_failed_request(address);
    peers_.record_failure(address);
  }

  // The target's end of a log stream, whose `log_id` is 0 at first. Removes the complete records
  // from `bytes`, and returns their acknowledgement. After an error, close the stream.
  Result<ByteBuffer> receive_log(uint64_t& log_id, std::span<const std::byte>& bytes);
  // The primary's end. After an error, close the stream.
  Result<void> handle_acknowledgement(uint64_t log_id, const Frame& frame);
  // Either end of a stream was closed. Without this call, a timeout has the same effect.
  void handle_closed_log(uint64_t log_id);

 private:
  // replica.cc: every role.
  bool has_file() const { return record_.state <= FileState::kSole; }
  bool is_sole() const { return run_ && run_->is_sole_; }
  bool is_paired() const { return role_ == ReplicaRole::kBackup || (run_ && run_->backup_log_); }
  uint32_t load_active_level() const;
  // Does not wait for the disk, since the partner would take that for a failure (rule 25).
  void store_record(const ReplicaRecord& record);
  bool is_record_durable() const {
    return file_.log == nullptr || file_.log->get_durable_position() >= record_position_;
  }
  Result<void> ensure_file_marked();
  void set_role(ReplicaRole role, std::string_view cause);
  void become_sole(std::string_view cause, uint32_t min_term = 0);
  // Returns false if it has discarded the file.
  bool begin_run();
  void repair_superblock();
  bool is_partner(const ReplicaStatusFields& peer) const {
    return record_.partner_id != 0 && peer.record.replica_id == record_.partner_id;
  }
  // True if `peer` is to take the place of this replica's partner.
  bool is_replacement(const ReplicaStatusFields& peer) const;
  void poll_servers();
  Result<ByteBuffer> handle_status_request(const Frame& frame, PollConnection* connection);
  void handle_promotion(const Promotion& promotion);
  void handle_status(const std::string& address, const ReplicaStatus& peer);

  // resumption.cc.
  // Returns false if this replica may not serve without a ticket.
  bool try_resume(const std::string& address, const ReplicaStatusFields& peer);
  void resume_with(const std::string& address, const ReplicaStatusFields& peer);
  bool is_preferred_to(const ReplicaStatusFields& peer, bool was_primary) const;
  bool is_comparable_with(const ReplicaStatusFields& peer) const;
  bool may_serve_without(const ReplicaStatusFields& peer) const;
  // The idle targets of the two logs that the record of a move names, or nothing.
  std::vector<Peer> list_backups_of_move() const;

  // primary_role.cc.
  LogSender* find_log(uint64_t log_id) const;
  // Holds the logs until the record is durable.
  void update_held_logs();
  void handle_primary_tick();
  void handle_status_as_primary(const std::string& address, const ReplicaStatusFields& peer);
  void consider_join(const std::string& address, const ReplicaStatusFields& peer,
                     uint64_t max_staged_size);
  std::unique_ptr<LogSender> open_log(const std::string& address, const ReplicaStatusFields& target,
                                      uint64_t log_id, bool needs_copy,
                                      uint64_t max_staged_size = 0);
  void adopt_acceptance(const ReplicaRecord& peer_record);
  void update_ticket();
  void continue_move();
  void adopt_join_target();
  void close_sent_log(uint64_t log_id, std::string_view cause);
  void consider_handover(const ReplicaStatusFields& backup);

  // page_repair.cc.
  std::optional<BatchRefusal> verify_region(Region region);
  void request_marked_pages();
  // True if the other end of each open log lacks the page of that mark.
  bool is_mark_final(uint64_t mark_id) const;
  Result<void> handle_page_reply(LogSender& log, const Frame& frame);
  bool accept_page(uint64_t page_index);
  // For the target of a join, which then copies these pages.
  Result<void> erase_unreadable_pages();
  // For a sole file, which then serves and copies its other pages.
  void mark_unreadable_pages();
  void report_page_events();

  // file_growth.cc.
  Result<ByteBuffer> handle_growth_request(const Frame& frame);
  Result<void> raise_size_word(uint64_t size);

  // backup_role.cc.
  bool is_receiving(uint64_t log_id) const { return receiver_ && log_id == record_.log_id; }
  void handle_status_as_target(const std::string& address, const ReplicaStatusFields& peer);
  bool should_withdraw(const ReplicaStatusFields& peer) const;
  void request_handover(HandoverReason reason);
  Result<uint64_t> accept_log(const Frame& record);
  void store_target_record(FileState state, uint64_t term, const LogBegin& begin);
  Result<void> end_staging();
  Result<void> accept_copy_end(const Frame& record);
  Result<void> apply_record(const Frame& record);
  Result<void> accept_ticket(const Frame& record);
  void accept_handover(uint64_t suspended_state_id);
  void close_received_log(std::string_view cause);

  const ReplicaOptions options_;
  const ReplicaFile file_;
  ReplicaEnvironment& environment_;
  ReplicaRecord record_;
  uint64_t record_position_ = 0;  // Of the durable log, after the latest record.
  ContentChecksum checksum_;
  PeerTable peers_{options_};
  // What the primary or its backup last announced, for the hosts that reach only this replica.
  std::vector<std::string> relayed_addresses_;
  TicketHolder tickets_{options_, environment_};
  PartnerMonitor partner_monitor_{options_};

  ReplicaRole role_ = ReplicaRole::kUnassigned;
  uint64_t state_id_ = environment_.generate_id();
  uint64_t tick_count_ = 0;
  uint64_t host_contact_tick_ = 0;
  uint64_t overload_expiry_tick_ = 0;
  uint16_t failover_count_ = 0;
  // It has handed over because no host reached it, and none has since. A move then waits (rule 17).
  bool is_cut_off_from_hosts_ = false;
  bool is_retired_ = false;
  ReplicaAssignment assignment_{options_.peer_address, options_.prefers_primary_role};
  bool is_restored_ = file_.is_restored;
  uint64_t requested_size_ = 0;
  int growth_error_code_ = 0;
  uint64_t reported_mark_count_ = 0;
  uint64_t reported_final_mark_count_ = 0;
  uint64_t reported_repair_count_ = 0;
  std::unique_ptr<PrimaryRun> run_;
  std::unique_ptr<LogReceiver> receiver_;  // Of kJoining and kBackup.
  std::optional<Peer> primary_;            // The sender of that log, once its status has named it.
  std::atomic<uint64_t> backup_log_id_ = 0;  // The log that it receives. 0 unless it is kBackup.

  // Cleared by each change of the role.
  struct RoleState {
    uint64_t start_tick = 0;
    // Of a target or a suspended primary: when it last heard of its log. Of a primary: when it last
    // heard from a host, or from a backup that had no stalled host.
    uint64_t contact_tick = 0;
    // Of a backup: the reason stands until this tick.
    HandoverReason handover_reason = HandoverReason::kNone;
    uint64_t handover_expiry_tick = 0;
    // Of a former primary: as in the status.
    bool awaits_withdrawals = false;
    // Of a primary in a move: it has asked its backup to withdraw.
    bool is_retiring_backup = false;
    // Of a primary: the `state_id` of the latest peer that it has reported as having a later term.
    uint64_t refused_state_id = 0;
    // Of a primary: a join ends if it still holds this reply after one long timeout.
    uint64_t due_sequence = 0;
    // Of a suspended primary: stays open until the last record has arrived.
    std::unique_ptr<LogStream> ended_stream{};
  } state_;
};

}  // namespace poolfs
