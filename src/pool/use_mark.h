// The word that records whether a pool file is in use. A file that was copied, or lost its page
// cache, during use has pages of different ages, which the crash consistency of transactions does
// not cover. A killed process loses no store, and leaves a mark that is still valid.
//
// Invariants:
// 1. The mark is on storage before its holder stores anything else, and is cleared only by the last
//    holder, after everything else is on storage.
// 2. A holder locks LockByte::kUseMark before it raises the generation. The last holder loads the
//    word before it tests that lock, so its CAS fails if another has begun meanwhile.
// 3. An extended attribute belongs to the inode, not to the content. While the mark is set, the
//    attribute holds a generation that the mark has reached. A mark below it therefore belongs to
//    an older copy that was written over the same inode.
#pragma once

#include <atomic>
#include <thread>

#include "pool/mapped_pool.h"

namespace poolfs {

// The value is {generation: 63, is_in_use: 1}, and the tag {boot hash: 32, file hash: 32}.
inline constexpr PoolOffset kUseMarkOffset{2048};

// Held by a process while it may store to a pool file. Must not outlive the pool.
class UseMark {
 public:
  // Fails like check_use_mark().
  static Result<std::shared_ptr<UseMark>> acquire(const MappedPool& pool);

  UseMark(const MappedPool& pool, FileDescriptor file, uint64_t identity)
      : pool_(pool), file_(std::move(file)), identity_(identity) {}
  UseMark(const UseMark&) = delete;
  UseMark& operator=(const UseMark&) = delete;
  ~UseMark();

  // False, for good, once the file has been overwritten. Thread-safe.
  bool is_intact() {
    const uint64_t expected_value = latest_value_;
    Word mark;
    if (!pool_.get_memory().try_load(kUseMarkOffset, mark) || mark.tag != identity_ ||
        mark.value < expected_value) [[unlikely]] {
      is_overwritten_ = true;
    }
    return !is_overwritten_;
  }

  // Starts a thread that keeps raising the generation, so that a copy is recognized even if every
  // holder is killed before it is written back.
  void start_renewal();

 private:
  Result<void> raise_generation();
  Result<void> release();

  const MappedPool& pool_;
  const FileDescriptor file_;  // An open file description of its own, for the lock.
  const uint64_t identity_;
  std::atomic<uint64_t> latest_value_ = 0;  // 0 until this holder has set the mark.
  std::atomic<bool> is_overwritten_ = false;
  std::jthread renewal_thread_;
};

// Fails with EUCLEAN, and names the cause and the remedy, if the file was in use when it was copied
// or when its machine stopped.
Result<void> check_use_mark(const MappedPool& pool);

// Writes the file to storage, and then clears its mark. The caller holds LockByte::kUseMark
// exclusively.
Result<void> clear_use_mark(const MappedPool& pool);

}  // namespace poolfs
