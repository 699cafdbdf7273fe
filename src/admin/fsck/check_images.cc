// The part of fsck that matches the records of attached images with their names and their files.
#include <algorithm>

#include "admin/fsck/check_pass.h"
#include "image/extent_reader.h"

namespace poolfs {

Result<void> CheckPass::check_image_name(const NameRecord& name) {
  const auto image = attached_images_.find(get_image_index(name.inode));
  if (image == attached_images_.end()) return make_corruption_error("its image has no record");
  const ImageRecord& record = image->second.record;
  ++image->second.name_count;
  if (name.inode != record.get_inode_number(kRootInode) || name.parent != record.directory ||
      !S_ISDIR(uint32_t{name.type} << kTypeShift) ||
      name.serial_number != record.root_serial_number) {
    return make_corruption_error("it differs from the record of image {}", record.index);
  }
  return {};
}

// Each record counts as a name of its file.
void CheckPass::add_image_file_links() {
  if (attached_images_.empty()) return;
  std::ranges::sort(files_, {}, &FileSummary::number);
  for (const auto& [index, image] : attached_images_) {
    if (image.record.is_revoked()) continue;
    const auto file = std::ranges::lower_bound(files_, image.record.file, {}, &FileSummary::number);
    const bool has_file = file != files_.end() && file->number == image.record.file;
    file_names_.push_back({image.record.file, S_IFREG, has_file ? file->serial_number : 0});
  }
}

Result<void> CheckPass::check_image_list() {
  for (const uint32_t index : held_image_indices_) {
    if (!attached_images_.contains(index))
      return make_corruption_error("image {} has holders, but no record", index);
  }
  if (attached_images_.empty()) return {};
  const auto word =
      ImageListWord::decode(TRY(load_word(connection_, ImageListWord::get_address(layout_))).value);
  uint32_t next_index = 0;
  std::map<uint32_t, uint64_t> serial_number_ranges;
  for (const auto& [index, image] : attached_images_) {
    if (image.name_count != 1)
      return make_corruption_error("image {} has {} names", index, image.name_count);
    if (image.record.next_index != std::exchange(next_index, index))
      return make_corruption_error("the list is broken at image {}", index);
    serial_number_ranges[image.record.root_serial_number] = image.record.get_serial_number_end();
  }
  if (word.first_index != next_index || word.last_index < next_index) {
    return make_corruption_error("the list starts at {} of {} indices, but the latest image is {}",
                                 word.first_index, word.last_index, next_index);
  }
  const auto overlap = std::ranges::adjacent_find(
      serial_number_ranges,
      [](const auto& range, const auto& next_range) { return range.second > next_range.first; });
  if (overlap != serial_number_ranges.end() ||
      serial_number_ranges.size() != attached_images_.size()) {
    return make_corruption_error("two images share serial numbers");
  }
  return {};
}

Result<void> CheckPass::check_image_metadata(const ImageRecord& image) {
  if (image.is_revoked()) return {};
  ExtentReader file(connection_, image_file_extents_[image.file]);
  return TRY(ImageReader::open(file, {PoolOffset{0}, image.size}, /*cache_size=*/0))
      ->validate(file);
}

std::string CheckPass::describe_damaged_file(InodeNumber file) const {
  if (file == image_checksum_file_)
    return "; it is the checksum file of the base image, so intact base files may be reported too";
  for (const auto& [index, image] : attached_images_) {
    if (image.record.file == file)
      return fmt::format("; it is image {} of `poolfs image list`: remove that, and add it again",
                         index);
  }
  return "";
}

}  // namespace poolfs
