// Access to a pool that is mapped into this process.
#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "common/result.h"
#include "pool/pool.h"

namespace poolfs {

inline constexpr uint64_t kCacheLineSize = 64;

// Intel and AMD guarantee that an aligned `movdqa` is atomic on every CPU that has AVX. Inline
// assembly keeps the compiler from splitting or merging the access.
inline void load_atomic_word(const std::byte* source, void* output) {
  __m128i bits;
  asm volatile("movdqa (%1), %0" : "=x"(bits) : "r"(source) : "memory");
  std::memcpy(output, &bits, sizeof(bits));
}

// A prefetch never faults, whatever its address.
inline void prefetch_lines(const std::byte* base, uint64_t offset, uint64_t length) {
  // Beyond this length the hardware's stream prefetcher takes over.
  constexpr uint64_t kMaxPrefetchLength = 512;
  length = offset % kCacheLineSize + std::min(length, kMaxPrefetchLength);
  for (uint64_t distance = 0; distance < length; distance += kCacheLineSize) {
    asm volatile("prefetcht0 (%0,%1)" : : "r"(base), "r"(offset + distance));
  }
}

// A view of mapped pool memory. Cheap to copy and thread-safe.
class PoolMemory {
 public:
  // `bytes` must be 16-byte aligned. With `has_write_back`, every modified cache line reaches
  // memory before the next operation takes effect, so that it survives a power loss of this host.
  PoolMemory(std::span<std::byte> bytes, bool has_write_back)
      : bytes_(bytes), initial_size_(bytes.size()), has_write_back_(has_write_back) {}
  // A memory that can grow. Only the first `size` of `bytes` exist. `size` outlives every copy of
  // this object, is at least `initial_size`, and only rises. The bytes that it adds are zero.
  PoolMemory(std::span<std::byte> bytes, uint64_t initial_size, const std::atomic<uint64_t>& size)
      : bytes_(bytes), initial_size_(initial_size), grown_size_(&size), has_write_back_(false) {}

  uint64_t get_size() const { return grown_size_ != nullptr ? grown_size_->load() : initial_size_; }
  uint64_t get_initial_size() const { return initial_size_; }
  uint64_t get_max_size() const { return bytes_.size(); }

  // Has the contract of PoolConnection::execute. The only error is EFAULT. The `output` of a kLoad
  // needs no alignment.
  Result<size_t> execute(std::span<PoolOperation> batch) const;

  Result<Word> load_word(PoolOffset address) const;
  // Returns false if the word differed from `expected`.
  Result<bool> swap_word(PoolOffset address, const Word& expected, const Word& desired) const;

  // For a system call that takes the place of a kRead or kWrite of `region`, which must be valid.
  // After a store to these bytes, call write_back_range() before the next operation.
  std::span<std::byte> get_bytes(Region region) const {
    return bytes_.subspan(to_integer(region.offset), region.size);
  }
  void write_back_range(Region region) const;

  // Single operations, without the cost of a batch. They return false in place of EFAULT.
  bool try_load(PoolOffset address, Word& word) const {
    if (to_integer(address) % sizeof(Word) != 0 || !contains(address, sizeof(Word))) return false;
    load_atomic_word(&bytes_[to_integer(address)], &word);
    return true;
  }
  bool try_read(PoolOffset offset, std::span<std::byte> output) const {
    if (!contains(offset, output.size())) return false;
    std::memcpy(output.data(), bytes_.data() + to_integer(offset), output.size());
    return true;
  }
  void prefetch(Region region) const {
    prefetch_lines(bytes_.data(), to_integer(region.offset), region.size);
  }
  // A locked instruction waits for every earlier access, so without this the cache misses of a
  // commit would be served one after another.
  void prefetch_for_cas(PoolOffset address) const {
    asm volatile("prefetchw (%0,%1)" : : "r"(bytes_.data()), "r"(to_integer(address)));
  }

 private:
  friend class BatchExecutor;

  bool contains(PoolOffset offset, uint64_t size) const {
    const auto is_within = [&](uint64_t end) {
      return size <= end && to_integer(offset) <= end - size;
    };
    return is_within(initial_size_) || is_within(get_size());
  }

  std::span<std::byte> bytes_;
  uint64_t initial_size_;
  const std::atomic<uint64_t>* grown_size_ = nullptr;
  bool has_write_back_;
};

// Fails with the EFAULT that executing `batch` on a pool of `pool_size` bytes would give.
Result<void> validate_batch(std::span<const PoolOperation> batch, uint64_t pool_size);

// Fails unless the CPU guarantees atomic 16-byte loads, stores and CAS, and has `clwb` if needed.
Result<void> check_cpu_features(bool has_write_back);

}  // namespace poolfs
