// A pool file that was in use when it was copied, or when its machine lost power.

#include <sys/xattr.h>

#include <thread>

#include "pool/mapped/mapped_pool.h"
#include "poolfs/admin.h"
#include "served_pool_fixture.h"
#include "session/reconnecting_connection.h"

namespace poolfs::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// The offset of the flag in docs/internals/format.md.
constexpr PoolOffset kFlagOffset{2048};

Word load_flag(const std::string& path) {
  Word flag;
  REQUIRE(MappedPool::open_path(path))->get_memory().try_load(kFlagOffset, flag);
  return flag;
}

void store_word(const std::string& path, PoolOffset offset, const Word& word) {
  auto store = PoolOperation::make_store(offset, word);
  REQUIRE(REQUIRE(MappedPool::open_path(path))->get_memory().execute({&store, 1}));
}

class DirtyFlagTest : public ServedPoolFixture {
 protected:
  void expect_refusal(const std::string& path, const char* cause) const {
    const auto names_cause = AllOf(HasSubstr(cause), HasSubstr("poolfs fsck --accept " + path));
    const std::string content = read_file(path);
    const auto host = FileSystem::join(REQUIRE(open_pool(path)));
    ASSERT_ERRNO(host, EUCLEAN);
    const TemporaryDirectory mount_point;
    for (const auto& arguments : std::vector<std::vector<std::string>>{
             {"serve", path, "--listen", "127.0.0.1:0"},
             {"mount", path, mount_point.get_path(), "--read-only"}}) {
      const ProcessResult result = run_poolfs(arguments);
      EXPECT_EQ(result.exit_status, 1) << arguments[0];
      EXPECT_THAT(result.standard_error, names_cause) << arguments[0];
    }
    const ProcessResult check = run_poolfs({"fsck", path});
    const bool is_damaged = !REQUIRE(check_pool(REQUIRE(open_pool(path)))).errors.empty();
    EXPECT_TRUE(is_copy_torn_ || !is_damaged);
    EXPECT_EQ(check.exit_status, is_damaged ? 1 : 4);
    EXPECT_THAT(check.standard_output, names_cause);
    EXPECT_THAT(run_poolfs({"fsck", "--json", path}).standard_output,
                HasSubstr(is_damaged ? "damaged" : "unaccepted"));
    EXPECT_TRUE(read_file(path) == content) << "the file was modified";
  }

  static void expect_acceptance(const std::string& path) {
    run_poolfs_checked({"fsck", "--accept", path});
    const TestHost host = join_host(path);
    EXPECT_OK(host.write_file("new", "content"));
    EXPECT_OK(host->run_maintenance());
    EXPECT_EQ(REQUIRE(read_pool_status(REQUIRE(open_pool(path)))).hosts.size(), 1);
    run_poolfs_checked({"fsck", path});
  }

  // Writes the copy that a sequential reader gets if the pool changes when it has read one half.
  void write_torn_copy(const std::string& first_content, const std::string& second_content) {
    const size_t half_size = first_content.size() / 2;
    write_file(copy_path_, first_content.substr(0, half_size) + second_content.substr(half_size));
    is_copy_torn_ = true;
  }

  // The first write may fall into the renewal period of the previous batch.
  void write_until_renewal(const TestHost& host) const {
    const Word flag = load_flag(path_);
    ASSERT_TRUE(
        wait_until([&] { return host.write_file("file", "content") && load_flag(path_) != flag; }));
  }

  // The fixture's directory is on tmpfs, and this path in the build directory.
  const std::string disk_path_ =
      get_poolfs_binary().parent_path() / directory_.get_path().filename();
  const std::unique_ptr<const char, int (*)(const char*)> remover_{disk_path_.c_str(), unlink};
  bool is_copy_torn_ = false;
};

TEST_F(DirtyFlagTest, CopyOfAServedPoolIsRefusedUntilItIsAccepted) {
  start_server();
  copy_pool();
  expect_refusal(copy_path_, "is a copy of a pool that was in use");
  expect_acceptance(copy_path_);
}

TEST_F(DirtyFlagTest, AcceptingACopyLeavesTheHostsOfTheOriginalAlone) {
  const TestHost host = join_host(path_);
  copy_pool();
  expect_refusal(copy_path_, "is a copy of a pool that was in use");
  expect_acceptance(copy_path_);
  EXPECT_OK(host.write_file("original", "content"));
  EXPECT_THAT(fence_host(REQUIRE(open_pool(path_)), host->get_host_index()).error().message,
              HasSubstr("still exists"));
}

