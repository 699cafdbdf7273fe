// The batch interpreter: the only code that modifies pool memory.
#pragma once

#include <atomic>

#include "pool/mapped/pool_memory.h"

namespace poolfs {

inline void store_word(std::byte* target, const Word& word) {
  const __m128i bits =
      _mm_set_epi64x(static_cast<int64_t>(word.tag), static_cast<int64_t>(word.value));
  asm volatile("movdqa %0, (%1)" : : "x"(bits), "r"(target) : "memory");
}

inline bool compare_and_swap_word(std::byte* target, PoolOperation& operation) {
  uint64_t value = operation.expected.value;
  uint64_t tag = operation.expected.tag;
  bool is_swapped = false;
  asm volatile("lock cmpxchg16b (%3)"
               : "=@ccz"(is_swapped), "+a"(value), "+d"(tag)
               : "r"(target), "b"(operation.desired.value), "c"(operation.desired.tag)
               : "memory");
  operation.observed = {.value = value, .tag = tag};
  return is_swapped;
}

// Returns `minimum`, or the word at `target` if that has another tag.
inline Word raise_word(std::byte* target, const Word& minimum) {
  auto swap = PoolOperation::make_cas({}, {}, minimum);
  load_atomic_word(target, &swap.observed);
  while (swap.observed.tag == minimum.tag) {
    swap.expected = swap.observed;
    if (swap.expected.value >= minimum.value || compare_and_swap_word(target, swap)) return minimum;
  }
  return swap.observed;
}

// These two return `operation.expected` on success, and another word on failure.
inline Word retag_word(std::byte* target, const PoolOperation& operation) {
  auto swap = PoolOperation::make_cas({}, {}, operation.desired);
  load_atomic_word(target, &swap.expected);
  const bool is_swapped = swap.expected.value == operation.expected.value &&
                          (swap.expected.tag & operation.expected.tag) == 0 &&
                          compare_and_swap_word(target, swap);
  return is_swapped ? operation.expected : Word{~operation.expected.value, 0};
}
inline Word scan_words(const std::byte* words, const PoolOperation& operation) {
  for (size_t position = 0; position < operation.length; position += sizeof(Word)) {
    Word word;
    load_atomic_word(words + position, &word);
    if ((word.value & operation.desired.value) == operation.expected.value ||
        (word.tag & operation.desired.tag) != 0) {
      return {~operation.expected.value, 0};
    }
  }
  return operation.expected;
}

inline void write_back_lines(const std::byte* base, uint64_t offset, uint64_t length) {
  for (uint64_t line = offset & ~(kCacheLineSize - 1); line < offset + length;
       line += kCacheLineSize) {
    asm volatile("clwb (%0)" : : "r"(base + line) : "memory");
  }
  asm volatile("sfence" : : : "memory");
}

inline uint64_t get_access_length(const PoolOperation& operation) {
  const bool has_length =
      operation.kind <= PoolOperation::Kind::kLoad || operation.kind == PoolOperation::Kind::kScan;
  return has_length ? operation.length : sizeof(Word);
}

inline bool is_access_valid(const PoolOperation& operation, uint64_t pool_size) {
  if (!operation.has_fixed_range()) return true;
  const uint64_t offset = to_integer(operation.offset);
  const uint64_t length = get_access_length(operation);
  const uint64_t alignment_mask =
      operation.kind <= PoolOperation::Kind::kWrite ? 0 : sizeof(Word) - 1;
  return offset <= pool_size && length <= pool_size - offset &&
         ((offset | length) & alignment_mask) == 0;
}

// Executes one batch, an operation at a time. It has push_back() and size() like a vector, so code
// that builds a batch can execute it instead. Inlining then leaves only the memory accesses.
class BatchExecutor {
 public:
  explicit BatchExecutor(const PoolMemory& memory)
      : base_(memory.bytes_.data()),
        pool_size_(memory.get_size()),
        has_write_back_(memory.has_write_back_) {}

