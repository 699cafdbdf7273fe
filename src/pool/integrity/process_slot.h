// Proof, in the content of a pool file, that a process which could store to it has ended. A slot is
// a robust futex (see set_robust_list(2)), so the kernel itself records the end, also after
// SIGKILL.
//
// Invariants:
// 1. A slot holds a thread ID before its process stores anything else, and until the process can no
//    longer commit. A copy that read the slot meanwhile keeps that ID, whatever file it is written
//    to.
// 2. The process locks a byte range of its slot for longer than that. A slot with a thread ID and
//    no lock therefore comes from a copy, not from a process that used this file.
// 3. The range grows with the generation of the dirty flag, and after it. A range that is longer
//    than the generation proves that an older copy was written under the process, even if it is
//    paused.
#pragma once

#include <linux/futex.h>

#include <functional>
#include <thread>

#include "pool/mapped/mapped_pool.h"

namespace poolfs {

inline constexpr PoolOffset kProcessSlotsOffset{512};
inline constexpr uint32_t kProcessSlotCount = 128;

class ProcessSlot {
 public:
  // Returns null if other processes hold all slots.
  static Result<std::unique_ptr<ProcessSlot>> acquire(const MappedPool& pool);

  ProcessSlot(const MappedPool& pool, FileDescriptor file, uint32_t index)
      : pool_(pool), file_(std::move(file)), index_(index) {}
  ProcessSlot(const ProcessSlot&) = delete;
  ProcessSlot& operator=(const ProcessSlot&) = delete;
  ~ProcessSlot();

  // These four are thread-safe.
  bool is_intact() const;
  Result<void> publish_generation(uint64_t generation) const;
  // Repairs damage, which would look like a copy. No other process may hold a slot.
  void clear_other_slots() const;
  // Keeps the kernel from changing the slot, which now belongs to a copy that may have the same ID.
  void unregister_futex();

 private:
  Result<void> register_futex();

  const MappedPool& pool_;
  const FileDescriptor file_;  // An open file description of its own, for the lock.
  const uint32_t index_;
  uint32_t thread_id_ = 0;
  robust_list_head list_head_{};
  robust_list list_entry_{};
  // Only sleeps. A thread has one robust list, which in other threads belongs to the C library.
  std::jthread owner_thread_;
};

struct PublishedGeneration {
  uint64_t generation = 0;          // The highest of the holders of the occupied slots.
  bool has_abandoned_slot = false;  // It is occupied, and has no holder.
};

Result<PublishedGeneration> find_published_generation(const MappedPool& pool);
// Clears each abandoned slot if `may_clear`, which runs while no process can take that slot.
Result<void> clear_abandoned_slots(const MappedPool& pool, const std::function<bool()>& may_clear);

// No process may hold a slot.
void clear_process_slots(const MappedPool& pool);

}  // namespace poolfs
