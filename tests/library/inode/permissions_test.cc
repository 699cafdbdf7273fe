#include <linux/capability.h>

#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

constexpr uint32_t kOwner = 1000;
constexpr uint32_t kOtherUser = 1001;
constexpr uint32_t kGroup = 2000;
constexpr uint32_t kOtherGroup = 2001;
constexpr uint32_t kExtraGroup = 2002;

// `owner_` owns the directory "home" (0755) and the file "home/file" (0640).
class PermissionsTest : public LibraryTest {
 protected:
  void SetUp() override {
    create_pool();
    REQUIRE(first_.make_directory("home"));
    REQUIRE(first_.set_attributes("home", {.uid = kOwner, .gid = kGroup}));
    owner_ = first_.switch_user(kOwner, kGroup, {kExtraGroup});
    member_ = second_.switch_user(kOtherUser, kOtherGroup, {kGroup});
    other_ = second_.switch_user(kOtherUser, kOtherGroup);
    REQUIRE(owner_.write_file("home/file", "content", 0640));
  }

  void set_mode(std::string_view path, uint32_t mode) {
    REQUIRE(first_.set_attributes(path, {.mode = mode}));
  }
  uint32_t get_mode(std::string_view path) {
    return REQUIRE(first_.get_attributes(path)).mode & ALLPERMS;
  }

  TestHost owner_;
  TestHost member_;
  TestHost other_;
};
INSTANTIATE_FOR_BACKENDS(PermissionsTest);

TEST_P(PermissionsTest, NewInodeBelongsToCaller) {
  const Attributes attributes = REQUIRE(second_.get_attributes("home/file"));
  EXPECT_EQ(attributes.uid, kOwner);
  EXPECT_EQ(attributes.gid, kGroup);
}

TEST_P(PermissionsTest, ExactlyOneClassOfModeBitsApplies) {
  const TestHost primary_member = second_.switch_user(kOtherUser, kGroup);
  const std::vector<std::pair<TestHost, int>> hosts_and_shifts = {
      {owner_, 6}, {member_, 3}, {primary_member, 3}, {other_, 0}};
  for (const uint32_t mode : {0000, 0421, 0142, 0214, 0077, 0707, 0770, 0653}) {
    set_mode("home/file", mode);
    for (const auto& [host, shift] : hosts_and_shifts) {
      SCOPED_TRACE(fmt::format("mode {:o}, shift {}", mode, shift));
      const auto get_expected_errno = [bits = mode >> shift](uint32_t mask) {
        return (bits & mask) == mask ? 0 : EACCES;
      };
      for (int mask = 0; mask < 8; ++mask) {
        EXPECT_ERRNO(host.check_access("home/file", mask), get_expected_errno(mask));
      }
      EXPECT_ERRNO(host.open("home/file", O_RDONLY), get_expected_errno(R_OK));
      EXPECT_ERRNO(host.open("home/file", O_WRONLY), get_expected_errno(W_OK));
      EXPECT_ERRNO(host.open("home/file", O_RDONLY | O_TRUNC), get_expected_errno(R_OK | W_OK));
      EXPECT_ERRNO(host.open("home/file", FileSystem::kOpenForExecution), get_expected_errno(X_OK));
      EXPECT_ERRNO(host.set_attributes("home/file", {.size = 1}), get_expected_errno(W_OK));
      EXPECT_OK(host.open("home/file", O_PATH));
    }
  }
}

TEST_P(PermissionsTest, RootNeedsOnlyOneExecuteBit) {
  set_mode("home/file", 0);
  set_mode("home", 0);
  EXPECT_OK(first_.open("home/file", O_RDWR));
  EXPECT_ERRNO(first_.check_access("home/file", X_OK), EACCES);
  set_mode("home/file", 0010);
  EXPECT_OK(first_.check_access("home/file", X_OK));
}

TEST_P(PermissionsTest, HandleKeepsAccessOfItsOpen) {
  File file = REQUIRE(owner_.open("home/new", O_RDWR | O_CREAT, 0));
  EXPECT_OK(write_string(file, 0, "content", owner_.get_caller()));
  EXPECT_OK(file.set_attributes(owner_.get_caller(), {.size = 3}));
  EXPECT_EQ(REQUIRE(read_to_end(file)), "con");
}

