// The part of fsck that verifies the content of files.
#include "admin/fsck/check_pass.h"

namespace poolfs {

Result<std::vector<std::string>> CheckPass::check_image_data(size_t max_error_count) const {
  std::vector<std::string> errors;
  if (!image_.has_data_checksums()) return errors;
  std::vector<std::byte> buffer(kMaxAtomicWriteSize);
  for (uint64_t number = 1; number <= image_.get_inode_count() && errors.size() < max_error_count;
       ++number) {
    if (unused_base_contents_.contains(InodeNumber{number})) continue;
    const ImageInode inode = TRY(image_.read_inode(connection_, InodeNumber{number}));
    const uint64_t size = S_ISDIR(inode.attributes.mode) ? 0 : inode.attributes.size;
    Result<void> result;
    for (uint64_t offset = 0; result && offset < size; offset += buffer.size()) {
      result = image_.read_data(connection_, inode.data_offset + offset,
                                std::span(buffer).first(std::min(buffer.size(), size - offset)));
    }
    if (result) continue;
    if (!is_corruption(result)) return tl::make_unexpected(result.error());
    errors.push_back(fmt::format("inode {}: {}", number, describe_error(result.error())));
  }
  return errors;
}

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

Result<std::string> CheckPass::copy_name(const NameSummary& name) {
  std::vector<Word> storage(name.reference.get_size() / kWordSize);
  const auto bytes = std::as_writable_bytes(std::span(storage));
  TRY(connection_.read_bytes(TRY(name.reference.locate(layout_)), bytes));
  const auto copy = decode_name(bytes);
  const bool is_same =
      copy && verify_record(layout_, bytes) && copy->record.checksum == name.record.checksum;
  return std::string(is_same ? copy->name : "");
}

Result<std::vector<CheckPass::FileName>> CheckPass::list_damaged_names() {
  std::vector<FileName> names;
  for (const NameSummary& name : names_) {
    if (damaged_files_.contains(name.record.inode))
      names.push_back({name.record.parent, TRY(copy_name(name)), name.record.inode});
  }
  return names;
}

}  // namespace poolfs
