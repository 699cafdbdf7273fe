// Runs unmodified tools on three mounts at once. Each script states what it checks.
#include <gmock/gmock.h>
#include <unistd.h>

#include "support/test_cluster.h"

namespace poolfs {
namespace {

class ToolTest : public MountTest {
 protected:
  // Returns the script's variable HTTP_URLS.
  virtual std::string prepare_cluster(const TestCluster&) { return ""; }

  void run_script(const std::string& name, bool is_preloaded = false) {
    const TemporaryDirectory local_directory;
    const TestCluster& cluster =
        start_cluster({.host_count = 3,
                       .size = "384M",
                       .extra_arguments = {"--mount-option=--http-listen=127.0.0.1:0"}});
    const ProcessResult result = run_shell(
        R"(HTTP_URLS=$1 POOLFS_BINARY=$2 POOLFS_RUN_THRESHOLD=0 exec ${3:+"$2" "$3"} "${@:4}")",
        {prepare_cluster(cluster), get_poolfs_binary(), is_preloaded ? "run" : "",
         get_source_directory() / "tests/tools" / name, local_directory.get_path(),
         cluster.get_mount(0), cluster.get_mount(1), cluster.get_mount(2)});
    EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    fmt::print("{}", result.standard_output);
    EXPECT_TRUE(!is_preloaded || cluster.count_emulated_calls(0) > 0);
  }
};

// The whole pool is one cache tree.
class CacheTreeToolTest : public ToolTest {
 protected:
  std::string prepare_cluster(const TestCluster& cluster) override {
    run_poolfs_checked({"cache", "create", cluster.get_mount(0)});
    return run_shell_checked(R"(sed -n 's/.*serving cache trees on //p' "$1"/host?.log | xargs)",
                             {cluster.get_directory()});
  }
};

using PreloadedToolTest = ToolTest;

#define POOLFS_TOOL_TEST(name, script)                          \
  TEST_P(ToolTest, name) { run_script(script); }                \
  TEST_P(PreloadedToolTest, name) { run_script(script, true); } \
  TEST_P(CacheTreeToolTest, name) { run_script(script); }

POOLFS_TOOL_TEST(Ccache, "ccache.sh")
POOLFS_TOOL_TEST(GoBuildCache, "go.sh")
POOLFS_TOOL_TEST(MakeAndNinja, "make_ninja.sh")
POOLFS_TOOL_TEST(Linkers, "linkers.sh")
POOLFS_TOOL_TEST(Git, "git.sh")
POOLFS_TOOL_TEST(TarCpAndRsync, "copy.sh")

TEST_P(CacheTreeToolTest, RewritesAfterRename) { run_script("rewrite.sh"); }
TEST_P(CacheTreeToolTest, GoModules) { run_script("go_modules.sh"); }

POOLFS_INSTANTIATE_MOUNT_TEST_ON(ToolTest, get_pool_transports());
POOLFS_INSTANTIATE_MOUNT_TEST_ON(PreloadedToolTest, std::vector{MountTransports{"mmap"}});
POOLFS_INSTANTIATE_MOUNT_TEST_ON(CacheTreeToolTest, std::vector{MountTransports{"tcp"}});

using ToolOutageTest = MountTest;

TEST_P(ToolOutageTest, CcacheCompilesWithoutTheServer) {
  const TemporaryDirectory local_directory;
  const TestCluster& cluster = start_cluster(
      {.host_count = 1, .extra_arguments = {"--mount-option=--reconnect-timeout=3s"}});
  // Returns ccache's statistics.
  const auto compile = [&] {
    return run_shell_checked(R"(
      cd "$1"
      rm -f main.o statistics
      echo 'int main(void) { return 0; }' >main.c
      export CCACHE_DIR=$1/ccache CCACHE_STATSLOG=statistics
      CCACHE_REMOTE_STORAGE="file:$2/remote|update-mtime=true" CCACHE_REMOTE_ONLY=1 ccache cc -c main.c
      cc main.o -o main
      ./main
      cat statistics)",
                             {local_directory.get_path(), cluster.get_mount(0)});
  };
  EXPECT_THAT(compile(), testing::HasSubstr("\ncache_miss\n"));
  cluster.kill_server();
  EXPECT_THAT(compile(), testing::HasSubstr("\ncache_miss\n"));
  cluster.restart_server();
  EXPECT_TRUE(wait_until([&] { return access(cluster.get_mount(0).c_str(), W_OK) == 0; }));
  EXPECT_THAT(compile(), testing::HasSubstr("\nremote_storage_hit\n"));
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(ToolOutageTest, std::vector{MountTransports{.pool = "tcp"}});

}  // namespace
}  // namespace poolfs
