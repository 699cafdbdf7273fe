// Tracks the signals that have handlers, and whether the process blocks SIGSYS.
#include <csignal>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/interpose/system_call_trap.h"
#include "frontend/run/preload/process.h"

namespace poolfs::preload {
namespace {

// The signals from whose sa_mask the library has removed SIGSYS.
constinit std::atomic<SignalMask> modified_actions = 0;

bool is_signal_number(int signal_number) { return signal_number > 0 && signal_number < NSIG; }

// `handler` is SIG_DFL for a query.
long call_with_handler(const InterceptedCall& call, int signal_number, sighandler_t handler) {
  const bool is_trap_signal = signal_number == SIGSYS;
  if (is_trap_signal) {
    if (handler != SIG_DFL) disable_serving();
    suspend_serving(true);
  } else if (handler != SIG_DFL && handler != SIG_IGN) {
    add_handled_signal(signal_number);
  }
  const long result = call.call_next();
  if (is_trap_signal) resume_serving();
  return result;
}

}  // namespace

// SIGSYS must stay unblocked in a handler, which can make a system call that traps.
Outcome emulate_sigaction(InterceptedCall& call) {
  const int signal_number = call.arguments[0];
  const struct sigaction* new_action = call.arguments[1];
  struct sigaction* old_action = call.arguments[2];
  if (!is_signal_number(signal_number)) return std::nullopt;
  struct sigaction action {};
  if (new_action != nullptr) action = *new_action;
  const bool is_modified = signal_number != SIGSYS && !is_serving_disabled() &&
                           sigismember(&action.sa_mask, SIGSYS) != 0;
  if (is_modified) {
    sigdelset(&action.sa_mask, SIGSYS);
    call.arguments[1] = &action;
  }
  const auto result = static_cast<int>(call_with_handler(call, signal_number, action.sa_handler));
  if (result != 0) return result;
  const SignalMask bit = get_signal_bit(signal_number);
  if (old_action != nullptr && (modified_actions & bit) != 0)
    sigaddset(&old_action->sa_mask, SIGSYS);
  if (new_action != nullptr) is_modified ? modified_actions |= bit : modified_actions &= ~bit;
  return 0;
}

Outcome emulate_signal(const InterceptedCall& call) {
  const int signal_number = call.arguments[0];
  if (!is_signal_number(signal_number)) return std::nullopt;
  modified_actions &= ~get_signal_bit(signal_number);
  return call_with_handler(call, signal_number, call.arguments[1]);
}

Outcome emulate_sigprocmask(InterceptedCall& call) {
  const int how = call.arguments[0];
  const sigset_t* set = call.arguments[1];
  if (set == nullptr || is_serving_disabled()) return std::nullopt;
  const bool was_blocked = is_trap_signal_blocked();
  const bool is_in_set = sigismember(set, SIGSYS) != 0;
  if (!is_in_set && (how != SIG_SETMASK || !was_blocked)) return std::nullopt;

  const bool is_blocking = is_in_set && how != SIG_UNBLOCK;
  if (is_blocking) set_trap_signal_blocked(true);
  sigset_t own_old_set;
  if (call.arguments[2].bits == 0) call.arguments[2] = &own_old_set;
  const auto result = static_cast<int>(call.call_next());
  // If something else has unblocked SIGSYS, as sigsuspend() does, it can also block it again.
  if (result != 0 || (was_blocked && sigismember(call.arguments[2], SIGSYS) == 0))
    disable_serving();
  set_trap_signal_blocked(is_blocking);
  return result;
}

}  // namespace poolfs::preload
