// Failures that build caches are known to meet on other shared file systems.
#include <gmock/gmock.h>

#include <barrier>
#include <future>
#include <sstream>

#include "fuse/fixtures.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

constexpr int kRoundCount = 300;

int try_rename(const Path& source, const Path& target) {
  return get_call_errno(std::rename(source.c_str(), target.c_str()));
}

class SharedCacheTest : public TwoMountTest {
 protected:
  // Calls `action` on both hosts at once, and returns the two results.
  std::array<int, 2> race_hosts(
      const std::function<int(const Path& mount, int host_index)>& action) {
    std::barrier start(2);
    const auto run = [&](const Path& mount, int host_index) {
      start.arrive_and_wait();
      return action(mount, host_index);
    };
    auto first_result = std::async(std::launch::async, run, first_, 0);
    const int second_result = run(second_, 1);
    return {first_result.get(), second_result};
  }

  // Replaces a file in a loop on the first host, while the second reads it.
  void expect_readers_always_succeed() {
    const auto make_content = [](int version) { return fmt::format("{0:08} {0:08}", version); };
    publish_file(first_ / "stats", make_content(0));
    auto writer = std::async(std::launch::async, [&] {
      for (int version = 1; version <= 5 * kRoundCount; ++version) {
        publish_file(first_ / "stats", make_content(version));
      }
    });
    int previous_version = 0;
    do {
      ASSERT_EQ(try_stat(second_ / "stats"), 0);
      const std::string content = read_range(open_file(second_ / "stats", O_RDONLY), 0, 100);
      const int version = std::stoi(content);
      ASSERT_EQ(content, make_content(version));
      ASSERT_GE(version, std::exchange(previous_version, version));
    } while (writer.wait_for(std::chrono::seconds(0)) != std::future_status::ready);
    writer.get();
  }
};

TEST_P(SharedCacheTest, ReplacedStatisticsFileIsAlwaysReadable) { expect_readers_always_succeed(); }

// The free space holds 64 versions, so replaced ones are freed without a grace period.
TEST_P(SharedCacheTest, ReplacedStatisticsFileIsAlwaysReadableOnANearlyFullPool) {
  write_file(first_ / "reserve", generate_content(0, 64 * kBlockSize));
  const FileDescriptor filler = open_file(first_ / "filler", O_WRONLY | O_CREAT);
  for (const size_t size : {size_t{1} << 20, size_t{kBlockSize}}) {
    const std::string content = generate_content(1, size);
    while (write(filler.get(), content.data(), size) > 0) continue;
    ASSERT_EQ(errno, ENOSPC);
  }
  cluster_->wait_for_open_file_count(1);
  remove(first_ / "reserve");
  expect_readers_always_succeed();
}

TEST_P(SharedCacheTest, AppendsOfTwoHostsStayWhole) {
  const auto make_record = [](int host_index, int index) {
    return fmt::format("{} {} {}", host_index, index, std::string(index * 37 % 6000, 'x'));
  };
  race_hosts([&](const Path& mount, int host_index) {
    const FileDescriptor log = open_file(mount / "log", O_WRONLY | O_CREAT | O_APPEND);
    for (int index = 0; index < kRoundCount; ++index) {
      write_all(log, make_record(host_index, index) + "\n");
    }
    return 0;
  });
  std::array<int, 2> record_counts{};
  std::istringstream log(read_file(first_ / "log"));
  for (std::string line; std::getline(log, line);) {
    const int host_index = line.starts_with('1') ? 1 : 0;
    ASSERT_EQ(line, make_record(host_index, record_counts[host_index]++));
  }
  EXPECT_THAT(record_counts, testing::Each(kRoundCount));
}

TEST_P(SharedCacheTest, OneOfTwoLinksWins) {
  write_file(first_ / "0", "0");
  write_file(second_ / "1", "1");
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string name = fmt::format("object{}", round);
    const auto results = race_hosts([&](const Path& mount, int host_index) {
      return get_call_errno(
          link((mount / std::to_string(host_index)).c_str(), (mount / name).c_str()));
    });
    ASSERT_THAT(results, testing::UnorderedElementsAre(0, EEXIST));
    ASSERT_EQ(read_file(first_ / name), results[0] == 0 ? "0" : "1");
  }
  EXPECT_EQ(hard_link_count(first_ / "0") + hard_link_count(first_ / "1"), kRoundCount + 2);
}

TEST_P(SharedCacheTest, DirectoriesMovedIntoEachOtherFormNoLoop) {
  for (int round = 0; round < kRoundCount; ++round) {
    const std::array<Path, 2> names = {"a", "b"};
    for (const Path& name : names) create_directory(first_ / name);
    const auto results = race_hosts([&](const Path& mount, int host_index) {
      return try_rename(mount / names[host_index], mount / names[1 - host_index] / "moved");
    });
    ASSERT_THAT(results, testing::UnorderedElementsAre(0, testing::AnyOf(ENOENT, EINVAL)));
    ASSERT_EQ(remove_all(second_ / names[results[0] == 0 ? 1 : 0]), 2);
  }
}

TEST_P(SharedCacheTest, CreateLandsInTheDirectoryThatReplacedAnother) {
  create_directory(first_ / "cache");
  for (int round = 0; round < 20; ++round) {
    const FileDescriptor held = open_file(first_ / "cache", O_RDONLY);
    const Path previous = second_ / fmt::format("previous{}", round);
    if (round % 2 == 0) {
      rename(second_ / "cache", previous);
    } else {
      remove_all(second_ / "cache");
    }
    create_directory(second_ / "cache");
    const std::string name = std::to_string(round);
    write_file(first_ / "cache" / name, name);
    ASSERT_EQ(read_file(second_ / "cache" / name), name);
    ASSERT_FALSE(exists(previous / name));
  }
}

TEST_P(SharedCacheTest, RenameNeverFailsBecauseOfContention) {
  std::vector<std::future<void>> publishers;
  for (const Path& mount : {first_, first_, first_, second_, second_, second_}) {
    publishers.push_back(std::async(std::launch::async, [mount] {
      for (int round = 0; round < kRoundCount; ++round) publish_file(mount / "object", "content");
    }));
  }
  for (auto& publisher : publishers) EXPECT_NO_THROW(publisher.get());
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(first_), {}), 1);
}

TEST_P(SharedCacheTest, OneOfTwoRenamesOfAFileWins) {
  for (int round = 0; round < kRoundCount; ++round) {
    write_file(first_ / "source", "");
    const auto results = race_hosts(
        [](const Path& mount, int) { return try_rename(mount / "source", mount / "target"); });
    ASSERT_THAT(results, testing::UnorderedElementsAre(0, ENOENT));
  }
}

POOLFS_INSTANTIATE_MOUNT_TEST(SharedCacheTest);

}  // namespace
}  // namespace poolfs::test
