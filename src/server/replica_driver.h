// Runs a Replica with real sockets, threads and a timer, all under one mutex. Thread-safe.
// The simulator overrides the environment's functions, and starts no timer.
#pragma once

#include <map>
#include <set>

#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/page_sums_file.h"
#include "server/durable/disk_gate.h"
#include "server/peer_links.h"
#include "server/replication/replica.h"
#include "server/truncation_guard.h"

namespace poolfs {

inline constexpr std::chrono::milliseconds kTickPeriod{25};

struct ReplicaConfiguration {
  std::string name;  // For the log.
  ReplicaOptions options;
  ReplicaFile file;
  std::function<Result<void>()> mark_file_replicated;
  bool has_had_sums_file = false;
  DiskContext disk{};  // `file` has the same two pointers.
  std::chrono::milliseconds scrub_period = std::chrono::hours(1);  // Of one pass over the file.
};

using AddressHandler = std::function<void(const std::string&)>;

class ReplicaDriver : private ReplicaEnvironment {
 public:
  struct Admission {
    uint64_t run_id = 0;
    uint64_t retained_position = 0;
    uint64_t required_sequence = 0;
  };

  // `dirty_flag` and `page_sums` are null if there is no file.
  ReplicaDriver(const ReplicaConfiguration& configuration, const TokenKey& key,
                std::shared_ptr<DirtyFlag> dirty_flag,
                std::unique_ptr<PageSumsFile> page_sums = nullptr);
  ~ReplicaDriver() override;

  // Also starts the scrubber.
  void start_timer();
  // Sends nothing from now on. A server that stops calls this before it closes its sessions.
  // Otherwise it would claim the ticket of its closed log, and might win.
  void close_links();

  ReplicaStatus get_status();
  std::vector<Peer> list_responsive_peers();
  // The outcome of the latest request to `address`.
  Result<void> get_link_result(const std::string& address);
  // True if any request has found no server at `address`.
  bool was_server_absent(const std::string& address);
  void set_arbiters(std::vector<std::string> addresses);
  void set_assignment(const ReplicaAssignment& assignment);
  void exclude_partner(uint64_t process_id);
  // Performs a due extension of the sums file, and calls `extend_memory`, without the mutex. Calls
  // must not overlap.
  Result<void> extend_file(const std::function<Result<void>(uint64_t size)>& extend_memory);
  // An event loop has had a queue for a long time. Takes no lock.
  void record_backlog() { has_backlog_.store(true, std::memory_order_relaxed); }
  // See LoadMonitor. Takes no lock.
  bool is_busy() const { return busy_log_count_.load(std::memory_order_relaxed) != 0; }

  // For the sessions of hosts. Each fails with ECANCELED unless this replica is the primary, and
  // in the run `run_id`.
  Result<Admission> admit_host(uint64_t previous_run_id);
  Result<ReplyPlan> execute_batch(uint64_t run_id, std::span<PoolOperation> operations,
                                  const BackupRoute& route,
                                  const std::function<Result<void>()>& execute_operations);
  Result<uint64_t> append_barrier(uint64_t run_id);
  // If this returns false, `waker` runs when another call would not.
  Result<bool> is_reply_released(uint64_t run_id, uint64_t required_sequence, const Waker& waker);

  // For control sessions.
  Result<ByteBuffer> handle_request(const Frame& request, PollConnection* connection = nullptr);
  Result<Region> get_scrub_segment(const Frame& request) const;
  // For a durable server, after read_scrubbed_part() has found `image_pages` in that segment.
  Result<ByteBuffer> handle_scrub_request(const Frame& request,
                                          std::span<const Region> image_pages = {});
  Result<ByteBuffer> receive_log(uint64_t& log_id, std::span<const std::byte>& bytes);
  std::vector<Region> list_hashed_regions(uint64_t hash_count);
  void handle_closed_log(uint64_t log_id);
  uint64_t get_chunk_size() const { return configuration_.options.chunk_size; }
  // `waker` runs once for each BackupAnswer::kApplied that the subscriber is due.
  void add_subscriber(uint64_t subscriber_id, const Waker& waker);
  // `handler` runs like a Waker, for each address that is new in the status.
  void add_address_handler(const AddressHandler& handler);
  void remove_address_handler(const AddressHandler& handler);
  void remove_waker(const Waker& waker);

 protected:
  // Runs one step of the Replica.
  void visit_replica(const std::function<void(Replica&)>& visit);

 private:
  class Lock;
  class Stream;

  struct RequestTarget {
    std::shared_ptr<RequestLink> link;
    Result<void> result;
    bool was_absent = false;
    uint64_t idle_tick_count = 0;
  };

  void run_timer(const std::stop_token& stop_token);
  void run_scrubber(const std::stop_token& stop_token);
  Result<ScrubReply> scrub_region(Region region, ScrubMode mode,
                                  std::span<const Region> image_pages);
  void verify_dependent_operations(std::span<PoolOperation> operations, uint64_t repair_version);
  void prefault_join_region();
  bool has_disk_failed() const;
  // These require `mutex_`.
  void request_resolutions(const Frame& reply);
  Result<PrimaryRun*> find_run(uint64_t run_id);
  void discard_overwritten_file();
  void check_disk_progress();
  void probe_idle_arbiters();
  void wake_released_sessions();
  void announce_new_addresses();
  std::vector<std::shared_ptr<PeerLink>> take_finished_links();
  void handle_reply(const std::string& address, const Result<Frame>& reply);

  uint64_t generate_id() override { return generate_random_id(); }
  std::vector<std::string> list_arbiters() override { return arbiter_addresses_; }
  uint64_t count_pollers() override { return address_handlers_.size(); }
  uint64_t get_arbiter_level() override;
  void send_request(const std::string& address, ByteBuffer request) override;
  std::unique_ptr<LogStream> open_log(const std::string& address, uint64_t log_id) override;
  void notify_subscriber(uint64_t subscriber_id) override;
  Result<void> mark_file_replicated() override;
  void report_event(const std::string& description) override;

  const ReplicaConfiguration configuration_;
  const TokenKey key_;
  std::shared_ptr<DirtyFlag> dirty_flag_;
  const std::unique_ptr<PageSumsFile> page_sums_;
  const std::unique_ptr<TruncationGuard> page_sums_guard_;
  std::atomic<bool> has_backlog_ = false;
  std::atomic<int> busy_log_count_ = 0;

  std::mutex mutex_;
  Lock* current_lock_ = nullptr;  // Null while a link holds `mutex_`.
  bool are_links_closed_ = false;
  uint64_t stalled_tick_count_ = 0;                 // Of the disk.
  std::optional<uint64_t> observed_timeout_count_;  // Of its device.
  std::vector<std::string> arbiter_addresses_;
  std::vector<std::shared_ptr<PeerLink>> links_;  // Also the closed ones, until they have finished.
  std::map<std::string, RequestTarget> request_targets_;
  std::multimap<uint64_t, const Waker*> held_sessions_;  // By required sequence.
  std::map<uint64_t, const Waker*> subscribers_;
  std::set<const AddressHandler*> address_handlers_;
  std::vector<std::string> announced_addresses_;
  Replica replica_;
  std::jthread timer_;
  std::jthread scrubber_;
};

}  // namespace poolfs
