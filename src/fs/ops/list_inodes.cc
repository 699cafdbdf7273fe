// The inodes of a pool, independent of their names.
#include <unordered_map>

#include "fs/inode/inode.h"
#include "fs/inode/permissions.h"
#include "fs/inode/table_scan.h"
#include "fs/transfer_support.h"

namespace poolfs {
namespace {

constexpr uint64_t kBaseInodesPerScan = 4096;

using LinkedInodes = std::unordered_map<InodeNumber, LinkedInode>;

Result<void> scan_base_inodes(ReconnectingConnection& connection, const ImageReader& image,
                              uint64_t first_number, LinkedInodes& inodes) {
  const uint64_t end = std::min(first_number + kBaseInodesPerScan, image.get_inode_count() + 1);
  for (uint64_t number = first_number; number < end; ++number) {
    const Result<ImageInode> inode = image.read_inode(connection, InodeNumber{number});
    if (is_corruption(inode)) continue;
    const Attributes attributes = TRY(inode).attributes;
    if (!attributes.is_sealed)
      inodes[attributes.inode] = {attributes.inode,
                                  S_ISDIR(attributes.mode) ? 1 : attributes.link_count};
  }
  return {};
}

Result<InodeVersion> load_inode_version(Context& context, InodeNumber number) {
  const Inode inode = TRY(load_inode(context, number));
  if (inode.record.link_count == 0) return make_error(ESTALE);
  refresh_times(context, inode);
  const InodeTimes times = TRY(load_times(context, inode));
  return InodeVersion{.inode = number,
                      .parent = inode.is_directory() ? inode.record.parent : kNoInode,
                      .modify_time = times[kModifyTimeWord],
                      .change_time = times[kChangeTimeWord],
                      .cache_tree = inode.record.cache_tree};
}

}  // namespace

// R4: an inode never leaves its slot, so one scan finds each that exists throughout.
Result<std::vector<LinkedInode>> TransferSupport::list_inodes(FileSystem& file_system,
                                                              const Caller& caller) {
  if (!is_superuser(caller)) return make_error(EPERM);
  const Layout& layout = file_system.volume_->get_layout();
  const ImageReader& image = file_system.volume_->get_image();
  LinkedInodes inodes;
  for (uint64_t number = 1; number <= image.get_inode_count(); number += kBaseInodesPerScan) {
    TRY(file_system.volume_->run_with_connection(
        caller.stop_token, [&](ReconnectingConnection& connection) {
          return scan_base_inodes(connection, image, number, inodes);
        }));
  }
  const auto add_inode = [&](std::span<const std::byte> bytes, TransactionId id) {
    const auto inode = decode_inode(layout, bytes);
    if (!inode) return;
    // An overlay record overrides the base image.
    const InodeRecord& record = inode->record;
    inodes[record.number] = {record.number, record.link_count, record.has_flag(kImmutable),
                             static_cast<uint64_t>(id)};
  };
  TRY(scan_table_records(*file_system.volume_, caller, RecordKind::kInode, 0,
                         layout.get_geometry().bucket_count, add_inode));
  const Word checksum_word = TRY(file_system.volume_->run_with_connection(
      caller.stop_token, [&](ReconnectingConnection& connection) {
        return load_word(connection, layout.get_image_checksum_word());
      }));
  inodes.erase(InodeNumber{checksum_word.value});
  std::vector<LinkedInode> linked_inodes;
  for (const auto& [number, inode] : inodes) {
    if (inode.name_count != 0) linked_inodes.push_back(inode);
  }
  return linked_inodes;
}

Result<InodeVersionPage> FileSystem::list_inode_versions(const Caller& caller,
                                                         const InodeQuery& query) {
  if (query.bucket_count > InodeVersionPage::kMaxBucketCount) return make_error(EOVERFLOW);
  const Layout& layout = volume_->get_layout();
  InodeVersionPage page{.table_bucket_count = layout.get_geometry().bucket_count};
  page.directory_move_count = TRY(volume_->run(caller, Access::kRead, [&](Context& context) {
    context.txn.refresh(layout.get_directory_move_word());
    return context.txn.load(layout.get_directory_move_word());
  }));
  const uint64_t first_bucket = std::min(query.first_bucket, page.table_bucket_count);
  const uint64_t end_bucket = std::min(first_bucket + query.bucket_count, page.table_bucket_count);
  std::vector<InodeNumber> numbers;
  const auto select_inode = [&](std::span<const std::byte> bytes, TransactionId) {
    const auto inode = decode_inode(layout, bytes);
    if (!inode || (!is_superuser(caller) && caller.uid != inode->record.uid)) return;
    const InodeRecord& record = inode->record;
    if (S_ISDIR(record.mode) || (record.can_be_evicted() && query.matches_origin(record.origin)))
      numbers.push_back(record.number);
  };
  TRY(scan_table_records(*volume_, caller, RecordKind::kInode, first_bucket, end_bucket,
                         select_inode));
  if (numbers.size() > page.versions.size()) return make_error(EOVERFLOW);
  for (const InodeNumber number : numbers) {
    const Result<InodeVersion> version = volume_->run(caller, Access::kRead, [&](Context& context) {
      return load_inode_version(context, number);
    });
    if (!version && (version.error().code == ESTALE || is_corruption(version))) continue;
    page.versions[page.count] = TRY(version);
    ++page.count;
  }
  return page;
}

Result<InodeNumber> TransferSupport::find_base_entry(FileSystem& file_system, const Caller& caller,
                                                     InodeNumber directory, std::string_view name) {
  if (!is_superuser(caller)) return make_error(EPERM);
  if (!is_base_inode(directory)) return kNoInode;
  return file_system.volume_->run_with_connection(
      caller.stop_token, [&](ReconnectingConnection& connection) -> Result<InodeNumber> {
        const ImageInode base = TRY(file_system.volume_->read_base_inode(connection, directory));
        const auto entry = TRY(file_system.volume_->get_image().find_entry(connection, base, name));
        return entry ? entry->inode : kNoInode;
      });
}

Result<bool> TransferSupport::is_traversed(FileSystem& file_system, const Caller& caller,
                                           InodeNumber directory) {
  if (!is_base_inode(directory)) return false;
  return file_system.volume_->run_with_connection(
      caller.stop_token, [&](ReconnectingConnection& connection) -> Result<bool> {
        return TRY(file_system.volume_->read_base_inode(connection, directory)).is_traversed;
      });
}

}  // namespace poolfs
