// The file operations of the redo log. The simulator replaces them by a disk that loses power.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

// The unit in which reads fail, and the alignment of direct I/O.
inline constexpr uint64_t kDiskBlockSize = 4096;

// Thread-safe. A power loss may drop any sector that was written after the latest sync_file().
class DiskFile {
 public:
  virtual ~DiskFile() = default;

  virtual Result<uint64_t> load_size() = 0;
  // Fails with ENODATA if the file ends before `output` is full.
  virtual Result<void> read_bytes(uint64_t offset, std::span<std::byte> output) = 0;
  virtual Result<void> write_bytes(uint64_t offset, std::span<const std::byte> bytes) = 0;
  // Like write_bytes(), but fails with ENODATA if the file ends before `bytes` do. It never
  // restores the size of a file that is truncated during the call.
  virtual Result<void> overwrite_bytes(uint64_t offset, std::span<const std::byte> bytes) {
    return write_bytes(offset, bytes);
  }
  virtual Result<void> sync_file() = 0;
  // Makes the next read of these bytes reach the drive, unless they are dirty or mapped.
  virtual void drop_cache(uint64_t /*offset*/, uint64_t /*size*/) {}
  // A number among the file's attributes, which a write of older content leaves unchanged. It only
  // rises, and stays 0 on a file system that cannot store it.
  virtual uint64_t load_stamp() { return 0; }
  virtual void raise_stamp(uint64_t /*stamp*/) {}
  // Returns once the drive has received the writes. They are not durable yet.
  virtual Result<void> write_back() { return {}; }
};

// Offset 0 of the result is `base_offset` of `file`. Errors name `path`.
std::unique_ptr<DiskFile> make_disk_file(FileDescriptor file, std::string path,
                                         uint64_t base_offset = 0);

// Like read_bytes(), but fills each block that gives EIO with zeros, and returns the offsets of
// those blocks. Fails with EIO if there are so many that the whole disk must have failed.
Result<std::vector<uint64_t>> read_available_blocks(DiskFile& file, uint64_t offset,
                                                    std::span<std::byte> output);

}  // namespace poolfs
