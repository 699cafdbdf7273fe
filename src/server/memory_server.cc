#include "server/memory_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>

#include "common/net/local_peer.h"

namespace poolfs {
namespace {

constexpr unsigned kMaxDefaultThreadCount = 16;
constexpr std::chrono::milliseconds kAcceptRetryDelay{200};
constexpr uint64_t kMaxScrubRate = uint64_t{8} << 20;  // From a disk, in bytes per second.

// These only free the memory of a peer that has vanished or stopped reading. It can reconnect.
constexpr int kKeepAliveIdleSeconds = 30;
constexpr int kKeepAliveIntervalSeconds = 10;
constexpr int kPeerTimeoutMilliseconds = 60'000;

// Accepted sockets inherit these options.
Result<void> configure_peer_timeout(int listener) {
  TRY(set_socket_option(listener, SOL_SOCKET, SO_KEEPALIVE, 1));
  TRY(set_socket_option(listener, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds));
  TRY(set_socket_option(listener, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds));
  return set_socket_option(listener, IPPROTO_TCP, TCP_USER_TIMEOUT, kPeerTimeoutMilliseconds);
}

Result<SocketAddress> resolve_listen_address(const ServerOptions& options) {
  const auto addresses = resolve_address(options.listen_address);
  if (!addresses) {
    return make_error(addresses.error().code, "cannot listen on '{}': {}", options.listen_address,
                      addresses.error().message);
  }
  if (!addresses->front().is_loopback() && options.token_file.empty()) {
    return make_error(EACCES,
                      "{} is not a loopback address, and the server gives raw access to all data; "
                      "set --token-file",
                      options.listen_address);
  }
  return addresses->front();
}

// Returns false unless `error` is a lack of descriptors or memory. Otherwise it closes the surplus
// connections of the whole process, and waits until a retry may succeed.
bool try_free_resources(ServerProcess& process, const Error& error) {
  if (error.code != EMFILE && error.code != ENFILE && error.code != ENOMEM && error.code != ENOBUFS)
    return false;
  size_t closed_count = 0;
  std::unique_lock lock(process.registry_mutex);
  for (SessionRegistry* registry : process.registries)
    closed_count += registry->close_surplus_gates();
  lock.unlock();
  spdlog::warn("{}; closed {} idle connections", describe_error(error), closed_count);
  std::this_thread::sleep_for(kAcceptRetryDelay);
  return true;
}

}  // namespace

Result<std::unique_ptr<MemoryServer>> MemoryServer::start(std::shared_ptr<MappedPool> pool,
                                                          const ServerOptions& options) {
  const TokenKey key = TRY(load_token_key(options.token_file, options.second_token_file));
  auto server = std::make_unique<MemoryServer>(std::move(pool), key, options.process);
  TRY(server->open_port(options));
  if (options.is_formatted) {
    ServerContext& context = server->context_;
    if (options.paged_regions) {
      TRY(server->pool_->check_unreplicated());
      server->durable_file_ = TRY(DurableFile::start(*server->pool_, *options.paged_regions));
      context.disk = server->durable_file_->get_context();
      const LoggedChange change(context.disk.log,
                                Region{kReplicaRecordOffset, sizeof(ReplicaRecord)});
      record_unreplicated_use(context.memory);
    } else {
      context.dirty_flag = TRY(server->pool_->acquire_dirty_flag());
    }
    TRY(context.history.begin_run(context.memory, generate_random_id()));
  }
  TRY(server->start_threads(options));
  return server;
}

Result<std::unique_ptr<MemoryServer>> MemoryServer::start_replica(
    std::shared_ptr<MappedPool> pool, const ServerOptions& options, const TokenKey& key,
    ReplicaConfiguration configuration) {
  auto server = std::make_unique<MemoryServer>(std::move(pool), key, options.process);
  TRY(server->open_port(options));
  ServerContext& context = server->context_;
  configuration.options.process_id = context.process->arbiter.get_run_id();
  // A machine has as many backups as primaries.
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0)
    configuration.options.descriptor_budget = limit.rlim_cur / 2 / options.primary_count;
  std::shared_ptr<DirtyFlag> dirty_flag;
  std::unique_ptr<PageSumsFile> page_sums;
  if (server->pool_) {
    page_sums = TRY(PageSumsFile::open_file(*server->pool_, configuration.has_had_sums_file));
    configuration.file.checksum_storage = page_sums->get_storage();
    configuration.file.is_restored = page_sums->is_replica_restored();
  }
  if (server->pool_ && options.paged_regions) {
    ReplicaFile& file = configuration.file;
    server->durable_file_ =
        TRY(DurableFile::start(*server->pool_, *options.paged_regions, file.checksum_storage));
    configuration.disk = context.disk = server->durable_file_->get_context();
    file.checksum_storage = server->durable_file_->get_page_sums();
    file.log = context.disk.log;
    file.loader = context.disk.loader;
    configuration.scrub_period = std::max<std::chrono::milliseconds>(
        configuration.scrub_period, std::chrono::seconds(file.memory.get_size() / kMaxScrubRate));
  } else if (server->pool_) {
    dirty_flag = TRY(DirtyFlag::acquire(*server->pool_, true));
  }
  context.replica = std::make_unique<ReplicaDriver>(configuration, key, std::move(dirty_flag),
                                                    std::move(page_sums));
  context.replica->start_timer();
  TRY(server->start_threads(options));
  return server;
}

