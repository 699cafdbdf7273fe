#include "direct/guest_engine.h"

#include <fcntl.h>
#include <sys/resource.h>

#include "common/timestamp.h"
#include "direct/client/descriptor_message.h"
#include "fuse/node_id.h"

namespace poolfs::direct {
namespace {

// Results do not depend on this interval, but the clock's error does, and how long a process
// outlives its mount.
constexpr int64_t kFollowIntervalNs = 100'000'000;

// The library sleeps and opens files through libc, and must not be unwound by pthread_cancel().
class CancellationBlock {
 public:
  CancellationBlock() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  ~CancellationBlock() { pthread_setcancelstate(previous_state_, nullptr); }

 private:
  int previous_state_ = 0;
};

int64_t read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return make_timestamp(time.tv_sec, time.tv_nsec);
}

Result<void> query_daemon(Connection& connection, Operation operation, auto& output) {
  Call call{.request = {operation}, .output = get_writable_bytes(output)};
  if (connection.run_call(call) < 0) return decline_call();
  return {};
}

// The daemon can take space from its idle workers.
Error leave_enospc_to_daemon(Error error) {
  return error.code == ENOSPC ? decline_call().value() : std::move(error);
}

Caller make_own_caller() {
  std::vector<gid_t> groups(getgroups(0, nullptr));
  groups.resize(getgroups(groups.size(), groups.data()));
  return make_caller(geteuid(), getegid(), std::move(groups));
}

}  // namespace

LocalEngine* poolfs_create_local_engine(const char* version, Connection& connection,
                                        PoolAccess access) noexcept {
  if (version != kControlPrefix) return nullptr;
  const CancellationBlock cancellation_block;
  try {
    auto engine = GuestEngine::create(connection, access);
    if (!engine && access == PoolAccess::kWritable) {
      engine = GuestEngine::create(connection, PoolAccess::kReadOnly);
    }
    return engine ? engine->release() : nullptr;
  } catch (const std::exception&) {
    return nullptr;
  }
}

GuestEngine::GuestEngine(Connection& connection, std::unique_ptr<Guest> guest, Caller caller)
    : connection_(connection),
      guest_(std::move(guest)),
      executor_(guest_->get_file_system(), no_kernel_files_, std::move(caller)) {}

Result<std::unique_ptr<GuestEngine>> GuestEngine::create(Connection& connection,
                                                         PoolAccess access) {
  // The pool would use up the address space that the program is entitled to.
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY) return decline_call();
  struct {
    HostDescription host;
    std::array<char, kMaxPathSize + 1> pool_path{};
  } description;
  const int64_t start_time = read_clock(CLOCK_MONOTONIC);
  TRY(query_daemon(connection, Operation::kDescribeHost, description));
  const auto& [state, lock_byte] = description.host;
  const bool is_same_time_namespace =
      start_time <= state.monotonic_time && state.monotonic_time <= read_clock(CLOCK_MONOTONIC);
  if (!is_same_time_namespace) return decline_call();
  const bool is_writable = access == PoolAccess::kWritable;
  auto guest = TRY(Guest::attach(description.pool_path.data(), state,
                                 is_writable ? std::optional(lock_byte) : std::nullopt));
  auto engine = std::make_unique<GuestEngine>(connection, std::move(guest), make_own_caller());
  if (is_writable) TRY(engine->borrow_worker());
  return engine;
}

Result<void> GuestEngine::borrow_worker() {
  LoanTerms terms;
  TRY(query_daemon(connection_, Operation::kBorrowWorker, terms));
  Token token;
  const FileDescriptor lock(DescriptorMessage::receive(connection_.get_descriptor(), token));
  TRY(guest_->accept_loan(terms, lock));
  has_worker_ = true;
  return {};
}

// In the child of a fork(), the pool's addresses may belong to another mapping.
void GuestEngine::detach_pool(bool may_allocate) noexcept {
  if (getpid() != owner_pid_) return;
  if (!may_allocate) return guest_->unmap_pool();
  const CancellationBlock cancellation_block;
  if (!is_stopped_) close_deferred_files();
  delete this;
}

bool GuestEngine::follow_daemon() {
  const int64_t now = read_clock(CLOCK_MONOTONIC_COARSE);
  if (!is_stopped_ && now >= next_follow_time_) [[unlikely]] {
    HostDescription host;
    if (!query_daemon(connection_, Operation::kDescribeHost, host) ||
        !guest_->follow_host(host.state)) {
      is_stopped_ = true;
      return false;
    }
    next_follow_time_ = now + kFollowIntervalNs;
    // The sweep finds the orphans that are not reported.
    const std::vector<SlotIndex> orphans = guest_->run_maintenance();
    const auto bytes = std::as_bytes(std::span(orphans));
    Call call{.request = {Operation::kQueueOrphans},
              .input = bytes.first(std::min(bytes.size(), kMaxDataSize))};
    if (!orphans.empty()) connection_.run_call(call);
  }
  if (!is_stopped_ && !guest_->is_pool_intact()) is_stopped_ = true;
  return !is_stopped_;
}

