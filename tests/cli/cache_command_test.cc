#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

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

nlohmann::json load_cache_trees(const TestCluster& cluster) {
  return nlohmann::json::parse(
      run_poolfs_checked({"status", cluster.get_pool_location(), "--json"}))["cache_trees"];
}

TEST(CacheCommandTest, SetsChangesAndRemovesABudget) {
  const TestCluster cluster(MountTransports{});
  const std::filesystem::path tree = cluster.get_mount(0) / "cache";
  const auto set_budget = [&](const std::string& text) {
    run_poolfs_checked({"cache", "create", tree, "--max-size", text});
    return load_cache_trees(cluster)[0]["max_size"];
  };
  EXPECT_EQ(set_budget("8m"), 8 << 20);
  EXPECT_EQ(set_budget("100%"), std::filesystem::space(tree).capacity);
  EXPECT_EQ(set_budget("none"), nullptr);
  EXPECT_EQ(load_cache_trees(cluster)[0]["path"], tree.native());
  for (const char* text : {"7", "101%", "x%", "large"}) {
    EXPECT_EQ(run_poolfs({"cache", "create", tree, "--max-size", text}).exit_status, 2) << text;
  }
  EXPECT_THAT(run_poolfs({"cache", "create", tree / "inner", "--max-size", "8M"}).standard_error,
              HasSubstr("is inside a cache tree"));
}

using BudgetTest = MountTest;

TEST_P(BudgetTest, FloodGetsNoErrorAndLeavesAnotherTeamsEntries) {
  constexpr int kTeamEntryCount = 326;
  const TestCluster& cluster = start_cluster();
  for (const auto& [name, budget] : {std::pair("team", "32M"), std::pair("flood", "100%")}) {
    run_poolfs_checked(
        {"cache", "create", "--independent", cluster.get_mount(0) / name, "--max-size", budget});
  }
  const auto publish_entries = [&](int host, const char* tree, int count, size_t size) {
    const std::string content(size, 'x');
    for (int index = 0; index < count; ++index) {
      publish_file(cluster.get_mount(host) / tree / std::to_string(index), content);
    }
  };
  publish_entries(0, "team", kTeamEntryCount, 64'000);
  publish_entries(1, "flood", 800, 1'000'000);
  EXPECT_TRUE(wait_until([&] {
    const auto space = std::filesystem::space(cluster.get_mount(0));
    return space.free >= space.capacity / 11;
  })) << load_cache_trees(cluster);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(cluster.get_mount(1) / "team"), {}),
            kTeamEntryCount);

  run_poolfs_checked({"cache", "create", cluster.get_mount(0) / "flood", "--max-size", "10M"});
  EXPECT_TRUE(wait_until([&] {
    return std::distance(std::filesystem::directory_iterator(cluster.get_mount(1) / "flood"), {}) ==
           10;
  }));
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(BudgetTest, get_pool_transports());

TEST(CacheCommandTest, CreatesNothingOnAnotherFileSystem) {
  const TemporaryDirectory directory;
  const ProcessResult result = run_poolfs({"cache", "create", directory.get_path() / "a/b"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("not on a poolfs mount"));
  EXPECT_TRUE(is_empty(directory.get_path()));
}

}  // namespace
}  // namespace poolfs::test