  [[gnu::always_inline]] void execute_operation(PoolOperation& operation) {
    const bool is_valid = is_access_valid(operation, pool_size_);
    if (!is_valid || !access_memory(operation)) [[unlikely]] {
      has_invalid_access_ = has_invalid_access_ || !is_valid;
      failed_index_ = get_failed_index();
    }
    ++operation_count_;
    // Keeps the compiler from moving a plain copy across the next operation.
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  [[gnu::always_inline]] void push_back(PoolOperation&& operation) { execute_operation(operation); }
  size_t size() const { return operation_count_; }

  // Returns size() if no operation has failed.
  size_t get_failed_index() const { return std::min(failed_index_, operation_count_); }
  // An operation that is misaligned or outside the pool counts as failed, and has no effect.
  bool has_invalid_access() const { return has_invalid_access_; }

 private:
  using Kind = PoolOperation::Kind;

  bool has_failed() const { return failed_index_ != SIZE_MAX; }

  // Returns false if `operation` has failed, and is not an optional kCas.
  [[gnu::always_inline]] bool access_memory(PoolOperation& operation) const {
    const uint64_t offset = to_integer(operation.offset);
    switch (operation.kind) {
      case Kind::kRead:
        std::copy_n(base_ + offset, operation.length, static_cast<std::byte*>(operation.output));
        return true;
      case Kind::kWrite:
        if (has_failed()) return true;
        std::copy_n(static_cast<const std::byte*>(operation.input), operation.length,
                    base_ + offset);
        if (has_write_back_) write_back_lines(base_, offset, operation.length);
        return true;
      case Kind::kLoad: {
        const std::span output(static_cast<std::byte*>(operation.output), operation.length);
        for (size_t position = 0; position < output.size(); position += sizeof(Word)) {
          load_atomic_word(base_ + offset + position, &output[position]);
        }
        return true;
      }
      case Kind::kStore:
        if (has_failed()) return true;
        store_word(base_ + offset, operation.desired);
        if (has_write_back_) write_back_lines(base_, offset, sizeof(Word));
        return true;
      case Kind::kCas: {
        if (has_failed()) return true;
        const bool is_swapped = compare_and_swap_word(base_ + offset, operation);
        // A failed CAS also takes the line exclusively, and may inherit another core's dirty data.
        if (has_write_back_) write_back_lines(base_, offset, sizeof(Word));
        return is_swapped || !operation.is_required;
      }
      case Kind::kCompare:
        load_atomic_word(base_ + offset, &operation.observed);
        return operation.observed == operation.expected;
      case Kind::kRaise:
        if (has_failed()) return true;
        operation.observed = raise_word(base_ + offset, operation.expected);
        if (has_write_back_) write_back_lines(base_, offset, sizeof(Word));
        return operation.observed == operation.expected;
      case Kind::kRetag:
        if (has_failed()) return true;
        operation.observed = retag_word(base_ + offset, operation);
        if (has_write_back_) write_back_lines(base_, offset, sizeof(Word));
        return operation.observed == operation.expected;
      case Kind::kScan:
        operation.observed = scan_words(base_ + offset, operation);
        return operation.observed == operation.expected;
      case Kind::kFence:
        // A locked instruction orders like `mfence` for write-back memory, and is faster.
        asm volatile("lock orq $0, (%%rsp)" : : : "memory", "cc");
        return true;
      case Kind::kPrefetch:
        prefetch_lines(base_, offset, operation.length);
        return true;
      case Kind::kDependentRead:
      case Kind::kDependentLoad:
        // The caller passes the result of resolve_dependency() in order to run these.
        operation.set_resolved_range({});
        return true;
    }
    return true;
  }

  std::byte* const base_;
  const uint64_t pool_size_;
  const bool has_write_back_;
  bool has_invalid_access_ = false;
  size_t operation_count_ = 0;
  size_t failed_index_ = SIZE_MAX;
};

}  // namespace poolfs
