#pragma once

#include <algorithm>

#include "format/records.h"
#include "pool/pool.h"

namespace poolfs {

// Reads the file that has the leaves `extents`, and takes each PoolOffset for an offset in that
// file. A hole reads as zeros.
class ExtentReader : public PoolReader {
 public:
  ExtentReader(PoolReader& reader, std::span<const Extent> extents)
      : reader_(reader), extents_(extents) {}

  Result<void> read_bytes(PoolOffset file_offset, std::span<std::byte> output) override {
    for (uint64_t offset = to_integer(file_offset); !output.empty();) {
      const uint64_t block = offset / kBlockSize;
      const auto extent = std::ranges::upper_bound(extents_, block, {}, &Extent::get_end_block);
      const bool is_hole = extent == extents_.end() || extent->first_block > block;
      const uint64_t end_block = is_hole ? block + 1 : extent->get_end_block();
      const size_t size = std::min(output.size(), end_block * kBlockSize - offset);
      if (is_hole || extent->is_unwritten()) {
        zero_bytes(output.first(size));
      } else {
        TRY(reader_.read_bytes(
            PoolOffset{extent->target + offset - extent->first_block * kBlockSize},
            output.first(size)));
      }
      output = output.subspan(size);
      offset += size;
    }
    return {};
  }

 private:
  PoolReader& reader_;
  const std::span<const Extent> extents_;
};

}  // namespace poolfs
