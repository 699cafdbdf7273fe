#include "fs/data/block_checksums.h"

#include "format/checksums.h"

namespace poolfs {
namespace {

uint64_t get_unit(const Layout& layout, const PoolOperation& read) {
  return (to_integer(read.offset) - to_integer(layout.get_data_heap().offset)) / kBlockSize;
}

std::span<std::byte> get_output(const PoolOperation& read) {
  return {static_cast<std::byte*>(read.output), read.length};
}

// One batch that reads whole blocks, and then their checksums.
class VerifiedRead {
 public:
  VerifiedRead(Context& context, const Inode& inode, size_t read_count)
      : txn_(context.txn), layout_(context.layout), inode_(inode), batch_(txn_.get_arena()) {
    batch_.reserve(2 * (read_count + parts_.size()));
  }

  // `suffix_size` is the number of the file's bytes after the end of the last read.
  void add_read(const PoolOperation& read, uint64_t suffix_size) {
    uint64_t offset = to_integer(read.offset);
    for (std::span<std::byte> output = get_output(read); !output.empty();) {
      const size_t prefix_size = offset % kBlockSize;
      const size_t whole_size =
          suffix_size == 0 ? output.size() : output.size() / kBlockSize * kBlockSize;
      const bool is_part = prefix_size != 0 || whole_size == 0;
      const size_t size = is_part ? std::min(output.size(), kBlockSize - prefix_size) : whole_size;
      std::span<std::byte> buffer = output.first(size);
      if (is_part) {
        buffer = txn_.allocate_bytes(std::min(kBlockSize, prefix_size + size + suffix_size));
        parts_.at(part_count_++) = {buffer.subspan(prefix_size, size), output};
      }
      batch_.push_back(PoolOperation::make_read(PoolOffset{offset - prefix_size}, buffer));
      offset += size;
      output = output.subspan(size);
    }
  }

  Result<void> execute_batch() {
    const size_t read_count = batch_.size();
    for (size_t index = 0; index < read_count; ++index) {
      const Region checksums{layout_.get_block_checksum(get_unit(layout_, batch_[index])),
                             divide_up(batch_[index].length, kBlockSize) * kBlockChecksumSize};
      txn_.prefetch_memory(checksums);
      batch_.push_back(
          PoolOperation::make_read(checksums.offset, txn_.allocate_bytes(checksums.size)));
    }
    TRY(txn_.execute_guarded_reads(get_inode_slot(layout_, inode_), batch_));
    for (size_t index = 0; index < read_count; ++index) {
      uint64_t unit = get_unit(layout_, batch_[index]);
      std::span<const std::byte> bytes = get_output(batch_[index]);
      for (const auto checksum :
           view_as_array<BlockChecksum>(get_output(batch_[read_count + index]))) {
        if (!matches_checksum(bytes, checksum)) [[unlikely]] {
          TRY(verify_truncated_block(unit, bytes, checksum));
        }
        bytes = bytes.subspan(std::min(bytes.size(), kBlockSize));
        ++unit;
      }
    }
    for (const auto& [source, output] : std::span(parts_).first(part_count_))
      copy_bytes(source, output);
    return {};
  }

 private:
  // The requested bytes of a block that is read into a buffer of its own.
  struct BlockPart {
    std::span<const std::byte> source;
    std::span<std::byte> output;
  };

  // A truncation writes no data, so the checksum of the last block can cover more than its `bytes`.
  Result<void> verify_truncated_block(uint64_t unit, std::span<const std::byte> bytes,
                                      BlockChecksum checksum) {
    if (get_covered_size(checksum) > bytes.size()) {
      const auto block = txn_.allocate_bytes(get_covered_size(checksum));
      const auto read = PoolOperation::make_read(layout_.get_unit(Heap::kData, unit) + bytes.size(),
                                                 copy_bytes(bytes, block));
      TRY(txn_.execute_guarded_reads(get_inode_slot(layout_, inode_), {&read, 1}));
      if (matches_checksum(block, checksum)) return {};
    }
    return make_corruption_error(
        "data block {} of inode {} has a wrong checksum; remove the file, or run "
        "`poolfs fsck --repair`",
        unit, to_integer(inode_.record.number));
  }

  Transaction& txn_;
  const Layout& layout_;
  const Inode& inode_;
  std::pmr::vector<PoolOperation> batch_;
  std::array<BlockPart, 2> parts_;
  size_t part_count_ = 0;
};

}  // namespace

void stage_block_checksums(Context& context, uint64_t first_unit,
                           std::span<const std::byte> bytes) {
  if (!context.layout.has_checksums()) return;
  const PoolOffset offset = context.layout.get_block_checksum(first_unit);
  const auto checksums =
      context.txn.allocate_bytes(divide_up(bytes.size(), kBlockSize) * kBlockChecksumSize);
  context.txn.prefetch_memory({offset, checksums.size()});
  for (std::span<std::byte> output = checksums; !bytes.empty();) {
    const auto block = bytes.first(std::min(bytes.size(), kBlockSize));
    output = copy_bytes(get_bytes(compute_block_checksum(block)), output);
    bytes = bytes.subspan(block.size());
  }
  context.txn.stage_write(offset, checksums);
}

Result<void> execute_verified_reads(Context& context, const Inode& inode,
                                    std::span<const PoolOperation> reads, uint64_t end_offset) {
  if (!context.layout.has_checksums())
    return context.txn.execute_guarded_reads(get_inode_slot(context.layout, inode), reads);
  VerifiedRead verified_read(context, inode, reads.size());
  for (const PoolOperation& read : reads)
    verified_read.add_read(read, inode.record.size - end_offset);
  return verified_read.execute_batch();
}

}  // namespace poolfs
