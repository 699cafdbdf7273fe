// A flipped bit in a record or in file data gives EIO, and `fsck --repair` deals with it.
#include <gmock/gmock.h>

#include "admin/admin.h"
#include "admin/fsck/drop_records.h"
#include "damage/sample_pool.h"
#include "format/checksums.h"
#include "pool_editor.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The parameter selects the code for remote hosts.
class ChecksumTest : public testing::TestWithParam<bool> {
 protected:
  // Returns the first node of leaf extents, after the entry that refers to it.
  std::pair<Extent, std::span<Extent>> find_first_leaves(std::string_view path) {
    for (Extent entry = editor_.get_root_extent(path, 0);;) {
      const RecordReference reference(entry.target);
      Extent& child = editor_.get_object<Extent>(REQUIRE(reference.locate(layout_)));
      if (child.block_count != 0) return {entry, {&child, reference.get_size() / sizeof(Extent)}};
      entry = child;
    }
  }

  void SetUp() override {
    // Also completes the rename that is in flight.
    ASSERT_THAT(list_errors(), IsEmpty());
    pool_->set_remote(GetParam());
  }

  TestHost join_host() {
    return TestHost(REQUIRE(FileSystem::join(pool_, environment_.make_host_options())));
  }
  std::vector<std::string> list_errors() const {
    return REQUIRE(check_pool_and_data(pool_)).errors;
  }
  std::vector<std::string> run_repair() { return REQUIRE(repair_pool(pool_, environment_)); }
  void flip_bit(PoolOffset offset) const { editor_.get_object<uint8_t>(offset) ^= 4; }
  void overwrite_records(const std::vector<PoolOffset>& offsets) const {
    for (const PoolOffset offset : offsets)
      editor_.get_object<Word>(offset) = {UINT64_MAX, 0x55555555};
  }
  PoolOffset locate_entry(SlotIndex slot) const {
    return editor_.locate_record(layout_.get_slot(slot));
  }
  // Returns where the pool has the byte at `offset` of "files/large".
  PoolOffset locate_content(size_t offset) const {
    const size_t start = offset / kBlockSize * kBlockSize;
    const std::string_view bytes(reinterpret_cast<const char*>(pool_->get_bytes().data()),
                                 pool_->get_size());
    return PoolOffset{bytes.find(content_.substr(start, 100)) + offset - start};
  }

  const std::string content_ = make_sample_content("large", 70'000);
  SeededEnvironment environment_{2, Liveness::kUnknown};
  std::shared_ptr<BufferPool> pool_ = std::make_shared<BufferPool>(make_sample_pool(true));
  PoolEditor editor_{*pool_};
  const Layout& layout_ = editor_.get_layout();
};
INSTANTIATE_TEST_SUITE_P(, ChecksumTest, testing::Bool());

TEST_P(ChecksumTest, EveryBitOfEveryTableRecordIsCovered) {
  for (uint64_t index = 0; index < layout_.get_table_word_count(); ++index) {
    const uint64_t value = editor_.get_value(layout_.get_slot(SlotIndex{index}));
    if (index % kWordsPerBucket == 0 || value == 0) continue;
    const auto record = pool_->get_bytes().subspan(to_integer(locate_entry(SlotIndex{index})),
                                                   RecordReference(value).get_size());
    for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
      record[bit / 8] ^= std::byte{1} << bit % 8;
      ASSERT_FALSE(verify_record(layout_, record)) << "slot " << index << ", bit " << bit;
      record[bit / 8] ^= std::byte{1} << bit % 8;
    }
  }
}

TEST_P(ChecksumTest, EveryBitOfTheLargestExtentNodeIsCovered) {
  std::vector<std::byte> node(kBlockSize);
  const uint64_t reference = make_checked_reference(layout_, {}, node);
  for (size_t bit = 0; bit < 8 * node.size(); ++bit) {
    node[bit / 8] = std::byte{1} << bit % 8;
    ASSERT_FALSE(verify_referenced_record(layout_, reference, node)) << bit;
    node[bit / 8] = {};
  }
}

