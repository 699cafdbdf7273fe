#include "manual_clock_fixture.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

class NameLeaseTest : public ManualClockTest {
 protected:
  void SetUp() override {
    ManualClockTest::SetUp();
    REQUIRE(first_.make_directory("top"));
    REQUIRE(first_.create_cache_tree("top/tree"));
    for (const char* path : {"top/tree/a", "top/tree/b", "top/plain"}) {
      REQUIRE(first_.make_directory(path));
    }
  }

  Attributes look_up(const char* path) { return REQUIRE(second_->lookup_path({}, path)); }
  void enable_leases(const char* path) {
    REQUIRE(second_->enable_name_leases({}, look_up(path).inode));
  }
  int check_epoch(uint32_t epoch) {
    return get_errno(second_->get_attributes({.lease_epoch = epoch}, kRootInode));
  }
};

TEST_P(NameLeaseTest, CoverADirectoryOfACacheTreeAndItsAncestors) {
  EXPECT_EQ(look_up("top/tree/a").name_lease, NameLease::kAvailable);
  enable_leases("top/tree/a");
  enable_leases("top/plain");
  for (const char* path : {"top", "top/tree", "top/tree/a"}) {
    EXPECT_EQ(look_up(path).name_lease, NameLease::kGranted) << path;
  }
  EXPECT_EQ(look_up("top/tree/b").name_lease, NameLease::kAvailable);
  EXPECT_EQ(look_up("top/plain").name_lease, NameLease::kNone);
}

TEST_P(NameLeaseTest, EachChangeOfALeasedDirectoryEndsTheEpoch) {
  const std::vector<std::function<Result<void>()>> changes = {
      [&] { return first_.set_attributes("top", {.mode = 0700}).map([](const Attributes&) {}); },
      [&] { return first_.rename("top/tree/b", "top/tree/a", RenameMode::kExchange); },
      [&] { return first_.remove_directory("top/tree/a"); }};
  for (const auto& change : changes) {
    enable_leases("top/tree/a");
    const Attributes attributes = look_up("top/tree/a");
    ASSERT_EQ(attributes.name_lease, NameLease::kGranted);
    EXPECT_EQ(check_epoch(attributes.lease_epoch), 0);
    REQUIRE(change());
    EXPECT_EQ(check_epoch(attributes.lease_epoch), ENOLINK);
    EXPECT_EQ(look_up("top/tree").name_lease, NameLease::kNone);
    run_maintenance_for(11s, {first_, second_});
  }
}

TEST_P(NameLeaseTest, OtherChangesAndRefusedOnesKeepTheEpoch) {
  enable_leases("top/tree/a");
  const uint32_t epoch = look_up("top/tree/a").lease_epoch;
  REQUIRE(first_.write_file("top/tree/a/file", "content"));
  REQUIRE(first_.remove_directory("top/tree/b"));
  EXPECT_ERRNO(first_.remove_directory("top/tree/a"), ENOTEMPTY);
  EXPECT_ERRNO(first_.switch_user(1000, 1000).rename("top", "other"), EACCES);
  EXPECT_EQ(check_epoch(epoch), 0);
  EXPECT_EQ(look_up("top/tree/a").name_lease, NameLease::kGranted);
}

TEST_P(NameLeaseTest, SuccessiveRemovalsDrainOnce) {
  enable_leases("top/tree/a");
  enable_leases("top/tree/b");
  const uint32_t epoch = look_up("top").lease_epoch;
  REQUIRE(first_.clear_directory("top"));
  EXPECT_EQ(check_epoch(epoch + 1), 0);
}

TEST_P(NameLeaseTest, UnpinningCoversTheDirectoriesBelow) {
  REQUIRE(first_.pin_directory("top/tree/a"));
  const uint32_t epoch = look_up("top/tree/a").lease_epoch;
  const InodeNumber tree = look_up("top/tree").inode;
  EXPECT_ERRNO(first_->unpin_directory({.uid = 1000}, tree), EPERM);
  REQUIRE(first_->unpin_directory({}, tree));
  EXPECT_TRUE(look_up("top").is_pinned);
  EXPECT_FALSE(look_up("top/tree").is_pinned);
  REQUIRE(first_.remove_directory("top/tree/a"));
  EXPECT_EQ(check_epoch(epoch), ENOLINK);
}

INSTANTIATE_FOR_BACKENDS(NameLeaseTest);

}  // namespace
}  // namespace poolfs::test
