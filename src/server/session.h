#pragma once

#include <functional>
#include <optional>

#include "pool/handshake.h"
#include "pool/pool_memory.h"
#include "pool/use_mark.h"
#include "pool/wire_format.h"
#include "server/server_statistics.h"
#include "server/session_registry.h"

namespace poolfs {

// What all sessions of one server share.
struct ServerContext {
  // False, for good, once the pool has been overwritten under the server. Logs the first failure.
  bool is_pool_intact();

  PoolMemory memory;
  TokenKey key;
  std::shared_ptr<UseMark> use_mark{};  // Null for an unformatted pool.
  BatchHistory history{};
  std::atomic<bool> is_overwrite_logged = false;
  SessionRegistry registry{};
  ServerStatistics statistics{};
};

// The server's side of the protocol on one connection, without the socket. A batch executes only
// after all of it has arrived and is valid, so a cut or malformed frame changes nothing.
class Session {
 public:
  // Leaves the challenge in the output. `on_close` runs on any thread, when the connection has been
  // replaced or revoked. If `admission` is an error, the hello is refused.
  Session(ServerContext& context, std::function<void()> on_close, Result<void> admission = {});
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  bool is_authenticated() const { return identity_.has_value(); }

  // Receive only while the output is empty: that bounds the memory of a peer that does not read.
  std::span<std::byte> get_receive_space() { return assembler_.get_free_space(); }
  // After an error, send the output if that needs no wait, and close the connection.
  Result<void> handle_received_bytes(size_t size);

  std::span<const std::byte> get_output() const { return std::span(output_).subspan(sent_size_); }
  void consume_output(size_t size);

 private:
  Result<void> handle_frame(const Frame& frame);
  Result<void> handle_hello(const Frame& frame);
  tl::unexpected<Error> refuse_hello(RefusalCause cause, const Error& error);
  Result<void> handle_batch(const Frame& frame);
  Result<void> handle_revoke(const Frame& frame);

  ServerContext& context_;
  const Result<void> admission_;
  Challenge challenge_ = make_challenge();
  std::optional<ConnectionIdentity> identity_;
  ExecutionGate gate_;
  FrameAssembler assembler_;
  ByteBuffer output_;
  size_t sent_size_ = 0;
};

}  // namespace poolfs
