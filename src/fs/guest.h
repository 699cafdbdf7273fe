// A guest is a process that uses a mapped pool in the name of a host on its machine. It has no host
// record and no thread. See journal/in-process-calls.md.
#pragma once

#include "fs/volume.h"
#include "pool/mapped_pool.h"

namespace poolfs {

struct HostSnapshot {
  uint64_t pool_device = 0;  // st_dev and st_ino of the pool's file.
  uint64_t pool_inode = 0;
  uint64_t incarnation = 0;
  Timestamp pool_time = 0;
  int64_t monotonic_time = 0;  // Just after `pool_time` was read.
  uint32_t host_index = 0;
  uint16_t clock_generation = 0;
  uint16_t is_read_only = 0;
};
static_assert(std::has_unique_object_representations_v<HostSnapshot>);

// The host's side. Each call fails with ENOTSUP unless the pool is mapped. Thread-safe.
class GuestService {
 public:
  explicit GuestService(FileSystem& file_system) : volume_(*file_system.volume_) {}

  Result<HostSnapshot> take_host_snapshot() const;
  // Fails with EACCES unless another process holds a write lock on `lock_byte` of the pool's file.
  Result<LoanTerms> lend_worker(off_t lock_byte,
                                const std::function<bool(int)>& share_liveness_lock) const;
  // These two check nothing, and are only for a guest that can write to the pool anyway.
  Result<File> open_inode(InodeNumber inode, int access_mode) const;
  void queue_orphans(std::span<const std::byte> slot_indexes) const;

 private:
  Result<MappedPool*> get_pool() const;

  Volume& volume_;
};

// The guest's side. Thread-safe, apart from accept_loan() and unmap_pool().
class Guest {
 public:
  // With a `lock_byte`, the mapping is writable, and the guest can accept a loan. The child of a
  // fork() does not inherit it.
  static Result<std::unique_ptr<Guest>> attach(const std::filesystem::path& pool_path,
                                               const HostSnapshot& host,
                                               std::optional<off_t> lock_byte);
  ~Guest() { unmap_pool(); }
  // Allocates and frees nothing. Only destruction may follow.
  void unmap_pool();

  // Before accept_loan(), a call fails with EREMOTE if it needs a store, also to help another host.
  FileSystem& get_file_system() { return *file_system_; }
  Result<void> accept_loan(const LoanTerms& terms, const FileDescriptor& liveness_lock);

  // Must precede each call. False once the pool has been overwritten with an older copy.
  bool is_pool_intact();
  // Follows the host's clock. Fails if the host has been fenced.
  Result<void> follow_host(const HostSnapshot& host);
  // Stores or drops the pending accesses. Returns the orphans for GuestService::queue_orphans().
  std::vector<SlotIndex> run_maintenance();

  // Returns a readable File for an inode that the host keeps open.
  File view_file(InodeNumber inode, int flags);
  // Changes whenever a read of `inode` should change its access time or its last-use time.
  Timestamp get_pending_access_time(InodeNumber inode);

 private:
  Guest() = default;
  Volume& get_volume() { return *file_system_->volume_; }

  std::shared_ptr<MappedPool> pool_;
  std::unique_ptr<FileSystem> file_system_;
  void* liveness_page_ = nullptr;
  bool has_loan_ = false;
  uint64_t incarnation_ = 0;
  uint64_t use_mark_tag_ = 0;
  std::atomic<uint64_t> use_mark_value_ = 0;
};

}  // namespace poolfs
