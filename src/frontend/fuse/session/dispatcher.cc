#include "frontend/fuse/session/dispatcher.h"

#include "common/thread/thread_sanitizer.h"
#include "poolfs/abort_scope.h"

namespace poolfs::fuse {
namespace {

// For an interrupted thread outside the daemon's PID namespace, whose signals are unknown.
constexpr std::chrono::seconds kUnknownSignalDelay{30};
// With a reachable server, a commit in flight and the cleanup of a killed request end before this.
constexpr int kTicksBeforeAbort = 2;
// execve() blocks the inspection while it waits for a FLUSH. The next tick looks again.
constexpr std::chrono::milliseconds kExitInspectionTimeout{10};

}  // namespace

Reply Dispatcher::dispatch_request(Request& request, const std::function<void()>& add_thread) {
  // The kernel orders a reply before the requests that use its node ID or file handle.
  const ExternallyOrderedScope ordered_scope(this);
  const fuse_in_header& header = request.header;
  if (header.opcode == FUSE_INTERRUPT) {
    record_interrupt(request.take_arguments<fuse_interrupt_in>().unique);
    return 0;
  }
  if (header.opcode == FUSE_NOTIFY_REPLY) return make_error(ENOSYS);
  request.session_stop_source = &stop_source_;
  if (!handler_.can_block(header.opcode)) return run_nonblocking_request(request, add_thread);

  std::unique_lock lock(mutex_);
  const auto position = track_request(header);
  request.stop_token = position->stop_source.get_token();
  request.prepare_wait = [&request] { return request.stop_token; };
  const AbortScope abort_scope(position->abort_source.get_token());
  lock.unlock();
  Reply reply = handler_.handle_request(request);
  lock.lock();
  if (request.start_deferred_wait) {
    track_deferred_request(request, position);
  } else {
    blocking_requests_.erase(position);
  }
  return translate_reply(std::move(reply));
}

// A READ can wait for another host's mapping lock, so it is tracked from its first wait on.
Reply Dispatcher::run_nonblocking_request(Request& request,
                                          const std::function<void()>& add_thread) {
  // With one reference to this, `prepare_wait` needs no allocation.
  struct {
    const fuse_in_header& header;
    const std::function<void()>* pending_call;
    std::optional<std::list<BlockingRequest>::iterator> position;
  } state{request.header, &add_thread, std::nullopt};
  request.prepare_wait = [this, &state] {
    if (state.pending_call != nullptr) (*std::exchange(state.pending_call, nullptr))();
    if (state.header.opcode != FUSE_READ) return stop_source_.get_token();
    if (!state.position) {
      const std::scoped_lock lock(mutex_);
      if (stop_source_.stop_requested()) return stop_source_.get_token();
      state.position = track_request(state.header);
    }
    return (*state.position)->stop_source.get_token();
  };
  Reply reply = handler_.handle_request(request);
  if (state.position) {
    const std::scoped_lock lock(mutex_);
    blocking_requests_.erase(*state.position);
  }
  return reply;
}

std::list<Dispatcher::BlockingRequest>::iterator Dispatcher::track_request(
    const fuse_in_header& header) {
  const auto position = blocking_requests_.insert(
      blocking_requests_.end(),
      {.unique = header.unique, .opcode = header.opcode, .thread_id = header.pid});
  if (unmatched_interrupts_[header.unique % unmatched_interrupts_.size()] == header.unique) {
    interrupt_request(*position);
  }
  return position;
}

void Dispatcher::track_deferred_request(Request& request,
                                        std::list<BlockingRequest>::iterator position) {
  ++deferred_count_;
  request.abort_token = position->abort_source.get_token();
  if (stop_source_.stop_requested()) position->stop_source.request_stop();
  request.start_deferred_wait =
      [this, position, start = std::move(request.start_deferred_wait)](SendReply send_reply) {
        start([this, position, send_reply = std::move(send_reply)](const Reply& reply) {
          { const ExternallyOrderedScope ordered_scope(this); }
          send_reply(translate_reply(reply));
          const std::scoped_lock lock(mutex_);
          blocking_requests_.erase(position);
          if (--deferred_count_ == 0) deferred_requests_finished_.notify_all();
        });
      };
}

void Dispatcher::wait_for_deferred_requests() {
  std::unique_lock lock(mutex_);
  deferred_requests_finished_.wait(lock, [this] { return deferred_count_ == 0; });
}

Reply Dispatcher::translate_reply(Reply reply) const {
  // Without a signal, the kernel would turn EINTR into its internal ERESTARTSYS and return that.
  // The ENOMEM of a stopped LOOKUP would keep the mounts below its name, which end with the
  // session.
  if (stop_source_.stop_requested() && !reply &&
      (reply.error().code == EINTR || reply.error().code == ENOMEM)) {
    return make_error(ENOTCONN);
  }
  return reply;
}

void Dispatcher::stop_killed_requests() {
  std::unique_lock lock(mutex_);
  // A copy shares the stop sources of its request.
  std::list<BlockingRequest> requests = blocking_requests_;
  lock.unlock();
  auto previous_checks = std::exchange(signal_checks_, {});
  for (BlockingRequest& request : requests) {
    const bool is_new = !signal_checks_.insert(previous_checks.extract(request.unique)).inserted;
    SignalCheck& check = signal_checks_[request.unique];
    // Over io_uring, the kernel sends no interrupt for a signal that preceded the delivery.
    if (is_new) check.has_pending_signal = has_pending_signal(request.thread_id);
    if (check.has_pending_signal) interrupt_request(request);
    // Nor does it for asynchronous I/O, or for the FLUSH of a thread that has taken its signal.
    const bool may_be_killed = request.interrupt_time || (!is_new && request.opcode != FUSE_SETLKW);
    if (check.killed_tick_count == 0 && !(may_be_killed && is_killed(request, check))) continue;
    request.stop_source.request_stop();
    if (check.killed_tick_count++ >= kTicksBeforeAbort) request.abort_source.request_stop();
  }
}

void Dispatcher::stop_all_requests() {
  const std::scoped_lock lock(mutex_);
  stop_source_.request_stop();
  for (BlockingRequest& request : blocking_requests_) request.stop_source.request_stop();
}

void Dispatcher::record_interrupt(uint64_t unique) {
  const std::scoped_lock lock(mutex_);
  const auto position = std::ranges::find(blocking_requests_, unique, &BlockingRequest::unique);
  if (position != blocking_requests_.end()) {
    interrupt_request(*position);
  } else {
    unmatched_interrupts_[unique % unmatched_interrupts_.size()] = unique;
  }
}

void Dispatcher::interrupt_request(BlockingRequest& request) {
  request.interrupt_time = Clock::now();
  if (request.opcode == FUSE_SETLKW) request.stop_source.request_stop();
}

// The kernel sends one interrupt, for the first signal, so a later fatal one must be polled for.
bool Dispatcher::is_killed(const BlockingRequest& request, SignalCheck& check) {
  if (request.thread_id == 0) {
    return request.interrupt_time && *request.interrupt_time + kUnknownSignalDelay <= Clock::now();
  }
  if (has_fatal_signal(request.thread_id)) return true;
  if (!check.exit_inspection) {
    const auto inspection =
        Inspection<ExitCause>::start(std::bind_front(read_exit_cause, request.thread_id));
    if (!inspection) return false;
    check.exit_inspection = *inspection;
  }
  const Result<ExitCause> cause = check.exit_inspection->wait_for_result(kExitInspectionTimeout);
  if (cause) check.exit_inspection.reset();
  // The kernel discards a SIGKILL for a process that is exiting, and the result of its FLUSH.
  return cause == ExitCause::kSignal || (cause == ExitCause::kExit && request.opcode == FUSE_FLUSH);
}

}  // namespace poolfs::fuse