TEST_P(ChecksumTest, FlippedRecordBitGivesEioUntilItIsCorrected) {
  const auto locate_shard_word = [&] {
    return get_word_address(layout_.get_unit(Heap::kLine, editor_.get_inode("files").line),
                            kShardTableWord);
  };
  const auto locate_child = [&](const Extent& entry) {
    return REQUIRE(RecordReference(entry.target).locate(layout_));
  };
  const std::map<std::string, std::function<PoolOffset()>> locators{
      {"name",
       [&] { return locate_entry(editor_.find_name_slot("files/sparse")) + sizeof(NameRecord); }},
      {"listed name",
       [&] { return locate_entry(editor_.find_name_slot("files/empty")) + sizeof(NameRecord); }},
      {"file",
       [&] {
         return locate_entry(editor_.find_inode_slot("files/sparse")) + offsetof(InodeRecord, uid);
       }},
      {"root",
       [&] {
         return locate_entry(editor_.find_slot({RecordKind::kInode, kRootInode}));
       }},
      {"shard table", [&] { return editor_.locate_record(locate_shard_word()); }},
      {"checksum of the shard table", [&] { return locate_shard_word() + 6; }},
      {"extent node", [&] {
         const PoolOffset child = locate_child(editor_.get_root_extent("files/sparse", 0));
         return locate_child(editor_.get_object<Extent>(child)) + offsetof(Extent, target) + 2;
       }}};
  const auto read_file = [&]() -> Result<std::string> {
    const TestHost host = join_host();
    TRY(host.list_names("files"));
    File file = TRY(host.open("files/sparse", O_RDONLY));
    return read_string(file, 0, kBlockSize);
  };
  for (const auto& [description, locate_byte] : locators) {
    SCOPED_TRACE(description);
    flip_bit(locate_byte());
    EXPECT_ERRNO(read_file(), EIO);
    EXPECT_THAT(list_errors(), Contains(HasSubstr("wrong checksum")));
    EXPECT_THAT(run_repair(), ElementsAre(HasSubstr("corrected")));
    ASSERT_THAT(list_errors(), IsEmpty());
    EXPECT_EQ(REQUIRE(read_file()), make_sample_content("0", kBlockSize));
  }
}

