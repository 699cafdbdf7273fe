// One flipped bit in the words of a host record or of its workers.
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "admin/admin.h"
#include "damage/sample_pool.h"
#include "pool_editor.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

// In the sample pool, host 1 has joined, and host 2 is the first free record.
constexpr HostIndex kJoinedHost{1};
constexpr HostIndex kFreeHost{2};
constexpr unsigned kFirstStateBit = 64;

class HostRecordTest : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log_)));
  }
  void TearDown() override { spdlog::set_default_logger(original_logger_); }

  // Bits from 64 on are those of the tag.
  void flip_bit(PoolOffset word, unsigned bit) {
    pool_->get_bytes()[to_integer(word) + bit / 8] ^= std::byte{1} << bit % 8;
  }
  void reset_pool() {
    std::ranges::copy(std::as_bytes(std::span(sample_)), pool_->get_bytes().begin());
    log_.str("");
  }
  TestHost join_host(bool is_read_only = false) {
    FileSystemOptions options = environment_.make_host_options();
    options.is_read_only = is_read_only;
    return TestHost(REQUIRE(FileSystem::join(pool_, options)));
  }
  size_t count_hosts() const { return REQUIRE(read_pool_status(pool_)).hosts.size(); }
  std::vector<std::string> list_errors() { return REQUIRE(check_pool(pool_, environment_)).errors; }

  // Joins, writes, lists and leaves, all without the record `damaged_host`.
  void expect_service(HostIndex damaged_host) {
    const auto index = static_cast<uint32_t>(damaged_host);
    const size_t host_count = count_hosts();
    {
      const TestHost host = join_host();
      EXPECT_NE(host->get_host_index(), index);
      EXPECT_OK(host.write_file("new", make_sample_content("new", 20'000)));
      EXPECT_EQ(REQUIRE(host.list_names("many")).size(), 80);
      EXPECT_OK(host->get_space_usage({}));
      EXPECT_OK(host->run_maintenance());
    }
    EXPECT_EQ(REQUIRE(join_host(true).read_file("files/small")), "small");
    EXPECT_EQ(count_hosts(), host_count) << "a host record has leaked";
    EXPECT_THAT(log_.str(), HasSubstr(fmt::format("skipping the damaged host record {}", index)));
  }

  const PoolContent sample_ = make_sample_pool();
  const std::shared_ptr<BufferPool> pool_ = std::make_shared<BufferPool>(sample_);
  const PoolEditor editor_{*pool_};
  const Layout& layout_ = editor_.get_layout();
  const WorkerIndex free_worker_ = layout_.get_worker(kFreeHost, 1);
  SeededEnvironment environment_{2, Liveness::kUnknown};
  std::ostringstream log_;
  const std::shared_ptr<spdlog::logger> original_logger_ = spdlog::default_logger();
};

// Slots 0 and 1 hold the emergency reserve. Many of these values are in range, and name units that
// have another owner.
TEST_F(HostRecordTest, EveryFlippedBitOfAFreeRecordsReservationIsSkipped) {
  for (const uint32_t slot : {0, 1, 2}) {
    for (unsigned bit = 0; bit < kFirstStateBit + 2; ++bit) {
      SCOPED_TRACE(fmt::format("slot {}, bit {}", slot, bit));
      reset_pool();
      flip_bit(layout_.get_reservation_word(free_worker_, slot), bit);
      expect_service(kFreeHost);
      ASSERT_THAT(list_errors(), Contains(HasSubstr("host record 2: ")));
    }
  }
}

TEST_F(HostRecordTest, OtherDamagedWordsOfAFreeRecordAreSkipped) {
  const std::vector<std::pair<PoolOffset, unsigned>> flips = {
      {layout_.get_removal_log_word(free_worker_), 0},
      {layout_.get_removal_log_word(free_worker_), 15},
      {layout_.get_removal_log_word(free_worker_), kFirstStateBit},
      {layout_.get_removal_log_entry(free_worker_, 1), kFirstStateBit},
      {layout_.get_usage_word(free_worker_, Heap::kData), kFirstStateBit}};
  for (const auto& [word, bit] : flips) {
    SCOPED_TRACE(fmt::format("offset {}, bit {}", to_integer(word), bit));
    reset_pool();
    flip_bit(word, bit);
    expect_service(kFreeHost);
    EXPECT_THAT(list_errors(), Contains(HasSubstr("host record 2: ")));
  }
}

TEST_F(HostRecordTest, DamagedOwnerWordIsReported) {
  for (const unsigned bit : {0U, 1U, 40U, unsigned{kFirstStateBit}}) {
    reset_pool();
    flip_bit(layout_.get_owner_word(layout_.get_worker(HostIndex{kFreeHost}, 1)), bit);
    EXPECT_THAT(list_errors(), Contains(HasSubstr("owner word of worker 5"))) << "bit " << bit;
  }
}

// Its next owner would repeat transaction IDs, and with them inode numbers.
TEST_F(HostRecordTest, StatusWordWithALowerSequenceIsSkipped) {
  REQUIRE(join_host().write_file("earlier", "content"));
  const PoolOffset status = layout_.get_status_word(layout_.get_worker(kFreeHost, 0));
  const uint64_t sequence =
      get_transaction_sequence(get_transaction_id(editor_.get_object<Word>(status)));
  ASSERT_NE(sequence, 0U);
  flip_bit(status, kFirstStateBit + 2 + std::countr_zero(sequence));
  expect_service(kFreeHost);
  EXPECT_THAT(list_errors(), Contains(HasSubstr("status word of worker")));
}

TEST_F(HostRecordTest, InvalidRecordIsSkippedUntilItIsFenced) {
  // The first makes the record of a running host look free.
  for (const auto& [host, bit] : {std::pair(kJoinedHost, 0U),
                                  {kJoinedHost, 1U},
                                  {kJoinedHost, 2U},
                                  {kFreeHost, 20U},
                                  {kFreeHost, kFirstStateBit}}) {
    SCOPED_TRACE(fmt::format("host {}, bit {}", static_cast<uint32_t>(host), bit));
    reset_pool();
    flip_bit(layout_.get_host_word(host), bit);
    expect_service(host);
    EXPECT_THAT(list_errors(), Contains(HasSubstr("has an invalid state")));
    EXPECT_ERRNO(fence_host(pool_, static_cast<uint32_t>(host), {}, environment_), EBUSY);
    EXPECT_OK(
        fence_host(pool_, static_cast<uint32_t>(host), {.is_powered_off = true}, environment_));
    EXPECT_THAT(list_errors(), testing::IsEmpty());
  }
}

TEST_F(HostRecordTest, FencingFreesARecordWithADamagedWorker) {
  const WorkerIndex worker = layout_.get_worker(HostIndex{0}, 0);
  const auto removal_log =
      RemovalLogState::decode(editor_.get_value(layout_.get_removal_log_word(worker)));
  for (const auto& [word, bit] :
       {std::pair(layout_.get_reservation_word(worker, 40), 3U),
        {layout_.get_removal_log_entry(worker, removal_log.get_tail()), 30U}}) {
    reset_pool();
    flip_bit(word, bit);
    EXPECT_OK(fence_host(pool_, 0, {.is_powered_off = true}, environment_));
    EXPECT_EQ(count_hosts(), 1);
    expect_service(HostIndex{0});
    EXPECT_THAT(list_errors(), Contains(HasSubstr("host record 0: ")));
  }
}

TEST_F(HostRecordTest, RunningHostNeverAdoptsADamagedReservation) {
  const TestHost host = join_host();
  REQUIRE(host.write_file("before", "content"));
  const WorkerIndex worker = layout_.get_worker(kFreeHost, 0);
  for (uint32_t slot = 0; slot < 8; ++slot) flip_bit(layout_.get_reservation_word(worker, slot), 0);
  EXPECT_OK(host.write_file("after", make_sample_content("after", 20'000)));
  EXPECT_NE(host->get_host_index(), static_cast<uint32_t>(kFreeHost));
  EXPECT_EQ(REQUIRE(host.read_file("after")), make_sample_content("after", 20'000));
}

TEST_F(HostRecordTest, RunningHostFreesNothingForADamagedRemovalLogEntry) {
  for (const unsigned bit : {0U, 1U, 2U, 3U, 4U, 5U, 6U, 7U, 31U}) {
    reset_pool();
    const TestHost host = join_host();
    const auto replace_file = [&] {
      return host.write_file("new", "").and_then([&] { return host.rename("new", "file"); });
    };
    REQUIRE(replace_file());
    const WorkerIndex worker = layout_.get_worker(kFreeHost, 0);
    const auto log =
        RemovalLogState::decode(editor_.get_value(layout_.get_removal_log_word(worker)));
    ASSERT_GT(log.count, 0);
    flip_bit(layout_.get_removal_log_entry(worker, log.get_tail()), bit);
    for (int count = 0; count < 8; ++count) ASSERT_OK(replace_file()) << bit;
    EXPECT_THAT(list_errors(), testing::ElementsAre(HasSubstr("is leaked"))) << bit;
  }
}

TEST_F(HostRecordTest, ReservationsOfFormat1GetTheirCheckCodesFromTheFirstOwner) {
  for (uint32_t slot = 0; slot < kReservationSlotCount; ++slot) {
    uint64_t& value = editor_.get_value(layout_.get_reservation_word(free_worker_, slot));
    value = Reservation::decode(value).encode();
  }
  EXPECT_THAT(list_errors(), testing::IsEmpty());
  EXPECT_EQ(join_host()->get_host_index(), static_cast<uint32_t>(kFreeHost));
  flip_bit(layout_.get_reservation_word(free_worker_, 0), 0);
  expect_service(kFreeHost);
}

TEST_F(HostRecordTest, CommandsKeepWorking) {
  flip_bit(layout_.get_reservation_word(free_worker_, 0), 50);
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "pool";
  write_file(path, {reinterpret_cast<const char*>(pool_->get_bytes().data()), pool_->get_size()});
  const ProcessResult result = run_shell(R"(
    cd "$2"
    mkdir mount
    "$1" mount pool mount --read-only
    trap 'umount mount' EXIT
    cat mount/files/small
    "$1" status pool
    "$1" fence pool 0
    ! "$1" fsck pool)",
                                         {get_poolfs_binary(), directory.get_path()});
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_THAT(result.standard_error, HasSubstr("skipping the damaged host record 2: reservation"));
  EXPECT_THAT(result.standard_output, HasSubstr("error: host record 2: reservation 0 of worker"));
}

}  // namespace
}  // namespace poolfs::test
