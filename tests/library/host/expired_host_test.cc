// Calls of a host that has resumed from a long pause, before its next heartbeat.
#include "library/manual_clock_fixture.h"

namespace poolfs::test {
namespace {

using ExpiredHostTest = ManualClockTest;
INSTANTIATE_FOR_BACKENDS(ExpiredHostTest);

TEST_P(ExpiredHostTest, OpenedFileOutlivesItsName) {
  ASSERT_OK(first_.write_file("file", "content"));
  expire_second_host();
  File file = REQUIRE(second_.open("file", O_RDONLY));
  ASSERT_OK(first_.unlink("file"));
  ASSERT_OK(first_->reclaim_space());
  EXPECT_EQ(REQUIRE(read_to_end(file)), "content");
}

TEST_P(ExpiredHostTest, UnnamedFileCanBePublished) {
  expire_second_host();
  File file = REQUIRE(second_->create_unnamed_file({}, kRootInode, 0644));
  ASSERT_OK(append_string(file, "content"));
  ASSERT_OK(first_->reclaim_space());
  ASSERT_OK(file.publish({}, kRootInode, "file"));
  EXPECT_EQ(REQUIRE(first_.read_file("file")), "content");
}

}  // namespace
}  // namespace poolfs::test
