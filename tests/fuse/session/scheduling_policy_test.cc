// SCHED_IDLE would starve a daemon that shares its scheduling group with a build.
#include "frontend/fuse/session/scheduling_policy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include "support/commands.h"
#include "support/paths.h"

namespace poolfs::fuse {
namespace {

class SchedulingGroupTest : public testing::Test {
 protected:
  SchedulingGroupTest() {
    set_file("proc/sys/kernel/sched_autogroup_enabled", "1\n");
    set_cgroup_namespace("cgroup:[4026531835]");
  }

  void set_file(const std::string& path, const std::string& content) const {
    create_directories((root_.get_path() / path).parent_path());
    write_file(root_.get_path() / path, content);
  }

  void set_cgroup_namespace(const std::string& target) const {
    const std::filesystem::path path = root_.get_path() / "proc/self/ns/cgroup";
    create_directories(path.parent_path());
    remove(path);
    create_symlink(target, path);
  }

  bool has_own_group(bool is_session_leader = true) const {
    return has_own_scheduling_group(root_.get_path(), is_session_leader);
  }

  TemporaryDirectory root_;
};

TEST_F(SchedulingGroupTest, UnknownCgroupIsShared) { EXPECT_FALSE(has_own_group()); }

TEST_F(SchedulingGroupTest, AutogroupNeedsASessionAndTheKernelSetting) {
  set_file("proc/self/cgroup", "3:cpuset:/jobs\n1:cpu,cpuacct:/\n0::/jobs\n");
  EXPECT_TRUE(has_own_group());
  EXPECT_FALSE(has_own_group(false));
  set_file("proc/sys/kernel/sched_autogroup_enabled", "0\n");
  EXPECT_FALSE(has_own_group());
}

TEST_F(SchedulingGroupTest, AutogroupNeedsTheRootCgroup) {
  set_file("proc/self/cgroup", "1:cpu,cpuacct:/jobs\n0::/\n");
  EXPECT_FALSE(has_own_group());
  set_file("proc/self/cgroup", "1:cpu,cpuacct:/\n0::/\n");
  set_cgroup_namespace("cgroup:[4026532200]");
  EXPECT_FALSE(has_own_group());
}

TEST_F(SchedulingGroupTest, CpuControllerOfAnAncestorReplacesTheAutogroup) {
  set_file("proc/self/cgroup", "0::/user.slice/session.scope\n");
  set_file("sys/fs/cgroup/cgroup.subtree_control", "cpuset memory\n");
  EXPECT_TRUE(has_own_group());
  set_file("sys/fs/cgroup/cgroup.subtree_control", "cpuset cpu\n");
  EXPECT_FALSE(has_own_group());
}

TEST_F(SchedulingGroupTest, CgroupWithAWeightMustHaveNoOtherProcess) {
  set_file("proc/self/cgroup", "0::/mount.service\n");
  set_file("sys/fs/cgroup/mount.service/cpu.weight", "100\n");
  set_file("sys/fs/cgroup/mount.service/cgroup.procs", fmt::format("{}\n", getpid()));
  EXPECT_TRUE(has_own_group(false));
  set_file("sys/fs/cgroup/mount.service/cgroup.procs", fmt::format("{}\n1\n", getpid()));
  EXPECT_FALSE(has_own_group());
}

TEST(SchedulingPriorityTest, ReachesIdlePolicyInSteps) {
  SchedulingPriority priority{SCHED_OTHER, 0};
  for (const SchedulingPriority expected :
       {SchedulingPriority{SCHED_OTHER, 7}, SchedulingPriority{SCHED_OTHER, 14},
        SchedulingPriority{SCHED_OTHER, 19}, SchedulingPriority{SCHED_IDLE, 19},
        SchedulingPriority{SCHED_IDLE, 19}}) {
    priority = get_lower_priority(priority);
    EXPECT_EQ(priority, expected);
  }
}

}  // namespace
}  // namespace poolfs::fuse
