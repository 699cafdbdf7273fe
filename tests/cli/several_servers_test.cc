// The commands on the pool of `cluster up --servers`, and on one whose servers need a token.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs {
namespace {

using testing::HasSubstr;
using SeveralServersTest = MountTest;

constexpr int kServerCount = 3;

void expect_error(const std::vector<std::string>& arguments, const std::string& expected_message) {
  const ProcessResult result = run_poolfs(arguments);
  EXPECT_NE(result.exit_status, 0) << expected_message;
  EXPECT_THAT(result.standard_error, HasSubstr(expected_message));
}

TEST_P(SeveralServersTest, DataSurvivesARestartOfEachServerAndOfTheCluster) {
  const TestCluster& cluster = start_cluster({.server_count = kServerCount});
  std::string content;
  for (int member_index = 0; member_index < kServerCount; ++member_index) {
    content = test::generate_content(member_index, 1'500'000);
    write_file(cluster.get_mount(0) / "file", content);
    cluster.kill_server(member_index);
    cluster.restart_server(member_index);
    EXPECT_TRUE(read_file(cluster.get_mount(1) / "file") == content) << member_index;
  }
  const std::string directory = cluster.get_directory();
  expect_error({"cluster", "restart", directory, "--server", "--member=3"}, "there is no member 3");
  run_poolfs_checked({"cluster", "down", directory});
  expect_error({"cluster", "up", directory, "--hosts=1", "--transport=mmap"}, "--transport tcp");
  run_poolfs_checked({"cluster", "up", directory, "--hosts=1"});
  EXPECT_TRUE(read_file(cluster.get_mount(0) / "file") == content);
}

TEST_P(SeveralServersTest, FenceRevokesTheHostOnEveryServer) {
  const TestCluster& cluster = start_cluster({.host_count = 1, .server_count = kServerCount});
  cluster.pause_host(0);
  const std::string host_index =
      nlohmann::json::parse(run_poolfs_checked({"status", cluster.get_pool_location(), "--json"}))
          .at("hosts")[0]
          .at("index")
          .dump();
  run_poolfs_checked({"fence", cluster.get_pool_location(), host_index});
  const std::string status = run_poolfs_checked({"status", cluster.get_pool_location(), "--json"});
  EXPECT_TRUE(nlohmann::json::parse(status).at("hosts").empty());
  for (const char* log_name : {"server.log", "server1.log", "server2.log"}) {
    EXPECT_THAT(read_file(cluster.get_directory() / log_name), HasSubstr("revoked incarnation"));
  }
}

TEST(SeveralServersMountHelperTest, PassesTheListOfServersAsOneArgument) {
  EXPECT_THAT(run_shell_checked(R"("$1" tcp://a.invalid:1,b.invalid:2 /mnt/pool -f -o ro,nofail)",
                                {get_source_directory() / "packaging/mount.poolfs"}),
              HasSubstr("'mount' 'tcp://a.invalid:1,b.invalid:2' '/mnt/pool' '--read-only'"));
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(SeveralServersTest, std::vector<MountTransports>(1, {"tcp"}));

TEST(SeveralServersMkfsTest, MembersAreServedWithAToken) {
  const TemporaryDirectory directory;
  const std::filesystem::path base = directory.get_path() / "base";
  const std::string token = directory.get_path() / "token";
  const std::array paths{directory.get_path() / "member", directory.get_path() / "member1"};
  create_directory(base);
  write_file(base / "tool", test::generate_content(1, 4 << 20));
  write_file(token, "0123456789abcdef");
  const auto serve_member = [&](const std::string& path) {
    return spawn_poolfs({"serve", path, "--listen=127.0.0.1:0", "--token-file", token});
  };

  EXPECT_THAT(
      run_poolfs_checked({"mkfs", paths[0], "--size=64M", "--partitions=2", "--base", base}),
      HasSubstr("2 partitions of"));
  const auto first_server = serve_member(paths[0]);
  const std::string url = wait_for_server_url(*first_server);
  EXPECT_NEAR(file_size(paths[0]) + file_size(paths[1]), 64 << 20, 512 << 10);
  EXPECT_GT(file_size(paths[1]), 24 << 20);

  const auto second_server = serve_member(paths[1]);
  // A pipe can be read only once.
  EXPECT_THAT(run_shell_checked(
                  R"("$1" fsck "$2" --token-file <(cat "$3"))",
                  {get_poolfs_binary(), url + "," + wait_for_server_url(*second_server), token}),
              HasSubstr(": consistent"));
}

}  // namespace
}  // namespace poolfs
