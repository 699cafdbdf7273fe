// A full pool refuses cleanly, still deletes, and gets all its space back.
#include <random>
#include <thread>

#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

struct ScarceResource {
  const char* name;
  FormatOptions format;
  size_t file_size;
  Counter counter;
};

const std::array<ScarceResource, 5> kScarceResources = {{
    {"data", {.data_block_count = 2048}, 3 * kBlockSize, Counter::kNoDataSpace},
    {"records", {.record_count = 1024}, 1, Counter::kNoRecordSpace},
    {"word_lines", {.word_line_count = 512}, 1, Counter::kNoWordSpace},
    {"listing_pages", {.listing_page_count = 64}, 0, Counter::kNoWordSpace},
    {"table", {.bucket_count = 16}, 1, Counter::kNoTableSpace},
}};

// What a sequence of operations that ends with the same names and bytes must leave unchanged.
auto get_live_units(const CheckReport& report) {
  return std::tuple(report.data_blocks.live, report.records.live, report.word_lines.live,
                    report.listing_pages.live, report.used_table_slots, report.inode_count,
                    report.name_count);
}

// Returns the attributes and content of everything at and below `path`.
std::string describe_tree(const TestHost& host, const std::string& path = "") {
  const Attributes inode = REQUIRE(host.get_attributes(path));
  std::string description =
      fmt::format("{} {} {:o} {} {} {} {}\n", path, static_cast<uint64_t>(inode.inode), inode.mode,
                  inode.link_count, inode.size, inode.modify_time, inode.change_time);
  if (S_ISREG(inode.mode)) description += REQUIRE(host.read_file(path));
  if (!S_ISDIR(inode.mode)) return description;
  for (const std::string& name : REQUIRE(host.list_names(path))) {
    description += describe_tree(host, path + "/" + name);
  }
  return description;
}

class ExhaustionTest : public LibraryTest {
 protected:
  // Creates the pool, with an overlay inode, a shard and nothing else for the root directory.
  void create_used_pool(const TestPoolOptions& options) {
    create_pool(options);
    REQUIRE(first_.make_directory("directory"));
    REQUIRE(first_.remove_directory("directory"));
    empty_report_ = reclaim_and_check();
  }

  // Creates files in `directory`, named from 0 upwards, until ENOSPC. Returns their count.
  static int fill_pool(const TestHost& host, const std::string& directory, size_t file_size) {
    for (int index = 0;; ++index) {
      const Result<void> result = host.write_file(fmt::format("{}/{}", directory, index),
                                                  generate_content(index, file_size));
      if (get_errno(result) == ENOSPC) return index;
      REQUIRE(result);
    }
  }

  void expect_all_space_returned() {
    const CheckReport report = reclaim_and_check();
    EXPECT_EQ(get_live_units(report), get_live_units(empty_report_));
    EXPECT_EQ(report.data_blocks.free, new_pool_report_.data_blocks.free);
    EXPECT_EQ(report.records.free, empty_report_.records.free);
    EXPECT_EQ(report.word_lines.free, empty_report_.word_lines.free);
    EXPECT_EQ(report.listing_pages.free, empty_report_.listing_pages.free);
  }

  // Repeats `operation` with new indices until it is refused, and checks that the refusal changed
  // nothing. Returns false if the operation needs none of what the pool lacks.
  bool check_refusal(const std::function<int(int)>& operation) {
    const TestHost observer = pool_->join_mapped_host();
    for (int index = 0; index < 40; ++index) {
      const auto units_before = get_live_units(pool_->check_exactly());
      const std::string tree_before = describe_tree(observer);
      const int code = operation(index);
      if (code == 0) continue;
      EXPECT_STREQ(get_errno_name(code), "ENOSPC");
      EXPECT_TRUE(describe_tree(observer) == tree_before);
      EXPECT_EQ(get_live_units(pool_->check_exactly()), units_before);
      return true;
    }
    return false;
  }

  CheckReport empty_report_;
};
INSTANTIATE_FOR_BACKENDS(ExhaustionTest);

