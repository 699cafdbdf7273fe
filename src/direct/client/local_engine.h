#pragma once

#include "direct/client/connection.h"

namespace poolfs::direct {

struct LocalFile;

// An open regular file. Calls on one handle must not overlap.
struct Handle {
  uint64_t id = 0;  // 0 unless the daemon has the file open.
  uint64_t node_id = 0;
  LocalFile* local_file = nullptr;  // Null unless the process has it open itself.
  uint64_t directory_id = 0;        // Where its path started.
  uint64_t initial_size = 0;
  int64_t reported_access_time = 0;
  uint32_t access_mode = 0;
  bool is_immutable = false;
  bool was_read = false;
  bool has_unsaved_access = false;
};

// What a process does with a pool whose file it may open.
enum class PoolAccess {
  kChannel,   // Nothing.
  kReadOnly,  // Lookups, stat and reads use a read-only mapping.
  // Changes use a writable mapping too, which saves the daemon's thread and its wake-ups. It is off
  // because a stray store of the program can then damage the pool. Turn it on for trusted,
  // long-running programs. See journal/in-process-calls.md.
  kWritable,
};

// Serves calls from the process's own mapping of the pool, and sends the others to the daemon.
class LocalEngine {
 public:
  // `handle` is null for a call that neither takes nor returns one.
  virtual int64_t run_call(Call& call, Handle* handle, bool may_allocate) noexcept = 0;
  // Unmaps the pool, and frees the engine if it can. No call may be in progress.
  virtual void detach_pool(bool may_allocate) noexcept = 0;

 protected:
  ~LocalEngine() = default;
};

// Returns null if the process cannot map the pool. It uses the whole library, so the preloaded
// library loads it from libpoolfs-direct.so. `version` is the caller's kControlPrefix.
extern "C" LocalEngine* poolfs_create_local_engine(const char* version, Connection& connection,
                                                   PoolAccess access) noexcept;
using EngineFactory = decltype(&poolfs_create_local_engine);

}  // namespace poolfs::direct
