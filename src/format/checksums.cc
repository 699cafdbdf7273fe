#include "format/checksums.h"

#include <nmmintrin.h>
#include <xxhash.h>
// Makes XXH3_64bits() use the widest vector instructions of the processor.
#if __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#endif

#include <cstring>

namespace poolfs {
namespace {

constexpr unsigned kCoveredSizeBits = 13;
constexpr uint64_t kReferenceChecksumMask = make_mask(23) << RecordReference::kBitCount;

uint64_t load_integer(std::span<const std::byte> bytes, size_t offset) {
  uint64_t value = 0;
  std::memcpy(&value, &bytes[offset], sizeof(value));
  return value;
}

// CRC-32C. The size of `bytes` is a multiple of 16.
uint64_t extend_crc(uint64_t crc, std::span<const std::byte> bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kWordSize) {
    crc = _mm_crc32_u64(_mm_crc32_u64(crc, load_integer(bytes, offset)),
                        load_integer(bytes, offset + sizeof(uint64_t)));
  }
  return crc;
}

size_t get_checksum_offset(std::span<const std::byte> record) {
  switch (static_cast<RecordKind>(record[offsetof(InodeRecord, kind)])) {
    case RecordKind::kInode:
    case RecordKind::kInodeWithOrigin:
    case RecordKind::kDirectoryCopy:
    case RecordKind::kOverflowedDirectoryCopy:
      return offsetof(InodeRecord, checksum);
    case RecordKind::kName:
      return offsetof(NameRecord, checksum);
    default:
      return offsetof(LockRecord, checksum);
  }
}

// The checksum at `offset` counts as zero. It is the upper half of an aligned 64-bit integer.
uint32_t compute_record_checksum(std::span<const std::byte> record, size_t offset) {
  const size_t start = offset / kWordSize * kWordSize;
  uint64_t low = load_integer(record, start);
  uint64_t high = load_integer(record, start + sizeof(uint64_t));
  (offset - start < sizeof(uint64_t) ? low : high) &= UINT32_MAX;
  const uint64_t crc = extend_crc(UINT32_MAX, record.first(start));
  return ~extend_crc(_mm_crc32_u64(_mm_crc32_u64(crc, low), high),
                     record.subspan(start + kWordSize));
}

bool is_record_intact(std::span<const std::byte> record) {
  const size_t offset = get_checksum_offset(record);
  return offset < record.size() && load_integer(record, offset - sizeof(uint32_t)) >> 32 ==
                                       compute_record_checksum(record, offset);
}

uint64_t compute_reference_checksum(std::span<const std::byte> record) {
  return ~extend_crc(UINT32_MAX, record) << RecordReference::kBitCount & kReferenceChecksumMask;
}

// Flips the bit of `record` that makes `is_intact()` true, if there is exactly one.
bool correct_one_bit(std::span<std::byte> record, const std::function<bool()>& is_intact) {
  const auto flip_bit = [record](size_t bit) { record[bit / 8] ^= std::byte{1} << bit % 8; };
  std::vector<size_t> candidates;
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    flip_bit(bit);
    if (is_intact()) candidates.push_back(bit);
    flip_bit(bit);
  }
  if (candidates.size() == 1) flip_bit(candidates.front());
  return candidates.size() == 1;
}

[[gnu::cold]] Result<void> make_mismatch_error(size_t record_size) {
  return make_corruption_error(
      "a record of {} bytes has a wrong checksum; see `poolfs fsck --help`", record_size);
}

}  // namespace

void set_record_checksum(const Layout& layout, std::span<std::byte> record) {
  if (!layout.has_checksums()) return;
  const size_t offset = get_checksum_offset(record);
  copy_bytes(get_bytes(compute_record_checksum(record, offset)), record.subspan(offset));
}

Result<void> verify_record(const Layout& layout, std::span<const std::byte> record) {
  if (!layout.has_checksums() || (!record.empty() && is_record_intact(record))) return {};
  return make_mismatch_error(record.size());
}

uint64_t make_checked_reference(const Layout& layout, RecordReference reference,
                                std::span<const std::byte> record) {
  return reference.get_value() | (layout.has_checksums() ? compute_reference_checksum(record) : 0);
}

Result<void> verify_referenced_record(const Layout& layout, uint64_t reference,
                                      std::span<const std::byte> record) {
  if (!layout.has_checksums() ||
      (reference & kReferenceChecksumMask) == compute_reference_checksum(record))
    return {};
  return make_mismatch_error(record.size());
}

bool correct_record(std::span<std::byte> record) {
  return correct_one_bit(record, [record] { return is_record_intact(record); });
}

bool correct_referenced_record(uint64_t reference, std::span<std::byte> record) {
  const auto count_wrong_bits = [=] {
    return std::popcount((reference & kReferenceChecksumMask) ^ compute_reference_checksum(record));
  };
  if (count_wrong_bits() != 1)
    return correct_one_bit(record, [&] { return count_wrong_bits() == 0; });
  // The checksum has the flipped bit, unless a bit of `record` explains the mismatch too.
  bool is_ambiguous = false;
  correct_one_bit(record, [&] {
    is_ambiguous = is_ambiguous || count_wrong_bits() == 0;
    return false;
  });
  return !is_ambiguous;
}

BlockChecksum compute_block_checksum(std::span<const std::byte> bytes) {
  return BlockChecksum{XXH3_64bits(bytes.data(), bytes.size()) << kCoveredSizeBits | bytes.size()};
}

size_t get_covered_size(BlockChecksum checksum) {
  return std::min(extract_bits(static_cast<uint64_t>(checksum), 0, kCoveredSizeBits), kBlockSize);
}

bool matches_checksum(std::span<const std::byte> bytes, BlockChecksum checksum) {
  return compute_block_checksum(bytes.first(std::min(bytes.size(), get_covered_size(checksum)))) ==
         checksum;
}

}  // namespace poolfs
