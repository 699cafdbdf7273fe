// The daemon's memory for writable mappings, and its calls on its own mount.
#include <list>

#include "fuse/fixtures.h"
#include "support/result_assertions.h"
#include "support/shared_mapping.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

bool is_first_page_cached(const Mapping& mapping) {
  unsigned char state = 0;
  check_call(mincore(mapping.get_data(), 1, &state), "mincore");
  return (state & 1) != 0;
}

// Returns 0 if the rename has kept the page. It drops it if the daemon's own call has failed.
int store_and_rename(const Path& path) {
  write_file(path, ".");
  const SharedMapping mapping(open_file(path, O_RDWR), 1);
  mapping.store_byte(0, 'a');
  rename(path, Path(path) += ".new");
  return is_first_page_cached(mapping) ? 0 : 1;
}

using MappingCostTest = ObservedMountTest;

TEST_P(MappingCostTest, RenameFlushesDirtyPagesWhileTheRootDirectoryIsLocked) {
  start_hosts();
  if (!check_shared_mapping_support(remote_)) return;
  create_directory(remote_ / "directory");
  ASSERT_EQ(run_in_process([&] { return store_and_rename(local_ / "directory/first"); }), 0);
  std::atomic<int> exit_status = -1;
  observed_->set_hook(FUSE_MKDIR, "", [&] {
    exit_status = run_in_process([&] { return store_and_rename(local_ / "directory/second"); });
  });
  EXPECT_EQ(run_in_process([&] { return mkdir((local_ / "other").c_str(), 0755); }), 0);
  EXPECT_EQ(exit_status, 0);
  EXPECT_EQ(read_file(remote_ / "directory/second.new"), "a");
}

