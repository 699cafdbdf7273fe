#include "preload/system_call_trap.h"

#include <sys/auxv.h>
#include <sys/prctl.h>

#include <csignal>

#include "preload/call.h"
#include "preload/confinement.h"
#include "preload/loaded_objects.h"
#include "preload/process.h"

namespace poolfs::preload {
namespace {

constexpr int kUserDispatchCode = 2;  // SYS_USER_DISPATCH, which glibc does not define.
constexpr int kInstructionSize = 2;   // Of `syscall` and of `int $0x80`.

// The kernel reads this at each system call of a monitored thread.
constinit std::atomic<char> selector = SYSCALL_DISPATCH_FILTER_ALLOW;
constinit std::atomic<bool> has_handler = false;
thread_local constinit bool is_monitored = false;
thread_local constinit bool is_signal_blocked = false;

// The dynamic linker and the vDSO use no descriptor of the program, and change no credentials.
bool is_trusted_code(uintptr_t address) {
  return find_segment(getauxval(AT_BASE), PT_LOAD, PF_X).contains_address(address) ||
         find_segment(getauxval(AT_SYSINFO_EHDR), PT_LOAD, PF_X).contains_address(address);
}

void handle_trap(int /*signal_number*/, siginfo_t* information, void* context) {
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  if (information->si_code != kUserDispatchCode) {
    is_inside_library = true;
    signal(SIGSYS, SIG_DFL);
    raise(SIGSYS);
  } else if (is_trusted_code(registers[REG_RIP]) || is_inside_library) {
    // Inside the library, the caller is the program's allocator or one of its fork handlers.
    registers[REG_RAX] =
        call_kernel(registers[REG_RAX], registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                    registers[REG_R10], registers[REG_R8], registers[REG_R9]);
  } else {
    disable_serving();
    registers[REG_RIP] -= kInstructionSize;
  }
}

}  // namespace

bool monitor_thread() {
  if (is_monitored) return true;
  if (is_thread_unrestricted()) {
    SignalMask mask = 0;
    call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, 0, &mask, sizeof mask);
    if ((mask & get_signal_bit(SIGSYS)) != 0) set_trap_signal_blocked(true);
    const AddressRange libc = find_segment(get_libc_base(), PT_LOAD, PF_X);
    is_monitored = call_kernel(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON,
                               libc.start, libc.size, &selector) == 0;
  }
  if (!is_monitored) disable_serving();
  return is_monitored;
}

void stop_monitoring_thread() {
  if (!is_signal_blocked || !is_monitored) return;
  call_kernel(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF);
  is_monitored = false;
  set_trap_signal_blocked(false);
}

void reset_thread_monitoring() { is_monitored = false; }

// The handler stays installed after stop_trapping(): another thread may have trapped already.
bool start_trapping() {
  struct sigaction action {};
  sigaction(SIGSYS, nullptr, &action);
  if (action.sa_sigaction != handle_trap) {
    if (action.sa_handler != SIG_DFL) return false;
    action = {};
    action.sa_sigaction = handle_trap;
    action.sa_flags = SA_SIGINFO | SA_NODEFER;
    sigaction(SIGSYS, &action, nullptr);
    has_handler = true;
  }
  selector = SYSCALL_DISPATCH_FILTER_BLOCK;
  return true;
}

void stop_trapping() { selector = SYSCALL_DISPATCH_FILTER_ALLOW; }

void remove_trap_handler() {
  if (!has_handler) return;
  const ExclusiveScope scope;
  if (has_handler) signal(SIGSYS, SIG_DFL);
  has_handler = false;
}

bool is_trap_signal_blocked() { return is_signal_blocked; }

void set_trap_signal_blocked(bool is_blocked) {
  if (is_blocked == is_signal_blocked) return;
  is_signal_blocked = is_blocked;
  is_blocked ? suspend_serving(true) : resume_serving();
}

}  // namespace poolfs::preload
