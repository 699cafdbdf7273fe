// GCC 12's AddressSanitizer does not hold its locks across fork(), so the child of a test with
// threads can inherit a locked allocator and hang. These handlers hold them. The functions are
// internal to the runtime, which is why the `sanitizers` preset links it statically.
#include <pthread.h>

#ifdef __SANITIZE_ADDRESS__
namespace __lsan {
void LockAllocator();
void UnlockAllocator();
}  // namespace __lsan

namespace __sanitizer {
void StackDepotLockAll();
void StackDepotUnlockAll();
}  // namespace __sanitizer
#endif

extern "C" [[gnu::constructor]] void poolfs_register_fork_handlers() {
#ifdef __SANITIZE_ADDRESS__
  const auto lock_runtime = [] {
    __lsan::LockAllocator();
    __sanitizer::StackDepotLockAll();
  };
  const auto unlock_runtime = [] {
    __sanitizer::StackDepotUnlockAll();
    __lsan::UnlockAllocator();
  };
  pthread_atfork(lock_runtime, unlock_runtime, unlock_runtime);
#endif
}