TEST_P(MappingCostTest, LockTakesNoRoundTripOrRequestForEachMappedFile) {
  constexpr int kFileCount = 30;
  start_hosts();
  for (int index = 0; index < kFileCount; ++index) write_file(remote_ / std::to_string(index), ".");
  const ForkedProcess mapper([&] {
    std::list<Mapping> mappings;
    for (int index = 0; index < kFileCount; ++index) {
      const FileDescriptor file = open_file(local_ / std::to_string(index), O_RDWR);
      if (mappings.emplace_back(file, 1, PROT_READ, MAP_PRIVATE).get_content() != ".") return 1;
    }
    write_file(remote_ / "lock", "");
    return pause();
  });
  ASSERT_TRUE(wait_until([&] { return exists(remote_ / "lock"); }));
  // The periodic update of the open files can add to any one attempt.
  EXPECT_TRUE(wait_until([&] {
    const uint64_t batch_count = observed_->get_counter(Counter::kBatches);
    observed_->take_request_counts();
    EXPECT_EQ(
        run_in_process([&] { return try_flock(open_file(local_ / "lock", O_RDONLY), LOCK_EX); }),
        0);
    int request_count = 0;
    for (const auto& [name, count] : observed_->take_request_counts()) request_count += count;
    return request_count < kFileCount &&
           observed_->get_counter(Counter::kBatches) - batch_count < kFileCount;
  }));
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(MappingCostTest, get_remote_transports());

using MovedMountPointTest = TwoMountTest;

TEST_P(MovedMountPointTest, DaemonStillFlushesDirtyPagesAndUpdatesTheSize) {
  write_file(second_ / "log", "a");
  const FileDescriptor log = open_file(first_ / "log", O_RDONLY);
  const Mapping mapping(log, 2, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.get_content()[0], 'a');
  const Path moved = Path(cluster_->get_directory()) += " moved";
  rename(cluster_->get_directory(), moved);
  EXPECT_NO_THROW({
    write_range(open_file(moved / second_.filename() / "log", O_WRONLY), 1, "b");
    EXPECT_EQ(get_status(log).st_size, 2);
    EXPECT_EQ(mapping.get_content(), "ab");
    if (check_shared_mapping_support(moved / first_.filename())) {
      EXPECT_EQ(store_and_rename(moved / first_.filename() / "file"), 0);
    }
  });
  rename(moved, cluster_->get_directory());
}

POOLFS_INSTANTIATE_MOUNT_TEST(MovedMountPointTest);

TEST(WritableMappingTest, PagesBeyondTheCopyLimitAreSavedOrReported) {
  constexpr size_t kSize = 4 * kMaxAtomicWriteSize;
  constexpr size_t kMaxCopyCount = 300;
  const TestPool pool(Backend::kMapped, {});
  const TestHost host = pool.join_host();
  std::string cache = generate_content(0, kSize);
  const auto get_page = [&](size_t index) {
    return std::as_bytes(std::span(cache)).subspan(index * kBlockSize, kBlockSize);
  };
  File writer = REQUIRE(host.open("file", O_RDWR | O_CREAT));
  REQUIRE(write_string(writer, 0, cache));
  fuse::WritableMapping mapping(REQUIRE(host.open("file", O_RDWR)), {}, kMaxCopyCount);
  std::vector<std::byte> buffer(kMaxAtomicWriteSize);
  for (size_t offset = 0; offset < kSize; offset += buffer.size()) {
    REQUIRE(mapping.read_pages({}, offset, buffer, kSize));
  }
  std::string expected = cache;
  expected[0] = ++cache[0];
  EXPECT_OK(mapping.write_pages({}, 0, get_page(0)));
  expected[kBlockSize] = ++cache[kBlockSize];
  EXPECT_OK(mapping.write_snapshot({}, kBlockSize, get_page(1), UINT64_MAX));
  ++cache[2 * kBlockSize];
  REQUIRE(write_string(writer, 2 * kBlockSize + 1, {&++expected[2 * kBlockSize + 1], 1}));
  EXPECT_ERRNO(mapping.write_pages({}, 2 * kBlockSize, get_page(2)), EIO);
  EXPECT_TRUE(REQUIRE(host.read_file("file")) == expected);
  EXPECT_EQ(fuse::WritableMapping::get_copy_count(), kMaxCopyCount);
}

TEST(WritableMappingTest, LocalChangesDuringAWriteBackAreNoConflict) {
  const TestPool pool(Backend::kMapped, {});
  const TestHost host = pool.join_host();
  File writer = REQUIRE(host.open("file", O_RDWR | O_CREAT));
  REQUIRE(write_string(writer, 0, "...."));
  // The change of byte 1 is in progress. That of byte 2 begins and commits right after the listing.
  const auto list_local_changes = [&] {
    REQUIRE(write_string(writer, 2, "c"));
    return std::vector{fuse::ByteRange{1, 1}};
  };
  fuse::WritableMapping mapping(REQUIRE(host.open("file", O_RDWR)),
                                {.list_local_changes = list_local_changes});
  std::vector<std::byte> page(kBlockSize);
  page.resize(REQUIRE(mapping.read_pages({}, 0, page, 4)));
  page[0] = std::byte{'a'};
  REQUIRE(write_string(writer, 1, "b"));
  EXPECT_OK(mapping.write_pages({}, 0, page));
  EXPECT_EQ(REQUIRE(host.read_file("file")), "abc.");
}

// Returns the content of the file "abcdef" after the write-back of `cache`.
std::string write_back_page(std::string_view cache, int expected_errno, uint64_t visible_size,
                            std::optional<uint64_t> old_size = std::nullopt) {
  const TestPool pool(Backend::kMapped, {});
  const TestHost host = pool.join_host();
  File writer = REQUIRE(host.open("file", O_RDWR | O_CREAT));
  REQUIRE(write_string(writer, 0, "abcdef"));
  fuse::WritableMapping mapping(REQUIRE(host.open("file", O_RDWR)), {});
  std::string page(kBlockSize, '\0');
  page.resize(
      REQUIRE(mapping.read_pages({}, 0, std::as_writable_bytes(std::span(page)), visible_size)));
  EXPECT_EQ(page, "abcdef");
  if (old_size) mapping.mark_old_size(*old_size);
  mapping.mark_overwritten({0, kBlockSize});
  const Result<void> result = mapping.write_pages({}, 0, std::as_bytes(std::span(cache)));
  EXPECT_EQ(result ? 0 : result.error().code, expected_errno);
  return REQUIRE(host.read_file("file"));
}

TEST(WritableMappingTest, ZerosBeyondTheVisibleSizeAreNoStores) {
  EXPECT_EQ(write_back_page({"a\0\0\0E\0", 6}, EIO, 2), std::string("a\0cdEf", 6));
  EXPECT_EQ(write_back_page({"a\0cdEf", 6}, 0, 2), std::string("a\0cdEf", 6));
}

TEST(WritableMappingTest, OnlyAZeroedTailBeyondTheOldSizeIsNoStore) {
  EXPECT_EQ(write_back_page({"Ab\0\0\0\0", 6}, EIO, 6, 2), "Abcdef");
  EXPECT_EQ(write_back_page({"Ab\0\0e\0", 6}, 0, 6, 2), std::string("Ab\0\0e\0", 6));
  EXPECT_EQ(write_back_page({"Ab\0\0\0\0", 6}, 0, 6), std::string("Ab\0\0\0\0", 6));
}

}  // namespace
}  // namespace poolfs::test
