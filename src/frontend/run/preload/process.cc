#include "frontend/run/preload/process.h"

#include <sys/single_threaded.h>

#include <csignal>
#include <cstdlib>
#include <cstring>

#include "frontend/run/preload/confinement.h"
#include "frontend/run/preload/interpose/intercepted_call.h"
#include "frontend/run/preload/interpose/system_call_trap.h"
#include "frontend/run/preload/mounts/mount_table.h"
#include "frontend/run/preload/text.h"

namespace poolfs::preload {
namespace {

// The handlers of this library and of glibc.
constexpr SignalMask kReservedSignals =
    get_signal_bit(SIGSYS) | get_signal_bit(32) | get_signal_bit(33);

constinit std::atomic<SignalMask> handled_signals = 0;
constinit std::atomic<int> suspension_count = 0;
constinit std::atomic<bool> is_disabled = false;
// Attaching has failed, and is tried again after the next detaching.
constinit std::atomic<bool> is_refused = false;
constinit std::atomic<bool> is_process_attached = false;
// Attaching costs about as much as this many calls through FUSE: see
// journal/mount/preloaded-library.md.
constinit long attach_threshold = 12;
constinit std::atomic<long> deferred_call_count = 0;
constinit long call_timeout_ms = 100;
// The constructors of the program's libraries run before load_settings().
constinit bool has_loaded_settings = false;

void load_setting(const char* name, long& setting) {
  const char* value = getenv(name);
  if (value != nullptr && parse_integer(value) >= 0) setting = parse_integer(value);
}

[[gnu::constructor]] void load_settings() {
  load_setting("POOLFS_RUN_THRESHOLD", attach_threshold);
  load_setting("POOLFS_RUN_TIMEOUT_MS", call_timeout_ms);
  // Valgrind reports the probe of a path's page as an error of the program.
  const char* libraries = getenv("LD_PRELOAD");
  if (libraries != nullptr && std::strstr(libraries, "/vgpreload_core") != nullptr)
    is_disabled = true;
  has_loaded_settings = true;
}

// A detached process can have created threads and changed its signals without libc.
bool can_attach_process() {
  const ProcessStatus status = read_process_status();
  const SignalMask caught_signals = status.caught_signals & ~kReservedSignals;
  return find_restriction(status) == nullptr && status.thread_count == 1 &&
         (caught_signals & ~handled_signals) == 0 &&
         !may_block_trap_signal(status.blocked_signals, caught_signals);
}

}  // namespace

void release_resources(const Scope& /*scope*/) {
  close_mount_table();
  stop_trapping();
  is_process_attached = false;
  deferred_call_count = 0;
}

Scope::Scope() : saved_errno_(errno) {
  // Until its signal is blocked, a handler can install another one.
  for (SignalMask signals = 0; signals != handled_signals;) {
    signals = handled_signals;
    SignalMask old_mask = 0;
    call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &signals, &old_mask, sizeof signals);
    blocked_signals_ |= signals & ~old_mask;
  }
  is_inside_library = true;
}

Scope::~Scope() {
  is_inside_library = false;
  if (blocked_signals_ != 0) {
    call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &blocked_signals_, 0, sizeof blocked_signals_);
  }
  errno = saved_errno_;
}

void add_handled_signal(int signal_number) { handled_signals |= get_signal_bit(signal_number); }

bool is_serving_allowed() {
  return __libc_single_threaded != 0 && has_loaded_settings && !is_disabled && !is_refused &&
         suspension_count == 0;
}

long get_call_timeout_ms() { return call_timeout_ms; }

bool is_serving_disabled() { return is_disabled; }

bool is_attached() { return is_process_attached; }

bool should_defer_attaching() {
  return !is_process_attached && deferred_call_count++ < attach_threshold;
}

bool attach_process(const Scope& scope) {
  if (!is_serving_allowed()) return false;
  if (is_process_attached && (is_mount_table_current() || load_mount_table(scope))) return true;
  if (!can_attach_process() || !load_mount_table(scope) || !start_trapping()) {
    release_resources(scope);
    is_refused = true;
    return false;
  }
  is_process_attached = true;
  return true;
}

void suspend_serving(bool should_detach) {
  ++suspension_count;
  if (!should_detach) return;
  is_refused = false;
  if (is_process_attached) release_resources(Scope());
}

void resume_serving() { --suspension_count; }

void detach_process() {
  suspend_serving(true);
  resume_serving();
}

void disable_serving() {
  is_disabled = true;
  if (!is_inside_library) detach_process();
}

void prepare_fork() {
  if (!is_inside_library) suspend_serving(false);
}

void finish_fork_in_parent() {
  if (!is_inside_library) resume_serving();
}

void finish_fork_in_child() {
  if (is_inside_library) return;
  detach_process();
  resume_serving();
}

}  // namespace poolfs::preload
