// A session gives a process no access that the mount would refuse.
#include <grp.h>
#include <linux/capability.h>
#include <linux/landlock.h>
#include <sys/mount.h>
#include <sys/prctl.h>

#include <list>

#include "channel_fixture.h"
#include "common/os/descriptor_limit.h"
#include "frontend/run/authorization/quota.h"

namespace poolfs::test {
namespace {

constexpr uid_t kUser = 1000;
constexpr gid_t kGroup = 2000;

// The assertions of `body` count for the test.
void check_in_process(const std::function<void()>& body) {
  EXPECT_EQ(run_in_process([&] {
              body();
              std::fflush(stdout);
              return testing::Test::HasFailure();
            }),
            0);
}

void switch_user(const std::vector<gid_t>& groups = {}) {
  check_call(setgroups(groups.size(), groups.data()), "setgroups");
  check_call(setgid(kUser), "setgid");
  check_call(setuid(kUser), "setuid");
}

void enter_mount_namespace() {
  check_call(unshare(CLONE_NEWNS), "unshare");
  check_call(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), "MS_SLAVE");
}

class ChannelAccessTest : public ChannelTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "switching users needs root";
    start_cluster({"--mount-option=--allow-other"});
    run_shell_checked(R"(chmod a+x "$1/.." "$1/../.."; cd "$1"; mkdir -pm 777 shared private/inner
                         chmod 700 private; echo text | tee private/inner/file shared/file >group
                         chgrp 2000 group; chmod 640 group)",
                      {mount_});
  }
};

TEST_P(ChannelAccessTest, CallsHaveTheUserAndGroupsOfTheProcess) {
  check_in_process([&] {
    switch_user({kGroup});
    TestClient client(mount_);
    EXPECT_EQ(client.check_access(from_root("group"), R_OK), 0);
    EXPECT_EQ(client.check_access(from_root("group"), W_OK), kFallback);
  });
  check_in_process([&] {
    switch_user();
    EXPECT_EQ(TestClient(mount_).check_access(from_root("group"), R_OK), kFallback);
  });
}

TEST_P(ChannelAccessTest, NodeIdDoesNotBypassSearchPermission) {
  const uint64_t shared_id = get_node_id(mount_ / "shared");
  const uint64_t inner_id = get_node_id(mount_ / "private/inner");
  check_in_process([&] {
    const FileDescriptor inner_directory = open_file(mount_ / "private/inner", O_PATH);
    switch_user();
    TestClient client(mount_);
    EXPECT_EQ(client.check_access({shared_id, "file"}, F_OK), 0);
    EXPECT_EQ(client.check_access({inner_id, "file"}, F_OK), kFallback);
    EXPECT_EQ(client.try_stat({inner_id, "file"}), kFallback);
    EXPECT_FALSE(client.request_grant(inner_directory.get()));
  });
}

TEST_P(ChannelAccessTest, BindMountOfASubdirectoryGetsNoSession) {
  const TemporaryDirectory bind_mount;
  check_in_process([&] {
    const Path& path = bind_mount.get_path();
    enter_mount_namespace();
    check_call(mount((mount_ / "shared").c_str(), path.c_str(), nullptr, MS_BIND, nullptr), path);
    EXPECT_FALSE(TestClient(path).is_connected());
  });
}

TEST_P(ChannelAccessTest, RestrictedProcessGetsNoSession) {
  const auto check_hidden_directory = [&, path = mount_ / "shared"] {
    EXPECT_TRUE(TestClient(mount_).is_connected());
    check_call(mount("none", path.c_str(), "tmpfs", 0, nullptr), path);
    EXPECT_FALSE(TestClient(mount_).is_connected());
    check_call(umount2(path.c_str(), MNT_DETACH), path);
    EXPECT_TRUE(TestClient(mount_).is_connected());
  };
  check_hidden_directory();
  check_in_process([&] {
    enter_mount_namespace();
    check_hidden_directory();
    check_call(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
    EXPECT_FALSE(TestClient(mount_).is_connected());
  });
}

TEST_P(ChannelAccessTest, RootWithoutCapabilitiesGetsNoSession) {
  EXPECT_TRUE(TestClient(mount_).is_connected());
  check_in_process([&] {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
    std::array<__user_cap_data_struct, 2> sets{};
    check_call(syscall(SYS_capget, &header, sets.data()), "capget");
    sets[0].effective &= ~(1U << CAP_DAC_OVERRIDE | 1U << CAP_DAC_READ_SEARCH);
    check_call(syscall(SYS_capset, &header, sets.data()), "capset");
    EXPECT_FALSE(TestClient(mount_).is_connected());
  });
}

// Root enters a domain without no_new_privs.
TEST_P(ChannelAccessTest, LandlockDomainThatRestrictsReadsGetsNoSession) {
  check_in_process([&] {
    const landlock_ruleset_attr rules{LANDLOCK_ACCESS_FS_READ_FILE};
    const long rules_fd = syscall(SYS_landlock_create_ruleset, &rules, sizeof(rules), 0);
    const FileDescriptor directory = open_file(mount_ / "shared", O_PATH);
    const landlock_path_beneath_attr rule{rules.handled_access_fs, directory.get()};
    check_call(syscall(SYS_landlock_add_rule, rules_fd, LANDLOCK_RULE_PATH_BENEATH, &rule, 0),
               "landlock_add_rule");
    check_call(syscall(SYS_landlock_restrict_self, rules_fd, 0), "landlock_restrict_self");
    switch_user();
    EXPECT_FALSE(TestClient(mount_).is_connected());
    EXPECT_FALSE(TestClient(mount_ / "shared").is_connected());
  });
}

TEST_P(ChannelAccessTest, UserAtTheSessionLimitDoesNotAffectAnother) {
  REQUIRE(raise_descriptor_limit());
  std::list<TestClient> clients;
  while (clients.size() < run::UserQuotas().sessions.limit) {
    ASSERT_TRUE(clients.emplace_back(mount_).is_connected());
  }
  EXPECT_FALSE(TestClient(mount_).is_connected());
  check_in_process([&] {
    switch_user();
    EXPECT_EQ(TestClient(mount_).check_access(from_root("shared/file"), R_OK), 0);
  });
}

INSTANTIATE_CHANNEL_TEST(ChannelAccessTest);

}  // namespace
}  // namespace poolfs::test
