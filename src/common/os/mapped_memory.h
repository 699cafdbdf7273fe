#pragma once

#include <sys/mman.h>

#include <memory>
#include <span>

#include "common/result.h"

namespace poolfs {

// Owns the result of one mmap().
class MappedMemory {
 public:
  // Maps `descriptor` from offset 0. `error_context` starts the message of a failure.
  static Result<MappedMemory> create(size_t size, int protection, int flags, int descriptor,
                                     std::string_view error_context) {
    void* address = mmap(nullptr, size, protection, flags, descriptor, 0);
    if (address == MAP_FAILED) return make_system_error(error_context);
    MappedMemory memory;
    memory.address_ = {address, Unmapper{size}};
    return memory;
  }

  // Private memory that is resident only in the small pages that were touched.
  static Result<MappedMemory> allocate_pages(size_t size) {
    MappedMemory memory =
        TRY(create(size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1,
                   "cannot allocate a buffer"));
    madvise(memory.get_address(), size, MADV_NOHUGEPAGE);
    return memory;
  }

  template <typename T = void>
  T* get_address() const {
    return static_cast<T*>(address_.get());
  }
  std::span<std::byte> get_bytes() const {
    return {get_address<std::byte>(), address_.get_deleter().size};
  }

 private:
  struct Unmapper {
    size_t size;
    void operator()(void* address) const { munmap(address, size); }
  };

  std::unique_ptr<void, Unmapper> address_;
};

}  // namespace poolfs