// The inode record shrinks from a block to the size of a small record.
TEST_P(ExhaustionTest, WriteThatMergesExtentsNeedsNoFreeRecord) {
  create_pool({.size = 32 << 20, .format = {.max_entries = 1024}});
  const std::string content(32 * kBlockSize, 'a');
  // Each write would take a record, so together they need more than a failed link leaves.
  std::vector<File> files;
  while (files.size() < 20) {
    files.push_back(REQUIRE(first_.open(fmt::format("file{}", files.size()), O_RDWR | O_CREAT)));
    for (size_t offset = 0; offset < content.size(); offset += 2 * kBlockSize) {
      REQUIRE(write_string(files.back(), offset, "x"));
    }
  }
  REQUIRE(first_.make_node("target", S_IFREG));
  Result<Attributes> link;
  for (int index = 0; link; ++index) link = first_.link("target", std::to_string(index));
  EXPECT_ERRNO(link, ENOSPC);
  for (File& file : files) {
    EXPECT_OK(write_string(file, 0, content));
    EXPECT_TRUE(REQUIRE(read_to_end(file)) == content);
  }
}

TEST_P(ExhaustionTest, SurvivesTwentyTurnoversAtNinetyFivePercent) {
  create_used_pool({.size = 24 << 20});
  const uint64_t capacity = empty_report_.data_blocks.capacity;
  ASSERT_OK(first_.make_directory("cache"));
  std::mt19937 random(1);
  std::vector<std::pair<int, size_t>> objects;  // Name and size.
  uint64_t written_blocks = 0;
  uint64_t live_blocks = 0;
  uint64_t lowest_live_blocks = capacity;
  const auto count_blocks = [](size_t size) { return (size + kBlockSize - 1) / kBlockSize; };

  for (int name = 0; written_blocks < 20 * capacity; ++name) {
    const size_t size = 1 + random() % (GetParam() == Backend::kMapped ? 120'000 : 300'000);
    const Result<void> result = first_.write_file("temporary", generate_content(name, size));
    if (result) {
      ASSERT_OK(first_.rename("temporary", fmt::format("cache/{}", name)));
      objects.emplace_back(name, size);
      written_blocks += count_blocks(size);
      live_blocks += count_blocks(size);
      continue;
    }
    ASSERT_ERRNO(result, ENOSPC);
    lowest_live_blocks = std::min(lowest_live_blocks, live_blocks);
    std::shuffle(objects.begin(), objects.end(), random);
    for (; live_blocks > capacity * 8 / 10; objects.pop_back()) {
      const auto [victim, victim_size] = objects.back();
      const std::string path = fmt::format("cache/{}", victim);
      ASSERT_TRUE(REQUIRE(second_.read_file(path)) == generate_content(victim, victim_size));
      ASSERT_OK(second_.unlink(path));
      live_blocks -= count_blocks(victim_size);
    }
  }
  fmt::print("lowest fill at ENOSPC: {} of {} data blocks\n", lowest_live_blocks, capacity);
  EXPECT_GE(lowest_live_blocks * 100, capacity * 95);
  ASSERT_OK(first_.clear_directory(""));
  expect_all_space_returned();
}

TEST_P(ExhaustionTest, RefusedOperationChangesNothing) {
  for (const ScarceResource& resource : kScarceResources) {
    SCOPED_TRACE(resource.name);
    TearDown();
    create_used_pool({.size = 64 << 20, .format = resource.format});
    for (const char* path : {"full", "source", "target"}) ASSERT_OK(first_.make_directory(path));
    for (int index = 0; index < 40; ++index) {
      ASSERT_OK(first_.make_node(fmt::format("source/{}", index), S_IFREG | 0644));
    }
    {
      File file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
      ASSERT_OK(write_string(file, 0, "content"));
      fill_pool(first_, "full", resource.file_size);
      EXPECT_GT(first_->get_counter(resource.counter), 0);
      const std::string long_text(3000, 'x');
      const auto get_path = [](char kind, int index) {
        return fmt::format("target/{}{}", kind, index);
      };
      const std::vector<std::function<int(int)>> operations = {
          [&](int index) { return get_errno(write_string(file, 3 + index * 9000, long_text)); },
          [&](int) { return get_errno(append_string(file, long_text + long_text)); },
          [&](int index) { return get_errno(first_.open(get_path('f', index), O_RDWR | O_CREAT)); },
          [&](int index) { return get_errno(first_.make_directory(get_path('d', index))); },
          [&](int index) {
            return get_errno(first_.make_symlink(get_path('s', index), long_text));
          },
          [&](int index) { return get_errno(first_.link("source/39", get_path('l', index))); },
          [&](int index) {
            return get_errno(first_.rename(fmt::format("source/{}", index), get_path('r', index)));
          },
      };
      EXPECT_GE(std::ranges::count_if(operations, [&](auto& each) { return check_refusal(each); }),
                3);
    }
    ASSERT_OK(first_.clear_directory(""));
    expect_all_space_returned();
  }
}

