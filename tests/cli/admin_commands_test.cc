#include <gmock/gmock.h>
#include <sys/file.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "support/result_assertions.h"
#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using nlohmann::json;
using testing::ContainsRegex;
using testing::HasSubstr;

json run_json_command(const std::string& command, const std::string& location) {
  return json::parse(run_poolfs_checked({command, location, "--json"}));
}

json find_host(const TestCluster& cluster, pid_t pid) {
  const json status = run_json_command("status", cluster.get_pool_location());
  for (const json& host : status["hosts"]) {
    if (host["pid"] == pid) return host;
  }
  return nullptr;
}

using AdminCommandsTest = MountTest;

TEST_P(AdminCommandsTest, StatusAndFsckAccountForFilesOrphansAndHosts) {
  const TestCluster& cluster = start_cluster();
  const std::string location = cluster.get_pool_location();
  write_file(cluster.get_mount(0) / "kept", generate_content(1, 100 * kBlockSize));
  write_file(cluster.get_mount(0) / "orphan", generate_content(2, 30 * kBlockSize));
  const FileDescriptor file(open((cluster.get_mount(1) / "orphan").c_str(), O_RDONLY | O_CLOEXEC));
  std::filesystem::remove(cluster.get_mount(0) / "orphan");
  // A lock sets a bit of the reclaim bitmap too.
  ASSERT_EQ(flock(file.get(), LOCK_SH), 0);

  const json status = run_json_command("status", location);
  EXPECT_EQ(status["pool_size"], 128 << 20);
  EXPECT_EQ(status["orphan_count"], 1);
  EXPECT_GE(status["space"]["data_blocks"]["used"], 130);
  EXPECT_EQ(status["probe_length"]["mean"], 2);
  EXPECT_EQ(status["hosts"].size(), 2);
  const json host = find_host(cluster, cluster.get_host_pid(1));
  EXPECT_EQ(host["state"], "live");
  EXPECT_EQ(host["is_remote"], GetParam().pool == "tcp");
  EXPECT_EQ(host["open_file_count"], 1);
  EXPECT_THAT(host["description"].get<std::string>(), HasSubstr("host1"));
  EXPECT_THAT(run_poolfs_checked({"status", location}),
              ContainsRegex("data_blocks .*orphans: 1\nhosts: 2 of .* live .* live "));

  json report;
  ASSERT_TRUE(wait_until([&] {
    report = json::parse(run_poolfs({"fsck", location, "--json"}).standard_output);
    return report["result"] != "inexact";
  }));
  EXPECT_EQ(report["result"], "consistent");
  EXPECT_EQ(report["heaps"]["data_blocks"]["live"], 100);
  EXPECT_EQ(report["heaps"]["data_blocks"]["orphaned"], 30);
  EXPECT_EQ(report["heaps"]["data_blocks"]["capacity"], status["space"]["data_blocks"]["capacity"]);
  EXPECT_EQ(report["name_count"], 1);
}

TEST_P(AdminCommandsTest, FenceRecoversKilledHost) {
  // With one host, nothing else recovers it.
  const TestCluster& cluster = start_cluster({.host_count = 1});
  const std::string location = cluster.get_pool_location();
  write_file(cluster.get_mount(0) / "file", "content");
  const std::string index = find_host(cluster, cluster.get_host_pid(0))["index"].dump();
  if (GetParam().pool == "mmap") {
    const ProcessResult refusal = run_poolfs({"fence", location, index});
    EXPECT_EQ(refusal.exit_status, 1);
    EXPECT_THAT(refusal.standard_error, HasSubstr("still exists"));
  }
  cluster.kill_host(0);
  EXPECT_THAT(run_poolfs_checked({"fence", location, index}), HasSubstr("is fenced"));
  EXPECT_EQ(run_json_command("status", location)["hosts"], json::array());
  EXPECT_EQ(run_json_command("fsck", location)["result"], "consistent");

  EXPECT_THAT(run_poolfs({"fence", location, "99999"}).standard_error, HasSubstr("99999"));
  EXPECT_THAT(run_poolfs({"fence", location, "host0"}).standard_error, HasSubstr("not a number"));
  cluster.restart_host(0);
  EXPECT_EQ(read_file(cluster.get_mount(0) / "file"), "content");
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(AdminCommandsTest, get_pool_transports());

TEST(ServerLossTest, StatusFailsOnceTheServerIsGone) {
  const TestCluster cluster({.pool = "tcp", .fuse = "dev"}, {.host_count = 1});
  const auto watcher = spawn_poolfs({"status", cluster.get_pool_location(), "--watch"});
  ASSERT_TRUE(wait_until([&] { return !watcher->read_standard_output().empty(); }));
  cluster.kill_server();
  const ProcessResult result = REQUIRE(watcher->wait_for_exit(kCommandTimeout));
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("cannot connect to the memory server"));
  cluster.restart_server();
}

