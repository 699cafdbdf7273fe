// The inodes of a pool, independent of their names.
#include <unordered_map>

#include "format/checksums.h"
#include "fs/inode/permissions.h"
#include "txn/record_batch.h"

namespace poolfs {
namespace {

constexpr uint64_t kBucketsPerScan = 4096;
constexpr uint64_t kBaseInodesPerScan = 4096;

using NameCounts = std::unordered_map<InodeNumber, uint32_t>;

// An overlay record overrides the base image. A damaged record is left to fsck.
void add_record(const Layout& layout, std::span<const std::byte> record, NameCounts& counts) {
  const Result<EntryKey> key = decode_key(record);
  if (!key || key->kind != RecordKind::kInode || !verify_record(layout, record)) return;
  if (const auto inode = decode_inode(layout, record))
    counts[inode->record.number] = inode->record.link_count;
}

Result<void> scan_base_inodes(ReconnectingConnection& connection, const ImageReader& image,
                              uint64_t first_number, NameCounts& counts) {
  const uint64_t end = std::min(first_number + kBaseInodesPerScan, image.get_inode_count() + 1);
  for (uint64_t number = first_number; number < end; ++number) {
    const Result<ImageInode> inode = image.read_inode(connection, InodeNumber{number});
    if (!inode && inode.error().code == EIO && !inode.error().is_outage) continue;
    const Attributes attributes = TRY(inode).attributes;
    if (!attributes.is_sealed)
      counts[attributes.inode] = S_ISDIR(attributes.mode) ? 1 : attributes.link_count;
  }
  return {};
}

// Returns the slots that have changed during the scan, and whose records it has ignored (R3).
Result<std::vector<SlotIndex>> scan_buckets(ReconnectingConnection& connection,
                                            uint64_t first_bucket, NameCounts& counts) {
  const Layout& layout = connection.get_layout();
  std::vector<Word> words(
      std::min(kBucketsPerScan, layout.get_geometry().bucket_count - first_bucket) *
      kWordsPerBucket);
  TRY(load_words(connection, layout.get_bucket(first_bucket), words));
  RecordBatch records;
  std::vector<SlotIndex> slots;
  std::vector<PoolOperation> comparisons;
  for (size_t index = 0; index < words.size(); ++index) {
    if (index % kWordsPerBucket == 0 || words[index].value == 0 ||
        !records.add_record(layout, words[index].value)) {
      continue;
    }
    slots.push_back(SlotIndex{first_bucket * kWordsPerBucket + index});
    comparisons.push_back(PoolOperation::make_compare(layout.get_slot(slots.back()), words[index]));
  }
  std::vector<PoolOperation> batch = records.make_reads();
  batch.insert(batch.end(), comparisons.begin(), comparisons.end());
  TRY(connection.execute_reads(batch));
  std::vector<SlotIndex> changed_slots;
  for (size_t index = 0; index < slots.size(); ++index) {
    const PoolOperation& comparison = batch[slots.size() + index];
    if (comparison.observed == comparison.expected) {
      add_record(layout, RecordBatch::get_record(batch[index]), counts);
    } else {
      changed_slots.push_back(slots[index]);
    }
  }
  return changed_slots;
}

}  // namespace

// R4: an inode never leaves its slot, so one scan finds each that exists throughout.
Result<std::vector<LinkedInode>> FileSystem::list_inodes(const Caller& caller) {
  if (!is_superuser(caller)) return make_error(EPERM);
  const Layout& layout = volume_->get_layout();
  const ImageReader& image = volume_->get_image();
  NameCounts counts;
  for (uint64_t number = 1; number <= image.get_inode_count(); number += kBaseInodesPerScan) {
    TRY(volume_->run_with_connection(caller.stop_token, [&](ReconnectingConnection& connection) {
      return scan_base_inodes(connection, image, number, counts);
    }));
  }
  for (uint64_t bucket = 0; bucket < layout.get_geometry().bucket_count;
       bucket += kBucketsPerScan) {
    const std::vector<SlotIndex> changed_slots = TRY(
        volume_->run_with_connection(caller.stop_token, [&](ReconnectingConnection& connection) {
          return scan_buckets(connection, bucket, counts);
        }));
    for (const SlotIndex slot : changed_slots) {
      const std::vector<std::byte> record = TRY(volume_->run(
          caller, Access::kRead, [&](Context& context) -> Result<std::vector<std::byte>> {
            const TableEntry entry = TRY(load_entry_at(context.txn, slot));
            return std::vector(entry.record.begin(), entry.record.end());
          }));
      if (!record.empty()) add_record(layout, record, counts);
    }
  }
  std::vector<LinkedInode> inodes;
  for (const auto& [inode, name_count] : counts) {
    if (name_count != 0) inodes.push_back({inode, name_count});
  }
  return inodes;
}

Result<InodeNumber> FileSystem::find_base_entry(const Caller& caller, InodeNumber directory,
                                                std::string_view name) {
  if (!is_superuser(caller)) return make_error(EPERM);
  if (!is_base_inode(directory)) return kNoInode;
  return volume_->run_with_connection(
      caller.stop_token, [&](ReconnectingConnection& connection) -> Result<InodeNumber> {
        const ImageInode base = TRY(volume_->read_base_inode(connection, directory));
        const auto entry = TRY(volume_->get_image().find_entry(connection, base, name));
        return entry ? entry->inode : kNoInode;
      });
}

}  // namespace poolfs
