// The data blocks that `poolfs grow` adds to a partition. They follow a *gap* of one bitmap word,
// whose first block is the page with the file's trailer.
#pragma once

#include "format/layout.h"
#include "pool/member_label.h"
#include "pool/size_word.h"

namespace poolfs {

// Requires a partitioned layout. Each count of added blocks is a multiple of kUnitsPerBitmapWord.
class GrowthLayout {
 public:
  static constexpr uint64_t kGapBlockCount = kUnitsPerBitmapWord;

  explicit GrowthLayout(const Layout& layout) : layout_(layout) {}

  PoolOffset get_size_word(PartitionIndex partition) const {
    return layout_.get_global_word(kPartitionGlobalWordCount - 2, partition);
  }
  // The offset of that word in each member.
  PoolOffset get_member_size_word() const {
    return layout_.get_partition_map().locate_offset(get_size_word({})).value().region.offset;
  }
  uint64_t get_max_added_count() const {
    const uint64_t range_count = layout_.get_partition_unit_count(Heap::kData);
    return range_count -
           std::min(range_count, layout_.get_partition_capacity(Heap::kData) + kGapBlockCount);
  }
  uint64_t compute_file_size(uint64_t added_count) const {
    return layout_.get_partition_map().member_size +
           (added_count == 0 ? kMemberHeaderSize : (kGapBlockCount + added_count) * kBlockSize);
  }
  // The inverse. Returns 0 for a size that no growth gives a file.
  uint64_t compute_added_count(uint64_t file_size) const {
    const uint64_t start = layout_.get_partition_map().member_size + kGapBlockCount * kBlockSize;
    const uint64_t count = (file_size - std::min(file_size, start)) / kBlockSize;
    const bool is_valid = count % kUnitsPerBitmapWord == 0 && count <= get_max_added_count() &&
                          compute_file_size(count) == file_size;
    return is_valid ? count : 0;
  }

 private:
  const Layout& layout_;
};

// The units that exist in one heap of one partition, as offsets from Layout::get_first_unit().
struct HeapExtent {
  uint64_t initial_count = 0;
  uint64_t added_count = 0;

  uint64_t get_capacity() const { return initial_count + added_count; }
  uint64_t get_end() const {
    return get_capacity() + (added_count == 0 ? 0 : GrowthLayout::kGapBlockCount);
  }
  bool contains(uint64_t first_offset, uint64_t count) const {
    return first_offset + count <= initial_count ||
           (first_offset >= get_end() - added_count && first_offset + count <= get_end());
  }
};

}  // namespace poolfs