TEST_F(DirtyFlagTest, LiveCopyOverTheSameInodeIsRefusedAfterACleanStop) {
  start_server();
  copy_pool();
  stop_server(SIGTERM);
  restore_in_place();
  expect_refusal(path_, "is a copy of a pool that was in use");
  expect_acceptance(path_);
}

// The server executes no batch, so the copy differs from the killed server's pool only by the kill.
TEST_F(DirtyFlagTest, LiveCopyOverTheSameInodeIsRefusedAfterAnImmediateKill) {
  for (const char* restore_command :
       {R"(cp "$1" "$2")", R"(cp --archive "$1" "$2")", R"(cat "$1" 1<>"$2")"}) {
    SCOPED_TRACE(restore_command);
    start_server();
    run_shell_checked(R"(cp --archive "$1" "$2")", {path_, copy_path_});
    stop_server(SIGKILL);
    run_shell_checked(restore_command, {copy_path_, path_});
    expect_refusal(path_, "is a copy of a pool that was in use");
    expect_acceptance(path_);
  }
}

TEST_F(DirtyFlagTest, RestoreThatReplacesAttributesAndTimesIsRefusedAfterACleanStop) {
  start_server();
  run_shell_checked(R"(cp --archive "$1" "$2")", {path_, copy_path_});
  stop_server(SIGTERM);
  run_shell_checked(R"(cp --archive "$1" "$2")", {copy_path_, path_});
  expect_refusal(path_, "is a copy of a pool that was in use");
}

TEST_F(DirtyFlagTest, RestoreIsRefusedWithoutExtendedAttributes) {
  start_server();
  copy_pool();
  stop_server(SIGTERM);
  restore_in_place();
  // Each call lists the names that remain.
  std::array<char, 4096> names{};
  while (listxattr(path_.c_str(), names.data(), names.size()) > 0 &&
         removexattr(path_.c_str(), names.data()) == 0) {
  }
  expect_refusal(path_, "is a copy of a pool that was in use");
}

TEST_F(DirtyFlagTest, CopyThatBeganBeforeAUseIsRefused) {
  const std::string idle_content = read_file(path_);
  std::optional<TestHost> host = join_host(path_);
  REQUIRE(host->write_file("file", "content"));
  write_torn_copy(idle_content, read_file(path_));
  expect_refusal(copy_path_, "changed meanwhile");
  host.reset();
  write_torn_copy(idle_content, read_file(path_));
  restore_in_place();
  expect_refusal(path_, "changed meanwhile");
}

TEST_F(DirtyFlagTest, CopyThatBeganAfterAKillAndOverlappedARestartIsRefused) {
  start_server();
  stop_server(SIGKILL);
  const std::string killed_content = read_file(path_);
  start_server();
  stop_server(SIGKILL);
  write_torn_copy(killed_content, read_file(path_));
  restore_in_place();
  expect_refusal(path_, "changed meanwhile");
  expect_acceptance(path_);
}

TEST_F(DirtyFlagTest, InterruptedCopyOfAnIdlePoolIsRefused) {
  const std::string older_content = read_file(path_);
  REQUIRE(join_host(path_).write_file("file", "content"));
  for (const std::string& target : {older_content, std::string(older_content.size(), '\0')}) {
    write_torn_copy(read_file(path_), target);
    expect_refusal(copy_path_, "incomplete copy");
  }
}

TEST_F(DirtyFlagTest, TornCopyUnderAPausedServerIsRefusedAfterItsKill) {
  start_server();
  const std::string earlier_content = read_file(path_);
  write_until_renewal(join_host(url_));
  server_->send_signal(SIGSTOP);
  write_torn_copy(earlier_content, read_file(path_));
  restore_in_place();
  stop_server(SIGKILL);
  expect_refusal(path_, "changed meanwhile");
}

TEST_F(DirtyFlagTest, LiveCopyUnderAnIdleHostIsRefusedBeforeAndAfterTheHostNotices) {
  std::optional<TestHost> host = join_host(path_);
  copy_pool();
  write_until_renewal(*host);
  restore_in_place();
  expect_refusal(path_, "is a copy of a pool that was in use");
  EXPECT_ERRNO(host->read_file("file"), EIO);
  host.reset();
  expect_refusal(path_, "is a copy of a pool that was in use");
}

TEST_F(DirtyFlagTest, UserKilledBetweenTheFlagAndTheTrailerNeedsNoOperator) {
  for (int count = 0; count < 3; ++count) {
    start_server();
    stop_server(SIGKILL);
    const Word flag = load_flag(path_);
    store_word(path_, kFlagOffset, {flag.value + 2, flag.tag});
  }
  EXPECT_OK(join_host(path_).write_file("file", "content"));
}

