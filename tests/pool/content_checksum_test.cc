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

  ContentChecksum load_checksum() const {
    return {memory_, kAddress, {{PoolOffset{3200}, 512}, kCoveredRegion}, true};
  }

  std::vector<Word> words_ = std::vector<Word>(3 * 4096 / sizeof(Word));
  std::span<std::byte> bytes_ = std::as_writable_bytes(std::span(words_));
  PoolMemory memory_{bytes_, false};
};

TEST_F(ReplicaFileTest, ChecksumFollowsOverlappingAndUnalignedChanges) {
  ContentChecksum checksum = load_checksum();
  EXPECT_EQ(checksum.get_state(), ChecksumState::kUnverified);
  checksum.accept_content();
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
    ASSERT_FALSE(checksum.take_damage_event());
  }
}

TEST_F(ReplicaFileTest, ChecksumDetectsEachChangedByte) {
  load_checksum().accept_content();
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
  const Region file{PoolOffset{}, bytes_.size()};
  EXPECT_EQ(checksum.list_damaged_pages(file), std::vector{kCoveredRegion});
  EXPECT_FALSE(checksum.repair_page(kCoveredRegion, old_content));
  EXPECT_TRUE(checksum.repair_page(kCoveredRegion, current_content));
  EXPECT_TRUE(checksum.list_damaged_pages(file).empty());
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
    { const ContentChecksum::Change change(checksum, {{kCoveredRegion.offset, size}}); }
    EXPECT_FALSE(checksum.repair_page(kCoveredRegion, old_content));
    EXPECT_EQ(checksum.take_damage_event(), size != kCoveredRegion.size);
    EXPECT_EQ(checksum.list_damaged_pages(kCoveredRegion).empty(), size == kCoveredRegion.size);
  }
}

}  // namespace
}  // namespace poolfs
