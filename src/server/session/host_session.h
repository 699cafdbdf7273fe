#pragma once

#include <functional>
#include <optional>

#include "pool/integrity/dirty_flag.h"
#include "pool/mapped/pool_memory.h"
#include "pool/protocol/handshake.h"
#include "pool/protocol/wire_format.h"
#include "server/server_statistics.h"
#include "server/session/batch_execution.h"
#include "server/session/control_session.h"
#include "server/session/session_registry.h"

namespace poolfs {

// What all sessions of one server share.
struct ServerContext {
  // False, for good, once the pool has been overwritten under the server. Logs the first failure.
  bool is_pool_intact();

  PoolMemory memory;
  TokenKey key;
  std::shared_ptr<DirtyFlag> dirty_flag{};  // Null for an unformatted pool.
  BatchHistory history{};
  std::atomic<bool> is_overwrite_logged = false;
  SessionRegistry registry{};
  std::shared_ptr<ServerProcess> process = std::make_shared<ServerProcess>();
  ServerStatistics& statistics = process->statistics;
  DiskContext disk{};
  // Null unless the pool is replicated. It then has the dirty flag and the history.
  std::unique_ptr<ReplicaDriver> replica{};
};

// The server's side of the protocol on one connection, without the socket. A batch starts only
// after its whole frame has arrived and is valid, so a cut or malformed frame changes nothing.
class HostSession {
 public:
  // Leaves the challenge in the output. `on_close` runs on any thread, when the connection has been
  // replaced or revoked. If `admission` is an error, the ClientHello is refused.
  HostSession(
      ServerContext& context, std::function<void()> on_close, Result<void> admission = {},
      Waker waker = [] {});
  HostSession(const HostSession&) = delete;
  HostSession& operator=(const HostSession&) = delete;
  ~HostSession();

  bool is_authenticated() const { return identity_ || control_; }

  // Receives, executes and answers at most one request, as far as that needs no wait. After an
  // error, close the connection.
  Result<void> transfer_bytes(ByteStream& stream);
  // If true, the next transfer only sends. That bounds the memory of a peer that does not read.
  bool has_output() const { return !execution_ && !is_reply_held() && !output_.empty(); }

 private:
  bool is_reply_held() const { return required_sequence_ != 0 || required_log_position_ != 0; }
  Result<void> receive_frame(ByteStream& stream);
  Result<void> handle_client_hello(const Frame& frame);
  Result<ServerHello> admit_host(const TokenKey& key, const ClientHello& client_hello);
  tl::unexpected<Error> refuse_client_hello(RefusalCause cause, const Error& error);
  Result<void> begin_batch(Frame frame);
  Result<void> continue_batch(ByteStream& stream);
  Result<bool> execute_batch(ByteStream& stream);
  Result<bool> execute_replicated_batch(ByteStream& stream);
  Result<bool> execute_durable_batch(ByteStream& stream);
  // Returns true once the batch can run without a wait for the network or the disk.
  Result<bool> prepare_batch(ByteStream& stream);
  // Holds the reply of a durable server as far as needed. Returns the position for the result.
  uint64_t hold_result(uint64_t history_position);
  Result<void> poll_held_reply();
  Result<void> handle_revoke(const Frame& frame);
  Result<void> send_output(ByteStream& stream);

  ServerContext& context_;
  const Result<void> admission_;
  Challenge challenge_ = make_challenge();
  std::optional<ConnectionIdentity> identity_;
  ExecutionGate gate_;
  FrameAssembler assembler_;
  std::unique_ptr<BatchExecution> execution_;  // Between calls, only while it waits for bulk data.
  ByteBuffer bulk_output_;                     // Precedes `output_`.
  ByteBuffer output_;
  size_t sent_size_ = 0;  // Of the first of these two that is not empty.

  const Waker waker_;
  std::unique_ptr<ControlSession>
      control_;  // Takes over after the ClientHello of a control connection.
  // Of a host's connection to a replica.
  uint64_t run_id_ = 0;
  bool accepts_busy_results_ = false;
  BackupRoute route_;
  uint64_t required_sequence_ = 0;  // Not 0 while the output is held.
  // Of a host's connection to a durable server.
  std::unique_ptr<DiskGate> disk_gate_;
  uint64_t required_log_position_ = 0;  // Not 0 while the output is held.
};

}  // namespace poolfs
