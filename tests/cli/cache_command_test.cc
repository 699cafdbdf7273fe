#include <gmock/gmock.h>

#include "support/system_calls.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

TEST(CacheCommandTest, CreatesMissingDirectoriesAndCanBeRepeated) {
  const TestCluster cluster(MountTransports{});
  run_shell_checked(
      R"(cd "$1"; "$2" cache create team/cache/; "$2" cache create --independent team/cache)",
      {cluster.get_mount(0), get_poolfs_binary()});
  publish_file(cluster.get_mount(1) / "team/cache/object", "content");
  publish_file(cluster.get_mount(1) / "team/file", "content");
  EXPECT_EQ(try_open(cluster.get_mount(0) / "team/cache/object", O_WRONLY), EPERM);
  EXPECT_EQ(try_open(cluster.get_mount(0) / "team/file", O_WRONLY), 0);
  EXPECT_THAT(run_poolfs({"cache", "create", cluster.get_mount(0) / "team/file"}).standard_error,
              HasSubstr("Not a directory"));
}

TEST(CacheCommandTest, CreatesNothingOnAnotherFileSystem) {
  const TemporaryDirectory directory;
  const ProcessResult result = run_poolfs({"cache", "create", directory.get_path() / "a/b"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("not on a poolfs mount"));
  EXPECT_TRUE(is_empty(directory.get_path()));
}

}  // namespace
}  // namespace poolfs::test
