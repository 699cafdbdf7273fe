#include "pool/remote/socket_pool.h"

#include <sched.h>

#include <algorithm>

#include "common/thread/interruptible_sleep.h"
#include "pool/protocol/batch_codec.h"
#include "pool/remote/request_limiter.h"

namespace poolfs {
namespace {

using std::chrono::milliseconds;

// With more than one, a stalled handshake delays no other thread.
constexpr size_t kMaxPendingReconnectionCount = 2;
constexpr size_t kMaxClosedSocketIdCount = 2 * kMaxRequestCount;
constexpr milliseconds kMaxRepairPollDelay{20};

tl::unexpected<Error> make_epoch_error() {
  return make_error(ECONNRESET, "the server has restarted, or has revoked this host");
}

}  // namespace

Result<uint64_t> SocketPool::reconnect(uint64_t failed_epoch, uint64_t broken_socket_id,
                                       const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto is_usable = [&, initial_count = reconnection_count_] {
    return is_epoch_usable(failed_epoch, broken_socket_id, initial_count);
  };
  if (!reconnection_ended_.wait(lock, stop_token, [&] {
        return is_usable() || pending_reconnection_count_ < kMaxPendingReconnectionCount;
      })) {
    return make_error(EINTR);
  }
  if (is_usable()) return epoch_;
  ++pending_reconnection_count_;
  lock.unlock();
  ConnectionIdentity identity{.incarnation = incarnation_, .replaced_id = broken_socket_id};
  Result<uint64_t> epoch =
      connector_.wait_for_socket(identity, stop_token).map([&](RunSocket connection) {
        const uint64_t new_epoch = connection.epoch;
        record_reconnection(adopt_socket(std::move(connection), identity), failed_epoch,
                            broken_socket_id);
        return new_epoch;
      });
  lock.lock();
  --pending_reconnection_count_;
  reconnection_ended_.notify_all();
  return epoch;
}

bool SocketPool::is_epoch_usable(uint64_t failed_epoch, uint64_t broken_socket_id,
                                 uint64_t initial_reconnection_count) const {
  const bool may_still_execute = broken_socket_id != 0 && failed_epoch != ended_epoch_ &&
                                 std::ranges::count(closed_socket_ids_, broken_socket_id) == 0;
  return !may_still_execute && is_healthy_ &&
         (epoch_ != failed_epoch || reconnection_count_ != initial_reconnection_count);
}

void SocketPool::record_reconnection(SocketLease lease, uint64_t failed_epoch,
                                     uint64_t broken_socket_id) {
  const uint64_t epoch = lease.front().connection.epoch;
  const std::scoped_lock lock(mutex_);
  ++reconnection_count_;
  if (failed_epoch != 0 && failed_epoch != epoch) ended_epoch_ = failed_epoch;
  if (broken_socket_id != 0) closed_socket_ids_.push_back(broken_socket_id);
  if (closed_socket_ids_.size() > kMaxClosedSocketIdCount) closed_socket_ids_.pop_front();
  if (epoch != epoch_) return;
  // The new socket has no permit, so it replaces an idle one, which may be broken too.
  if (!idle_sockets_.empty()) idle_sockets_.pop_back();
  idle_sockets_.splice(idle_sockets_.begin(), lease);
}

SocketPool::StartedRequest SocketPool::start_request(std::span<const PoolOperation> operations,
                                                     uint64_t epoch,
                                                     const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) return {make_error(EINTR)};
  Result<SocketLease> lease = acquire_socket(epoch, stop_token);
  if (!lease) return {tl::make_unexpected(std::move(lease.error()))};
  Socket& socket = lease->front();
  ReplicaLocator::WaitScope wait = connector_.begin_wait();
  std::optional<BackupSocket> backup = wait ? wait->take_backup_socket() : std::nullopt;
  const BackupRoute* route = backup ? &backup->get_route() : nullptr;
  Result<void> status = encode_batch(operations, socket.request, route).and_then([&] {
    // Batches share a request only while the link has a queue.
    if (std::ranges::any_of(operations, is_separator)) compress_frame(socket.request);
    socket.buffers.assign({{socket.request.data(), socket.request.size()}});
    append_bulk_buffers(operations, PoolOperation::Kind::kWrite, socket.buffers);
    return socket.connection.socket.send_buffers(socket.buffers, stop_token);
  });
  release_buffer(socket.request);
  if (backup && std::ranges::none_of(operations, &PoolOperation::can_write)) backup->send_query();
  return {std::move(status), std::move(*lease), std::move(wait), std::move(backup)};
}

