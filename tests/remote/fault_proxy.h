// A TCP proxy on loopback that breaks one chosen batch between a host and the memory server.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "pool/remote/client_socket.h"

namespace poolfs::test {

// A batch has a cut point before each operation, one inside each operation and one at its end.
enum class FaultKind {
  kCutRequest,     // Forwards the bytes before the cut point, and closes both sides.
  kDelayRequest,   // The same, but keeps the server's side open and the other bytes for later.
  kExecutePrefix,  // Runs the operations before the cut point, as a server that crashes there.
  kLoseReply,      // Runs the batch. Cut point 0 forwards none of the reply, and 1 half of it.
};

struct Fault {
  FaultKind kind = FaultKind::kCutRequest;
  size_t batch_index = 0;  // Counts the batches that modify the pool, on all connections.
  size_t cut_index = 0;
  size_t min_size = 0;                // Batches with fewer encoded bytes are not counted.
  bool needs_separator = false;       // Counts only the requests that carry several batches.
  bool needs_dependent_read = false;  // Counts such batches instead of those that modify the pool.
  // Leaves the host's side open, so that only a timeout reveals the fault.
  bool is_silent = false;
  // Runs on a thread of the proxy, before the host can notice the fault.
  std::function<void()> on_injection{};
};

enum class FaultStatus { kBatchNotReached, kCutIndexOutOfRange, kInjected };

enum class LinkState {
  kConnected,
  kResetting,  // Closes each connection at its next frame, as a killed server does.
  kSilent,     // Holds every frame until the state changes, as a partition does.
};

class FaultProxy {
 public:
  explicit FaultProxy(std::string server_address);
  ~FaultProxy();

  const std::string& get_url() const { return url_; }

  // Holds each later batch for `delay` before the server receives it.
  void set_delay(std::chrono::milliseconds delay) { delay_ = delay; }
  void set_link_state(LinkState state) { link_state_ = state; }

  size_t get_connection_count() const { return connection_count_; }

  void arm_fault(Fault fault);
  FaultStatus get_fault_status();
  void disarm_fault();
  // The number of batches in the request of the latest injected fault.
  size_t get_broken_batch_count() const { return broken_batch_count_; }

  // After kDelayRequest. Each returns true if the server executed the delayed batch.
  bool deliver_delayed_bytes();
  bool replay_on_new_connection();

 private:
  struct DelayedBatch {
    ClientSocket server;
    ByteBuffer client_hello;
    ByteBuffer request;
    size_t bulk_read_size = 0;
    size_t sent_size = 0;
  };

  void accept_connections(const std::stop_token& stop_token);
  Result<void> relay_frames(int client, const std::stop_token& stop_token);
  Result<void> wait_for_link(const std::stop_token& stop_token) const;
  std::optional<Fault> take_fault(std::span<const PoolOperation> batch);
  Result<void> inject_fault(const Fault& fault, std::span<const PoolOperation> batch, int client,
                            DelayedBatch connection);

  std::string server_address_;
  std::string url_;
  FileDescriptor listener_;

  std::atomic<std::chrono::milliseconds> delay_{};
  std::atomic<LinkState> link_state_ = LinkState::kConnected;
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<size_t> broken_batch_count_ = 0;
  std::mutex mutex_;
  std::optional<Fault> fault_;
  FaultStatus fault_status_ = FaultStatus::kBatchNotReached;
  std::optional<DelayedBatch> delayed_batch_;

  std::jthread acceptor_;
};

}  // namespace poolfs::test
