// A ReplicaDriver without peers, on memory of this process.
#include "server/replica_driver.h"

#include "common/bits.h"
#include "pool/partitioned/member_connection.h"
#include "replication_fixture.h"

namespace poolfs::test {
namespace {

class ReplicaDriverTest : public testing::Test {
 protected:
  static constexpr PoolOffset kHeaderWord = get_high_water_mark_address(1);

  ReplicaConfiguration make_configuration() const {
    return {
        .name = "replica",
        .options = {},
        .file = {.memory = memory_,
                 .local_regions = {{kReplicaRecordOffset, sizeof(ReplicaRecord)}},
                 .checksum_address = get_high_water_mark_address(0),
                 .checksummed_region = {kHeaderWord, memory_.get_size() - to_integer(kHeaderWord)}},
        .mark_file_replicated = [] { return Result<void>(); },
        .scrub_period = std::chrono::milliseconds(10)};
  }

  std::vector<Word> words_ = std::vector<Word>((kScrubSegmentSize + 4096) / sizeof(Word));
  PoolMemory memory_{std::as_writable_bytes(std::span(words_)), false};
  ReplicaDriver driver_{make_configuration(), {}, nullptr};
};

TEST_F(ReplicaDriverTest, ScrubberFindsDamageThatNoBatchUses) {
  words_.back().value = 1;
  driver_.start_timer();
  EXPECT_TRUE(wait_until([&] { return driver_.get_status().damaged_page_count == 1; }));
}

TEST_F(ReplicaDriverTest, ReadIsRefusedIfItsPageWasRepairedBeforeTheVerification) {
  REQUIRE(driver_.handle_request(
      {FrameType::kPromotion, get_bytes(Promotion{driver_.get_status().state_id})}));
  const uint64_t run_id = REQUIRE(driver_.admit_host(0)).run_id;
  words_[to_integer(kHeaderWord) / sizeof(Word)].value = 1;
  for (const bool is_damaged : {true, false}) {
    Word word;
    auto load = PoolOperation::make_load(kHeaderWord, {&word, 1});
    const ReplyPlan plan =
        REQUIRE(driver_.execute_batch(run_id, {&load, 1}, {}, [&]() -> Result<void> {
          TRY(memory_.execute({&load, 1}));
          TRY(driver_.admit_host(0));  // Repairs the header.
          return {};
        }));
    EXPECT_EQ(word.value, is_damaged ? 1 : 0);
    EXPECT_EQ(plan.refusal.has_value(), is_damaged);
  }
}

}  // namespace
}  // namespace poolfs::test