RequestOutcome SocketPool::finish_request(StartedRequest request,
                                          std::span<PoolOperation> operations,
                                          const std::stop_token& stop_token) {
  const uint64_t epoch = request.lease.empty() ? 0 : request.lease.front().connection.epoch;
  for (milliseconds delay{1};; delay = std::min(2 * delay, kMaxRepairPollDelay)) {
    RequestOutcome outcome = finish_attempt(request, operations, stop_token);
    if (!request.refusal) return outcome;
    if (request.refusal->is_final != 0) {
      return {make_corruption_error(
          "{}: the page at offset {} is damaged, and no running replica has an intact copy; see "
          "`poolfs fsck --repair`",
          connector_.get_url(), to_integer(request.refusal->page_offset))};
    }
    sleep_unless_stopped(delay, stop_token);
    request = start_request(operations, epoch, stop_token);
  }
}

RequestOutcome SocketPool::finish_attempt(StartedRequest& request,
                                          std::span<PoolOperation> operations,
                                          const std::stop_token& stop_token) {
  Result<size_t> result =
      request.status.and_then([&] { return receive_result(request, operations, stop_token); });
  // A stop request shuts the socket down, even if the reply has already arrived.
  const bool is_stopped = stop_token.stop_requested();
  if (result) {
    if (!is_stopped) release_socket(std::move(request.lease));
    return {.result = std::move(result), .is_primary_busy = request.is_primary_busy};
  }
  const uint64_t socket_id =
      request.lease.empty() ? 0 : request.lease.front().identity.connection_id;
  if (is_stopped) return {make_error(EINTR), socket_id};
  if (socket_id == 0) return {make_error(ECONNRESET, "{}", describe_error(result.error()))};
  connector_.record_failed_request(result.error());
  // After a partition, each idle socket could cost another stall timeout.
  close_idle_sockets(request.lease.front().connection.epoch);
  return {make_error(ECONNRESET, "{}: {}", connector_.get_url(), describe_error(result.error())),
          socket_id};
}

Result<size_t> SocketPool::receive_result(StartedRequest& request,
                                          std::span<PoolOperation> operations,
                                          const std::stop_token& stop_token) {
  Socket& socket = request.lease.front();
  RunSocket& connection = socket.connection;
  socket.buffers.clear();
  append_bulk_buffers(operations, PoolOperation::Kind::kRead, socket.buffers);
  Frame frame = TRY(connection.socket.receive_reply(socket.buffers, kMaxFrameBodySize, stop_token));
  if (frame.type == FrameType::kBatchRefusal) {
    request.refusal = TRY(decode_message<BatchRefusal>(frame.type, frame));
    request.backup.reset();  // The answer to its query may still arrive.
    connection.socket.release_frame();
    return 0;
  }
  const FrameType result_type = frame.type;
  const bool is_provisional = request.backup && (result_type == FrameType::kCleanResult ||
                                                 result_type == FrameType::kLoggedResult);
  request.is_primary_busy = request.wait && result_type == FrameType::kBusyResult;
  if (is_provisional || request.is_primary_busy) frame.type = FrameType::kBatchResult;
  const uint64_t position = TRY(decode_batch_result(frame, operations));
  if (is_provisional) {
    TRY(confirm_result(request, result_type, stop_token));
  } else if (request.wait) {
    request.wait->record_busy_state(request.is_primary_busy);
    if (request.backup) release_unused_backup(request);
  }
  if (!connector_.record_reply({connection.run_id, position})) {
    return make_error(ECONNRESET, "the result is from a previous server process");
  }
  connection.socket.release_frame();
  return find_failed_index(operations);
}

// A primary that is not busy ignores a route only if it has closed that log.
void SocketPool::release_unused_backup(StartedRequest& request) {
  const int primary_socket = request.lease.front().connection.socket.get_descriptor();
  if (request.is_primary_busy && request.backup->discard_answer(primary_socket))
    return request.wait->return_backup_socket(std::move(*request.backup));
  request.wait->record_backup_failure();
}

