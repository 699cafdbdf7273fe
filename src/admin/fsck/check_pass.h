// One pass of fsck over a pool.
//
// A local error is found in a validated copy of one record, so it is real even while hosts write.
// Every other error compares structures that were read at different times, and counts only if no
// transaction has run during the pass.
//
// Files, names and listing slots are collected in arrays, and matched by sorting: at millions of
// files a hash table costs a cache miss per access. See journal/speed/fsck-speed.md.
#pragma once

#include <sys/stat.h>

#include <map>
#include <set>
#include <unordered_map>

#include "admin/fsck/drop_records.h"
#include "admin/fsck/owner_counts.h"
#include "admin/fsck/structure_loader.h"
#include "format/checksums.h"
#include "format/image_record.h"
#include "fs/directory/placement.h"
#include "image/image_reader.h"
#include "overlay/key_hash.h"

namespace poolfs {

// Returns a table record in the current format. The result is valid until the next call.
using RecordConverter =
    std::function<Result<std::span<const std::byte>>(std::span<const std::byte>)>;

// check_pool() for a pool whose superblock has been read. `convert_record` may be empty.
Result<CheckReport> check_attached_pool(PoolContext& pool_context,
                                        const RecordConverter& convert_record,
                                        bool checks_data = false);

// Like attach_pool(), but fails with ENOTSUP for a pool without checksums.
Result<std::unique_ptr<PoolContext>> attach_checksummed_pool(const std::shared_ptr<Pool>& pool,
                                                             Environment& environment);

// Returns the base image for a CheckPass.
Result<std::unique_ptr<ImageReader>> open_checked_image(ReconnectingConnection& connection);

class CheckPass {
 public:
  CheckPass(ReconnectingConnection& connection, const ImageReader& image,
            const RecordConverter& convert_record, bool checks_data)
      : connection_(connection),
        layout_(connection.get_layout()),
        image_(image),
        convert_record_(convert_record),
        checks_data_(checks_data),
        owner_counts_(layout_),
        loader_(connection) {}

  // Before run(): limits `checks_data` to the files in `slots`.
  void select_data_slots(std::set<SlotIndex> slots) { data_slots_ = std::move(slots); }
  // Fails only if the pool cannot be read.
  Result<void> run();
  // True if no transaction has run during the pass.
  bool is_exact() const { return !is_disturbed_; }
  CheckReport make_report() const;
  // Returns an error for each of up to `max_error_count` base files whose content is damaged, and
  // still in use.
  Result<std::vector<std::string>> check_image_data(size_t max_error_count) const;
  // See fs/data/image_checksum_file.h.
  // Returns the end of the message about a damaged block of `file`.
  std::string describe_damaged_file(InodeNumber file) const;
  InodeNumber get_image_checksum_file() const { return image_checksum_file_; }
  const std::vector<Extent>& get_image_checksum_extents() const { return image_checksum_extents_; }
  // The slots whose entries had any error, which a concurrent change may have caused.
  const std::vector<SlotIndex>& get_suspect_slots() const { return suspect_slots_; }
  // The files with a data block whose validated copy has a wrong checksum, and their content
  // versions.
  const std::map<InodeNumber, uint64_t>& get_damaged_files() const { return damaged_files_; }
  // The slots whose data could not be verified, since they changed during the pass.
  const std::set<SlotIndex>& get_unverified_slots() const { return unverified_slots_; }
  // True if the file in `slot` has damaged extent nodes, and is consistent only once one bit of
  // each is corrected. The short checksum alone takes some wider damage for one flipped bit.
  Result<bool> confirm_node_corrections(SlotIndex slot);
  struct FileName {
    InodeNumber parent{};
    std::string name;
    InodeNumber inode{};
  };
  // Returns names that get_damaged_files() had during the pass.
  Result<std::vector<FileName>> list_damaged_names();
  // Requires is_exact(). After these steps, another pass may find further ones.
  Result<std::vector<RepairStep>> plan_repair();

 private:
  struct CopySummary {
    InodeRecord record;
    uint32_t barrier_count = 0;
    std::string name;
    std::array<uint64_t, 3> times{};
  };
  // What the pass has seen of a directory or a base inode. For a base inode, the counts of names
  // are differences from the base image.
  struct InodeSummary {
    std::optional<InodeRecord> record;  // In its home.
    std::vector<CopySummary> copies;
    int64_t name_count = 0;
    InodeNumber naming_directory{};
    std::string name;  // In `naming_directory`.
    int64_t entry_count = 0;
    int64_t name_record_count = 0;
    int64_t subdirectory_count = 0;
    uint64_t shard_entry_count = 0;
    uint64_t shard_subdirectory_count = 0;
    std::map<PartitionIndex, std::vector<uint64_t>> shard_versions;
    bool is_reachable = false;
  };
  struct NameSummary {
    NameRecord record;
    RecordReference reference;
    NameHash name_hash;  // Only in a partitioned pool.

