#include "pool/integrity/word_sum.h"

#include <immintrin.h>

namespace poolfs {
namespace {

constexpr uint64_t kValueKeyFactor = 0x9e37'79b1'85eb'ca87;
constexpr uint64_t kTagKeyFactor = 0xc2b2'ae3d'27d4'eb4f;

using Vector [[gnu::vector_size(64)]] = uint64_t;
constexpr size_t kLaneCount = sizeof(Vector) / sizeof(uint64_t);
constexpr size_t kGroupSize = kLaneCount * sizeof(Word);

[[gnu::no_sanitize_thread]] uint64_t compute_scalar_sum(uint64_t index,
                                                        std::span<const std::byte> bytes) {
  __extension__ using Product = unsigned __int128;
  uint64_t sum = 0;
  for (size_t position = 0; position < bytes.size(); position += sizeof(Word), ++index) {
    uint64_t value = 0;
    uint64_t tag = 0;
    __builtin_memcpy(&value, bytes.data() + position, sizeof(value));
    __builtin_memcpy(&tag, bytes.data() + position + sizeof(value), sizeof(tag));
    const Product product =
        Product{value ^ (index * kValueKeyFactor)} * (tag ^ (index * kTagKeyFactor));
    sum += static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }
  return sum;
}

[[gnu::target("avx512f")]] Vector multiply_low_halves(Vector first, Vector second) {
  return Vector(_mm512_maskz_mul_epu32(UINT8_MAX, __m512i(first), __m512i(second)));
}

// The size of `bytes` is a multiple of kGroupSize.
[[gnu::target("avx512f"), gnu::no_sanitize_thread]] uint64_t compute_vector_sum(
    uint64_t index, std::span<const std::byte> bytes) {
  const Vector indexes = Vector{0, 4, 1, 5, 2, 6, 3, 7} + index;
  Vector value_keys = indexes * kValueKeyFactor;
  Vector tag_keys = indexes * kTagKeyFactor;
  Vector sums{};
  for (size_t position = 0; position < bytes.size(); position += kGroupSize) {
    const auto first = Vector(_mm512_loadu_si512(&bytes[position]));
    const auto second = Vector(_mm512_loadu_si512(&bytes[position + sizeof(Vector)]));
    const Vector values =
        __builtin_shufflevector(first, second, 0, 8, 2, 10, 4, 12, 6, 14) ^ value_keys;
    const Vector tags =
        __builtin_shufflevector(first, second, 1, 9, 3, 11, 5, 13, 7, 15) ^ tag_keys;
    // The product of 128 bits, from four products of 64 bits.
    const Vector low = multiply_low_halves(values, tags);
    const Vector cross = multiply_low_halves(values >> 32, tags) + (low >> 32);
    const Vector middle = multiply_low_halves(values, tags >> 32) + (cross & UINT32_MAX);
    const Vector high =
        multiply_low_halves(values >> 32, tags >> 32) + (cross >> 32) + (middle >> 32);
    sums += high ^ (middle << 32 | (low & UINT32_MAX));
    value_keys += kLaneCount * kValueKeyFactor;
    tag_keys += kLaneCount * kTagKeyFactor;
  }
  uint64_t sum = 0;
  for (size_t lane = 0; lane < kLaneCount; ++lane) sum += sums[lane];
  return sum;
}

}  // namespace

uint64_t compute_sum(PoolOffset offset, std::span<const std::byte> bytes) {
  const uint64_t index = to_integer(offset) / sizeof(Word);
  // The CPUs with AVX-512 that lack VBMI2 lower their frequency for its multiplications.
  if (bytes.size() < kGroupSize || !__builtin_cpu_supports("avx512vbmi2"))
    return compute_scalar_sum(index, bytes);
  const size_t vector_size = bytes.size() - bytes.size() % kGroupSize;
  return compute_vector_sum(index, bytes.first(vector_size)) +
         compute_scalar_sum(index + vector_size / sizeof(Word), bytes.subspan(vector_size));
}

}  // namespace poolfs
