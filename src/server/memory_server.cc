#include "server/memory_server.h"

#include <sys/resource.h>

#include <algorithm>

#include "common/net/local_peer.h"

namespace poolfs {
namespace {

constexpr unsigned kMaxDefaultThreadCount = 16;
constexpr uint64_t kMaxScrubRate = uint64_t{8} << 20;  // From a disk, in bytes per second.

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

}  // namespace

Result<std::shared_ptr<Listener>> open_server_port(const ServerOptions& options) {
  return Listener::open_port(TRY(resolve_listen_address(options)), options.process);
}

Result<std::unique_ptr<MemoryServer>> MemoryServer::start(std::shared_ptr<MappedPool> pool,
                                                          const ServerOptions& options) {
  const TokenKey key = TRY(load_token_key(options.token_file, options.second_token_file));
  auto server = std::make_unique<MemoryServer>(std::move(pool), key, options.process);
  TRY(server->open_port(options));
  if (options.is_formatted) {
    ServerContext& context = server->context_;
    if (options.paged_regions) {
      TRY(server->pool_->check_unreplicated());
      server->durable_file_ = TRY(DurableFile::start(*server->pool_, *options.paged_regions, {},
                                                     options.host_verified_regions));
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
  is_stopping_ = true;
  if (listener_) listener_->set_handler({});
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
  listener_ = options.listener;
  const SocketAddress address = listener_ ? SocketAddress() : TRY(resolve_listen_address(options));
  // The lock comes before the first client: it proves that no predecessor can resume a write.
  if (pool_) pool_lock_ = TRY(pool_->acquire_server_lock());
  if (!listener_) listener_ = TRY(Listener::open_port(address, context_.process));
  return {};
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
  listener_->set_handler(
      std::bind_front(&MemoryServer::admit_client, this, !options.token_file.empty()));
  return {};
}

void MemoryServer::admit_client(bool has_token, AcceptedSocket accepted) {
  const FileDescriptor no_file;
  // The check needs a descriptor too.
  while (!has_token && !is_stopping_) {
    accepted.admission = check_local_peer(accepted.socket, accepted.peer_address,
                                          pool_ ? pool_->get_file() : no_file);
    if (accepted.admission || !try_free_resources(*context_.process, accepted.admission.error()))
      break;
  }
  if (is_stopping_) return;
  event_loops_[accepted_count_++ % event_loops_.size()]->add_socket(std::move(accepted));
}

}  // namespace poolfs
