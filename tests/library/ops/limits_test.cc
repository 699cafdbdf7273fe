// The limits in docs/reference/limits.md. bench/limits.sh measures the large cases through a mount.
#include "support/library_fixture.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

constexpr uint64_t kTebibyte = uint64_t{1} << 40;

using LimitsTest = LibraryTest;
INSTANTIATE_FOR_BACKENDS(LimitsTest);

TEST_P(LimitsTest, NameOfEveryLengthAndByteWorks) {
  create_pool();
  std::vector<std::string> names;
  for (size_t length = 1; length <= kMaxNameLength; ++length) {
    std::string name = generate_content(length, length);
    std::ranges::replace_if(
        name, [](char byte) { return byte == '\0' || byte == '/' || byte == '.'; }, '\xFF');
    ASSERT_OK(first_.write_file("temporary", name));
    ASSERT_OK(first_.rename("temporary", name));
    names.push_back(name);
  }
  std::ranges::sort(names);
  EXPECT_EQ(REQUIRE(second_.list_names("")), names);
  for (const std::string& name : names) EXPECT_EQ(REQUIRE(second_.read_file(name)), name);
}

TEST_P(LimitsTest, LongerNameOrSymlinkTargetIsRefused) {
  create_pool();
  const std::string name(kMaxNameLength + 1, 'n');
  ASSERT_OK(first_.write_file("file", ""));
  EXPECT_ERRNO(first_.find_inode(name), ENAMETOOLONG);
  EXPECT_ERRNO(first_.write_file(name, ""), ENAMETOOLONG);
  EXPECT_ERRNO(first_.make_directory(name), ENAMETOOLONG);
  EXPECT_ERRNO(first_.link("file", name), ENAMETOOLONG);
  EXPECT_ERRNO(first_.rename("file", name), ENAMETOOLONG);
  EXPECT_ERRNO(first_.rename(name, "file"), ENAMETOOLONG);
  EXPECT_ERRNO(first_.unlink(name), ENAMETOOLONG);
  EXPECT_ERRNO(first_.make_symlink("symlink", std::string(kMaxSymlinkLength + 1, 't')),
               ENAMETOOLONG);
}

TEST_P(LimitsTest, DirectoryMovesOnlyToBoundedDepth) {
  create_pool();
  std::vector<InodeNumber> chain = {kRootInode};
  while (chain.size() <= kMaxAncestorCount + 1) {
    chain.push_back(REQUIRE(first_->make_directory({}, chain.back(), "deep", 0755)).inode);
  }
  ASSERT_OK(first_.make_directory("moved"));
  EXPECT_ERRNO(first_->rename({}, kRootInode, "moved", chain.back(), "moved"), ENAMETOOLONG);
  EXPECT_OK(first_->rename({}, kRootInode, "moved", chain[kMaxAncestorCount], "moved"));
}

TEST_P(LimitsTest, FileEndsAtMaximumSize) {
  create_pool();
  File file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
  EXPECT_ERRNO(file.set_attributes({}, {.size = kMaxFileSize + 1}), EFBIG);
  EXPECT_ERRNO(file.allocate({}, 0, kMaxFileSize, 1), EFBIG);
  EXPECT_ERRNO(file.allocate({}, 0, UINT64_MAX, 2), EFBIG);
  EXPECT_ERRNO(write_string(file, kMaxFileSize, "x"), EFBIG);
  EXPECT_ERRNO(write_string(file, UINT64_MAX, "xy"), EFBIG);
  EXPECT_EQ(REQUIRE(write_string(file, kMaxFileSize - 2, "abc")), 2);
  EXPECT_ERRNO(append_string(file, "x"), EFBIG);
  EXPECT_EQ(REQUIRE(read_string(file, kMaxFileSize - 3, 10)), std::string("\0ab", 3));
}

TEST_P(LimitsTest, SparseFileCostsOnlyItsData) {
  create_pool();
  {
    File file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
    ASSERT_OK(file.set_attributes({}, {.size = kTebibyte}));
    const uint64_t stride = kTebibyte / 256;
    for (uint64_t offset = stride; offset < kTebibyte; offset += stride) {
      ASSERT_OK(write_string(file, offset - 4, generate_content(offset, 8)));
    }
    for (uint64_t offset = stride; offset < kTebibyte; offset += stride) {
      ASSERT_EQ(REQUIRE(file.seek({}, offset - stride / 2, SEEK_DATA)), offset - kBlockSize);
      ASSERT_EQ(REQUIRE(read_string(file, offset - 4, 8)), generate_content(offset, 8));
    }
    EXPECT_EQ(REQUIRE(second_.get_attributes("file")).block_count, 2 * 255);
  }
  ASSERT_OK(first_.unlink("file"));
  EXPECT_EQ(reclaim_and_check().data_blocks.live, 0);
  EXPECT_LT(first_->get_counter(Counter::kBatches), 20'000);
}

// The memory server makes each creation a round trip, so its directory is smaller.
TEST_P(LimitsTest, CostPerEntryIsConstantInLargeDirectory) {
  const uint64_t entry_count = GetParam() == Backend::kMapped ? 1'000'000 : 5'000;
  create_pool({.size = (uint64_t{64} << 20) + entry_count * 1200,
               .format = {.max_entries = entry_count * 22 / 10}});
  const auto count_batches = [&](uint64_t first_index, uint64_t end_index) {
    const uint64_t initial_count = first_->get_counter(Counter::kBatches);
    for (uint64_t index = first_index; index < end_index; ++index) {
      REQUIRE(first_->make_node({}, kRootInode, std::to_string(index), S_IFREG | 0644));
    }
    return first_->get_counter(Counter::kBatches) - initial_count;
  };
  const uint64_t tenth = entry_count / 10;
  const uint64_t first_batch_count = count_batches(0, tenth);
  count_batches(tenth, 9 * tenth);
  EXPECT_LT(count_batches(9 * tenth, entry_count), 2 * first_batch_count);

  EXPECT_EQ(REQUIRE(second_->list_directory({}, kRootInode)).entries.size(), entry_count);
  EXPECT_LT(second_->get_counter(Counter::kBatches), 20 + entry_count / 100);
  ASSERT_OK(second_.clear_directory(""));
  EXPECT_EQ(reclaim_and_check().name_count, 0);
}

using MountLimitsTest = MountTest;
POOLFS_INSTANTIATE_MOUNT_TEST_ON(MountLimitsTest, get_pool_transports());

TEST_P(MountLimitsTest, ToolsReachLimitsAndGetStandardErrors) {
  const TestCluster& cluster = start_cluster();
  const ProcessResult result = run_shell(R"sh(
      export LC_ALL=C
      cd "$1"
      name=$(printf '\377%.0s' {1..255})
      echo content > "$name"
      cat "$2/$name"
      truncate --size 1T sparse
      echo end >> sparse
      cp --sparse=auto sparse copy
      tail --bytes 4 "$2/copy"
      stat --format '%s %b' "$2/copy"
      truncate --size 8T sparse
      touch "${name}x" || truncate --size +1 sparse || head -c 1 /dev/zero >> sparse || true)sh",
                                         {cluster.get_mount(0), cluster.get_mount(1)});
  EXPECT_EQ(result.standard_output, "content\nend\n1099511627780 8\n");
  EXPECT_THAT(result.standard_error,
              testing::ContainsRegex("File name too long.*File too large.*File too large"));
}

}  // namespace
}  // namespace poolfs::test
