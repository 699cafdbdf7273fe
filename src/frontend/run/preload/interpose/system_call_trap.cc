#include "frontend/run/preload/interpose/system_call_trap.h"

#include <sys/auxv.h>
#include <sys/prctl.h>

#include <csignal>

#include "frontend/run/preload/interpose/intercepted_call.h"
#include "frontend/run/preload/interpose/loaded_objects.h"

namespace poolfs::preload {
namespace {

constexpr int kUserDispatchCode = 2;  // SYS_USER_DISPATCH, which glibc does not define.
constexpr int kInstructionSize = 2;   // Of `syscall` and of `int $0x80`.

constinit bool is_trapping = false;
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
    registers[REG_RAX] =
        call_kernel(registers[REG_RAX], registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                    registers[REG_R10], registers[REG_R8], registers[REG_R9]);
  } else {
    disable_serving();
    registers[REG_RIP] -= kInstructionSize;
  }
}

}  // namespace

bool may_block_trap_signal(SignalMask blocked_signals, SignalMask caught_signals) {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    if ((caught_signals & get_signal_bit(signal_number)) == 0) continue;
    struct sigaction action {};
    sigaction(signal_number, nullptr, &action);
    if (sigismember(&action.sa_mask, SIGSYS) != 0) return true;
  }
  return (blocked_signals & get_signal_bit(SIGSYS)) != 0;
}

bool start_trapping() {
  struct sigaction action {};
  sigaction(SIGSYS, nullptr, &action);
  if (action.sa_handler != SIG_DFL) return false;
  action = {};
  action.sa_sigaction = handle_trap;
  action.sa_flags = SA_SIGINFO | SA_NODEFER;
  sigaction(SIGSYS, &action, nullptr);
  is_trapping = true;
  const AddressRange libc = find_segment(get_libc_base(), PT_LOAD, PF_X);
  return call_kernel(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, libc.start,
                     libc.size) == 0;
}

void stop_trapping() {
  if (!is_trapping) return;
  call_kernel(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF);
  const struct sigaction default_action {};
  sigaction(SIGSYS, &default_action, nullptr);
  is_trapping = false;
}

bool is_trap_signal_blocked() { return is_signal_blocked; }

void set_trap_signal_blocked(bool is_blocked) {
  if (is_blocked == is_signal_blocked) return;
  is_signal_blocked = is_blocked;
  is_blocked ? suspend_serving(true) : resume_serving();
}

}  // namespace poolfs::preload