MemoryServer::MemoryServer(std::shared_ptr<MappedPool> pool, const TokenKey& key,
                           const std::shared_ptr<ServerProcess>& process)
    : pool_(std::move(pool)),
      truncation_guard_(pool_ ? std::make_unique<TruncationGuard>(pool_->get_mapped_bytes(),
                                                                  pool_->get_location())
                              : nullptr),
      context_{.memory = pool_ ? pool_->get_memory() : PoolMemory({}, false),
               .key = key,
               .process = process ? process : std::make_shared<ServerProcess>()} {
  const std::scoped_lock lock(context_.process->registry_mutex);
  context_.process->registries.insert(&context_.registry);
}

MemoryServer::~MemoryServer() {
  if (context_.replica) context_.replica->close_links();
  const std::scoped_lock lock(context_.process->registry_mutex);
  context_.process->registries.erase(&context_.registry);
}

Result<void> MemoryServer::get_disk_failure() const {
  const Result<void> result = durable_file_ ? context_.disk.log->get_failure() : Result<void>();
  return result ? result : add_error_context(pool_->get_location(), result.error());
}

std::vector<Region> MemoryServer::list_failed_regions() const {
  return durable_file_ ? context_.disk.loader->list_failed_regions() : std::vector<Region>();
}

Result<void> MemoryServer::open_port(const ServerOptions& options) {
  SocketAddress address = TRY(resolve_listen_address(options));
  // The lock comes before the listener: it proves that no predecessor can resume a write.
  if (pool_) pool_lock_ = TRY(pool_->acquire_server_lock());
  listener_ = TRY(open_listener(address));
  address_ = address.format_text();
  return configure_peer_timeout(listener_.get());
}

Result<void> MemoryServer::start_threads(const ServerOptions& options) {
  const unsigned thread_count =
      options.thread_count != 0
          ? options.thread_count
          : std::max(std::min(std::thread::hardware_concurrency(), kMaxDefaultThreadCount) /
                         options.primary_count,
                     1U);
  HandshakeLimits limits = options.handshake_limits;
  limits.max_pending_count = (limits.max_pending_count + thread_count - 1) / thread_count;
  while (event_loops_.size() < thread_count) {
    event_loops_.push_back(TRY(EventLoop::start(context_, limits)));
  }
  acceptor_ = std::jthread(std::bind_front(&MemoryServer::accept_connections, this),
                           !options.token_file.empty());
  return {};
}

void MemoryServer::accept_connections(const std::stop_token& stop_token, bool has_token) {
  const std::stop_callback waker(stop_token, [this] { shutdown(listener_.get(), SHUT_RDWR); });
  const FileDescriptor no_file;
  for (size_t accepted_count = 0; !stop_token.stop_requested();) {
    AcceptedSocket accepted;
    SocketAddress& peer = accepted.peer_address;
    accepted.socket.reset(
        accept4(listener_.get(), peer.get_pointer(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!accepted.socket.is_valid()) {
      try_free_resources(*context_.process,
                         make_system_error("cannot accept a connection").value());
      continue;
    }
    // The check needs a descriptor too.
    while (!has_token && !stop_token.stop_requested()) {
      accepted.admission =
          check_local_peer(accepted.socket, peer, pool_ ? pool_->get_file() : no_file);
      if (accepted.admission || !try_free_resources(*context_.process, accepted.admission.error()))
        break;
    }
    if (stop_token.stop_requested()) return;
    event_loops_[accepted_count++ % event_loops_.size()]->add_socket(std::move(accepted));
  }
}

}  // namespace poolfs
