#include "library/manual_clock_fixture.h"
#include "poolfs/admin.h"

namespace poolfs::test {
namespace {

class PinTest : public ManualClockTest {
 protected:
  void SetUp() override {
    FileSystemOptions options = environment_.make_host_options();
    options.caches_pinned_names = true;
    create_pool({.format = {.lease = kLease}}, options);
    for (const char* path : {"top", "top/tree", "top/tree/a"}) REQUIRE(first_.make_directory(path));
    REQUIRE(first_.pin_directory("top/tree/a"));
    tree_ = REQUIRE(second_.get_attributes("top/tree")).inode;
  }

  bool is_pinned(const char* path) { return REQUIRE(first_.get_attributes(path)).is_pinned; }

  InodeNumber tree_{};
};

TEST_P(PinTest, UnpinningCoversTheDirectoriesBelow) {
  second_ = {};
  EXPECT_ERRNO(first_->unpin_directory({.uid = 1000}, tree_), EPERM);
  REQUIRE(first_->unpin_directory({}, tree_));
  EXPECT_TRUE(is_pinned("top"));
  EXPECT_FALSE(is_pinned("top/tree"));
  EXPECT_OK(first_.remove_directory("top/tree/a"));
}

TEST_P(PinTest, LiveOrExpiredHostPreventsUnpinning) {
  EXPECT_ERRNO(first_->unpin_directory({}, tree_), EUSERS);
  expire_second_host();
  EXPECT_ERRNO(first_->unpin_directory({}, tree_), EUSERS);
  EXPECT_TRUE(is_pinned("top/tree/a"));
}

INSTANTIATE_FOR_BACKENDS(PinTest);

// Only a remote host can be fenced while it runs.
class FencedHostPinTest : public PinTest {
 protected:
  void fence_running_host(const TestHost& host) {
    REQUIRE(fence_host(pool_->open(), host->get_host_index()));
  }
};

TEST_P(FencedHostPinTest, HostRejoinsOnlyIfItHasMissedNoUnpin) {
  fence_running_host(second_);
  EXPECT_OK(second_.get_attributes("top"));
  fence_running_host(second_);
  REQUIRE(first_->unpin_directory({}, tree_));
  EXPECT_ERRNO(second_.get_attributes("top"), EIO);
  EXPECT_ERRNO(second_.make_directory("top/new"), EIO);
  fence_running_host(first_);
  EXPECT_OK(first_.get_attributes("top"));
}

INSTANTIATE_TEST_SUITE_P(, FencedHostPinTest, testing::Values(Backend::kTcp),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace poolfs::test
