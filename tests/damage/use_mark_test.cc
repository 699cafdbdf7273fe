// A pool file that was in use when it was copied, or when its machine lost power.

#include <thread>

#include "pool/mapped_pool.h"
#include "poolfs/admin.h"
#include "served_pool_fixture.h"
#include "txn/channel.h"

namespace poolfs::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// The offset of the mark in docs/format.md.
constexpr PoolOffset kMarkOffset{2048};

Word load_mark(const std::string& path) {
  Word mark;
  REQUIRE(MappedPool::open_path(path))->get_memory().try_load(kMarkOffset, mark);
  return mark;
}

void store_word(const std::string& path, PoolOffset offset, const Word& word) {
  auto store = PoolOperation::make_store(offset, word);
  REQUIRE(REQUIRE(MappedPool::open_path(path))->get_memory().execute({&store, 1}));
}

class UseMarkTest : public ServedPoolFixture {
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
    EXPECT_EQ(check.exit_status, 4);
    EXPECT_THAT(check.standard_output, names_cause);
    EXPECT_THAT(run_poolfs({"fsck", "--json", path}).standard_output, HasSubstr("unaccepted"));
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
};

TEST_F(UseMarkTest, CopyOfAServedPoolIsRefusedUntilItIsAccepted) {
  start_server();
  copy_pool();
  expect_refusal(copy_path_, "is a copy of a pool that was in use");
  expect_acceptance(copy_path_);
}

TEST_F(UseMarkTest, AcceptingACopyLeavesTheHostsOfTheOriginalAlone) {
  const TestHost host = join_host(path_);
  copy_pool();
  expect_refusal(copy_path_, "is a copy of a pool that was in use");
  expect_acceptance(copy_path_);
  EXPECT_OK(host.write_file("original", "content"));
  EXPECT_THAT(fence_host(REQUIRE(open_pool(path_)), host->get_host_index()).error().message,
              HasSubstr("still exists"));
}

TEST_F(UseMarkTest, LiveCopyOverTheSameInodeIsRefusedAfterACleanStop) {
  start_server();
  copy_pool();
  stop_server(SIGTERM);
  restore_in_place();
  expect_refusal(path_, "was overwritten with a copy");
  expect_acceptance(path_);
}

TEST_F(UseMarkTest, LiveCopyOverTheSameInodeIsRefusedAfterAKill) {
  start_server();
  copy_pool();
  // The attribute follows the mark, so the second renewal proves that the first is complete.
  const uint64_t copied_value = load_mark(copy_path_).value;
  ASSERT_TRUE(wait_until([&] { return load_mark(path_).value >= copied_value + 4; }));
  stop_server(SIGKILL);
  restore_in_place();
  expect_refusal(path_, "was overwritten with a copy");
}

// A file on tmpfs does not depend on the boot ID, so this pool is in the build directory.
TEST_F(UseMarkTest, MarkOfAnotherBootIsRefused) {
  const std::string path = get_poolfs_binary().parent_path() / directory_.get_path().filename();
  const std::unique_ptr<const char, int (*)(const char*)> remover(path.c_str(), unlink);
  std::filesystem::copy_file(path_, path);
  Word mark;
  {
    const TestHost host = join_host(path);
    mark = load_mark(path);
  }
  const bool has_boot_hash = mark.tag >> 32 != 0;
  store_word(path, kMarkOffset, {mark.value, mark.tag ^ uint64_t{2} << 32});
  expect_refusal(path, has_boot_hash ? "lost power" : "is a copy");
  expect_acceptance(path);
}

TEST_F(UseMarkTest, OnlyTheLastUserClearsTheMark) {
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

TEST_F(UseMarkTest, KilledUserNeedsNoOperator) {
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

TEST_F(UseMarkTest, ConcurrentUsersNeverLoseTheMark) {
  std::vector<std::jthread> threads;
  for (int index = 0; index < 4; ++index) {
    threads.emplace_back([this] {
      for (int count = 0; count < 100; ++count) {
        const TestHost host = join_host(path_);
        EXPECT_EQ(load_mark(path_).value & 1, 1);
        EXPECT_OK(host.get_attributes(""));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(load_mark(path_).value & 1, 0);
}

TEST_F(UseMarkTest, PoolInUseOrDamagedIsNotAccepted) {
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