TEST_P(ChecksumTest, WideDamageOfAnExtentNodeIsNotTakenForOneFlippedBit) {
  const auto [entry, leaves] = find_first_leaves("files/sparse");
  const RecordReference reference(entry.target);
  // Searches for other blocks with the same checksum. The file has room to move the second extent.
  std::minstd_rand random(1);
  do {
    leaves[0].target =
        to_integer(layout_.get_unit(Heap::kData, random() % layout_.get_unit_count(Heap::kData)));
    leaves[1].target =
        to_integer(layout_.get_unit(Heap::kData, random() % layout_.get_unit_count(Heap::kData)));
    leaves[1].first_block = static_cast<uint32_t>(1 + random() % 30'000);
  } while (make_checked_reference(layout_, reference, std::as_bytes(leaves)) != entry.target);
  flip_bit(REQUIRE(reference.locate(layout_)));
  EXPECT_THAT(run_repair(), testing::Not(Contains(HasSubstr("corrected"))));
  EXPECT_THAT(list_errors(), IsEmpty());
  EXPECT_ERRNO(join_host().find_inode("files/sparse"), ENOENT);
}

TEST_P(ChecksumTest, DamageOfASparseOffsetIsNotTakenForOneFlippedBit) {
  constexpr uint32_t kExtentDistance = 1 << 26;  // In blocks. It exceeds the checksum's range.
  {
    const TestHost host = join_host();
    File file = REQUIRE(host.open("files/holes", O_WRONLY | O_CREAT));
    for (uint64_t index = 0; index < 8; ++index)
      REQUIRE(
          write_string(file, index * kExtentDistance * kBlockSize, std::string(kBlockSize, 'c')));
  }
  const auto [entry, leaves] = find_first_leaves("files/holes");
  do {
    leaves[1].first_block += 1;
    ASSERT_LT(leaves[1].first_block, 2 * kExtentDistance - 1);
  } while (make_checked_reference(layout_, RecordReference(entry.target), std::as_bytes(leaves)) !=
           entry.target);
  leaves[1].first_block ^= 1;
  EXPECT_THAT(run_repair(), testing::Not(Contains(HasSubstr("corrected"))));
  EXPECT_THAT(list_errors(), IsEmpty());
  EXPECT_ERRNO(join_host().find_inode("files/holes"), ENOENT);
}

TEST_P(ChecksumTest, FileThatChangesDuringTheFirstPassIsVerifiedLater) {
  const PoolOffset damaged_offset = locate_content(0);
  flip_bit(damaged_offset);
  const TestHost host = join_host();
  bool has_changed = false;
  pool_->observe_batches([&](std::span<const PoolOperation> batch) {
    if (!batch.empty() && batch.front().offset == damaged_offset &&
        !std::exchange(has_changed, true))
      REQUIRE(host.set_attributes("files/large", {.mode = 0600}));
  });
  EXPECT_THAT(list_errors(), Contains(HasSubstr("a data block has a wrong checksum")));
  EXPECT_TRUE(has_changed);
  pool_->observe_batches(nullptr);
}

TEST_P(ChecksumTest, WriteIntentInAGlobalWordIsReported) {
  for (const PoolOffset address :
       {layout_.get_cache_tree_word(), layout_.get_pin_word(), get_repair_word(layout_)}) {
    editor_.get_object<Word>(address).tag ^= 1;
    EXPECT_THAT(list_errors(), Contains(HasSubstr("write intent"))) << to_integer(address);
    editor_.get_object<Word>(address).tag ^= 1;
  }
}

TEST_P(ChecksumTest, FlippedDataBitFailsEveryAccessToItsBlock) {
  constexpr size_t kStart = 3 * kBlockSize;
  flip_bit(locate_content(kStart + 100));
  const TestHost host = join_host();
  File file = REQUIRE(host.open("files/large", O_RDWR));
  EXPECT_ERRNO(read_to_end(file), EIO);
  for (const size_t offset : {kStart - 1, kStart, kStart + 200, kStart + kBlockSize - 1})
    EXPECT_ERRNO(read_string(file, offset, 2), EIO) << offset;
  EXPECT_EQ(REQUIRE(read_string(file, 1, kStart - 1)), content_.substr(1, kStart - 1));
  // A partial write would give the damaged bytes a valid checksum.
  EXPECT_ERRNO(write_string(file, kStart, "x"), EIO);
  EXPECT_OK(write_string(file, kStart, content_.substr(kStart, kBlockSize)));
  EXPECT_EQ(REQUIRE(read_to_end(file)), content_);
}

TEST_P(ChecksumTest, TruncatedBlockIsStillVerified) {
  const TestHost host = join_host();
  REQUIRE(host.set_attributes("files/large", {.size = 5000}));
  EXPECT_EQ(REQUIRE(host.read_file("files/large")), content_.substr(0, 5000));
  flip_bit(locate_content(4999));
  EXPECT_ERRNO(host.read_file("files/large"), EIO);
}

TEST_P(ChecksumTest, DamageAfterTheFirstMebibyteIsNoEndOfFile) {
  const TestHost host = join_host();
  File file = REQUIRE(host.open("new", O_RDWR | O_CREAT));
  REQUIRE(write_string(file, kMaxAtomicWriteSize, "content"));
  flip_bit(PoolOffset{editor_.get_root_extent("new", 0).target});
  EXPECT_ERRNO(read_string(file, 0, 2 * kMaxAtomicWriteSize), EIO);
}

TEST_P(ChecksumTest, RepairRemovesOnlyTheDamagedFiles) {
  const TestHost host = join_host();
  std::vector<std::string> names = REQUIRE(host.list_names("files"));
  flip_bit(locate_content(content_.size() - 1));
  flip_bit(layout_.get_block_checksum(
      find_data_unit(layout_, editor_.get_root_extent("files/small", 0)).value()));
  EXPECT_EQ(list_errors().size(), 2);
  EXPECT_THAT(run_repair(), Contains(HasSubstr(R"(removed entry "hard_link")")));
  EXPECT_THAT(list_errors(), IsEmpty());
  for (const char* name : {"large", "small", "hard_link"}) std::erase(names, name);
  EXPECT_EQ(REQUIRE(host.list_names("files")), names);
  EXPECT_THAT(run_repair(), IsEmpty());
}

// The repair joins the pool after its check, and first waits for a free host record.
TEST_P(ChecksumTest, RepairKeepsAFileThatWasRewrittenAfterTheCheck) {
  const TestHost host = join_host();
  TestHost last_host = join_host();
  flip_bit(locate_content(0));
  environment_.observe_sleeps([&] {
    if (std::exchange(last_host, {}).operator->() != nullptr)
      REQUIRE(host.write_file("files/large", "rewritten"));
  });
  EXPECT_THAT(run_repair(), ElementsAre(HasSubstr("has changed since the check")));
  environment_.observe_sleeps({});
  EXPECT_EQ(REQUIRE(host.read_file("files/large")), "rewritten");
}

TEST_P(ChecksumTest, RepairDropsFilesWithOverwrittenRecordsAndFreesTheirSpace) {
  const TestHost host = join_host();
  std::vector<std::string> names = REQUIRE(host.list_names("files"));
  File open_file = REQUIRE(host.open("files/large", O_RDONLY));
  const RecordReference node(editor_.get_root_extent("files/sparse", 1).target);
  overwrite_records({locate_entry(editor_.find_inode_slot("files/large")),
                     locate_entry(editor_.find_inode_slot("files/small")),
                     locate_entry(editor_.find_name_slot("files/symlink")),
                     REQUIRE(node.locate(layout_))});
  EXPECT_EQ(run_repair().size(), 6);  // Five names, and one link count.
  EXPECT_THAT(list_errors(), IsEmpty());
  for (const char* name : {"large", "small", "hard_link", "symlink", "sparse"})
    std::erase(names, name);
  EXPECT_EQ(REQUIRE(host.list_names("files")), names);
  EXPECT_ERRNO(read_to_end(open_file), ESTALE);
  REQUIRE(host->reclaim_space());
  EXPECT_THAT(list_errors(), IsEmpty());
}

TEST_P(ChecksumTest, RepairEmptiesADirectoryWhoseFilesAreAllDamaged) {
  std::vector<PoolOffset> records;
  for (const std::string& name : REQUIRE(join_host().list_names("many"))) {
    const std::string path = "many/" + name;
    records.push_back(locate_entry(records.size() % 2 == 0 ? editor_.find_name_slot(path)
                                                           : editor_.find_inode_slot(path)));
  }
  overwrite_records(records);
  run_repair();
  EXPECT_THAT(list_errors(), IsEmpty());
  EXPECT_OK(join_host().remove_directory("many"));
}

// Dropping one of these would lose a whole tree, or restore content of the base image.
TEST_P(ChecksumTest, OverwrittenRecordOfADirectoryOrABaseFileStaysReported) {
  overwrite_records(
      {locate_entry(editor_.find_inode_slot("files")), locate_entry(editor_.find_name_slot("a/b")),
       locate_entry(editor_.find_inode_slot("base_link")),
       locate_entry(editor_.find_slot(
           {RecordKind::kName, REQUIRE(join_host().find_inode("base")), "removed"}))});
  // The repair joins as a host, which changes the words before the bitmaps.
  const auto copy_bitmaps_and_table = [&] {
    const auto words =
        std::span(pool_->get_content())
            .subspan(to_integer(layout_.get_bitmap_word(Heap::kRecord, 0)) / kWordSize);
    return PoolContent(words.begin(), words.end());
  };
  const PoolContent content = copy_bitmaps_and_table();
  EXPECT_THAT(run_repair(), IsEmpty());
  EXPECT_TRUE(copy_bitmaps_and_table() == content);
  EXPECT_THAT(list_errors(), Contains(HasSubstr("wrong checksum")).Times(4));
}

TEST_P(ChecksumTest, InterruptedRepairCanBeRepeated) {
  overwrite_records({locate_entry(editor_.find_inode_slot("files/small")),
                     locate_entry(editor_.find_name_slot("files/symlink"))});
  std::vector<PoolContent> snapshots;
  const std::function<void()> take_snapshot = [&] {
    snapshots.push_back(pool_->get_content());
    pool_->observe_next_commit(take_snapshot);
  };
  pool_->observe_next_commit(take_snapshot);
  run_repair();
  ASSERT_GE(snapshots.size(), 5);
  for (PoolContent& snapshot : snapshots) {
    const auto pool = std::make_shared<BufferPool>(std::move(snapshot));
    SeededEnvironment environment(3, Liveness::kGone);
    REQUIRE(repair_pool(pool, environment));
    EXPECT_THAT(REQUIRE(check_pool_and_data(pool)).errors, IsEmpty());
  }
}

TEST(NoChecksumTest, RepairIsRefused) {
  EXPECT_ERRNO(repair_pool(std::make_shared<BufferPool>(make_sample_pool())), ENOTSUP);
}

}  // namespace
}  // namespace poolfs::test
