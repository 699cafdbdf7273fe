#include "session/reconnecting_connection.h"

#include "format/superblock.h"
#include "poolfs/abort_scope.h"
#include "session/page_loads.h"

namespace poolfs {
namespace {

bool is_broken(const Result<size_t>& result) {
  return get_retry_reason(result) == RetryReason::kConnectionBroken;
}

// Returns the capacity of SlotHints. It grows with the table, and on a mapped host stays small
// enough for the L1 cache.
size_t choose_slot_hint_count(const Pool& pool, const Layout& layout) {
  return std::min<size_t>(std::bit_ceil(layout.get_table_word_count() * 4),
                          pool.is_remote() ? 1 << 18 : 1 << 11);
}

std::shared_ptr<MetadataCache> create_metadata_cache(const Pool& pool, const Layout& layout) {
  if (!pool.is_remote()) return nullptr;
  return std::make_shared<MetadataCache>(
      std::max<size_t>(choose_slot_hint_count(pool, layout) / 4, 1 << 10));
}

}  // namespace

PoolContext::PoolContext(std::shared_ptr<Pool> attached_pool, const Layout& pool_layout,
                         Environment& host_environment, bool has_superblock)
    : pool(std::move(attached_pool)),
      layout(pool_layout),
      environment(host_environment),
      metadata_cache(create_metadata_cache(*pool, layout)),
      slot_hints(choose_slot_hint_count(*pool, layout)),
      identity(std::make_shared<PoolIdentity>(
          pool, has_superblock ? std::optional(layout.get_geometry().hash_seed) : std::nullopt)),
      abandoned_writes(std::make_shared<DeferredTasks<ReconnectingConnection&>>(environment)) {}

PoolContext::PoolContext(const PoolContext& origin, HostIndex host_index, uint64_t host_incarnation)
    : pool(origin.pool),
      layout(origin.layout),
      environment(origin.environment),
      host(host_index),
      incarnation(host_incarnation),
      metadata_cache(origin.metadata_cache),
      slot_hints(origin.slot_hints),
      identity(origin.identity),
      abandoned_writes(origin.abandoned_writes),
      added_block_counts(origin.added_block_counts),
      requires_verified_reads(origin.requires_verified_reads),
      abort_source(origin.abort_source) {}

bool PoolContext::confirm_membership(const Word& word) {
  if (HostRecord::decode(word.value).is_joined_as(incarnation)) return true;
  // Remove this incarnation's state file, which a host that fenced it from another machine could
  // not reach.
  is_fenced = true;
  environment.remove_liveness_evidence(incarnation);
  return false;
}

Result<std::unique_ptr<PoolContext>> attach_pool(std::shared_ptr<Pool> pool,
                                                 Environment& environment) {
  const Layout layout = TRY(fetch_layout(*pool));
  return std::make_unique<PoolContext>(std::move(pool), layout, environment, true);
}

ReconnectingConnection::ReconnectingConnection(PoolContext& pool_context)
    : pool_context_(pool_context),
      identity_(*pool_context.identity),
      abandoned_writes_(*pool_context.abandoned_writes),
      pool_connection_(pool_context_.pool->create_connection(pool_context_.incarnation)),
      memory_(pool_connection_->get_memory()),
      connected_partitions_(is_remote() ? PartitionSet{} : get_layout().get_partitions()),
      abort_token_(pool_context.abort_source.get_token()) {}

uint64_t ReconnectingConnection::generate_random() {
  if (!random_engine_) random_engine_.emplace(pool_context_.environment.generate_random());
  return (*random_engine_)();
}

bool ReconnectingConnection::is_stop_requested() const {
  return (stop_token_ != nullptr && stop_token_->stop_requested()) ||
         abort_token_.stop_requested() || AbortScope::get_current_token().stop_requested();
}

auto ReconnectingConnection::run_wait(const std::stop_token* stop_token, const auto& wait) {
  if (!wait_source_.stop_possible() || wait_source_.stop_requested()) wait_source_ = {};
  const auto end_wait = [this] { wait_source_.request_stop(); };
  const std::stop_token caller_token = stop_token != nullptr ? *stop_token : std::stop_token();
  const std::stop_callback on_stop(caller_token, end_wait);
  const std::stop_callback on_host_abort(abort_token_, end_wait);
  const std::stop_callback on_thread_abort(AbortScope::get_current_token(), end_wait);
  auto result = wait(wait_source_.get_token());
  if (!result && result.error().code == EINTR && !caller_token.stop_requested()) {
    result = make_error(ETIMEDOUT, "{}: the wait for the memory server was aborted",
                        pool_context_.pool->get_location());
  }
  return result;
}

Result<size_t> ReconnectingConnection::send_batch(std::span<PoolOperation> batch,
                                                  const std::stop_token* stop_token,
                                                  PartitionSet partitions) {
  add_count(Counter::kBatches);
  if (!is_remote()) return pool_connection_->execute(batch, {});
  auto result = run_wait(stop_token, [&](const std::stop_token& token) {
    return pool_connection_->execute(batch, token);
  });
  if (!result) [[unlikely]] {
    connected_partitions_ = connected_partitions_ - partitions;
    add_count(Counter::kReconnects);
    if (result.error().code == ECONNRESET) {
      return request_retry(RetryReason::kConnectionBroken, std::move(result.error().message));
    }
  }
  return result;
}

bool ReconnectingConnection::begin_page_repair() {
  if (!is_remote() || pool_context_.requires_verified_reads ||
      page_repair_ != PageRepair::kInactive) {
    return false;
  }
  page_repair_ = PageRepair::kActive;
  return true;
}

// Nothing reconnects between the loads and `batch`, so they reach the same run of the same primary.
Result<size_t> ReconnectingConnection::send_verified_batch(std::span<PoolOperation> batch,
                                                           const std::stop_token* stop_token,
                                                           PartitionSet partitions) {
  if (!is_remote() || !(is_repairing_pages() || pool_context_.requires_verified_reads)) [[likely]]
    return send_batch(batch, stop_token, partitions);
  Word word;
  std::vector<PoolOperation> loads = make_page_loads(batch, word);
  for (std::span<PoolOperation> rest = loads; !rest.empty();) {
    const size_t count = std::min(rest.size(), kMaxBatchOperations);
    auto result = send_batch(rest.first(count), stop_token, partitions);
    // The page may also hold intact records, which the caller can still read unverified.
    if (is_corruption(result) && is_repairing_pages()) {
      page_repair_ = PageRepair::kFailed;
      return request_retry(RetryReason::kConnectionBroken, std::move(result.error().message));
    }
    TRY(std::move(result));
    rest = rest.subspan(count);
  }
  auto result = send_batch(batch, stop_token, partitions);
  for (PoolOperation& operation : batch) {
    if (operation.is_dependent()) operation.set_resolved_range({});
  }
  return result;
}

// A sole primary also refuses a page that its stopped partner may have intact.
Result<size_t> ReconnectingConnection::convert_refusal(Result<size_t> result) const {
  if (!is_corruption(result) || !pool_context_.requires_verified_reads) [[likely]]
    return result;
  return make_error(EAGAIN, "{}; repeat this command once the pool is redundant",
                    result.error().message);
}

Result<void> ReconnectingConnection::revoke_with_retries(uint64_t incarnation) {
  return run_wait(stop_token_, [&](const std::stop_token& token) {
    return pool_context_.pool->revoke_with_retries(incarnation, token);
  });
}

Result<void> ReconnectingConnection::verify_pool_identity() {
  if (!identity_.get_hash_seed()) return {};
  uint64_t hash_seed = 0;
  TRY(read_bytes(PoolIdentity::kHashSeedOffset, get_writable_bytes(hash_seed)));
  if (hash_seed != identity_.get_hash_seed()) identity_.record_replacement();
  if (!has_original_pool()) return identity_.get_error();
  return {};
}

Result<void> ReconnectingConnection::reconnect(PoolConnection& pool_connection,
                                               const std::stop_token* stop_token,
                                               PartitionSet partitions) {
  auto result = run_wait(stop_token, [&](const std::stop_token& token) {
    return pool_connection.reconnect_partitions(partitions, token);
  });
  if (result || result.error().code != ESTALE) return result;
  identity_.record_loss(result.error().message);
  return identity_.get_error();
}

// Invariant 2. The loads need no helping: a transaction that has a host record in its write set
// keeps the record's value, so even a word that is not clean has the current state.
Result<void> ReconnectingConnection::confirm_membership(const std::stop_token* stop_token,
                                                        PartitionSet partitions) {
  if (!pool_context_.host) return {};
  std::vector<Word> words(partitions.size());
  std::vector<PoolOperation> loads;
  for (const PartitionIndex partition : partitions) {
    loads.push_back(PoolOperation::make_load(
        get_layout().get_host_word(*pool_context_.host, partition), {&words[loads.size()], 1}));
  }
  auto result = send_batch(loads, stop_token, partitions);
  if (is_broken(result)) return {};
  TRY(std::move(result));
  for (const Word& word : words) pool_context_.confirm_membership(word);
  return {};
}

Result<void> ReconnectingConnection::ensure_connected(const std::stop_token* stop_token,
                                                      PartitionSet partitions) {
  while (!pool_context_.is_fenced && has_original_pool()) {
    const PartitionSet broken_partitions = partitions - connected_partitions_;
    if (broken_partitions.empty()) break;
    TRY(reconnect(*pool_connection_, stop_token, broken_partitions));
    connected_partitions_ = connected_partitions_ | broken_partitions;
    TRY(confirm_membership(stop_token, broken_partitions));
  }
  if (!has_original_pool()) return identity_.get_error();
  if (pool_context_.is_fenced)
    return request_retry(RetryReason::kFenced, "this host has been fenced");
  return {};
}

Result<void> ReconnectingConnection::resolve_abandoned_writes() {
  if (is_recovering_ || abandoned_writes_.is_empty()) return {};
  // An abort of the wait for another thread's task is an outage, like one of the task itself.
  return run_wait(stop_token_, [&](const std::stop_token&) {
    return run_without_recovery(
        [&] { return abandoned_writes_.run_tasks([this] { return is_stop_requested(); }, *this); });
  });
}

Result<void> ReconnectingConnection::ensure_ready(PartitionSet partitions) {
  TRY(ensure_connected(stop_token_, partitions));
  TRY(resolve_abandoned_writes());
  return ensure_connected(stop_token_, partitions);  // A task may have reconnected it.
}

// The deferred task takes over the broken connection, and this object gets a new one. So any thread
// can run the task, even while another uses this object.
void ReconnectingConnection::abandon_connection(PartitionSet partitions) {
  const std::shared_ptr<PoolConnection> pool_connection = std::exchange(
      pool_connection_, pool_context_.pool->create_connection(pool_context_.incarnation));
  connected_partitions_ = {};
  abandoned_writes_.add_task([=](ReconnectingConnection& connection) {
    return connection.reconnect(*pool_connection, connection.stop_token_, partitions);
  });
}

Result<size_t> ReconnectingConnection::execute(std::span<PoolOperation> batch) {
  const PartitionSet partitions = get_layout().find_partitions(batch);
  const auto watch = watch_batch(partitions);
  if (!is_ready(partitions)) TRY(ensure_ready(partitions));
  return convert_refusal(send_verified_batch(batch, stop_token_, partitions));
}

Result<size_t> ReconnectingConnection::execute_writes(std::span<PoolOperation> batch) {
  const PartitionSet partitions = get_layout().find_partitions(batch);
  const auto watch = watch_batch(partitions);
  if (!is_ready(partitions)) TRY(ensure_ready(partitions));
  auto result = send_verified_batch(batch, nullptr, partitions);
  // A remote pool validates the ranges and the size of a request before it sends any part.
  if (result || (is_remote() && partitions.size() <= 1 &&
                 (result.error().code == EFAULT || result.error().code == E2BIG))) {
    return result;
  }
  // A replica refuses a request as a whole, but the requests to other members may still run.
  const Result<void> reconnection = is_broken(result) || is_corruption(result)
                                        ? ensure_connected(nullptr, partitions)
                                        : tl::make_unexpected(result.error());
  if (reconnection) return convert_refusal(std::move(result));
  if (is_remote()) abandon_connection(partitions);
  const bool is_unreachable = reconnection.error().code == ETIMEDOUT;
  // After ETIMEDOUT the server may become reachable again, and the deferred task then resolves the
  // write. After any other error this host cannot resolve it, so the incarnation ends, and its
  // recovery resolves the write.
  if (!is_unreachable) pool_context_.is_fenced = true;
  return tl::make_unexpected(
      Error{.code = is_unreachable ? ETIMEDOUT : EIO,
            .message = "the outcome of a write is unknown, since this host lost its access: " +
                       describe_error(reconnection.error()),
            .kind = ErrorKind::kOutcomeUnknown});
}

Result<void> ReconnectingConnection::execute_reads(std::span<PoolOperation> batch) {
  while (!batch.empty()) {
    size_t count = 1;
    size_t byte_count = batch.front().length;
    while (count < std::min(batch.size(), kMaxBatchOperations) &&
           (byte_count += batch[count].length) <= kMaxBatchBytes) {
      ++count;
    }
    auto result = execute(batch.first(count));
    if (is_broken(result)) continue;
    TRY(std::move(result));
    batch = batch.subspan(count);
  }
  return {};
}

Result<void> ReconnectingConnection::execute_private_writes(std::span<PoolOperation> batch) {
  auto result = execute_writes(batch);
  while (is_broken(result)) result = execute_writes(batch);
  TRY(std::move(result));
  return {};
}

Result<void> ReconnectingConnection::read_bytes(PoolOffset offset, std::span<std::byte> output) {
  if (memory_ != nullptr && memory_->try_read(offset, output)) return {};
  for (size_t start = 0; start < output.size(); start += kMaxBatchBytes) {
    auto read = PoolOperation::make_read(
        offset + start, output.subspan(start, std::min(output.size() - start, kMaxBatchBytes)));
    TRY(execute_reads({&read, 1}));
  }
  return {};
}

}  // namespace poolfs
