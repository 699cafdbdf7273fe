#include "pool/integrity/content_checksum.h"

#include <gtest/gtest.h>

#include <random>

#include "pool/integrity/replica_record.h"

namespace poolfs {
namespace {

class ReplicaFileTest : public testing::Test {
 protected:
  static constexpr PoolOffset kAddress{1024};
  static constexpr Region kCoveredRegion{PoolOffset{4096}, 4096};

  static constexpr uint64_t kCoveredPage = 1;

  ContentChecksum load_checksum(std::span<uint64_t> storage = {}) const {
    return {memory_, kAddress, {{PoolOffset{3200}, 512}, kCoveredRegion}, true, 4096, storage};
  }

  static PageIndexes list_damaged_pages(const ContentChecksum& checksum) {
    PageIndexes pages = {0, 1, 2};
    std::erase_if(pages, [&](uint64_t index) { return checksum.has_expected_sum(index); });
    return pages;
  }

  std::vector<Word> words_ = std::vector<Word>(3 * 4096 / sizeof(Word));
  std::span<std::byte> bytes_ = std::as_writable_bytes(std::span(words_));
  PoolMemory memory_{bytes_, false};
};

TEST_F(ReplicaFileTest, ChecksumFollowsOverlappingAndUnalignedChanges) {
  ContentChecksum checksum = load_checksum();
  EXPECT_EQ(checksum.get_state(), ChecksumState::kUnverified);
  checksum.store_expected_sum();
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  for (int round = 0; round < 1000; ++round) {
    std::vector<Region> regions(1 + random() % 6);
    for (Region& region : regions) region = {PoolOffset{3000 + random() % 6000}, random() % 2000};
    {
      const ContentChecksum::Change change(checksum, regions);
      for (const Region& region : regions) {
        std::ranges::generate(memory_.get_bytes(region),
                              [&] { return static_cast<std::byte>(random()); });
      }
      ASSERT_NE(load_checksum().get_state(), ChecksumState::kDamaged);
    }
    ASSERT_EQ(load_checksum().get_state(), ChecksumState::kVerified);
    ASSERT_EQ(list_damaged_pages(checksum), PageIndexes());
    ASSERT_EQ(checksum.verify_pages({0, 1, 2}), std::nullopt);
    ASSERT_EQ(checksum.get_repaired_page_count(), 0);
  }
}

TEST_F(ReplicaFileTest, ChecksumDetectsEachChangedByte) {
  load_checksum().store_expected_sum();
  for (std::byte& byte : memory_.get_bytes(kCoveredRegion)) {
    byte = std::byte{0x80};
    ASSERT_EQ(load_checksum().get_state(), ChecksumState::kDamaged);
    byte = {};
  }
}

TEST_F(ReplicaFileTest, RecordCorrectsOneFlippedBitAndDetectsTwo) {
  store_replica_record(memory_, {FileState::kPaired, 4, 77, 1, 2});
  EXPECT_EQ(load_replica_record(memory_).term, 4);
  const auto bytes = memory_.get_bytes({kReplicaRecordOffset, sizeof(Word)});
  const auto flip_bit = [&](size_t bit) { bytes[bit / 8] ^= std::byte{1} << bit % 8; };
  for (size_t first_bit = 0; first_bit < 8 * bytes.size(); ++first_bit) {
    flip_bit(first_bit);
    const ReplicaRecord record = load_replica_record(memory_);
    EXPECT_EQ(std::tuple(record.state, record.term, record.log_id),
              std::tuple(FileState::kPaired, 4U, 77U));
    for (size_t second_bit = 0; second_bit < first_bit; ++second_bit) {
      flip_bit(second_bit);
      EXPECT_EQ(load_replica_record(memory_).state, FileState::kDamaged)
          << "bits " << first_bit << " and " << second_bit;
      flip_bit(second_bit);
    }
    flip_bit(first_bit);
  }
}

TEST_F(ReplicaFileTest, RetirementLastsUntilAnAcceptance) {
  const ReplicaRecord record{FileState::kBackup, 4, 77, 1, 2};
  store_replica_record(memory_, record);
  EXPECT_FALSE(is_replica_retired(memory_));
  record_retirement(memory_, record);
  EXPECT_EQ(load_replica_record(memory_).state, FileState::kBackup);
  store_replica_record(memory_, {FileState::kSole, 6, 0, 1, 2});
  EXPECT_EQ(load_replica_record(memory_).state, FileState::kSole);
  EXPECT_TRUE(is_replica_retired(memory_));
  record_acceptance(memory_, false);
  EXPECT_TRUE(load_replica_record(memory_).is_accepted_and_unused());
  EXPECT_FALSE(is_replica_retired(memory_));
}

TEST_F(ReplicaFileTest, RecordOfVersion11IsValid) {
  const ReplicaRecord record{FileState::kSole, 4, 0, 1, 2};
  std::memcpy(&bytes_[to_integer(kReplicaRecordOffset)], &record, sizeof(record));
  EXPECT_EQ(load_replica_record(memory_).state, FileState::kSole);
  EXPECT_EQ(load_replica_record(memory_).term, 4);
}

TEST_F(ReplicaFileTest, DamagedPageIsRepairedOnlyFromItsCurrentContent) {
  ContentChecksum checksum = load_checksum();
  const std::span<std::byte> page = memory_.get_bytes(kCoveredRegion);
  const std::vector old_content(page.begin(), page.end());
  {
    const ContentChecksum::Change change(checksum, {{kCoveredRegion.offset, 1}});
    page[0] = std::byte{1};
  }
  const std::vector current_content(page.begin(), page.end());
  page[100] = std::byte{2};
  EXPECT_EQ(list_damaged_pages(checksum), PageIndexes{kCoveredPage});
  EXPECT_FALSE(checksum.repair_page(kCoveredPage, old_content));
  EXPECT_TRUE(checksum.repair_page(kCoveredPage, current_content));
  EXPECT_TRUE(list_damaged_pages(checksum).empty());
  EXPECT_EQ(load_checksum().get_state(), ChecksumState::kVerified);
}

// Such a change leaves the sum of the page as it was.
TEST_F(ReplicaFileTest, RepairDoesNotUndoAChangeThatStoresTheDamagedValue) {
  const std::span<std::byte> page = memory_.get_bytes(kCoveredRegion);
  for (const uint64_t size : {uint64_t{1}, kCoveredRegion.size}) {
    page[0] = std::byte{1};
    const std::vector old_content(page.begin(), page.end());
    ContentChecksum checksum = load_checksum();
    page[0] = {};
    EXPECT_FALSE(checksum.verify_page(kCoveredPage));
    { const ContentChecksum::Change change(checksum, {{kCoveredRegion.offset, size}}); }
    EXPECT_FALSE(checksum.repair_page(kCoveredPage, old_content));
    EXPECT_EQ(checksum.get_marks().contains(kCoveredPage), size != kCoveredRegion.size);
    EXPECT_EQ(list_damaged_pages(checksum).empty(), size == kCoveredRegion.size);
  }
}

TEST_F(ReplicaFileTest, SkippedOverwriteOfAPageKeepsItsDamageVisible) {
  ContentChecksum checksum = load_checksum();
  bytes_[5000] = std::byte{1};
  ContentChecksum::Change(checksum, {kCoveredRegion}).exclude_unchanged_pages({});
  EXPECT_FALSE(checksum.verify_page(kCoveredPage));
}

TEST_F(ReplicaFileTest, HeaderIsRepairedFromItsLatestCopy) {
  ContentChecksum checksum = load_checksum();
  {
    const ContentChecksum::Change change(checksum, {{PoolOffset{3200}, 1}});
    bytes_[3200] = std::byte{1};
  }
  const uint64_t repair_version = checksum.get_repair_version();
  bytes_[3200] = bytes_[3300] = std::byte{2};
  EXPECT_TRUE(checksum.verify_page(0));
  EXPECT_EQ(std::pair(bytes_[3200], bytes_[3300]), std::pair(std::byte{1}, std::byte{0}));
  EXPECT_NE(checksum.get_repair_version(), repair_version);
}

TEST_F(ReplicaFileTest, StoredSumsLocateDamageAlsoAfterAKillInsideAChange) {
  std::vector<uint64_t> storage(ContentChecksum::compute_storage_size(bytes_.size()));
  ContentChecksum checksum = load_checksum(storage);
  checksum.store_expected_sum();
  const auto expect_located_damage = [&] {
    std::vector<uint64_t> stored_sums = storage;
    const ContentChecksum successor = load_checksum(stored_sums);
    EXPECT_EQ(successor.get_state(), ChecksumState::kDamaged);
    EXPECT_EQ(successor.get_marks().size(), 1);
    EXPECT_EQ(list_damaged_pages(successor), PageIndexes{kCoveredPage});
  };
  bytes_[5000] = std::byte{1};
  expect_located_damage();
  const ContentChecksum::Change change(checksum, {{PoolOffset{3200}, 1}});
  bytes_[3200] = std::byte{1};
  expect_located_damage();
}

TEST_F(ReplicaFileTest, StoredSumsOfAnotherContentAreDiscarded) {
  std::vector<uint64_t> storage(ContentChecksum::compute_storage_size(bytes_.size()));
  load_checksum(storage).store_expected_sum();
  {
    ContentChecksum checksum = load_checksum();
    const ContentChecksum::Change change(checksum, {kCoveredRegion});
    bytes_[5000] = std::byte{1};
  }
  const ContentChecksum checksum = load_checksum(storage);
  EXPECT_EQ(checksum.get_state(), ChecksumState::kVerified);
  EXPECT_EQ(list_damaged_pages(checksum), PageIndexes());
}

}  // namespace
}  // namespace poolfs
