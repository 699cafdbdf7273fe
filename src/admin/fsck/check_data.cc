// The part of fsck that verifies the content of files.
#include "admin/fsck/check_pass.h"

namespace poolfs {

Result<bool> CheckPass::is_data_intact(const Extent& extent, uint64_t end_block) {
  constexpr uint64_t kBlocksPerBatch = 256;
  const std::optional<uint64_t> first_unit = find_data_unit(layout_, extent);
  if (!first_unit || extent.is_unwritten()) return true;
  end_block = std::min(end_block, extent.get_end_block());
  for (uint64_t block = extent.first_block; block < end_block; block += kBlocksPerBatch) {
    const uint64_t unit = *first_unit + block - extent.first_block;
    std::vector<BlockChecksum> checksums(std::min(end_block - block, kBlocksPerBatch));
    data_buffer_.resize(kBlocksPerBatch * kBlockSize);
    const auto data = std::span(data_buffer_).first(checksums.size() * kBlockSize);
    std::array reads = {PoolOperation::make_read(layout_.get_unit(Heap::kData, unit), data),
                        PoolOperation::make_read(layout_.get_block_checksum(unit),
                                                 std::as_writable_bytes(std::span(checksums)))};
    TRY(connection_.execute_reads(reads));
    for (size_t index = 0; index < checksums.size(); ++index) {
      if (!matches_checksum(data.subspan(index * kBlockSize), checksums[index])) return false;
    }
  }
  return true;
}

Result<std::vector<CheckPass::FileName>> CheckPass::list_damaged_names() {
  std::vector<FileName> names;
  for (const auto& [record, reference] : names_) {
    if (!damaged_files_.contains(record.inode)) continue;
    std::vector<Word> storage(reference.get_size() / kWordSize);
    const auto bytes = std::as_writable_bytes(std::span(storage));
    TRY(connection_.read_bytes(TRY(reference.locate(layout_)), bytes));
    // The copy is not validated, so it may be another record by now.
    if (const auto name = decode_name(bytes);
        name && verify_record(layout_, bytes) && name->record.inode == record.inode)
      names.push_back({name->record.parent, std::string(name->name), record.inode});
  }
  return names;
}

}  // namespace poolfs
