#include "frontend/cache/buffer_budget.h"

namespace poolfs {

BufferBudget& BufferBudget::get_download_budget() {
  static BufferBudget budget;
  return budget;
}

BufferBudget& BufferBudget::get_upload_budget() {
  static BufferBudget budget;
  return budget;
}

BufferBudget::Buffer BufferBudget::allocate_buffer(size_t size) {
  std::unique_ptr<std::byte[]> data;
  if (size > kSmallSize) {
    const std::lock_guard lock(mutex_);
    if (size > kCapacity - used_size_) {
      size = kSmallSize;
    } else {
      if (size == kMaxWholeFileSize && !spare_buffers_.empty()) {
        data = std::move(spare_buffers_.back());
        spare_buffers_.pop_back();
      } else {
        data = std::make_unique_for_overwrite<std::byte[]>(size);
      }
      used_size_ += size;
    }
  }
  if (!data) data = std::make_unique_for_overwrite<std::byte[]>(size);
  return {data.release(), {this, size}};
}

void BufferBudget::release_buffer(std::byte* data, size_t size) {
  std::unique_ptr<std::byte[]> buffer(data);
  if (size <= kSmallSize) return;
  const std::lock_guard lock(mutex_);
  used_size_ -= size;
  if (size == kMaxWholeFileSize && spare_buffers_.size() < kMaxSpareCount)
    spare_buffers_.push_back(std::move(buffer));
}

}  // namespace poolfs