TEST_P(ExhaustionTest, NewHostDeletesOnFullPool) {
  for (const ScarceResource& resource : kScarceResources) {
    SCOPED_TRACE(resource.name);
    TearDown();
    create_used_pool({.size = 64 << 20, .format = resource.format});
    for (const char* path : {"full", "empty"}) ASSERT_OK(first_.make_directory(path));
    ASSERT_OK(first_.write_file("file", generate_content(1, 10 * kBlockSize)));
    ASSERT_OK(first_.link("file", "link"));
    fill_pool(first_, "full", resource.file_size);
    {
      const TestHost host = pool_->join_host();
      EXPECT_OK(host.set_attributes("file", {.size = 10 * kBlockSize - 1}));
      EXPECT_OK(host.unlink("link"));
      EXPECT_OK(host.open("file", O_WRONLY | O_TRUNC));
      EXPECT_OK(host.remove_directory("empty"));
      EXPECT_OK(host.clear_directory(""));
    }
    expect_all_space_returned();
  }
}

TEST_P(ExhaustionTest, UnlinkWorksWhileEveryRemovedFileStaysOpen) {
  create_used_pool({.format = {.record_count = 1024}});
  const int file_count = fill_pool(first_, "", 1);
  std::vector<File> files;
  for (int index = 0; index < file_count; ++index) {
    files.push_back(REQUIRE(second_.open(std::to_string(index), O_RDONLY)));
  }
  ASSERT_OK(first_.clear_directory(""));
  files.clear();
  expect_all_space_returned();
}

TEST_P(ExhaustionTest, LargestAtomicWriteFitsIntoSingleFreeBlocks) {
  constexpr uint64_t kBlockCount = 16384;
  create_used_pool({.format = {.max_entries = 4 * kBlockCount, .data_block_count = kBlockCount}});
  const int file_count = fill_pool(pool_->join_mapped_host(), "", kBlockSize);
  ASSERT_GE(file_count, kBlockCount * 95 / 100);
  // Consecutive files hold consecutive blocks, so this frees about one block per bitmap word.
  for (int index = 0; index < file_count; index += 50) {
    ASSERT_OK(first_.unlink(std::to_string(index)));
  }
  reclaim_and_check();
  const std::string content = generate_content(1, kMaxAtomicWriteSize);
  File file = REQUIRE(second_.open("large", O_RDWR | O_CREAT));
  ASSERT_EQ(REQUIRE(write_string(file, 100, content)), content.size());
  EXPECT_TRUE(REQUIRE(first_.read_file("large")) == std::string(100, '\0') + content);
}

TEST_P(ExhaustionTest, HostsThatRaceToFreeOneLargeOrphanAllGetSpace) {
  constexpr int kHostCount = 8;
  constexpr uint64_t kBlockCount = 16384;
  create_used_pool(
      {.format = {
           .max_hosts = kHostCount + 4, .extent_fanout = 8, .data_block_count = kBlockCount}});
  std::vector<TestHost> hosts(kHostCount);
  std::vector<File> files;
  for (TestHost& host : hosts) {
    host = pool_->join_host();
    files.push_back(REQUIRE(host.open(std::to_string(files.size()), O_WRONLY | O_CREAT)));
  }
  // The holes make each block an extent, so that one transaction frees only a few.
  const TestHost filler = pool_->join_mapped_host();
  {
    File file = REQUIRE(filler.open("large", O_WRONLY | O_CREAT));
    for (uint64_t offset = 0; write_string(file, offset, "x");) offset += 2 * kBlockSize;
  }
  ASSERT_OK(filler.unlink("large"));

  const std::string content(4 * kBlockSize, 'x');
  std::vector<std::jthread> threads;
  threads.reserve(files.size());
  for (File& file : files) {
    threads.emplace_back([&] {
      for (int index = 0; index < 50; ++index) ASSERT_OK(append_string(file, content));
    });
  }
}

TEST_P(ExhaustionTest, LongWriteStopsAtAtomicBoundary) {
  create_used_pool({.format = {.data_block_count = 900}});
  const std::string content = generate_content(1, 8 * kMaxAtomicWriteSize);
  File file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
  const size_t written_size = REQUIRE(write_string(file, 0, content));
  EXPECT_EQ(written_size, 3 * kMaxAtomicWriteSize);
  EXPECT_TRUE(REQUIRE(second_.read_file("file")) == content.substr(0, written_size));
}

}  // namespace
}  // namespace poolfs::test