TEST_P(PermissionsTest, ChangingEntriesNeedsWritableDirectory) {
  ASSERT_OK(owner_.make_directory("home/directory"));
  ASSERT_OK(first_.make_directory("public", 0777));
  ASSERT_OK(other_.write_file("public/own", ""));
  EXPECT_ERRNO(other_.write_file("home/new", ""), EACCES);
  EXPECT_ERRNO(other_.make_directory("home/new"), EACCES);
  EXPECT_ERRNO(other_.make_directory("home/directory"), EEXIST);
  EXPECT_ERRNO(other_.make_symlink("home/new", "target"), EACCES);
  EXPECT_ERRNO(other_.link("public/own", "home/new"), EACCES);
  EXPECT_ERRNO(other_.unlink("home/file"), EACCES);
  EXPECT_ERRNO(other_.unlink("home/missing"), ENOENT);
  EXPECT_ERRNO(other_.remove_directory("home/directory"), EACCES);
  EXPECT_ERRNO(other_.rename("home/file", "public/new"), EACCES);
  EXPECT_ERRNO(other_.rename("public/own", "home/new"), EACCES);
  set_mode("home", 0777);
  EXPECT_OK(other_.unlink("home/file"));
  set_mode("home", 0755);
  EXPECT_ERRNO(other_.write_file("home/new", ""), EACCES);
}

TEST_P(PermissionsTest, LookupNeedsSearchPermission) {
  set_mode("home", 0766);
  EXPECT_ERRNO(other_.find_inode("home/file"), EACCES);
  EXPECT_ERRNO(other_.find_inode("home/missing"), EACCES);
  EXPECT_ERRNO(other_.unlink("home/missing"), EACCES);
  EXPECT_ERRNO(other_.make_directory("home/file"), EACCES);
  EXPECT_OK(other_.open("home", O_RDONLY));
  set_mode("home", 0711);
  EXPECT_OK(other_.find_inode("home/file"));
  EXPECT_ERRNO(other_.open("home", O_RDONLY), EACCES);
}

TEST_P(PermissionsTest, MovingDirectoryToOtherParentNeedsItWritable) {
  ASSERT_OK(owner_.make_directory("home/parent"));
  ASSERT_OK(owner_.make_directory("home/fixed", 0555));
  EXPECT_ERRNO(owner_.rename("home/fixed", "home/parent/fixed"), EACCES);
  EXPECT_OK(owner_.rename("home/fixed", "home/renamed"));
}

TEST_P(PermissionsTest, StickyDirectoryProtectsEntriesOfOthers) {
  set_mode("home", 01777);
  ASSERT_OK(owner_.make_directory("home/directory", 0777));
  ASSERT_OK(other_.write_file("home/own", ""));
  EXPECT_ERRNO(other_.unlink("home/file"), EPERM);
  EXPECT_ERRNO(other_.remove_directory("home/directory"), EPERM);
  EXPECT_ERRNO(other_.rename("home/file", "home/new"), EPERM);
  EXPECT_ERRNO(other_.rename("home/own", "home/file"), EPERM);
  EXPECT_ERRNO(other_.rename("home/own", "home/file", RenameMode::kExchange), EPERM);
  EXPECT_OK(other_.rename("home/own", "home/new"));
  EXPECT_OK(owner_.unlink("home/new"));
  EXPECT_OK(first_.unlink("home/file"));
}

TEST_P(PermissionsTest, SetgidDirectoryPassesOnItsGroup) {
  set_mode("home", 02777);
  const Attributes directory = REQUIRE(other_.make_directory("home/directory"));
  EXPECT_EQ(directory.gid, kGroup);
  EXPECT_EQ(directory.mode, S_IFDIR | 02755);
  EXPECT_EQ(REQUIRE(other_.make_symlink("home/symlink", "target")).gid, kGroup);
  EXPECT_EQ(REQUIRE(other_.make_node("home/a", S_IFREG | 02755)).mode, S_IFREG | 0755);
  EXPECT_EQ(REQUIRE(member_.make_node("home/b", S_IFREG | 02755)).mode, S_IFREG | 02755);
}

TEST_P(PermissionsTest, OnlyOwnerChangesMode) {
  EXPECT_ERRNO(member_.set_attributes("home/file", {.mode = 0666}), EPERM);
  EXPECT_EQ(REQUIRE(owner_.set_attributes("home/file", {.mode = 06711})).mode, S_IFREG | 06711);
  ASSERT_OK(first_.set_attributes("home/file", {.gid = kOtherGroup}));
  EXPECT_EQ(REQUIRE(owner_.set_attributes("home/file", {.mode = 06711})).mode, S_IFREG | 04711);
}

TEST_P(PermissionsTest, OwnerChangesGroupOnlyToOwnGroups) {
  EXPECT_ERRNO(owner_.set_attributes("home/file", {.uid = kOtherUser}), EPERM);
  EXPECT_ERRNO(owner_.set_attributes("home/file", {.gid = kOtherGroup}), EPERM);
  EXPECT_ERRNO(other_.set_attributes("home/file", {.gid = kOtherGroup}), EPERM);
  EXPECT_ERRNO(owner_.set_attributes("home/file", {.mode = 0600, .uid = kOtherUser}), EPERM);
  EXPECT_EQ(get_mode("home/file"), 0640);
  EXPECT_EQ(REQUIRE(owner_.set_attributes("home/file", {.uid = kOwner, .gid = kExtraGroup})).gid,
            kExtraGroup);
}