TEST(ServerLossTest, MountDoesNotJoinAnotherPoolOfTheSameSize) {
  const TestCluster cluster({.pool = "tcp", .fuse = "dev"}, {.host_count = 2, .size = "64M"});
  write_file(cluster.get_mount(0) / "old", "content");
  test::remove_host_state_files(cluster.get_directory() / "pool");
  cluster.kill_server();
  std::filesystem::remove(cluster.get_directory() / "pool");
  run_poolfs_checked({"mkfs", cluster.get_directory() / "pool", "--size", "64M"});
  cluster.restart_server();
  cluster.restart_host(1);

  EXPECT_EQ(mkdir((cluster.get_mount(0) / "new").c_str(), 0755), -1);
  EXPECT_EQ(errno, EIO);
  EXPECT_EQ(run_json_command("status", cluster.get_pool_location())["hosts"].size(), 1);
  cluster.restart_host(0);
  write_file(cluster.get_mount(0) / "new", "content");
  EXPECT_EQ(read_file(cluster.get_mount(1) / "new"), "content");
}

class StatusTest : public testing::Test {
 protected:
  void SetUp() override { run_poolfs_checked({"mkfs", path_, "--size", "32M"}); }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() / "pool";
};

TEST_F(StatusTest, KeepsDescriptionAsText) {
  const auto host = REQUIRE(FileSystem::join(REQUIRE(open_pool(path_))));
  ASSERT_OK(host->set_description("/mnt/\"é\"\n\033[2J\xff"));
  EXPECT_EQ(run_json_command("status", path_)["hosts"][0]["description"],
            "/mnt/\"é\"\n\033[2J\uFFFD");
  EXPECT_THAT(run_poolfs_checked({"status", path_}), HasSubstr("/mnt/\"é\"\\x0a\\x1b[2J"));
}

TEST_F(StatusTest, WatchShowsLaterChanges) {
  const auto watcher = spawn_poolfs({"status", path_, "--watch", "--json", "--interval", "20ms"});
  const auto wait_for_output = [&](std::string_view text) {
    return wait_until([&] { return watcher->read_standard_output().find(text) != text.npos; });
  };
  ASSERT_TRUE(wait_for_output("\"hosts\":[]}\n"));
  const auto host = REQUIRE(FileSystem::join(REQUIRE(open_pool(path_))));
  EXPECT_TRUE(wait_for_output("\"state\":\"live\""));
}

TEST_F(StatusTest, CommandsPresentTheTokenToTheServer) {
  const std::string token_file = directory_.get_path() / "token";
  write_file(token_file, "0123456789abcdef0123456789abcdef\r\n");
  ASSERT_EQ(chmod(token_file.c_str(), 0600), 0);
  const auto server =
      spawn_poolfs({"serve", path_, "--listen", "127.0.0.1:0", "--token-file", token_file});
  ASSERT_TRUE(wait_until([&] { return server->read_standard_output().ends_with('\n'); }));
  std::string url = server->read_standard_output();
  url = url.substr(url.find("tcp://"), url.size() - url.find("tcp://") - 1);
  for (const char* command : {"status", "fsck"}) {
    EXPECT_THAT(run_poolfs({command, url}).standard_error, HasSubstr("token"));
    EXPECT_EQ(run_poolfs({command, url, "--token-file", token_file}).exit_status, 0);
  }
  const auto host = REQUIRE(FileSystem::join(REQUIRE(open_pool(url, {.token_file = token_file})),
                                             {.has_maintenance_thread = false}));
  const std::string index = std::to_string(host->get_host_index());
  EXPECT_THAT(run_poolfs({"fence", url, index}).standard_error, HasSubstr("token"));
  EXPECT_EQ(run_poolfs({"fence", url, index, "--token-file", token_file}).exit_status, 0);
}

}  // namespace
}  // namespace poolfs::test
