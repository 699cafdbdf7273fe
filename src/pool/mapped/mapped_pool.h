#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/os/file_descriptor.h"
#include "pool/mapped/memory_mapping.h"
#include "pool/mapped/pool_memory.h"
#include "pool/pool.h"

namespace poolfs {

struct MappedPoolOptions {
  // Writes back modified cache lines for a file too, as is always done for a DAX device. A file
  // gains nothing, since its page cache dies with the machine: turn this on only to test or measure
  // the DAX path. See journal/core/cache-line-write-back.md.
  bool is_write_back_forced = false;
};

// A pool file or DAX device in this process's address space. Connections must not outlive it.
class MappedPool final : public Pool {
 public:
  // Pages are mapped on first use. Replays the log of a durable server that did not stop cleanly,
  // and fails with EBUSY while such a server runs.
  static Result<std::shared_ptr<MappedPool>> open_path(const std::filesystem::path& path,
                                                       const MappedPoolOptions& options = {});
  // Creates a zero-filled file with mode 0600 and allocates all its backing store, so that a full
  // file system cannot raise SIGBUS later. Fails with EEXIST if `path` exists, and leaves no file
  // behind on another failure.
  static Result<std::shared_ptr<MappedPool>> create_file(const std::filesystem::path& path,
                                                         uint64_t size);

  MappedPool(std::string location, FileDescriptor file, MemoryMapping mapping, bool has_write_back);

  const std::string& get_location() const override { return location_; }
  uint64_t get_size() const override { return memory_.get_size(); }
  bool is_remote() const override { return false; }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override;
  Result<void> revoke_incarnation(uint64_t incarnation) override;
  Result<std::shared_ptr<DirtyFlag>> acquire_dirty_flag() override;
  Result<bool> has_older_server() const override;

  // Fails with EINVAL for the file of a replica.
  Result<void> check_unreplicated() const;
  const PoolMemory& get_memory() const { return memory_; }
  // Includes the addresses that are reserved for growth.
  std::span<std::byte> get_mapped_bytes() const {
    return memory_.get_bytes({{}, memory_.get_max_size()});
  }
  const FileDescriptor& get_file() const { return file_; }
  Result<bool> is_device() const;
  // Returns a new open file description, whose locks end when it is closed.
  Result<FileDescriptor> reopen_file() const;
  // Writes the first `size` bytes of a pool file to its storage. Does nothing for a device.
  Result<void> sync_prefix(uint64_t size) const;

  // Truncates the file to `size`, and maps it anew, so that extend_file() can reach `max_size`.
  // This invalidates each earlier result of get_memory(). All three sizes are multiples of a page.
  Result<void> enable_growth(uint64_t initial_size, uint64_t size, uint64_t max_size);
  // Allocates and synchronizes the file up to `size`, and then raises the size of the memory. Other
  // threads may use the memory meanwhile.
  Result<void> extend_file(uint64_t size);

  // For a durable server: no store reaches the file from now on. See MemoryMapping::make_private().
  Result<void> make_mapping_private(std::span<const Region> paged_regions, bool has_page_sums);
  // A kill does not tear this write of at most one page.
  Result<void> write_atomically(PoolOffset offset, std::span<const std::byte> bytes) const;

  // True if another MappedPool on this machine, in any process, has the same file or device open.
  Result<bool> is_open_elsewhere() const;
  // Fails with EBUSY if is_open_elsewhere(). Otherwise nothing else on this machine can open the
  // pool until this object is destroyed.
  Result<void> acquire_exclusive_lock() const;

  // Returns the holder of the lock that admits one memory server. Fails with EBUSY while another
  // server holds it, even a paused one. Mapped hosts are not excluded.
  Result<FileDescriptor> acquire_server_lock() const;

 private:
  std::string location_;
  FileDescriptor file_;
  MemoryMapping mapping_;
  std::atomic<uint64_t> grown_size_ = 0;  // Of `memory_`, after enable_growth().
  PoolMemory memory_;
  bool is_private_ = false;
};

// No store to the result reaches the file of `pool`.
Result<std::shared_ptr<MappedPool>> map_copy_on_write(const MappedPool& pool);

// For a reader that holds no dirty flag, and that completes the transactions that it finds. Only
// its server may write a replica's file, so for such a file this returns a copy-on-write mapping,
// or fails with EBUSY while the server runs. Any other `pool` is returned unchanged.
Result<std::shared_ptr<Pool>> isolate_replica_file(std::shared_ptr<Pool> pool);

}  // namespace poolfs
