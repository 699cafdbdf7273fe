#pragma once

#include <memory>
#include <span>
#include <type_traits>
#include <utility>

#include "common/os/mapped_memory.h"

namespace poolfs::bench {

// Value-initialized elements that stay shared with forked children.
template <typename T>
class SharedArray {
  static_assert(std::is_trivially_destructible_v<T>);

 public:
  static Result<SharedArray> allocate(size_t count) {
    SharedArray array;
    if (count == 0) return array;
    array.memory_ = TRY(MappedMemory::create(count * sizeof(T), PROT_READ | PROT_WRITE,
                                             MAP_SHARED | MAP_ANONYMOUS, -1,
                                             "cannot map shared benchmark state"));
    array.elements_ = {array.memory_.template get_address<T>(), count};
    std::uninitialized_value_construct_n(array.elements_.data(), count);
    return array;
  }

  std::span<T> get_elements() const { return elements_; }
  T& operator[](size_t index) const { return elements_[index]; }

 private:
  MappedMemory memory_;
  std::span<T> elements_;
};

}  // namespace poolfs::bench
