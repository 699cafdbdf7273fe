#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "common/result.h"

namespace poolfs {

inline constexpr uint64_t kHugePageSize = uint64_t{2} << 20;

// Owns a shared, writable mapping that asks for huge pages.
class MemoryMapping {
 public:
  // Maps the first `size` bytes of `descriptor` at a multiple of `alignment`.
  static Result<MemoryMapping> map_file(int descriptor, uint64_t size, uint64_t alignment);

  MemoryMapping(MemoryMapping&& other) noexcept
      : reservation_(std::exchange(other.reservation_, {})), bytes_(other.bytes_) {}
  MemoryMapping& operator=(MemoryMapping&&) = delete;
  ~MemoryMapping();

  std::span<std::byte> get_bytes() const { return bytes_; }

 private:
  explicit MemoryMapping(std::span<std::byte> reservation) : reservation_(reservation) {}

  std::span<std::byte> reservation_;  // `bytes_` and the inaccessible padding around it.
  std::span<std::byte> bytes_;
};

}  // namespace poolfs
