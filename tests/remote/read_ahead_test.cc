// Sequential reads of a large immutable file on a remote host.
#include "fs/state/read_ahead.h"

#include <future>
#include <random>

#include "remote/file_system_fixture.h"
#include "support/commands.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

constexpr size_t kFileSize = 12'345'678;
constexpr size_t kReadSize = 8192;

class ReadAheadTest : public FileSystemFixture {
 protected:
  void SetUp() override {
    create_pool({.size = uint64_t{64} << 20, .max_hosts = 4});
    const TestHost publisher = join_mapped_host();
    REQUIRE(publisher.make_directory("cache"));
    REQUIRE(publisher->create_cache_tree({}, REQUIRE(publisher.get_attributes("cache")).inode,
                                         {.is_independent = true}));
    REQUIRE(publisher.write_file("cache/temporary", content_));
    REQUIRE(publisher.rename("cache/temporary", "cache/object"));
    host_ = join_host(server_->get_url());
    file_.emplace(REQUIRE(host_.open("cache/object", O_RDONLY)));
    initial_sent_size_ = server_->get_statistics().sent_bytes;
  }

  void check_range(uint64_t offset, size_t size) {
    std::string bytes(size, '\0');
    bytes.resize(REQUIRE(file_->read({}, offset, std::as_writable_bytes(std::span(bytes)))));
    ASSERT_TRUE(bytes == content_.substr(std::min(offset, kFileSize), size)) << offset;
  }

  void check_sequence(uint64_t offset, uint64_t end, size_t size) {
    for (; offset < end; offset += size) check_range(offset, size);
  }

  uint64_t get_sent_size() const {
    return server_->get_statistics().sent_bytes - initial_sent_size_;
  }

  const std::string content_ = generate_content(1, kFileSize);
  TestHost host_;
  std::optional<File> file_;
  uint64_t initial_sent_size_ = 0;
};

TEST_F(ReadAheadTest, SequentialReadsFetchEachByteOnceInFewRequests) {
  uint64_t expected_size = 0;
  for (const size_t size : {kReadSize, size_t{1'000'000}, kFileSize}) {
    EXPECT_LT(count_round_trips([&] { check_sequence(0, kFileSize + size, size); }), 50) << size;
    EXPECT_LT(get_sent_size(), expected_size += kFileSize * 101 / 100) << size;
  }
}

TEST_F(ReadAheadTest, HeaderAndScatteredReadsFetchNothingAhead) {
  check_sequence(0, 4 * kReadSize, kReadSize);
  for (uint64_t index = 1; index <= 10; ++index) check_range(index * 5 % 11 << 20, 100'000);
  file_.reset();
  EXPECT_LT(get_sent_size(), 1'100'000);
}

TEST_F(ReadAheadTest, ConcurrentReadersWithSeeksGetTheRightBytes) {
  std::vector<std::jthread> threads;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    threads.emplace_back([this, random = std::mt19937_64(seed)]() mutable {
      for (int index = 0; index < 10; ++index) {
        const uint64_t offset = random() % kFileSize;
        check_sequence(offset, offset + random() % 3'000'000, 20'000 + random() % 200'000);
      }
    });
  }
}

// The fetches of a ReadAhead fail once `stop_source` has a stop request.
struct StalledFetches {
  static constexpr size_t kBudget = 20;

  std::unique_ptr<ReadAhead> start_reading() {
    auto read_ahead = std::make_unique<ReadAhead>(
        kFileSize, budget,
        [this](uint64_t, std::span<std::byte>, const std::stop_token& stop_token) {
          ++fetch_count;
          EXPECT_TRUE(wait_until(
              [&] { return stop_token.stop_requested() || stop_source.stop_requested(); }));
          return Result<size_t>(make_error(EIO));
        });
    EXPECT_EQ(REQUIRE(read_ahead->read_prefix(0, buffer, {})), 0);
    return read_ahead;
  }

  std::vector<std::byte> buffer{ReadAhead::kChunkSize};
  ReadAhead::Budget budget = kBudget;
  std::stop_source stop_source;
  std::atomic<size_t> fetch_count = 0;
};

TEST(StalledReadAheadTest, WaitIsInterruptibleAndAFailedFetchYieldsNoBytes) {
  StalledFetches fetches;
  const auto read_ahead = fetches.start_reading();
  EXPECT_TRUE(wait_until([&] { return fetches.fetch_count == ReadAhead::kMaxChunkCount; }));
  const std::stop_source stopped;
  stopped.request_stop();
  EXPECT_ERRNO(read_ahead->read_prefix(ReadAhead::kChunkSize, fetches.buffer, stopped.get_token()),
               EINTR);
  fetches.stop_source.request_stop();
  EXPECT_EQ(read_ahead->read_prefix(2 * ReadAhead::kChunkSize, fetches.buffer, {}).value_or(0), 0);
}

TEST(StalledReadAheadTest, ChunksOfAllFilesAreLimitedAndReturnedAtTheClose) {
  StalledFetches fetches;
  std::vector<std::unique_ptr<ReadAhead>> files;
  while (files.size() < 10) files.push_back(fetches.start_reading());
  EXPECT_TRUE(wait_until([&] { return fetches.fetch_count >= StalledFetches::kBudget; }));
  files.clear();
  EXPECT_EQ(fetches.fetch_count, StalledFetches::kBudget);
  EXPECT_EQ(fetches.budget, StalledFetches::kBudget);
}

}  // namespace
}  // namespace poolfs::test
