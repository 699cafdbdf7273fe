#include "image/image_plan.h"

#include <algorithm>

#include "common/bits.h"

namespace poolfs {
namespace {

ImageInodeRecord make_record(const ImageItem& item) {
  return {.mode = item.mode,
          .uid = item.uid,
          .gid = item.gid,
          .size = item.content.size(),
          .device = item.device,
          .modify_time = item.modify_time};
}

Result<void> add_item(ImagePlan& plan, const ImageItem& item) {
  const std::filesystem::path path = item.path;
  const uint32_t parent = TRY(plan.resolve_path(path.parent_path())).back();
  if (!S_ISDIR(plan.get_inode(parent).record.mode)) {
    return make_error(ENOTDIR, "{}: its parent is not a directory", item.path);
  }
  if (plan.resolve_path(path)) return make_error(EEXIST, "{}: occurs twice", item.path);
  if (!item.hard_link_to.empty()) {
    const uint32_t target = TRY(plan.resolve_path(item.hard_link_to)).back();
    if (S_ISDIR(plan.get_inode(target).record.mode)) {
      return make_error(EPERM, "{}: hard link to a directory", item.path);
    }
    return plan.add_link(parent, path.filename(), target);
  }
  PlannedInode inode;
  inode.record = make_record(item);
  inode.content = item.content;
  TRY(plan.add_inode(parent, path.filename(), std::move(inode)));
  return {};
}

}  // namespace

ImagePlan::ImagePlan(const ImageInodeRecord& root, std::filesystem::path source_directory)
    : source_directory_(std::move(source_directory)), inodes_(1) {
  ImageInodeRecord& record = inodes_.front().record;
  record = root;
  record.link_count = 2;
  record.parent = 1;
}

Result<uint32_t> ImagePlan::add_inode(uint32_t parent, std::string name, PlannedInode inode) {
  if (inodes_.size() == kMaxImageInodeCount) {
    return make_error(EFBIG, "an image holds at most {} inodes", kMaxImageInodeCount);
  }
  ImageInodeRecord& record = inode.record;
  if (!is_valid_image_file_type(record.mode & ~uint32_t{ALLPERMS})) {
    return make_error(EINVAL, "{}/{}: invalid mode {:#o}", get_path(parent), name, record.mode);
  }
  if (record.size > kMaxFileSize) {
    return make_error(EFBIG, "{}/{}: size {} exceeds the maximum file size {}", get_path(parent),
                      name, record.size, kMaxFileSize);
  }
  if (S_ISDIR(record.mode)) {
    record.parent = parent;
    record.link_count = 1;
    ++get_mutable_inode(parent).record.link_count;
  }
  inode.first_parent = parent;
  inode.first_entry_index = static_cast<uint32_t>(get_inode(parent).entries.size());
  inodes_.push_back(std::move(inode));
  TRY(add_link(parent, std::move(name), get_inode_count()));
  return get_inode_count();
}

Result<void> ImagePlan::add_link(uint32_t parent, std::string name, uint32_t inode) {
  if (!is_valid_image_name(name)) {
    return make_error(name.size() > kMaxNameLength ? ENAMETOOLONG : EINVAL,
                      "{}/{}: not a valid name of at most {} bytes", get_path(parent), name,
                      kMaxNameLength);
  }
  get_mutable_inode(parent).entries.push_back({std::move(name), inode});
  ++get_mutable_inode(inode).record.link_count;
  return {};
}

Result<std::vector<uint32_t>> ImagePlan::resolve_path(const std::filesystem::path& path) const {
  std::vector<uint32_t> chain = {1};
  for (const auto& component : path.relative_path()) {
    const PlannedInode& directory = get_inode(chain.back());
    if (!S_ISDIR(directory.record.mode)) {
      return make_error(ENOTDIR, "{}: {} is {}", path.string(), get_path(chain.back()),
                        S_ISLNK(directory.record.mode) ? "a symbolic link" : "not a directory");
    }
    if (component.empty() || component == ".") continue;
    if (component == ".." && chain.size() > 1) {
      chain.pop_back();
      continue;
    }
    const auto entry =
        std::ranges::find(directory.entries, component.native(), &PlannedEntry::name);
    if (entry == directory.entries.end()) {
      return make_error(ENOENT, "{}: no such path in the base image", path.string());
    }
    chain.push_back(entry->inode);
  }
  return chain;
}

std::string ImagePlan::get_path(uint32_t inode) const {
  if (inode == 1) return ".";
  std::string path;
  for (; inode != 1; inode = get_inode(inode).first_parent) {
    const PlannedInode& child = get_inode(inode);
    if (!path.empty()) path.insert(0, "/");
    path.insert(0, get_inode(child.first_parent).entries[child.first_entry_index].name);
  }
  return path;
}

Result<void> ImagePlan::seal_subtree(const std::filesystem::path& path) {
  std::vector<uint32_t> ancestors = TRY(resolve_path(path));
  std::vector<uint32_t> pending = {ancestors.back()};
  ancestors.pop_back();
  for (const uint32_t ancestor : ancestors) {
    get_mutable_inode(ancestor).record.flags |= kImageInodePinned;
  }
  while (!pending.empty()) {
    PlannedInode& inode = get_mutable_inode(pending.back());
    pending.pop_back();
    inode.record.flags |= kImageInodeSealed | (S_ISDIR(inode.record.mode) ? kImageInodePinned : 0);
    for (const PlannedEntry& entry : inode.entries) pending.push_back(entry.inode);
  }
  return {};
}

Result<void> ImagePlan::mark_traversed_directories(const std::filesystem::path& path) {
  for (const uint32_t inode : TRY(resolve_path(path))) {
    ImageInodeRecord& record = get_mutable_inode(inode).record;
    if (!S_ISDIR(record.mode) || (record.flags & kImageInodePinned) != 0) continue;
    record.flags |= kImageInodeTraversed;
    has_traversed_directory_ = true;
  }
  return {};
}

Result<uint64_t> ImagePlan::assign_directory_offsets() {
  uint64_t offset = get_image_inode_offset(inodes_.size() + 1);
  for (uint32_t number = 1; number <= get_inode_count(); ++number) {
    PlannedInode& inode = get_mutable_inode(number);
    if (!S_ISDIR(inode.record.mode)) continue;
    uint64_t size = get_image_index_size(inode.entries.size());
    for (const auto& entry : inode.entries) size += sizeof(ImageEntryHeader) + entry.name.size();
    if (size > UINT32_MAX) {
      return make_error(EFBIG, "{}: its {} entries exceed the directory size limit of 4 GiB",
                        get_path(number), inode.entries.size());
    }
    inode.record.entry_count = static_cast<uint32_t>(inode.entries.size());
    inode.record.size = size;
    inode.record.offset = std::exchange(offset, offset + size);
  }
  return offset;
}

void ImagePlan::compute_metadata_checksums() {
  for (uint32_t number = 1; number <= get_inode_count(); ++number) {
    ImageInodeRecord& record = get_mutable_inode(number).record;
    record.checksum = compute_image_record_checksum(record, number);
  }
  header_.inode_count = get_inode_count();
  header_.checksum = compute_image_record_checksum(header_, 0);
}

Result<void> ImagePlan::assign_offsets() {
  uint64_t offset = TRY(assign_directory_offsets());
  header_.data_offset = offset;
  for (uint32_t number = 1; number <= get_inode_count(); ++number) {
    ImageInodeRecord& record = get_mutable_inode(number).record;
    if (!S_ISDIR(record.mode)) record.offset = std::exchange(offset, offset + record.size);
    if (offset > INT64_MAX) return make_error(EFBIG, "the base image exceeds {} bytes", INT64_MAX);
  }
  header_.size = offset;
  compute_metadata_checksums();
  return {};
}

Result<void> ImagePlan::assign_metadata_offsets(uint64_t data_offset, uint64_t data_end) {
  const uint64_t metadata_size = TRY(assign_directory_offsets());
  if (metadata_size > data_offset) {
    return make_error(EFBIG, "the image has {} bytes of metadata, but at most {} are supported",
                      metadata_size, data_offset);
  }
  header_.data_offset = data_offset;
  header_.size = data_end;
  compute_metadata_checksums();
  return {};
}

void ImagePlan::add_data_checksums() {
  const uint64_t block_count = divide_up(header_.size - header_.data_offset, kBlockSize);
  if (block_count == 0) return;
  header_.data_checksum_offset = header_.size;
  header_.size += block_count * sizeof(uint32_t);
  header_.checksum = compute_image_record_checksum(header_, 0);
}

Result<ImagePlan> plan_image(std::span<const ImageItem> items,
                             std::span<const std::string> sealed_paths) {
  const bool has_root = !items.empty() && items.front().path == "/";
  ImageInodeRecord root = has_root ? make_record(items.front()) : ImageInodeRecord{.mode = 0755};
  root.mode = S_IFDIR | (root.mode & ALLPERMS);
  ImagePlan plan(root);
  for (const ImageItem& item : items.subspan(has_root ? 1 : 0)) TRY(add_item(plan, item));
  for (const std::string& path : sealed_paths) TRY(plan.seal_subtree(path));
  TRY(plan.assign_offsets());
  return plan;
}

}  // namespace poolfs
