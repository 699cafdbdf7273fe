#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstddef>

namespace poolfs {

// An array of default-constructed elements that grows on access. Elements never move, so threads
// may use it concurrently without a lock.
template <typename T>
class GrowingArray {
 public:
  GrowingArray() = default;
  GrowingArray(const GrowingArray&) = delete;
  GrowingArray& operator=(const GrowingArray&) = delete;
  ~GrowingArray() {
    for (const auto& segment : segments_) delete[] segment.load();
  }

  // Exceeds the index of every access that has returned.
  size_t size() const { return size_; }

  T& operator[](size_t index) {
    if (index >= size_.load(std::memory_order_acquire)) [[unlikely]]
      grow_to(index + 1);
    return get_element(index);
  }
  // `index` is below size().
  const T& operator[](size_t index) const { return get_element(index); }

  void grow_to(size_t new_size) {
    for (size_t index = 0; index <= get_segment_index(new_size - 1); ++index) {
      if (segments_[index] != nullptr) continue;
      T* const segment = new T[kFirstSegmentSize << index]();
      if (T* none = nullptr; !segments_[index].compare_exchange_strong(none, segment))
        delete[] segment;
    }
    size_t size = size_;
    while (size < new_size && !size_.compare_exchange_weak(size, new_size)) {
    }
  }

 private:
  // Each later segment is twice as large as the previous one.
  static constexpr size_t kFirstSegmentSize = 8;

  static size_t get_segment_index(size_t index) {
    return std::bit_width(index / kFirstSegmentSize + 1) - 1;
  }

  T& get_element(size_t index) const {
    const size_t segment_index = get_segment_index(index);
    T* const segment = segments_[segment_index].load(std::memory_order_acquire);
    return segment[index + kFirstSegmentSize - (kFirstSegmentSize << segment_index)];
  }

  std::atomic<size_t> size_ = 0;
  std::array<std::atomic<T*>, 32> segments_{};
};

}  // namespace poolfs