    uint64_t get_position() const {
      return uint64_t{record.listing_page} * kWordsPerPage + record.listing_slot;
    }
  };
  // An inode that has no InodeSummary, or one name of such an inode.
  struct FileSummary {
    InodeNumber number{};
    uint32_t type = 0;
    uint32_t serial_number = 0;
    uint32_t link_count = 0;
  };
  struct BlockTotals {
    uint64_t block_count = 0;
    uint64_t end_block = 0;
    uint64_t written_end_block = 0;
    uint64_t verified_end_block = 0;  // The content of the blocks before it is verified.
    bool has_damaged_data = false;
    bool maps_image = false;
    std::vector<Extent>* leaves = nullptr;  // Receives each leaf extent, unless it is null.
  };
  struct DamagedTree {
    InodeRecord record;
    std::vector<Extent> root;
  };
  // A check of one DamagedTree, with corrected copies of its nodes.
  struct CorrectionTrial {
    const OwnerCounts& pool_counts;
    uint64_t uncorrected_reference = 0;  // This node is used as it is.
    std::vector<uint64_t> corrected_references{};
  };
  struct ImageSummary {
    ImageRecord record;
    uint64_t name_count = 0;
  };
  struct ListingSlot {
    uint64_t position = 0;  // page * kWordsPerPage + slot
    uint64_t value = 0;
    InodeNumber directory{};
  };

  static bool has_inode_summary(InodeNumber number, uint32_t type) {
    return is_base_inode(number) || S_ISDIR(type);
  }

  static int64_t get_base_name_count(const ImageInode& base) {
    return S_ISDIR(base.attributes.mode) ? 1 : base.attributes.link_count;
  }
  // For a file with an error that apply_repair_step() removes.
  void add_excess_links(InodeNumber inode, int64_t count) {
    excess_links_.push_back({inode, static_cast<uint32_t>(count)});
    --unexplained_error_count_;
  }

  // Records a failure with EIO as an error of `describe_object()`, and returns any other.
  template <typename Describer>
  Result<void> record_error(const Result<void>& result, bool is_local,
                            const Describer& describe_object) {
    if (result) return {};
    return add_error(result.error(), is_local, describe_object);
  }
  Result<void> add_error(const Error& error, bool is_local,
                         const std::function<std::string()>& describe_object);

  Result<void> check_structures();

  // check_table.cc
  Result<void> scan_buckets(uint64_t first_bucket, uint64_t bucket_count);
  Result<void> prefetch_inode_trees(std::span<const PoolOperation> record_reads);
  Result<void> check_slot(SlotIndex slot, uint64_t value, std::span<const std::byte> record);
  Result<void> account_entry(SlotIndex slot, const Word& word, std::span<const std::byte> record);
  Result<void> account_name(const DecodedName& name, RecordReference reference);
  Result<void> check_bucket_versions_and_keys();
  Result<void> check_reclaim_bitmap();

  // check_inodes.cc
  Result<void> account_inode(const DecodedInode& inode, SlotIndex slot, const Word& word);
  Result<std::vector<Word>> copy_record(uint64_t checked_reference, OwnerCounts::Category category);
  Result<void> account_extents(std::span<const Extent> node, uint32_t height,
                               OwnerCounts::Category category, BlockTotals& totals);
  Result<bool> is_tree_consistent(SlotIndex slot, CorrectionTrial& trial) const;
  Result<void> check_blocks_leaked(std::span<const Extent> leaves) const;
  Result<void> account_shards(const InodeRecord& directory, OwnerCounts::Category category);
  Result<void> account_overflow_trees();
  // `directory` is kNoInode for a page of an overflow tree.
  Result<PageHeader> account_page(InodeNumber directory, uint64_t page, uint32_t height,
                                  const PageHeader& expected_link, OwnerCounts::Category category);
  Result<void> check_inode(InodeNumber number, const InodeSummary& summary);
  bool has_matching_counts(const InodeSummary& directory) const;
  Result<void> check_reachable(InodeNumber directory);
  Result<void> check_attribute_records() const;

