#include "preload/process.h"

#include <pthread.h>

#include <csignal>
#include <cstdlib>

#include "preload/confinement.h"
#include "preload/descriptors.h"
#include "preload/handlers.h"
#include "preload/mount_table.h"
#include "preload/system_call_trap.h"
#include "preload/text.h"

namespace poolfs::preload {
namespace {

constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;

// In a cache line of its own, since every served call writes it.
struct alignas(64) {
  pthread_rwlock_t lock = kUnlocked;
} constinit scopes;

constinit std::atomic<SignalMask> handled_signals = 0;
constinit std::atomic<int> suspension_count = 0;
constinit std::atomic<bool> is_disabled = false;
// Attaching has failed, and is tried again after the next detaching.
constinit std::atomic<bool> is_refused = false;
// attach_process() sets this and then loads suspension_count. suspend_serving() does the reverse,
// so it needs no scope in a process that has never attached.
constinit std::atomic<bool> has_tried_attaching = false;
constinit std::atomic<bool> is_process_attached = false;
// Attaching costs about as much as this many calls through FUSE: see journal/preloaded-library.md.
constinit long attach_threshold = 12;
constinit std::atomic<long> deferred_call_count = 0;
// The part of suspension_count that survives a fork().
thread_local constinit int own_suspension_count = 0;
thread_local constinit bool is_forking = false;

[[gnu::constructor]] void load_attach_threshold() {
  const char* value = getenv("POOLFS_RUN_THRESHOLD");
  if (value != nullptr && parse_number(value) >= 0) attach_threshold = parse_number(value);
}

void close_resources() {
  close_mount_table();
  stop_trapping();
  is_process_attached = is_refused = false;
  deferred_call_count = 0;
}

}  // namespace

void release_resources(const ExclusiveScope& scope) {
  materialize_descriptors(scope);
  close_resources();
}

Scope::Scope(bool is_exclusive) : saved_errno_(errno) {
  // add_handled_signal() waits only for the scopes that hold the lock.
  for (;;) {
    const SignalMask signals = handled_signals;
    SignalMask old_mask = 0;
    if (signals != 0)
      call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &signals, &old_mask, sizeof signals);
    blocked_signals_ |= signals & ~old_mask;
    (is_exclusive ? pthread_rwlock_wrlock : pthread_rwlock_rdlock)(&scopes.lock);
    if (signals == handled_signals) break;
    pthread_rwlock_unlock(&scopes.lock);
  }
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state_);
  is_inside_library = true;
}

Scope::~Scope() {
  is_inside_library = false;
  pthread_rwlock_unlock(&scopes.lock);
  pthread_setcancelstate(cancel_state_, nullptr);
  if (blocked_signals_ != 0) {
    call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &blocked_signals_, 0, sizeof blocked_signals_);
  }
  errno = saved_errno_;
}

void add_handled_signal(int signal_number) {
  const SignalMask bit = get_signal_bit(signal_number);
  if ((handled_signals.fetch_or(bit) & bit) == 0 && has_tried_attaching) {
    const ExclusiveScope barrier;
  }
}

SignalMask get_handled_signals() { return handled_signals; }

bool is_serving_allowed() { return !is_disabled && !is_refused && suspension_count == 0; }

bool is_serving_disabled() { return is_disabled; }

bool is_attached() { return is_process_attached; }

bool should_defer_attaching() {
  return !is_process_attached && deferred_call_count++ < attach_threshold;
}

bool attach_process(const ExclusiveScope& scope) {
  has_tried_attaching = true;
  if (!is_serving_allowed()) return false;
  if (is_process_attached && (is_mount_table_current() || load_mount_table(scope))) return true;
  if (!has_plain_credentials() || !intercept_stdio() || !load_mount_table(scope) ||
      !start_trapping()) {
    release_resources(scope);
    is_refused = true;
    return false;
  }
  is_process_attached = true;
  return true;
}

void suspend_serving(bool should_detach) {
  ++own_suspension_count;
  ++suspension_count;
  if (!has_tried_attaching) return;
  const ExclusiveScope scope;
  should_detach ? release_resources(scope) : materialize_descriptors(scope);
}

void resume_serving() {
  --suspension_count;
  --own_suspension_count;
}

void detach_process() {
  suspend_serving(true);
  resume_serving();
}

void disable_serving() {
  static constinit std::atomic<bool> is_complete = false;
  is_disabled = true;
  if (is_complete || is_inside_library) return;
  detach_process();
  is_complete = true;
}

// The shared lock keeps the child from inheriting a half-detached state. An exclusive one would
// deadlock: fork() takes malloc's locks, whose holder can be in a signal handler that needs a
// scope.
void prepare_fork() {
  if (is_inside_library) return;
  suspend_serving(false);
  is_forking = is_inside_library = true;
  pthread_rwlock_rdlock(&scopes.lock);
}

void finish_fork_in_parent() {
  if (!is_forking) return;
  pthread_rwlock_unlock(&scopes.lock);
  is_forking = is_inside_library = false;
  resume_serving();
}

void finish_fork_in_child() {
  if (!is_forking) return;
  scopes.lock = kUnlocked;
  if (has_tried_attaching) {
    reset_descriptor_locks();
    close_resources();
  }
  reset_thread_monitoring();
  suspension_count = own_suspension_count;
  is_forking = is_inside_library = false;
  resume_serving();
}

}  // namespace poolfs::preload
