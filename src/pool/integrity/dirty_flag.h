// Detects a pool whose pages have different ages, which the crash consistency of transactions does
// not cover: it was copied, or lost its page cache, during use. A killed process loses no store,
// and leaves a pool that is still valid. See journal/core/pool-identity.md.
//
// The flag is a word in the first page, and the trailer a word after the last region. Only the
// blocks that a growth adds to a replica follow the trailer.
//
// Invariants:
// 1. The flag of a file is on storage before its holder stores anything else, and is cleared only
//    by the last holder, after everything else is on storage.
// 2. A holder locks LockByte::kDirtyFlag before it raises the generation. The last holder loads the
//    word before it tests that lock, so its CAS fails if another has begun meanwhile.
// 3. The generation rises, first in the flag and then in the trailer, immediately before a holder's
//    first batch of each renewal period. The flag is never behind the trailer, and at most 1 ahead.
//    A copy that overlapped such a batch, or a restore that was interrupted, violates this.
// 4. The holder of a file also has a ProcessSlot, which exposes a copy that began during its
//    lifetime.
#pragma once

#include <atomic>
#include <ctime>

#include "pool/integrity/process_slot.h"

namespace poolfs {

// The value is {generation: 63, is_in_use: 1}, and the tag {boot hash: 32, file hash: 32}. A device
// has no page cache, and its flag has only the generation.
inline constexpr PoolOffset kDirtyFlagOffset{2048};
// {offset of the trailer, its ID}, or zero if there is none. The trailer is {generation, ID}.
inline constexpr PoolOffset kTrailerReferenceOffset{2064};

inline uint64_t get_generation(const Word& flag) { return flag.value >> 1; }
// The flag of a durable server, which holds no DirtyFlag. With a `log_id` of 0, it is clear.
Word make_dirty_flag(uint64_t generation, uint64_t log_id);
// The result is no identity of a file, so every holder refuses a flag that has it.
uint64_t make_log_id(uint64_t random_value);
bool names_log(const Word& flag);

// Held by a process while it may store to a mapped pool. Must not outlive the pool.
class DirtyFlag {
 public:
  // Fails like check_dirty_flag(). With `is_exclusive`, which is for a replica's server, no other
  // process can be a holder.
  static Result<std::shared_ptr<DirtyFlag>> acquire(const MappedPool& pool,
                                                    bool is_exclusive = false);

  DirtyFlag(const MappedPool& pool, FileDescriptor file, uint64_t identity, const Word& reference)
      : pool_(pool), file_(std::move(file)), identity_(identity), trailer_reference_(reference) {}
  DirtyFlag(const DirtyFlag&) = delete;
  DirtyFlag& operator=(const DirtyFlag&) = delete;
  ~DirtyFlag();

  // Must precede each batch. False, for good, once the pool has been overwritten. Thread-safe.
  bool is_intact() {
    if (is_overwritten_) [[unlikely]] {
      return false;
    }
    const uint64_t period = read_renewal_period();
    return (period == renewed_period_ && has_own_flag()) || renew_flag(period);
  }

 private:
  // For a file, each tick of the kernel's clock (1 to 10 ms) begins a period. The flag of a device
  // is shared over a fabric, and must not become a hot word.
  uint64_t read_renewal_period() const {
    constexpr unsigned kDevicePeriodShift = 26;  // 67 ms.
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
    return static_cast<uint64_t>(time.tv_sec * 1'000'000'000 + time.tv_nsec) >>
           (is_device() ? kDevicePeriodShift : 0);
  }
  bool is_device() const { return identity_ == 0; }
  bool has_own_flag() const {
    const uint64_t expected_value = latest_value_;
    Word flag;
    return pool_.get_memory().try_load(kDirtyFlagOffset, flag) && flag.tag == identity_ &&
           flag.value >= expected_value;
  }
  bool renew_flag(uint64_t period);
  Result<void> raise_generation();
  Result<void> release();

  const MappedPool& pool_;
  const FileDescriptor file_;          // An open file description of its own, for the lock.
  const uint64_t identity_;            // The tag of the flag.
  std::unique_ptr<ProcessSlot> slot_;  // Null for a device, or if all slots were taken.
  bool is_exclusive_ = false;
  const Word trailer_reference_;
  std::atomic<uint64_t> latest_value_ = 0;  // 0 until this holder has set the flag.
  std::atomic<uint64_t> renewed_period_ = 0;
  std::atomic<bool> is_overwritten_ = false;
};

// Returns the stores that give a pool without holders a trailer at `offset`, which follows every
// byte that may change. `id` is random. The batch is empty if the pool ends before that word.
std::vector<PoolOperation> make_trailer_stores(uint64_t pool_size, PoolOffset offset, uint64_t id,
                                               uint64_t generation = 0);

// Each holder raises the result before its first store.
uint64_t load_dirty_generation(const MappedPool& pool);

// Fails with EUCLEAN, and names the cause and the remedy, if the pool was in use when it was copied
// or when its machine stopped.
Result<void> check_dirty_flag(const MappedPool& pool);

// Makes check_dirty_flag() succeed, and writes the pool to storage. The new `trailer_id` stops
// every earlier holder. The caller holds LockByte::kDirtyFlag exclusively.
Result<void> reset_dirty_flag(const MappedPool& pool, PoolOffset trailer_offset,
                              uint64_t trailer_id);

}  // namespace poolfs
