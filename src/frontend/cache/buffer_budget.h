// The memory for the content of transfers. See journal/cache/transfer-memory.md.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "poolfs/file_system.h"

namespace poolfs {

// Limits the total size of the buffers above kSmallSize. No caller waits or is refused: beyond the
// limit, a transfer proceeds in small parts. Thread-safe.
class BufferBudget {
 public:
  static constexpr size_t kSmallSize = size_t{64} << 10;
  static constexpr size_t kCapacity = size_t{256} << 20;

  struct Releaser {
    void operator()(std::byte* data) const { budget->release_buffer(data, size); }
    BufferBudget* budget;
    size_t size;
  };

  class Buffer {
   public:
    Buffer() = default;
    Buffer(std::byte* data, Releaser releaser) : data_(data, releaser) {}
    std::span<std::byte> get_bytes() const {
      return {data_.get(), data_ ? data_.get_deleter().size : 0};
    }

   private:
    std::unique_ptr<std::byte, Releaser> data_;
  };

  // All listeners of the process share these two, so that uploads take no memory from hits.
  static BufferBudget& get_download_budget();
  static BufferBudget& get_upload_budget();

  // Returns `size` uninitialized bytes, or kSmallSize bytes if `size` exceeds what is left.
  Buffer allocate_buffer(size_t size);

 private:
  static constexpr size_t kMaxSpareCount = 16;

  BufferBudget() { spare_buffers_.reserve(kMaxSpareCount); }
  void release_buffer(std::byte* data, size_t size);

  std::mutex mutex_;
  size_t used_size_ = 0;
  // Each has kMaxWholeFileSize bytes, whose pages a new allocation would fault in again.
  std::vector<std::unique_ptr<std::byte[]>> spare_buffers_;
};

}  // namespace poolfs