  // check_copies.cc
  // For what a copy of a distributed directory has in addition to a local directory.
  Result<void> account_copy(const InodeRecord& record, std::span<const std::byte> bytes,
                            SlotIndex slot);
  Result<void> check_copies(const InodeRecord& directory, const InodeSummary& summary) const;

  // check_data.cc
  bool should_check_data(SlotIndex slot) const {
    return checks_data_ && (!data_slots_ || data_slots_->contains(slot));
  }
  // `extent` is a leaf. The caller validates a result of false.
  Result<bool> is_data_intact(const Extent& extent, uint64_t end_block);
  // Returns "" if the record has been reused since the pass.
  Result<std::string> copy_name(const NameSummary& name);

  // plan_repair.cc
  Result<std::vector<DirectoryEntry>> list_base_entries(InodeNumber directory);
  Result<bool> is_name_of_base_inode(const SlotWord& slot, const DirectoryEntry& entry);
  Result<void> plan_name_drops(std::vector<RepairStep>& steps);
  Result<void> plan_file_drops(std::vector<RepairStep>& steps);
  void plan_unnamed_tree_drops(std::vector<RepairStep>& steps) const;
  InodeNumber identify_damaged_file(const SlotWord& slot, const InodeRecord& record) const;
  Result<void> plan_orphan_drops(std::vector<RepairStep>& steps);

  // check_names.cc
  Result<void> check_names();
  Result<void> check_name(const NameSummary& name, bool is_listed);
  Result<void> check_file_links();

  // check_images.cc
  Result<void> check_image_name(const NameRecord& name);
  void add_image_file_links();
  Result<void> check_image_list();
  Result<void> check_image_metadata(const ImageRecord& image);

  // check_cache_trees.cc
  uint16_t get_cache_tree(InodeNumber directory) const;
  Result<void> check_directory_tree(const InodeRecord& directory) const;
  Result<void> check_cache_tree_roots() const;

  ReconnectingConnection& connection_;
  const Layout& layout_;
  const ImageReader& image_;
  const RecordConverter& convert_record_;
  const bool checks_data_;
  OwnerCounts owner_counts_;
  StructureLoader loader_;
  std::vector<std::string> local_errors_;
  std::vector<std::string> global_errors_;
  CheckReport counts_;
  bool is_disturbed_ = false;  // A slot changed while its record was copied.
  // The names that base inodes lack without a whiteout, minus the entries of freed base
  // directories.
  int64_t lost_whiteout_count_ = 0;

  std::unordered_map<InodeNumber, InodeSummary> inodes_;
  std::unordered_map<uint16_t, InodeNumber> cache_tree_roots_;
  std::map<uint32_t, ImageSummary> attached_images_;
  std::set<uint32_t> held_image_indices_;
  // The leaves of each file that may be that of an attached image.
  std::unordered_map<InodeNumber, std::vector<Extent>> image_file_extents_;
  // By inode: 1 for kHasExtendedAttributes, minus 1 for an ExtendedAttributeRecord.
  std::unordered_map<InodeNumber, int> missing_attribute_counts_;
  std::vector<NameSummary> names_;
  std::vector<FileSummary> files_;
  std::vector<FileSummary> file_names_;
  std::vector<ListingSlot> listing_slots_;
  std::vector<std::pair<uint64_t, uint64_t>> key_hashes_;
  // By bucket: the stored guard and the expected one, unless both are 0.
  std::unordered_map<uint64_t, std::pair<uint64_t, uint64_t>> bucket_versions_;
  std::vector<SlotIndex> slots_to_reclaim_;
  std::vector<SlotIndex> suspect_slots_;
  std::vector<SlotWord> damaged_slots_;  // Their own records have a wrong checksum.
  std::unordered_map<InodeNumber, SlotWord> slots_with_damaged_extents_;
  bool has_damaged_node_ = false;  // Set by copy_record(), for a wrong checksum.
  std::vector<ExcessLinks> excess_links_;
  int64_t unexplained_error_count_ = 0;  // All but excess links and leaks.
  std::map<InodeNumber, uint64_t> damaged_files_;
  std::optional<std::set<SlotIndex>> data_slots_;
  std::set<SlotIndex> unverified_slots_;
  std::set<InodeNumber> unused_base_contents_;  // Base inodes that were removed or rewritten.
  std::vector<std::byte> data_buffer_;
  InodeNumber image_checksum_file_{};
  std::vector<Extent> image_checksum_extents_;
  std::map<SlotIndex, DamagedTree> damaged_trees_;
  CorrectionTrial* trial_ = nullptr;  // Null in a pass over the whole pool.
};

}  // namespace poolfs
