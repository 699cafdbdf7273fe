#pragma once

#include <map>
#include <memory>
#include <mutex>

namespace poolfs {

struct ImageRecord;

// The records of the images that this process's mount holds. An attempt that finds one here need
// not validate it; see fs/images/image_holders.h. Thread-safe.
class HeldImages {
 public:
  // Returns null unless the image is held.
  std::shared_ptr<const ImageRecord> find_record(uint32_t index) {
    const std::scoped_lock lock(mutex_);
    const auto position = records_.find(index);
    return position != records_.end() ? position->second : nullptr;
  }
  void insert_record(uint32_t index, std::shared_ptr<const ImageRecord> record) {
    const std::scoped_lock lock(mutex_);
    records_[index] = std::move(record);
  }
  void erase_record(uint32_t index) {
    const std::scoped_lock lock(mutex_);
    records_.erase(index);
  }

 private:
  std::mutex mutex_;
  std::map<uint32_t, std::shared_ptr<const ImageRecord>> records_;
};

}  // namespace poolfs