int64_t GuestEngine::run_call(Call& call, Handle* handle, bool may_allocate) noexcept {
  int64_t result = kDeclined;
  try {
    const CancellationBlock cancellation_block;
    if (may_allocate && follow_daemon()) result = encode_result(run_locally(call, handle));
  } catch (const std::exception&) {
    // Memory or descriptors have run out, perhaps during a commit.
    is_stopped_ = true;
    result = -EIO;
  }
  // The daemon logs the cause of an error.
  if (result == kDeclined || (result == -EIO && !(has_worker_ && is_modifying(call.request)))) {
    return run_in_daemon(call, handle);
  }
  connection_.get_memory()->count_process_call(call.request.operation);
  return result;
}

Result<int64_t> GuestEngine::run_locally(Call& call, Handle* handle) {
  close_deferred_files();
  const Operation operation = call.request.operation;
  if (operation == Operation::kClose && handle->local_file != nullptr) {
    delete handle->local_file;
    return 0;
  }
  if (connection_.get_memory()->has_mappings != 0) return decline_call();
  if (operation == Operation::kOpen) return open_file(call, *handle);
  if (!has_worker_ && is_modifying(call.request)) return decline_call();
  if (has_path(operation)) {
    return executor_.run_path_call(call, TRY(decode_start_directories(call.request)))
        .map_error(leave_enospc_to_daemon);
  }
  if (handle->local_file == nullptr) return read_daemon_file(call, *handle);
  return executor_.run_file_call(call, handle->local_file->file).map_error(leave_enospc_to_daemon);
}

// Only a store to a hazard slot keeps a file alive, so without a worker this serves only a miss.
// Only the daemon knows whether an existing file that is to be written is open in the kernel.
Result<int64_t> GuestEngine::open_file(Call& call, Handle& handle) {
  const StartDirectories directories = TRY(decode_start_directories(call.request));
  const bool may_create = (call.request.flags & O_CREAT) != 0;
  Call local_call = call;
  if (!has_worker_) {
    local_call.request.operation = Operation::kCheckAccess;
    local_call.request.flags = F_OK;
    if (!may_create && !connection_.is_daemon_polling())
      TRY(executor_.run_path_call(local_call, directories));
    return decline_call();
  }
  if (!may_create && is_modifying(call.request)) return decline_call();
  if (may_create) local_call.request.flags |= O_EXCL;
  Result<File> file = executor_.open_file(local_call, directories[0]);
  if (!file && (file.error().code == EEXIST || file.error().code == ENOSPC)) return decline_call();
  File opened_file = TRY(std::move(file));
  handle.local_file = new LocalFile{std::move(opened_file)};
  call.reply = local_call.reply;
  return 0;
}

// The daemon records the use: its open counts as the read of an immutable file, and an empty read
// does for any other. Only the daemon shows the new access time before it is stored.
Result<int64_t> GuestEngine::read_daemon_file(const Call& call, Handle& handle) {
  const Operation operation = call.request.operation;
  if (operation != Operation::kRead &&
      (operation != Operation::kGetFileStatus || handle.was_read)) {
    return decline_call();
  }
  // A polling daemon answers sooner than a page fault.
  if (handle.initial_size <= kSmallFileSize && connection_.is_daemon_polling())
    return decline_call();
  const InodeNumber inode = fuse::get_primary_inode(handle.node_id);
  File file = guest_->view_file(inode, handle.access_mode | (handle.is_immutable ? O_NOATIME : 0));
  const int64_t result = TRY(executor_.run_file_call(call, file));
  const Timestamp time = operation == Operation::kRead ? guest_->get_pending_access_time(inode) : 0;
  if (time != 0 && std::exchange(handle.reported_access_time, time) != time) {
    Call empty_read{{.operation = Operation::kRead, .handle_id = handle.id}};
    connection_.run_call(empty_read);
  }
  return result;
}

// The daemon opens a local file before the process closes it, so the inode stays protected.
int64_t GuestEngine::run_in_daemon(Call& call, Handle* handle) {
  if (handle == nullptr || handle->local_file == nullptr) return connection_.run_call(call);
  if (call.request.operation == Operation::kClose) {
    defer_close(handle->local_file);
    return 0;
  }
  Call open_call{{.operation = Operation::kOpenInode,
                  .flags = handle->access_mode,
                  .directory_ids = {handle->directory_id, handle->node_id}}};
  if (connection_.run_call(open_call) < 0) return kDeclined;
  defer_close(std::exchange(handle->local_file, nullptr));
  call.request.handle_id = handle->id = open_call.reply.handle_id;
  return connection_.run_call(call);
}

void GuestEngine::defer_close(LocalFile* file) {
  while (!closed_files_.compare_exchange_weak(file->next_closed_file, file)) {
  }
}

void GuestEngine::close_deferred_files() {
  if (closed_files_ == nullptr) return;
  for (LocalFile* file = closed_files_.exchange(nullptr); file != nullptr;) {
    delete std::exchange(file, file->next_closed_file);
  }
}

}  // namespace poolfs::direct
