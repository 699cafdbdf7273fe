// The part of fsck that matches each name with its listing slot and its inode.
#include <algorithm>

#include "admin/fsck/check_pass.h"
#include "fs/directory/placement.h"

namespace poolfs {
namespace {

Result<void> check_serial_number(uint32_t name_serial_number, uint32_t inode_serial_number) {
  if (name_serial_number == inode_serial_number) return {};
  return make_corruption_error("a name has the serial number {}, but its inode has {}",
                               name_serial_number, inode_serial_number);
}

}  // namespace

Result<void> CheckPass::check_names() {
  std::ranges::sort(names_, {}, [](const NameSummary& name) { return name.get_position(); });
  std::ranges::sort(listing_slots_, {}, [](const ListingSlot& slot) { return slot.position; });
  auto listed = listing_slots_.begin();
  const auto report_slots_before = [&](uint64_t position) -> Result<void> {
    for (; listed != listing_slots_.end() && listed->position < position; ++listed) {
      TRY(record_error(
          make_corruption_error("listing page {} refers to a record that is not in the table",
                                listed->position / kWordsPerPage),
          false, [&] { return fmt::format("directory {}", to_integer(listed->directory)); }));
    }
    return {};
  };
  for (const NameSummary& name : names_) {
    TRY(report_slots_before(name.get_position()));
    const bool is_listed = listed != listing_slots_.end() &&
                           listed->position == name.get_position() &&
                           listed->directory == name.record.parent &&
                           listed->value == (kHasRecord | name.reference.get_value());
    if (is_listed) ++listed;
    TRY(record_error(check_name(name, is_listed), false, [&] {
      return fmt::format("the entry for inode {} in directory {}", to_integer(name.record.inode),
                         to_integer(name.record.parent));
    }));
  }
  return report_slots_before(UINT64_MAX);
}

Result<void> CheckPass::check_name(const NameSummary& name, bool is_listed) {
  const NameRecord& record = name.record;
  const uint32_t type = uint32_t{record.type} << kTypeShift;
  if (!has_inode_summary(record.inode, type))
    file_names_.push_back({record.inode, type, record.serial_number});
  if (!is_listed)
    return make_corruption_error("it is missing from listing page {}", record.listing_page);
  InodeSummary& parent = inodes_[record.parent];
  const PartitionIndex partition =
      layout_.get_partition(name.reference.get_heap(), name.reference.get_unit());
  PartitionIndex expected_partition = layout_.get_home_partition(record.parent);
  if (parent.record && (partition != expected_partition || !parent.record->has_overflowed()))
    expected_partition = select_name_partition(layout_, *parent.record, name.name_hash);
  if (partition != expected_partition ||
      partition != layout_.get_partition(Heap::kPage, record.listing_page)) {
    return make_corruption_error("it is not wholly in partition {}",
                                 to_integer(expected_partition));
  }
  const std::vector<uint64_t>& shard_versions = parent.shard_versions[partition];
  const bool has_valid_insert_version =
      record.insert_version.get_shard_index() < shard_versions.size() &&
      record.insert_version.get_version() <=
          shard_versions[record.insert_version.get_shard_index()];
  // Freeing a directory removes its shards in several transactions, so a remaining name may refer
  // to a shard that is gone.
  if (!has_valid_insert_version && !(parent.record && parent.record->has_flag(kDeleting))) {
    return make_corruption_error("it was inserted after its shard's version");
  }
  if (record.inode == kNoInode) return check_serial_number(record.serial_number, 0);
  if (get_image_index(record.inode) != 0) return check_image_name(record);
  if (!has_inode_summary(record.inode, type)) return {};
  const auto& inode = inodes_[record.inode].record;
  if (!inode || (inode->mode & S_IFMT) != type) {
    return make_corruption_error("the overlay has no such inode of its type");
  }
  return check_serial_number(record.serial_number, inode->get_serial_number());
}

Result<void> CheckPass::check_file_links() {
  const auto get_key = [](const FileSummary& file) { return std::pair(file.number, file.type); };
  std::ranges::sort(files_, {}, get_key);
  std::ranges::sort(file_names_, {}, get_key);
  auto file = files_.begin();
  auto name = file_names_.begin();
  while (file != files_.end() || name != file_names_.end()) {
    const bool has_record =
        file != files_.end() && (name == file_names_.end() || get_key(*file) <= get_key(*name));
    const FileSummary summary = has_record ? *file++ : *name;
    const auto describe_object = [&] {
      return fmt::format("inode {}", to_integer(summary.number));
    };
    uint64_t name_count = 0;
    for (; name != file_names_.end() && get_key(*name) == get_key(summary); ++name) {
      ++name_count;
      TRY(record_error(check_serial_number(name->serial_number, summary.serial_number), false,
                       describe_object));
    }
    if (name_count == summary.link_count) continue;
    if (name_count < summary.link_count)
      add_excess_links(summary.number, summary.link_count - static_cast<int64_t>(name_count));
    const auto error = has_record ? make_corruption_error("it has {} names, but a link count of {}",
                                                          name_count, summary.link_count)
                                  : make_corruption_error(
                                        "it has {} names, but no record of their type", name_count);
    TRY(record_error(error, false, describe_object));
  }
  return {};
}

}  // namespace poolfs
