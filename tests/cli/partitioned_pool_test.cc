// The commands on a partitioned pool.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs {
namespace {

using testing::HasSubstr;

constexpr int kPartitionCount = 3;

void expect_refusal(const std::vector<std::string>& arguments, const std::string& cause) {
  const ProcessResult result = run_poolfs(arguments);
  EXPECT_NE(result.exit_status, 0) << cause;
  EXPECT_THAT(result.standard_error, HasSubstr(cause));
}

class PartitionedClusterTest : public MountTest {
 protected:
  const TestCluster& start_partitions(int host_count = 2) {
    return start_cluster({.host_count = host_count,
                          .server_count = kPartitionCount,
                          .extra_arguments = {"--random-placement"}});
  }
  static nlohmann::json read_status(const TestCluster& cluster) {
    return nlohmann::json::parse(
        run_poolfs_checked({"status", cluster.get_pool_location(), "--json"}));
  }
};

TEST_P(PartitionedClusterTest, FilesSurviveRestartsButNotAnOlderMember) {
  const TestCluster& cluster = start_partitions();
  const std::string directory = cluster.get_directory();
  const std::string member_path = directory + "/pool1";
  run_poolfs_checked({"cluster", "down", directory});
  const std::string older_copy = read_file(member_path);
  run_poolfs_checked({"cluster", "up", directory, "--hosts=2"});
  for (int index = 0; index < kPartitionCount; ++index) {
    const std::string name = std::to_string(index);
    write_file(cluster.get_mount(0) / name, test::generate_content(index, 500'000));
    cluster.kill_server(index);
    cluster.restart_server(index);
    EXPECT_TRUE(read_file(cluster.get_mount(1) / name) == test::generate_content(index, 500'000));
  }
  run_poolfs_checked({"cluster", "down", directory});
  const std::string latest_copy = read_file(member_path);
  write_file(member_path, older_copy);
  expect_refusal({"cluster", "up", directory, "--hosts=1"}, "member 1 is an older copy");
  write_file(member_path, latest_copy);
  run_poolfs_checked({"cluster", "up", directory, "--hosts=1"});
  EXPECT_TRUE(read_file(cluster.get_mount(0) / "2") == test::generate_content(2, 500'000));
}

TEST_P(PartitionedClusterTest, StatusShowsEachPartitionAndFenceRevokesOnAll) {
  const TestCluster& cluster = start_partitions(1);
  constexpr uint64_t kBlockCount = 4096;
  // Reserved blocks stay in one partition.
  run_shell_checked(R"(fallocate --length "$1" "$2")",
                    {std::to_string(kBlockCount * kBlockSize), cluster.get_mount(0) / "large"});
  cluster.pause_host(0);
  const nlohmann::json status = read_status(cluster);
  std::vector<uint64_t> used_counts;
  for (const nlohmann::json& partition : status.at("partitions")) {
    used_counts.push_back(partition.at("space").at("data_blocks").at("used"));
    EXPECT_THAT(cluster.get_pool_location(), HasSubstr(partition.at("servers")));
  }
  std::ranges::sort(used_counts);
  EXPECT_THAT(used_counts, testing::ElementsAre(testing::Lt(kBlockCount), testing::Lt(kBlockCount),
                                                testing::Ge(kBlockCount)));
  EXPECT_THAT(run_poolfs_checked({"status", cluster.get_pool_location()}), HasSubstr("PARTITION"));

  run_poolfs_checked(
      {"fence", cluster.get_pool_location(), status.at("hosts")[0].at("index").dump()});
  EXPECT_TRUE(read_status(cluster).at("hosts").empty());
  for (const char* log_name : {"server.log", "server1.log", "server2.log"})
    EXPECT_THAT(read_file(cluster.get_directory() / log_name), HasSubstr("revoked incarnation"));
}

TEST_P(PartitionedClusterTest, ExportAndImportConvertBothWays) {
  const TestCluster& cluster = start_partitions(1);
  const TestCluster mapped({"mmap"}, {.host_count = 1});
  const TestCluster other(GetParam(), {.host_count = 1, .server_count = 2});
  run_shell_checked(R"(
    cd "$2"
    "$1" cache create cache --independent
    mkdir -p plain/inner cache/{a,b,c}
    for name in plain/inner/file cache/{a,b,c}/entry{1..5}; do seq 5000 >"$name"; done
    ln plain/inner/file link
    ln -s link symlink
    "$1" export "$3" | "$1" import "$4"
    "$1" export "$4" | "$1" import "$5"
    diff -r --no-dereference "$2" "$6"
    [[ $6/link -ef $6/plain/inner/file ]])",
                    {get_poolfs_binary(), cluster.get_mount(0), cluster.get_pool_location(),
                     mapped.get_pool_location(), other.get_pool_location(), other.get_mount(0)});
  EXPECT_EQ(read_status(other).at("cache_trees").size(), 1);
}

TEST_P(PartitionedClusterTest, CacheCreateAndStatusWarnOfATreeThatNeedsOneServer) {
  const TestCluster cluster(GetParam(), {.host_count = 1, .server_count = 2});
  const std::filesystem::path mount = cluster.get_mount(0);
  const std::string pool = cluster.get_pool_location();
  EXPECT_EQ(run_poolfs({"cache", "create", mount / "team/new/cache"}).standard_error, "");
  // A loaded machine can make a server slow.
  EXPECT_THAT(std::regex_replace(run_poolfs_checked({"status", pool}),
                                 std::regex("warning: server \\S+ is slow"), ""),
              testing::Not(HasSubstr("warning")));

  for (int index = 0; index < 17; ++index)
    std::filesystem::create_directories(mount / "large" / std::to_string(index));
  const auto has_warning = HasSubstr("large/0 needs the same server");
  EXPECT_THAT(run_poolfs({"cache", "create", mount / "large/0"}).standard_error, has_warning);
  EXPECT_THAT(run_poolfs({"cache", "create", "--pool", pool, "large/0"}).standard_error,
              has_warning);
  EXPECT_THAT(run_poolfs_checked({"status", pool}), has_warning);

  // An import creates each tree's root before its entries.
  const TestCluster other(GetParam(), {.host_count = 1, .server_count = 2});
  run_shell_checked(R"("$1" export "$2" | "$1" import "$3")",
                    {get_poolfs_binary(), pool, other.get_pool_location()});
  EXPECT_THAT(run_poolfs_checked({"status", other.get_pool_location()}),
              testing::Not(HasSubstr("cache needs the same server")));
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(PartitionedClusterTest, std::vector<MountTransports>(1, {"tcp"}));

TEST(PartitionedMkfsTest, CreatesEveryFileOrNone) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "pool";
  const auto expect_mkfs_refusal = [&](const char* option, const char* cause) {
    expect_refusal({"mkfs", path, "--size=32M", option, "--partitions=3"}, cause);
  };
  expect_mkfs_refusal("--max-hosts=2048", "each of 3 partitions");
  expect_refusal({"mkfs", path, "--size=32M", "--partitions=auto"}, "serve --machines");
  expect_refusal({"mkfs", path, "--size=32M", "--partitions=65"}, "64");
  write_file(path + "2", "other data");
  expect_mkfs_refusal("--lease=5s", "pool2: already holds");
  EXPECT_FALSE(std::filesystem::exists(path));

  EXPECT_THAT(run_poolfs_checked({"mkfs", path, "--size=32M", "--partitions=3", "--force"}),
              HasSubstr("3 partitions of"));
  uint64_t total_size = 0;
  for (const char* suffix : {"", "1", "2"}) total_size += std::filesystem::file_size(path + suffix);
  EXPECT_LE(total_size, 32 << 20);
  EXPECT_GT(total_size, 31 << 20);
  for (const char* command : {"status", "fsck", "export"})
    expect_refusal({command, path + "1"}, "is only member 1 of a pool on 3 servers");
}

}  // namespace
}  // namespace poolfs
