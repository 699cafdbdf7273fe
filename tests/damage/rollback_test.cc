// A host whose pool has lost something that it wrote or read.
#include <fcntl.h>

#include "poolfs/admin.h"
#include "served_pool_fixture.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class RollbackTest : public ServedPoolFixture {
 protected:
  void SetUp() override {
    ServedPoolFixture::SetUp();
    start_server();
  }

  // The copy is consistent, so a server accepts it, and only the hosts can detect the rollback.
  void copy_pool_of_killed_server() {
    stop_server(SIGKILL);
    copy_pool();
    start_server();
  }
  void restart_server_on_copy() {
    stop_server(SIGKILL);
    restore_in_place();
    start_server();
  }

  // Each call must fail, also after a chance to join again, and none may change the pool.
  void expect_permanent_failure(const TestHost& host, const char* cause) const {
    const size_t host_count = REQUIRE(read_pool_status(REQUIRE(open_pool(path_)))).hosts.size();
    const auto attributes = host.get_attributes("");
    ASSERT_ERRNO(attributes, EIO);
    EXPECT_THAT(attributes.error().message, AllOf(HasSubstr(cause), HasSubstr("mount it again")));
    EXPECT_ERRNO(host->run_maintenance(), EIO);
    EXPECT_ERRNO(host.write_file("late", "content"), EIO);
    EXPECT_ERRNO(host.list_names(""), EIO);
    EXPECT_ERRNO(host->get_space_usage({}), EIO);
    EXPECT_EQ(REQUIRE(read_pool_status(REQUIRE(open_pool(path_)))).hosts.size(), host_count);
    EXPECT_THAT(REQUIRE(check_pool(REQUIRE(open_pool(path_)))).errors, testing::IsEmpty());
  }
};

TEST_F(RollbackTest, WriterFailsAfterItsCommitWasLost) {
  const TestHost host = join_host(url_);
  copy_pool_of_killed_server();
  REQUIRE(host.write_file("lost", "content"));
  restart_server_on_copy();
  expect_permanent_failure(host, "older copy");
  EXPECT_ERRNO(join_host(url_).read_file("lost"), ENOENT);
}

TEST_F(RollbackTest, ReaderFailsAfterACommitOfAMappedHostWasLost) {
  const TestHost reader = join_host(url_);
  copy_pool_of_killed_server();
  REQUIRE(join_host(path_).write_file("lost", "content"));
  REQUIRE(reader.get_attributes("lost"));
  restart_server_on_copy();
  expect_permanent_failure(reader, "older copy");
}

TEST_F(RollbackTest, IdleHostFailsAfterOthersHaveSentMoreBatchesThanWereLost) {
  const TestHost host = join_host(url_);
  copy_pool_of_killed_server();
  REQUIRE(host.write_file("lost", "content"));
  restart_server_on_copy();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    REQUIRE(join_host(url_).write_file("other", "content"));
    stop_server(SIGTERM);
    start_server();
  }
  expect_permanent_failure(host, "older copy");
}

TEST_F(RollbackTest, FencedHostNeverReadsAnotherFileThroughAnOldHandle) {
  const TestHost reader = join_host(url_);
  copy_pool_of_killed_server();
  REQUIRE(join_host(url_).write_file("x", "x"));
  File file = REQUIRE(reader.open("x", O_RDONLY));
  restart_server_on_copy();
  REQUIRE(fence_host(REQUIRE(open_pool(url_)), reader->get_host_index()));
  // The second takes the record of the lost writer, and repeats its transaction IDs and inode
  // numbers.
  const std::array new_hosts = {join_host(url_), join_host(url_)};
  REQUIRE(new_hosts[1].write_file("y", "y"));
  const Result<std::string> content = read_to_end(file);
  EXPECT_ERRNO(content, EIO) << content.value_or("");
  expect_permanent_failure(reader, "older copy");
}

TEST_F(RollbackTest, HostFailsOnACleanCopyFromBeforeItJoined) {
  stop_server(SIGTERM);
  copy_pool();
  start_server();
  const TestHost host = join_host(url_);
  stop_server(SIGTERM);
  std::filesystem::rename(path_, directory_.get_path() / "original");
  std::filesystem::rename(copy_path_, path_);
  start_server();
  expect_permanent_failure(host, "older copy");
  EXPECT_THAT(server_->read_standard_error(), HasSubstr("which this pool lacks"));

  // The failure outlasts the return of the right pool.
  stop_server(SIGTERM);
  std::filesystem::rename(directory_.get_path() / "original", path_);
  start_server();
  expect_permanent_failure(host, "older copy");
}

