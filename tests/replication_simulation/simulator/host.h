// A host that makes one random call after another. It has the real handshake, batch codec and
// ObservedHistory, and follows SocketPool and BackupSocket, which block on real sockets.
#pragma once

#include "replication_simulation/simulator/history_checker.h"
#include "replication_simulation/simulator/host_locator.h"
#include "replication_simulation/simulator/register_batch.h"

namespace poolfs::replication_simulation {

inline constexpr const char* kAddedRegisterEvent = "call uses an added register";

// What all hosts share.
struct Workload {
  RegisterLayout layout;
  HistoryChecker checker{layout.register_count};
  size_t usable_count = layout.register_count - layout.added_count;  // Of the registers.
  std::vector<uint64_t> epochs{};  // By host index: that of its latest ServerHello.
};

struct HostOptions {
  Duration max_idle_time{};  // Between two calls.
  // With this, the backup confirms the results (rule 16). Otherwise the primary holds them (rule
  // 2).
  bool uses_backup = false;
  // Only reads register 0, and so notices late that its primary has been replaced.
  bool is_read_only = false;
};

class Host {
 public:
  Host(Network& network, ServerMachines& machines, Workload& workload,
       const std::vector<std::string>& addresses, const HostOptions& options);

  Node& get_node() { return node_; }
  // When the latest call that has completed was sent.
  Duration get_last_success_time() const { return last_success_time_; }

 private:
  // What the host waits for.
  enum class State : uint8_t {
    kIdle,
    kChallenge,
    kServerHello,
    kResult,
    kBackupAnswers,
    kEmptyBatchResult,
    kRevocationResult
  };

  uint64_t get_incarnation() const { return index_ + 1; }
  // `on_timeout` runs unless the state is set again within `timeout`.
  void set_state(State state, Duration timeout, Callback on_timeout);
  void send_to_primary(std::span<const std::byte> request, State next_state);
  void schedule_call(bool follows_success);
  void drop_connection();
  void handle_outcome(const Result<void>& result);

  Result<void> begin_call(bool may_revoke);
  Result<void> send_batch();
  void update_backup_socket();
  Result<void> receive_from_primary();
  Result<void> handle_server_hello(const Frame& frame);
  Result<void> handle_result(const Frame& frame);
  Result<void> receive_from_backup();
  Result<void> confirm_through_primary();
  Result<void> complete_call();

  Network& network_;
  Workload& workload_;
  const HostOptions options_;
  const size_t index_;
  Node node_;
  HostLocator locator_;
  ObservedHistory history_;
  State state_ = State::kIdle;
  std::shared_ptr<void> timer_owner_;
  Duration last_success_time_{};

  // Of the connection to the primary.
  std::shared_ptr<Socket> socket_;
  ClientHello client_hello_;
  uint64_t welcomed_connection_id_ = 0;
  uint64_t run_id_ = 0;
  // Of the connection to the backup.
  std::shared_ptr<Socket> backup_socket_;
  BackupRoute route_;
  // Of the current call.
  std::optional<SessionGroup> revoked_group_;
  std::optional<RegisterBatch> batch_;
  Call call_;
  Duration call_time_{};
  uint64_t result_position_ = 0;
  const char* result_description_ = "";
  size_t answer_count_ = 0;  // Of the backup.
  size_t required_answer_count_ = 0;
};

}  // namespace poolfs::replication_simulation
