#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "pool/mapped/mapped_pool.h"
#include "server/durable/durable_file.h"
#include "server/listener.h"
#include "server/truncation_guard.h"

namespace poolfs {

struct ServerOptions {
  std::string listen_address = "127.0.0.1:7468";  // Port 0 selects a free port.
  std::filesystem::path token_file{};             // Required unless the address is loopback.
  std::filesystem::path second_token_file{};      // Also admitted, during a rotation.
  unsigned thread_count = 0;                      // 0 selects one for each core, up to 16.
  // The default `thread_count` is divided among this many primaries of one process.
  unsigned primary_count = 1;
  HandshakeLimits handshake_limits{};
  // True if the pool has a valid superblock, whose page then holds the dirty flag and the batch
  // history. Otherwise the server stores nothing of its own.
  bool is_formatted = false;
  // If set, the server is durable, and reads only these ascending regions from its file on demand.
  std::optional<std::vector<Region>> paged_regions{};
  // Of a durable server without replicas, which replaces an unreadable page in them by zeros.
  std::vector<Region> host_verified_regions{};
  std::shared_ptr<ServerProcess> process{};  // Null selects a new one.
  std::shared_ptr<Listener> listener{};      // Null opens `listen_address`.
};

Result<std::shared_ptr<Listener>> open_server_port(const ServerOptions& options);

// Executes the batches of remote hosts on a mapped pool. It knows nothing of files.
class MemoryServer {
 public:
  // Returns once the server listens. Fails with EBUSY if another server holds the pool, and with
  // EUCLEAN as check_dirty_flag() does. With a null `pool`, the server is only an arbiter.
  static Result<std::unique_ptr<MemoryServer>> start(std::shared_ptr<MappedPool> pool,
                                                     const ServerOptions& options);
  // `pool` is null unless `configuration.file` has its memory.
  static Result<std::unique_ptr<MemoryServer>> start_replica(std::shared_ptr<MappedPool> pool,
                                                             const ServerOptions& options,
                                                             const TokenKey& key,
                                                             ReplicaConfiguration configuration);

  MemoryServer(std::shared_ptr<MappedPool> pool, const TokenKey& key,
               const std::shared_ptr<ServerProcess>& process);
  ~MemoryServer();

  // The numeric HOST:PORT on which the server listens.
  const std::string& get_address() const { return listener_->get_address(); }
  std::string get_url() const { return std::string(kTcpScheme) + get_address(); }
  const ServerStatistics& get_statistics() const { return context_.statistics; }
  // Of a durable server. After an error, it confirms nothing more.
  Result<void> get_disk_failure() const;
  // The parts of a durable server's file whose reads have failed.
  std::vector<Region> list_failed_regions() const;
  // For a replica: see ReplicaDriver::extend_file().
  Result<void> extend_file() const {
    return context_.replica->extend_file(
        [this](uint64_t size) { return pool_->extend_file(size); });
  }
  bool has_pool() const { return pool_ != nullptr; }
  // Null unless the server is a replica.
  ReplicaDriver* get_replica() const { return context_.replica.get(); }

 private:
  Result<void> open_port(const ServerOptions& options);
  Result<void> start_threads(const ServerOptions& options);
  void admit_client(bool has_token, AcceptedSocket accepted);

  // Destruction runs from the bottom up, so the lock is released after the last batch.
  std::shared_ptr<MappedPool> pool_;
  const std::unique_ptr<TruncationGuard> truncation_guard_;
  FileDescriptor pool_lock_;
  std::unique_ptr<DurableFile> durable_file_;
  ServerContext context_;
  std::vector<std::unique_ptr<EventLoop>> event_loops_;
  std::shared_ptr<Listener> listener_;
  size_t accepted_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace poolfs
