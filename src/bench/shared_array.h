#pragma once

#include <sys/mman.h>

#include <memory>
#include <span>
#include <type_traits>
#include <utility>

#include "common/result.h"

namespace poolfs::bench {

// Value-initialized elements that stay shared with forked children.
template <typename T>
class SharedArray {
  static_assert(std::is_trivially_destructible_v<T>);

 public:
  static Result<SharedArray> allocate(size_t count) {
    if (count == 0) return SharedArray(std::span<T>());
    void* memory =
        mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return make_system_error("cannot map shared benchmark state");
    std::uninitialized_value_construct_n(static_cast<T*>(memory), count);
    return SharedArray({static_cast<T*>(memory), count});
  }

  SharedArray(SharedArray&& other) noexcept : elements_(std::exchange(other.elements_, {})) {}
  SharedArray& operator=(SharedArray&&) = delete;
  ~SharedArray() {
    if (!elements_.empty()) munmap(elements_.data(), elements_.size_bytes());
  }

  std::span<T> get_elements() const { return elements_; }
  T& operator[](size_t index) const { return elements_[index]; }

 private:
  explicit SharedArray(std::span<T> elements) : elements_(elements) {}

  std::span<T> elements_;
};

}  // namespace poolfs::bench