TEST_P(PermissionsTest, ChownClearsSetuidOfFilesOnly) {
  set_mode("home/file", 06755);
  set_mode("home", 06755);
  ASSERT_OK(first_.set_attributes("home/file", {.uid = kOtherUser}));
  ASSERT_OK(first_.set_attributes("home", {.uid = kOtherUser}));
  EXPECT_EQ(get_mode("home/file"), 0755);
  EXPECT_EQ(get_mode("home"), 06755);
}

TEST_P(PermissionsTest, ContentChangeByUserClearsSetuid) {
  File file = REQUIRE(first_.open("home/file", O_WRONLY));
  uint64_t size = 0;
  const std::vector<std::function<void(const TestHost&)>> changes = {
      [&](const TestHost& host) { REQUIRE(write_string(file, 0, "x", host.get_caller())); },
      [&](const TestHost& host) { REQUIRE(append_string(file, "x", host.get_caller())); },
      [&](const TestHost& host) { REQUIRE(file.allocate(host.get_caller(), 0, size += 100, 1)); },
      [&](const TestHost& host) { REQUIRE(host.set_attributes("home/file", {.size = 5})); },
      [&](const TestHost& host) { REQUIRE(host.open("home/file", O_WRONLY | O_TRUNC)); },
  };
  for (size_t index = 0; index < changes.size(); ++index) {
    set_mode("home/file", 06777);
    changes[index](first_);
    EXPECT_EQ(get_mode("home/file"), 06777) << "change " << index;
    changes[index](other_);
    EXPECT_EQ(get_mode("home/file"), 0777) << "change " << index;
  }
}

TEST_P(PermissionsTest, TouchNeedsWritePermissionAndExplicitTimeNeedsOwnership) {
  const AttributeUpdate touch{.access_time = kTimeNow, .modify_time = kTimeNow};
  EXPECT_ERRNO(member_.set_attributes("home/file", touch), EACCES);
  set_mode("home/file", 0460);
  EXPECT_OK(member_.set_attributes("home/file", touch));
  EXPECT_ERRNO(member_.set_attributes("home/file", {.modify_time = 5}), EPERM);
  EXPECT_OK(owner_.set_attributes("home/file", touch));
  EXPECT_OK(owner_.set_attributes("home/file", {.modify_time = 5}));
}

TEST_P(PermissionsTest, CapabilityPermitsOnlyItsOperationsOnMappedIds) {
  const InodeNumber file = REQUIRE(first_.find_inode("home/file"));
  for (const int capability : {CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_FOWNER}) {
    for (const bool is_group_mapped : {false, true}) {
      Caller caller{.uid = kOtherUser, .gid = kOtherGroup};
      caller.has_capability = [&](const CapabilityQuery& query) {
        return query.capability == capability && query.uid == kOwner &&
               (!query.gid || (is_group_mapped && query.gid == kGroup));
      };
      const bool may_write = is_group_mapped && capability == CAP_DAC_OVERRIDE;
      EXPECT_EQ(first_->check_access(caller, file, R_OK).has_value(),
                may_write || (is_group_mapped && capability == CAP_DAC_READ_SEARCH));
      EXPECT_EQ(first_->check_access(caller, file, W_OK).has_value(), may_write);
      EXPECT_ERRNO(first_->check_access(caller, file, X_OK), EACCES);
      EXPECT_EQ(first_->set_attributes(caller, file, {.uid = kOwner}).has_value(),
                is_group_mapped && capability == CAP_CHOWN);
      EXPECT_EQ(first_->set_attributes(caller, file, {.mode = 0640}).has_value(),
                capability == CAP_FOWNER);
    }
  }
}

TEST_P(PermissionsTest, OnlyRootCreatesDevices) {
  EXPECT_ERRNO(owner_.make_node("home/node", S_IFCHR | 0600, 1), EPERM);
  EXPECT_ERRNO(owner_.make_node("home/node", S_IFBLK | 0600, 1), EPERM);
  EXPECT_OK(owner_.make_node("home/node", S_IFIFO | 0600));
}

TEST_P(PermissionsTest, PinNeedsOwnershipOfUnpinnedAncestors) {
  ASSERT_OK(first_.make_directory("home/root_owned", 0777));
  ASSERT_OK(owner_.make_directory("home/root_owned/own"));
  EXPECT_ERRNO(other_.pin_directory("home"), EPERM);
  EXPECT_ERRNO(owner_.pin_directory("home/root_owned/own"), EPERM);
  ASSERT_OK(first_.pin_directory("home/root_owned"));
  EXPECT_OK(owner_.pin_directory("home/root_owned/own"));
}

}  // namespace
}  // namespace poolfs::test