TEST_F(RollbackTest, FileIsOverwrittenUnderARunningServer) {
  const TestHost host = join_host(url_);
  copy_pool();
  REQUIRE(host.write_file("lost", "content"));
  restore_in_place();
  expect_permanent_failure(host, "overwritten");
  EXPECT_THAT(server_->read_standard_error(), HasSubstr("overwritten"));
  EXPECT_FALSE(open_pool(url_));
}

TEST_F(RollbackTest, FileIsOverwrittenUnderAMappedHost) {
  stop_server(SIGTERM);
  copy_pool();
  const TestHost host = join_host(path_);
  REQUIRE(host.write_file("lost", "content"));
  restore_in_place();
  expect_permanent_failure(host, "overwritten");
  EXPECT_TRUE(read_file(path_) == read_file(copy_path_));
}

TEST_F(RollbackTest, AcceptingAPoolFailsEveryEarlierHost) {
  const TestHost host = join_host(url_);
  REQUIRE(host.write_file("kept", "content"));
  stop_server(SIGKILL);
  copy_pool();
  remove_host_state_files(path_);
  std::filesystem::rename(copy_path_, path_);
  run_poolfs_checked({"fsck", "--accept", path_});
  start_server();
  expect_permanent_failure(host, "fsck --accept");
  EXPECT_EQ(REQUIRE(join_host(url_).read_file("kept")), "content");
}

TEST_F(RollbackTest, HostContinuesIfNothingThatItSawWasLost) {
  const TestHost host = join_host(url_);
  File file = REQUIRE(host.open("log", O_RDWR | O_CREAT));
  REQUIRE(append_string(file, "1"));
  stop_server(SIGKILL);
  start_server();
  REQUIRE(append_string(file, "2"));

  stop_server(SIGTERM);
  copy_pool();
  start_server();
  REQUIRE(join_host(url_).write_file("unseen", "content"));
  stop_server(SIGTERM);
  std::filesystem::rename(copy_path_, path_);
  start_server();
  REQUIRE(append_string(file, "3"));
  EXPECT_EQ(REQUIRE(read_to_end(file)), "123");
}

class MountRollbackTest : public MountTest {};

TEST_P(MountRollbackTest, OldDescriptorAndNewWritesGetEio) {
  TestCluster& cluster = start_cluster({.size = "64M", .timeout = std::chrono::seconds(120)});
  const std::string pool = cluster.get_directory() / "pool";
  const std::string copy = cluster.get_directory() / "copy";
  const pid_t server_pid = cluster.get_server_pid();
  ASSERT_EQ(kill(server_pid, SIGSTOP), 0);
  EXPECT_TRUE(wait_until([&] {
    return read_file(fmt::format("/proc/{}/stat", server_pid)).find(") T ") != std::string::npos;
  }));
  std::filesystem::copy_file(pool, copy);
  ASSERT_EQ(kill(server_pid, SIGCONT), 0);
  write_file(cluster.get_mount(0) / "x", "x");
  const FileDescriptor file(open((cluster.get_mount(1) / "x").c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_TRUE(file.is_valid());

  cluster.kill_server();
  std::filesystem::rename(copy, pool);
  EXPECT_THAT([&] { cluster.restart_server(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("fsck --accept")));
  run_poolfs_checked({"fsck", "--accept", pool});
  cluster.restart_server();
  cluster.restart_host(0);
  write_file(cluster.get_mount(0) / "y", "y");

  char byte = 0;
  EXPECT_EQ(read(file.get(), &byte, 1), -1);
  EXPECT_EQ(errno, EIO);
  EXPECT_EQ(mkdir((cluster.get_mount(1) / "new").c_str(), 0755), -1);
  EXPECT_EQ(errno, EIO);
  EXPECT_THAT(read_file(cluster.get_directory() / "host1.log"), HasSubstr("older copy"));
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(MountRollbackTest, std::vector<MountTransports>{{.pool = "tcp"}});

}  // namespace
}  // namespace poolfs::test
