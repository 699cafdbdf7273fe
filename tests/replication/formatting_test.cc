// Two formatters of one served pool, as after the replacement of a paused first machine.
#include <fmt/format.h>

#include <future>

#include "admin/mkfs/served_pool.h"
#include "admin/pool_member.h"
#include "format/open_pool.h"
#include "pool/mapped/mapped_pool.h"
#include "replication_fixture.h"

namespace poolfs::test {
namespace {

using Phase = MakePoolProgress::Phase;

constexpr uint32_t kMemberCount = 3;

class FormattingTest : public testing::Test {
 protected:
  void SetUp() override {
    options_.size = 48 << 20;
    options_.max_hosts = 4;
    options_.partition_count = kMemberCount;
    options_.base_directory = directory_.get_path() / "base";
    run_shell_checked("mkdir $1 && echo base > $1/source", {options_.base_directory});
    REQUIRE(make_unformatted_member(get_path(0), options_));
    superblock_ = REQUIRE(fetch_unchecked_superblock(*REQUIRE(MappedPool::open_path(get_path(0)))));
    std::vector<std::string> urls;
    for (uint32_t index = 0; index < kMemberCount; ++index) {
      if (index != 0) REQUIRE(make_empty_member(get_path(index), superblock_, index, false));
      start_server(index);
      urls.push_back(format_member_url({ports_[index].get_address()}));
    }
    url_ = fmt::to_string(fmt::join(urls, ","));
  }

  std::filesystem::path get_path(uint32_t index) const {
    return directory_.get_path() / fmt::format("member{}", index);
  }

  void start_server(uint32_t index) {
    servers_[index].start_process(
        {"serve", get_path(index), "--threads=1", "--listen=" + ports_[index].get_address()});
  }

  // Calls `pause` when `phase` begins, with the formatter's pool if it has opened that.
  Result<bool> format_pool(Phase phase = {}, std::function<void(Pool*)> pause = {}) const {
    std::shared_ptr<Pool> pool;
    MakePoolOptions options = options_;
    options.report_progress = [&](const MakePoolProgress& progress) {
      if (progress.phase == phase && pause) std::exchange(pause, {})(pool.get());
    };
    const auto open_members = [&](uint64_t incarnation) -> Result<std::shared_ptr<Pool>> {
      pool = TRY(
          open_remote_pool(url_, load_token_key({}).value(), {.fixed_incarnation = incarnation}));
      return pool;
    };
    return format_served_pool(open_members, options, true);
  }

  void format_and_use_pool() const {
    ASSERT_TRUE(REQUIRE(format_pool()));
    write_files();
  }

  // Also replaces the closed sockets, which alone would end the formatter's next write.
  void expect_no_reconnection(Pool& pool) const {
    const Layout layout = REQUIRE(superblock_.compute_layout());
    const auto connection = pool.create_connection(0);
    for (const PartitionIndex partition : layout.get_partitions()) {
      Word word;
      auto load = PoolOperation::make_load(layout.get_global_word(0, partition), {&word, 1});
      Result<size_t> result;
      do {
        result = connection->reconnect_partitions(PartitionSet::make(partition), {}).and_then([&] {
          return connection->execute({&load, 1}, {});
        });
      } while (!result && result.error().code == ECONNRESET);
      EXPECT_ERRNO(result, ECANCELED);
    }
  }

  void write_files() const {
    const TestHost host = join_pool(url_);
    for (int index = 0; index < kFileCount; ++index)
      REQUIRE(host.write_file(fmt::format("file{}", index), std::string(5000 + index, 'c')));
  }

  void expect_intact_pool() const {
    run_poolfs_checked({"fsck", "--data", url_});
    const TestHost host = join_pool(url_);
    EXPECT_EQ(REQUIRE(host.read_file("source")), "base\n");
    for (int index = 0; index < kFileCount; ++index)
      EXPECT_EQ(REQUIRE(host.read_file(fmt::format("file{}", index))).size(), 5000 + index);
  }

  static constexpr int kFileCount = 30;
  TemporaryDirectory directory_;
  MakePoolOptions options_;
  Superblock superblock_;
  std::array<ReservedPort, kMemberCount> ports_;
  std::array<TestServer, kMemberCount> servers_;
  std::string url_;
};

TEST_F(FormattingTest, FormatterThatPausesInItsScanFindsThePoolFormatted) {
  EXPECT_FALSE(REQUIRE(format_pool(Phase::kScanning, [&](Pool*) { format_and_use_pool(); })));
  expect_intact_pool();
}

TEST_F(FormattingTest, FormatterThatPausesAfterItsClaimWritesNothingMore) {
  EXPECT_FALSE(format_pool(Phase::kCopying, [&](Pool* pool) {
    format_and_use_pool();
    expect_no_reconnection(*pool);
  }));
  expect_intact_pool();
}

TEST_F(FormattingTest, FormatterStopsWhileItsSuccessorIsUnfinished) {
  std::promise<void> successor_paused;
  std::promise<void> successor_resumed;
  const auto pause_successor = [&](Pool*) {
    successor_paused.set_value();
    successor_resumed.get_future().wait();
  };
  std::future<Result<bool>> successor;
  EXPECT_FALSE(format_pool(Phase::kCopying, [&](Pool* pool) {
    successor = std::async(std::launch::async,
                           [&] { return format_pool(Phase::kCopying, pause_successor); });
    successor_paused.get_future().wait();
    expect_no_reconnection(*pool);
  }));
  successor_resumed.set_value();
  EXPECT_TRUE(REQUIRE(successor.get()));
  write_files();
  expect_intact_pool();
}

// A restarted server has forgotten every revocation.
TEST_F(FormattingTest, RevokedFormatterDoesNotReconnectToARestartedServer) {
  EXPECT_FALSE(format_pool(Phase::kCopying, [&](Pool* pool) {
    format_and_use_pool();
    for (uint32_t index = 0; index < kMemberCount; ++index) {
      servers_[index].stop_process(SIGTERM);
      start_server(index);
    }
    expect_no_reconnection(*pool);
  }));
  expect_intact_pool();
}

}  // namespace
}  // namespace poolfs::test
