// Serves cache trees through the Remote Execution API. See journal/cache/grpc-listener.md.
#pragma once

#include "common/os/file_descriptor.h"
#include "common/thread/thread_group.h"
#include "frontend/access/access_services.h"
#include "frontend/grpc/options.h"
#include "frontend/grpc/peer_table.h"
#include "frontend/grpc/statistics.h"
#include "frontend/http/options.h"

namespace poolfs::rpc {

// The part of a Server that wrong options can fail. It needs no pool and starts no thread.
struct Listener {
  // Returns nothing without an address. The HTTP listeners have `options` and `read_only_options`.
  // `access` must outlive the listener and its server.
  static Result<std::optional<Listener>> open(const Options& grpc_options, http::Options options,
                                              const http::Options& read_only_options,
                                              AccessServices& access);

  http::Options options;
  AccessServices* access;
  const TransportModule* module;
  FileDescriptor socket;
  std::string url;
  Authorizer authorizer;
  Caller remote_caller;
};

// Each call in progress has a thread, which waits for its client and for the pool.
class Server {
 public:
  // Further calls wait in the gRPC library, and their requests stay unread.
  static constexpr size_t kMaxCallCount = 1024;

  // `file_system` and `statistics` must outlive the server. Logs the URL.
  static Result<std::unique_ptr<Server>> start(Listener listener, FileSystem& file_system,
                                               Statistics& statistics);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  // Interrupts the calls in progress.
  ~Server();

  // Leaves new connections to another process, and closes each open one after its calls.
  void stop_accepting();
  // True once every connection has ended after stop_accepting().
  bool is_drained() const { return is_drained_; }

 private:
  // As for HTTP. See journal/cache/http-admission.md.
  static constexpr size_t kReadSlotCount = 64;
  static constexpr size_t kChangeSlotCount = 32;
  static constexpr size_t kMaxIdleWorkerCount = 64;

  Server(Listener listener, FileSystem& file_system, Statistics& statistics);

  void accept_connections();
  void add_connection(FileDescriptor socket);
  Result<void> start_worker();
  void run_worker();
  void serve_call(ServerCall& transport_call);
  bool is_saturated();
  // Returns how many calls of that peer's address have been counted in the current second.
  size_t count_stalled_call(const std::string& peer_name);
  bool should_keep_waiting(const ServerCall& call, std::chrono::seconds wait_duration);

  Listener listener_;
  const CacheStore store_;
  Statistics& statistics_;
  std::unique_ptr<ServerTransport> transport_;  // Null only if start() fails.
  PeerTable peers_;
  AdmissionQueue read_queue_{kReadSlotCount, statistics_.queued_count,
                             listener_.options.max_queue_delay};
  AdmissionQueue change_queue_{kChangeSlotCount, statistics_.queued_count,
                               listener_.options.max_queue_delay};
  const CallServices services_{store_, listener_.authorizer, read_queue_, change_queue_, peers_};
  std::stop_source stop_source_;
  std::atomic<bool> is_drained_ = false;
  std::mutex worker_mutex_;  // Guards the next four members.
  std::map<std::string, size_t> stall_counts_;
  std::chrono::steady_clock::time_point stall_count_time_;
  size_t worker_count_ = 0;
  size_t idle_worker_count_ = 0;
  ThreadGroup workers_;
  ThreadGroup acceptor_;
  std::jthread drainer_;
};

}  // namespace poolfs::rpc