// A file on tmpfs does not depend on the boot ID.
TEST_F(DirtyFlagTest, FlagOfAnotherBootIsRefused) {
  const std::string& path = disk_path_;
  std::filesystem::copy_file(path_, path);
  Word flag;
  {
    const TestHost host = join_host(path);
    flag = load_flag(path);
  }
  const bool has_boot_hash = flag.tag >> 32 != 0;
  store_word(path, kFlagOffset, {flag.value, flag.tag ^ uint64_t{2} << 32});
  expect_refusal(path, has_boot_hash ? "lost power" : "is a copy");
  expect_acceptance(path);
}

TEST_F(DirtyFlagTest, OnlyTheLastUserClearsTheFlag) {
  std::optional<TestHost> host = join_host(path_);
  start_server();
  stop_server(SIGTERM);
  copy_pool();
  expect_refusal(copy_path_, "is a copy");
  REQUIRE(host->write_file("file", "content"));
  host.reset();
  copy_pool();
  EXPECT_EQ(REQUIRE(join_host(copy_path_).read_file("file")), "content");
  // A clean copy may also replace a later state of its own inode.
  REQUIRE(join_host(path_).unlink("file"));
  restore_in_place();
  const TestHost first = join_host(path_);
  EXPECT_EQ(REQUIRE(join_host(path_).read_file("file")), "content");
}

TEST_F(DirtyFlagTest, KilledUserNeedsNoOperator) {
  start_server();
  REQUIRE(join_host(url_).write_file("file", "content"));
  stop_server(SIGKILL);
  run_poolfs_checked({"fsck", path_});
  std::filesystem::rename(path_, copy_path_);
  EXPECT_EQ(REQUIRE(join_host(copy_path_).read_file("file")), "content");
  // That host was the last user, and left cleanly.
  std::filesystem::copy_file(copy_path_, path_);
  EXPECT_EQ(REQUIRE(join_host(path_).read_file("file")), "content");
}

// The kernel must then resolve a write fault for the dying thread.
TEST_F(DirtyFlagTest, UserKilledAfterWriteBackNeedsNoOperator) {
  std::filesystem::copy_file(path_, disk_path_);
  server_ = spawn_poolfs({"serve", disk_path_, "--listen", url_});
  wait_for_server_url(*server_);
  run_shell_checked(R"(sync "$1")", {disk_path_});
  stop_server(SIGKILL);
  EXPECT_OK(join_host(disk_path_).write_file("file", "content"));
}

TEST_F(DirtyFlagTest, MoreUsersThanProcessSlotsShareTheFile) {
  const auto pool = REQUIRE(open_pool(path_));
  std::vector<std::shared_ptr<DirtyFlag>> flags(kProcessSlotCount);
  for (auto& flag : flags) flag = REQUIRE(pool->acquire_dirty_flag());
  REQUIRE(join_host(path_).write_file("file", "content"));
  flags.clear();
  copy_pool();
  EXPECT_EQ(REQUIRE(join_host(copy_path_).read_file("file")), "content");
}

TEST_F(DirtyFlagTest, ConcurrentUsersNeverLoseTheFlag) {
  std::vector<std::jthread> threads;
  for (int index = 0; index < 4; ++index) {
    threads.emplace_back([this] {
      for (int count = 0; count < 100; ++count) {
        const TestHost host = join_host(path_);
        EXPECT_EQ(load_flag(path_).value & 1, 1);
        EXPECT_OK(host.get_attributes(""));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(load_flag(path_).value & 1, 0);
}

TEST_F(DirtyFlagTest, PoolInUseOrDamagedIsNotAccepted) {
  start_server();
  EXPECT_THAT(run_poolfs({"fsck", "--accept", path_}).standard_error, HasSubstr("stop it first"));
  EXPECT_THAT(run_poolfs({"fsck", "--accept", url_}).standard_error, HasSubstr("by its path"));
  copy_pool();
  const Layout layout =
      REQUIRE(attach_pool(REQUIRE(open_pool(path_)), get_system_environment()))->layout;
  store_word(copy_path_, layout.get_usage_word(WorkerIndex{0}, Heap::kLine), {.value = 5});
  const ProcessResult result = run_poolfs({"fsck", "--accept", copy_path_});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("--force"));
  EXPECT_ERRNO(FileSystem::join(REQUIRE(open_pool(copy_path_))), EUCLEAN);
  EXPECT_EQ(run_poolfs({"fsck", "--accept", "--force", copy_path_}).exit_status, 1);
  EXPECT_OK(join_host(copy_path_).list_names(""));
}

}  // namespace
}  // namespace poolfs::test
