// Files without a name stay allocated exactly as long as an unexpired host has them open.
#include "library/manual_clock_fixture.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

constexpr size_t kFileSize = 100 * kBlockSize;

class OrphanTest : public ManualClockTest {
 protected:
  File create_and_open_on_second_host(std::string_view path) {
    REQUIRE(first_.write_file(path, content_));
    return REQUIRE(second_.open(path, O_RDWR));
  }

  // Stores into every free data block.
  void overwrite_free_space() {
    EXPECT_ERRNO(first_.write_file("filler", std::string(size_t{128} << 20, 'x')), ENOSPC);
    EXPECT_OK(first_.unlink("filler"));
  }

  const std::string content_ = generate_content(1, kFileSize);
};
INSTANTIATE_FOR_BACKENDS(OrphanTest);

TEST_P(OrphanTest, OpenFileSurvivesUnlinkAndReplacement) {
  File unlinked = create_and_open_on_second_host("unlinked");
  File replaced = create_and_open_on_second_host("replaced");
  ASSERT_OK(first_.unlink("unlinked"));
  ASSERT_OK(first_.write_file("new", "new"));
  ASSERT_OK(first_.rename("new", "replaced"));
  overwrite_free_space();
  EXPECT_EQ(reclaim_and_check().orphan_count, 2);
  EXPECT_TRUE(REQUIRE(read_to_end(unlinked)) == content_);
  EXPECT_TRUE(REQUIRE(read_to_end(replaced)) == content_);
}

TEST_P(OrphanTest, OrphanStaysWritable) {
  File file = REQUIRE(second_.open("file", O_RDWR | O_CREAT));
  ASSERT_OK(first_.unlink("file"));
  reclaim_and_check();
  ASSERT_OK(write_string(file, 0, "content"));
  const Attributes attributes = REQUIRE(file.set_attributes({}, {.mode = 0600, .size = 3}));
  EXPECT_EQ(attributes.link_count, 0);
  EXPECT_EQ(REQUIRE(read_to_end(file)), "con");
}

TEST_P(OrphanTest, LastCloseOnAnyHostFreesOrphan) {
  std::vector<File> files;
  files.push_back(create_and_open_on_second_host("file"));
  const InodeNumber inode = files[0].get_initial_attributes().inode;
  ASSERT_OK(first_.unlink("file"));
  files.push_back(REQUIRE(second_->open({}, inode, O_PATH)));
  files.push_back(REQUIRE(first_->open({}, inode, O_RDONLY)));
  while (!files.empty()) {
    EXPECT_EQ(reclaim_and_check().data_blocks.orphaned, kFileSize / kBlockSize);
    files.erase(files.begin());
  }
  const CheckReport report = reclaim_and_check();
  EXPECT_EQ(report.orphan_count, 0);
  EXPECT_EQ(report.data_blocks.free, new_pool_report_.data_blocks.free);
}

TEST_P(OrphanTest, ReclaimingOnlyOrphansKeepsRecordsThatListingsNeed) {
  ASSERT_OK(second_.write_file("file", content_));
  ASSERT_OK(second_.unlink("file"));
  ASSERT_OK(first_->reclaim_space(ReclaimScope::kOrphans));
  const CheckReport report = pool_->check_exactly();
  EXPECT_EQ(report.orphan_count, 0);
  EXPECT_EQ(report.records.retired, 1);
}

TEST_P(OrphanTest, MaintenanceFreesOrphansOfHostThatLeft) {
  ASSERT_OK(second_.write_file("file", content_));
  ASSERT_OK(second_.unlink("file"));
  second_ = {};
  run_maintenance_for(60s, {first_});
  const CheckReport report = pool_->check_exactly();
  EXPECT_EQ(report.data_blocks.free, new_pool_report_.data_blocks.free);
}

TEST_P(OrphanTest, MaintenanceFreesOrphanAfterLateClose) {
  {
    const File file = create_and_open_on_second_host("file");
    ASSERT_OK(first_.unlink("file"));
    run_maintenance_for(2 * kLease, {first_, second_});
    EXPECT_EQ(pool_->check_exactly().orphan_count, 1);
  }
  run_maintenance_for(60s, {first_, second_});
  EXPECT_EQ(pool_->check_exactly().orphan_count, 0);
}

TEST_P(OrphanTest, PausedHostKeepsItsFilesWithinLease) {
  File file = create_and_open_on_second_host("file");
  ASSERT_OK(first_.unlink("file"));
  run_maintenance_for(kLease - 1s, {first_});
  overwrite_free_space();
  EXPECT_TRUE(REQUIRE(read_to_end(file)) == content_);
}

TEST_P(OrphanTest, ExpiredHostGetsStaleHandleOnlyForFreedFile) {
  File freed = create_and_open_on_second_host("freed");
  File kept = create_and_open_on_second_host("kept");
  ASSERT_OK(read_to_end(freed));
  ASSERT_OK(first_.unlink("freed"));
  expire_second_host();
  overwrite_free_space();
  EXPECT_ERRNO(read_to_end(freed), ESTALE);
  EXPECT_ERRNO(write_string(freed, 0, "x"), ESTALE);

  run_maintenance_for(2s, {second_});
  EXPECT_EQ(pool_->read_host_state(second_->get_host_index()), HostState::kLive);
  ASSERT_OK(first_.unlink("kept"));
  overwrite_free_space();
  EXPECT_TRUE(REQUIRE(read_to_end(kept)) == content_);
}

using HazardSlotTest = LibraryTest;
INSTANTIATE_FOR_BACKENDS(HazardSlotTest);

TEST_P(HazardSlotTest, OpenFailsWhileAllSlotsAreUsed) {
  constexpr int kSlotCount = 16;
  create_pool({.format = {.hazard_slots_per_host = kSlotCount}});
  std::vector<File> files;
  for (int index = 0; index < kSlotCount; ++index) {
    files.push_back(REQUIRE(first_.open(std::to_string(index), O_RDWR | O_CREAT)));
  }
  EXPECT_ERRNO(first_.open("new", O_RDWR | O_CREAT), ENFILE);
  EXPECT_ERRNO(second_.find_inode("new"), ENOENT);
  ASSERT_OK(second_.clear_directory(""));
  EXPECT_EQ(reclaim_and_check().orphan_count, kSlotCount);
  files.erase(files.begin());
  for (int round = 0; round < 3 * kSlotCount; ++round) {
    EXPECT_ERRNO(first_.open("missing", O_RDONLY), ENOENT);
    EXPECT_OK(first_.open("new", O_RDWR | O_CREAT));
  }
  EXPECT_EQ(reclaim_and_check().orphan_count, kSlotCount - 1);
}

}  // namespace
}  // namespace poolfs::test
