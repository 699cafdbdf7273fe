// Calls that create processes, or change the state on which serving depends.
#include <pthread.h>
#include <sys/resource.h>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/process.h"

namespace poolfs::preload {
namespace {

// The child of a vfork() overwrites the stack, so the return address waits here.
thread_local constinit uintptr_t vfork_return_address = 0;

[[gnu::constructor]] void register_fork_handlers() {
  pthread_atfork(prepare_fork, finish_fork_in_parent, finish_fork_in_child);
}

}  // namespace

// vfork() returns to this twice, with the result in %rax.
extern "C" [[gnu::visibility("hidden")]] void return_from_vfork();
asm(R"(
  .pushsection .text
return_from_vfork:
  push %rax
  push %rax
  mov %eax, %edi
  call finish_vfork
  mov %rax, 8(%rsp)
  pop %rax
  ret
  .popsection
)");

extern "C" [[gnu::used]] uintptr_t finish_vfork(pid_t result) {
  const uintptr_t return_address = vfork_return_address;
  if (result != 0) {
    is_inside_library = false;
    resume_serving();
  }
  return return_address;
}

// The child shares the library's memory but not its descriptors, so its calls go to libc unchanged.
Outcome emulate_vfork(InterceptedCall& call) {
  suspend_serving(false);
  is_inside_library = true;
  vfork_return_address = call.return_address;
  call.return_address = reinterpret_cast<uintptr_t>(&return_from_vfork);
  return std::nullopt;
}

Outcome emulate_bare_fork(const InterceptedCall& call) {
  prepare_fork();
  const auto result = static_cast<pid_t>(call.call_next());
  result == 0 ? finish_fork_in_child() : finish_fork_in_parent();
  return result;
}

Outcome emulate_setrlimit(const InterceptedCall& call, int resource, const void* new_limit) {
  const bool is_relevant = resource == RLIMIT_NOFILE || resource == RLIMIT_AS;
  return new_limit != nullptr && is_relevant ? call_detached(call) : std::nullopt;
}

Outcome call_detached(const InterceptedCall& call) {
  suspend_serving(true);
  const long result = call.call_next();
  resume_serving();
  return result;
}

}  // namespace poolfs::preload
