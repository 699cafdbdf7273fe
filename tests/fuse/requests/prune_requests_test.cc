// The requests of `poolfs prune` grow with the number of directories, and not with their depth.
#include <gmock/gmock.h>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

class PruneRequestsTest : public ObservedMountTest {
 protected:
  // Creates `depth` nested directories below "cache/`top_name`", each with one file.
  void create_chain(const std::string& top_name, int depth,
                    const std::string& name = "level") const {
    std::filesystem::create_directories(remote_ / "cache" / top_name);
    FileDescriptor directory = open_file(remote_ / "cache" / top_name, O_PATH);
    for (int level = 0; level < depth; ++level) {
      check_call(mkdirat(directory.get(), name.c_str(), 0755), "mkdirat");
      directory = FileDescriptor(openat(directory.get(), name.c_str(), O_PATH | O_CLOEXEC));
    }
    // Each file is the last change of its directory, so prune removes the directory with it.
    for (int level = 0; level <= depth; ++level) {
      write_all(
          FileDescriptor(openat(directory.get(), "file", O_WRONLY | O_CREAT | O_CLOEXEC, 0644)),
          "x");
      directory = FileDescriptor(openat(directory.get(), "..", O_PATH | O_CLOEXEC));
    }
  }

  // Returns the number of lookups that emptying the cache takes.
  int count_prune_lookups() {
    run_poolfs_checked({"cache", "create", "--independent", remote_ / "cache"});
    observed_->take_request_counts();
    run_poolfs_checked({"prune", local_ / "cache", "--max-size", "0"});
    EXPECT_TRUE(std::filesystem::is_empty(remote_ / "cache"));
    return observed_->take_request_counts().at("lookup");
  }
};
POOLFS_INSTANTIATE_MOUNT_TEST_ON(PruneRequestsTest,
                                 (std::vector<MountTransports>{{"mmap", "dev"}}));

TEST_P(PruneRequestsTest, OneDeepChain) {
  start_hosts();
  create_chain("top", 200);
  EXPECT_LT(count_prune_lookups(), 6 * 200);
}

TEST_P(PruneRequestsTest, MoreChainsThanThreads) {
  start_hosts();
  for (int index = 0; index < 12; ++index) create_chain(fmt::format("top{}", index), 30);
  EXPECT_LT(count_prune_lookups(), 6 * 12 * 30);
}

TEST_P(PruneRequestsTest, PathLongerThanPathMax) {
  start_hosts();
  create_chain("top", 30, std::string(255, 'x'));
  EXPECT_LT(count_prune_lookups(), 6 * 30);
}

}  // namespace
}  // namespace poolfs::test