Result<void> SocketPool::confirm_result(StartedRequest& request, FrameType result_type,
                                        const std::stop_token& stop_token) {
  ClientSocket& socket = request.lease.front().connection.socket;
  if (request.backup && request.backup->confirm_result(result_type, socket.get_descriptor())) {
    request.wait->return_backup_socket(std::move(*request.backup));
    return {};
  }
  request.wait->record_backup_failure();
  // The primary holds the result of an empty batch until every earlier batch is safe.
  ByteBuffer empty_batch;
  TRY(encode_batch({}, empty_batch));
  const Frame reply = TRY(socket.exchange_frames(empty_batch, kMaxControlBodySize, stop_token));
  if (reply.type == FrameType::kBusyResult) return {};
  return expect_frame_type(reply, FrameType::kBatchResult);
}

Result<SocketPool::SocketLease> SocketPool::acquire_socket(uint64_t epoch,
                                                           const std::stop_token& stop_token) {
  SocketLease lease = TRY(take_idle_socket(epoch));
  if (!lease.empty()) return lease;
  const ConnectionIdentity identity{.incarnation = incarnation_,
                                    .connection_id = generate_random_id()};
  Result<RunSocket> connection = connector_.open_socket(identity, stop_token);
  // A server that is out of descriptors still serves the established connections.
  if (!connection) lease = TRY(take_idle_socket(epoch));
  if (!lease.empty()) return lease;
  lease = adopt_socket(TRY(std::move(connection)), identity);
  if (lease.front().connection.epoch == epoch) return lease;
  release_socket(std::move(lease));
  return make_epoch_error();
}

Result<SocketPool::SocketLease> SocketPool::take_idle_socket(uint64_t epoch) {
  SocketLease lease;
  const std::scoped_lock lock(mutex_);
  if (epoch != epoch_) return make_epoch_error();
  // The scheduler moves a thread towards the CPU that wakes it, so sockets that alternate between
  // CPUs gather all their threads on a few (journal/speed/transport-speed.md).
  auto socket = std::ranges::find(idle_sockets_, sched_getcpu(), &Socket::last_cpu);
  if (socket == idle_sockets_.end()) socket = idle_sockets_.begin();
  if (socket == idle_sockets_.end()) return lease;
  lease.splice(lease.end(), idle_sockets_, socket);
  surplus_.record_idle_count(idle_sockets_.size());
  return lease;
}

// Two handshakes can return in the wrong order. `epoch_` is then obsolete until the next request
// fails, since the server has closed every socket of that epoch.
SocketPool::SocketLease SocketPool::adopt_socket(RunSocket connection,
                                                 const ConnectionIdentity& identity) {
  SocketLease lease;
  lease.push_back({.connection = std::move(connection), .identity = identity});
  const uint64_t epoch = lease.front().connection.epoch;
  const std::scoped_lock lock(mutex_);
  if (std::exchange(epoch_, epoch) != epoch) idle_sockets_.clear();
  is_healthy_ = true;
  return lease;
}

// Whatever remains in `lease` is closed after the mutex is released.
void SocketPool::release_socket(SocketLease lease) {
  lease.front().last_cpu = sched_getcpu();
  const std::scoped_lock lock(mutex_);
  if (lease.front().connection.epoch != epoch_ || idle_sockets_.size() >= kMaxRequestCount) return;
  idle_sockets_.splice(idle_sockets_.begin(), lease);
  if (idle_sockets_.size() > 1 && !std::exchange(is_surplus_task_scheduled_, true))
    surplus_task_.schedule_run(surplus_.get_end_time());
}

std::optional<TaskScheduler::Clock::time_point> SocketPool::close_surplus_sockets() {
  const auto now = TaskScheduler::Clock::now();
  const std::scoped_lock lock(mutex_);
  for (size_t count = surplus_.take_surplus_count(idle_sockets_.size(), now); count != 0; --count)
    idle_sockets_.pop_back();
  is_surplus_task_scheduled_ = idle_sockets_.size() > 1;
  if (!is_surplus_task_scheduled_) return std::nullopt;
  return surplus_.get_end_time();
}

void SocketPool::close_idle_sockets(uint64_t epoch) {
  const std::scoped_lock lock(mutex_);
  if (epoch != epoch_) return;
  is_healthy_ = false;
  idle_sockets_.clear();
}

}  // namespace poolfs
