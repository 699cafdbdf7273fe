// Every exported function is a stub that saves the argument registers and calls dispatch_call(). If
// that does not serve the call, the stub restores them and jumps to libc. So variadic arguments and
// the return address, on which dlopen() and dlsym() depend, are those of the caller.
#include "frontend/run/preload/interpose/intercepted_call.h"

#include <fcntl.h>
#include <link.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/interpose/loaded_objects.h"
#include "frontend/run/preload/process.h"

namespace poolfs::preload {
namespace {

// Without pointers, the table needs no relocation when a process starts.
struct Function {
  char name[32];
  char argument_kinds[8];
};

constexpr Function kFunctions[] = {
#define EMULATE(name, argument_kinds, ...) {#name, argument_kinds},
#define PASS_THROUGH(name, argument_kinds) EMULATE(name, argument_kinds)
#include "frontend/run/preload/interpose/functions.inc"
};

enum FunctionIndex {
#define EMULATE(name, ...) kIndexOf_##name,  // NOLINT(readability-identifier-naming)
#define PASS_THROUGH EMULATE
#include "frontend/run/preload/interpose/functions.inc"  // NOLINT(readability-duplicate-include)
};

constinit std::atomic<uintptr_t> next_functions[std::size(kFunctions)];

uintptr_t get_next_function(size_t index) {
  uintptr_t address = next_functions[index].load(std::memory_order_relaxed);
  if (address != 0) return address;
  const char* name = kFunctions[index].name;
  address = index >= kIndexOf_oldest_realpath && index <= kIndexOf_oldest_lio_listio64
                ? find_next_symbol(name + sizeof("oldest_") - 1, SymbolVersion::kOldest)
                : find_next_symbol(name);
  next_functions[index].store(address, std::memory_order_relaxed);
  // Serving a call would bypass the other library that intercepts it.
  if (!find_segment(get_libc_base(), PT_LOAD, PF_X).contains_address(address)) disable_serving();
  return address;
}

Outcome emulate_call(size_t index, InterceptedCall& call) {
  const Arguments& arguments = call.arguments;
  switch (index) {
#define EMULATE(name, argument_kinds, ...) \
  case kIndexOf_##name:                    \
    return __VA_ARGS__;
#define PASS_THROUGH(...)
#include "frontend/run/preload/interpose/functions.inc"  // NOLINT(readability-duplicate-include)
    default:
      return std::nullopt;
  }
}

// The stack frame of poolfs_enter.
struct Frame {
  Arguments arguments;
  long rax;
  long padding;
  std::array<long, 16> vector_arguments;
  long alignment;
  uintptr_t return_address;
};
static_assert(offsetof(Frame, return_address) == 200);

}  // namespace

// Returns the function to jump to, or 0 to return `frame.rax`.
extern "C" [[gnu::used]] uintptr_t dispatch_call(Frame& frame, size_t index) {
  InterceptedCall call{frame.arguments, frame.return_address, get_next_function(index)};
  if (call.next_function == 0) {
    frame.rax = *make_outcome(-ENOSYS);
    return 0;
  }
  if (is_inside_library) return call.next_function;
  const Outcome outcome = emulate_call(index, call);
  if (!outcome) {
    prepare_pass_through(kFunctions[index].argument_kinds, frame.arguments);
    return call.next_function;
  }
  frame.rax = *outcome;
  return 0;
}

asm(R"(
  .pushsection .text
  .macro move_registers direction
  .set frame_offset, 0
  .irp name, rdi, rsi, rdx, rcx, r8, r9, rax
  \direction mov, %\name
  .set frame_offset, frame_offset + 8
  .endr
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7
  .set frame_offset, 64 + 16 * \number
  \direction movups, %xmm\number
  .endr
  .endm
  .macro save_register instruction, name
  \instruction \name, frame_offset(%rsp)
  .endm
  .macro restore_register instruction, name
  \instruction frame_offset(%rsp), \name
  .endm

  .type poolfs_enter, @function
poolfs_enter:
  .cfi_startproc
  sub $200, %rsp
  .cfi_adjust_cfa_offset 200
  move_registers save_register
  mov %rsp, %rdi
  mov %r11d, %esi
  call dispatch_call
  mov %rax, %r11
  move_registers restore_register
  add $200, %rsp
  .cfi_adjust_cfa_offset -200
  test %r11, %r11
  jz 1f
  jmp *%r11
1:
  ret
  .cfi_endproc

  .set function_index, 0
  .macro define_stub name
  .globl \name
  .type \name, @function
\name:
  mov $function_index, %r11d
  jmp poolfs_enter
  .set function_index, function_index + 1
  .endm
  .cfi_startproc
)"
#define EMULATE(name, ...) "define_stub " #name "\n"
#define PASS_THROUGH EMULATE
#include "frontend/run/preload/interpose/functions.inc"  // NOLINT(readability-duplicate-include)
    R"(
  .cfi_endproc
  .irp name, realpath, timer_create, lio_listio, lio_listio64
  .symver oldest_\name, \name@GLIBC_2.2.5, remove
  .endr
  .symver realpath, realpath@@GLIBC_2.3, remove
  .macro define_versions name, previous_version
  .globl previous_\name
  .set previous_\name, \name
  .symver previous_\name, \name@\previous_version, remove
  .symver \name, \name@@GLIBC_2.34, remove
  .endm
  define_versions timer_create, GLIBC_2.3.3
  define_versions lio_listio, GLIBC_2.4
  define_versions lio_listio64, GLIBC_2.4
  .popsection
)");

long InterceptedCall::call_next() const {
  return reinterpret_cast<long (*)(...)>(next_function)(arguments[0].bits, arguments[1].bits,
                                                        arguments[2].bits, arguments[3].bits,
                                                        arguments[4].bits, arguments[5].bits);
}

long call_kernel(long number, Argument first, Argument second, Argument third, Argument fourth,
                 Argument fifth, Argument sixth) {
  const int saved_errno = errno;
  long result = reinterpret_cast<long (*)(long, ...)>(get_next_function(kIndexOf_syscall))(
      number, first.bits, second.bits, third.bits, fourth.bits, fifth.bits, sixth.bits);
  if (result == -1) result = -errno;
  errno = saved_errno;
  return result;
}

bool is_intercepted_function(const char* name) {
  return std::ranges::any_of(
      kFunctions, [&](const Function& function) { return are_names_equal(function.name, name); });
}

}  // namespace poolfs::preload
