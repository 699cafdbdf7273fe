// Directory streams on large directories that change.
#include <dirent.h>
#include <gmock/gmock.h>

#include "fuse/fixtures.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

using DirectoryStream = std::unique_ptr<DIR, int (*)(DIR*)>;

DirectoryStream open_stream(const Path& path) { return {opendir(path.c_str()), closedir}; }

// A mount, and a library host that changes its root faster than system calls could.
class DirectoryStreamTest : public MountTest {
 protected:
  void create_entries(int entry_count) {
    cluster_ = &start_cluster({.host_count = 1, .extra_arguments = {"--max-entries", "50k"}});
    writer_ =
        TestHost(REQUIRE(FileSystem::join(REQUIRE(open_pool(cluster_->get_directory() / "pool")))));
    for (int index = 0; index < entry_count; ++index)
      REQUIRE(writer_.make_node(get_name(index), S_IFREG | 0644));
  }
  static std::string get_name(int index) { return fmt::format("{:040}", index); }

  TestCluster* cluster_ = nullptr;
  TestHost writer_;
};
POOLFS_INSTANTIATE_MOUNT_TEST_ON(DirectoryStreamTest, get_pool_transports());

TEST_P(DirectoryStreamTest, SeeksWithinSnapshotWhileAnotherStreamSeesChanges) {
  create_entries(1000);
  const DirectoryStream stream = open_stream(cluster_->get_mount(0));
  std::vector<std::pair<long, std::string>> entries;
  for (long position = 0; const dirent* entry = readdir(stream.get());
       position = telldir(stream.get())) {
    entries.emplace_back(position, entry->d_name);
  }
  ASSERT_EQ(entries.size(), 1002);

  for (int index = 0; index < 1000; index += 2) REQUIRE(writer_.unlink(get_name(index)));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(cluster_->get_mount(0)), {}), 500);
  for (const size_t index : {1001, 1, 2, 700, 257, 258, 500}) {
    seekdir(stream.get(), entries[index].first);
    const dirent* entry = readdir(stream.get());
    ASSERT_NE(entry, nullptr);
    EXPECT_EQ(entry->d_name, entries[index].second);
  }
  seekdir(stream.get(), INT64_MAX);
  EXPECT_EQ(readdir(stream.get()), nullptr);
}

using ListingDaemonMemoryTest = DirectoryStreamTest;
POOLFS_INSTANTIATE_MOUNT_TEST_ON(ListingDaemonMemoryTest, std::vector{MountTransports{}});

// Each stream sees another version of the directory. A copy for each would take over 200 MB.
TEST_P(ListingDaemonMemoryTest, StreamsShareUnchangedEntries) {
  create_entries(20'000);
  const auto get_anonymous_size = [&] {
    return std::stoll(run_shell_checked(R"(awk '/^RssAnon/ { print $2 }' "/proc/$1/status")",
                                        {std::to_string(cluster_->get_host_pid(0))}))
           << 10;
  };
  const int64_t initial_size = get_anonymous_size();
  std::vector<DirectoryStream> streams;
  for (int index = 0; index < 200; ++index) {
    REQUIRE(writer_.unlink(get_name(100 * index)));
    ASSERT_NE(readdir(streams.emplace_back(open_stream(cluster_->get_mount(0))).get()), nullptr);
  }
  // The limit leaves room for the freed memory that AddressSanitizer withholds.
  EXPECT_LT(get_anonymous_size() - initial_size, 100 * kMebibyte);
}

}  // namespace
}  // namespace poolfs::test
