// Stops a transaction over two words, usually in two partitions, at each of its accesses.
#include <gtest/gtest.h>

#include "simulation/cluster/cluster.h"
#include "support/result_assertions.h"
#include "txn/transaction.h"

namespace poolfs::simulation {
namespace {

constexpr uint32_t kWordIndex = 40;  // Of a global word that the pool does not use.

// A worker that has joined nothing.
class Client {
 public:
  Client(Cluster& cluster, uint32_t worker)
      : process(cluster.get_simulator().add_process(fmt::format("client{}", worker))),
        pool_context_(REQUIRE(attach_pool(process.get_pool(), process))),
        connection_(*pool_context_),
        txn_(connection_, WorkerIndex{worker}) {
    txn_.set_sequence(REQUIRE(recover_worker(connection_, WorkerIndex{worker})));
  }

  // Adds 1 to the word of each of `partitions`. Unless `may_vote`, the commit is ordered.
  Result<void> increment_words(std::initializer_list<uint32_t> partitions, bool may_vote = true) {
    if (!may_vote) txn_.resume_history({.conflict_count = 2});
    return run_transaction(txn_, [&]() -> Result<void> {
      for (const uint32_t partition : partitions)
        TRY(txn_.store(get_word(partition), TRY(txn_.load(get_word(partition))) + 1));
      return {};
    });
  }
  uint64_t load_word(uint32_t partition, uint32_t index = kWordIndex) {
    return REQUIRE(run_transaction(txn_, [&] { return txn_.load(get_word(partition, index)); }));
  }
  std::array<uint64_t, 2> load_words() {
    return REQUIRE(run_transaction(txn_, [&]() -> Result<std::array<uint64_t, 2>> {
      return std::array{TRY(txn_.load(get_word(0))), TRY(txn_.load(get_word(1)))};
    }));
  }

  // Fetches the word of each partition in a batch of its own, and adds the second with `add_word`.
  // Returns the number of batches that the validation takes.
  uint64_t count_validation_batches(Result<void> (Transaction::*add_word)(PoolOffset,
                                                                          const Word&)) {
    uint64_t initial_count = 0;
    REQUIRE(run_transaction(txn_, [&]() -> Result<void> {
      txn_.refresh(get_word(0));
      TRY(txn_.load(get_word(0)));
      Word word;
      txn_.begin_validated_batch().add_words(PoolOperation::make_load(get_word(1), {&word, 1}));
      TRY(txn_.fetch_validated_batch());
      initial_count = connection_.get_count(Counter::kBatches);
      return (txn_.*add_word)(get_word(1), word);
    }));
    return connection_.get_count(Counter::kBatches) - initial_count;
  }

  Process& process;

 private:
  PoolOffset get_word(uint32_t partition, uint32_t index = kWordIndex) const {
    const Layout& layout = pool_context_->layout;
    if (layout.is_partitioned()) return layout.get_global_word(index, PartitionIndex{partition});
    // Without partitions, all global words are used. These three are counters of other operations.
    if (index != kWordIndex) return layout.get_directory_move_word();
    return partition == 0 ? layout.get_cache_tree_word() : layout.get_pin_word();
  }

  std::unique_ptr<PoolContext> pool_context_;
  ReconnectingConnection connection_;
  Transaction txn_;
};

ClusterOptions make_cluster_options(uint64_t seed, uint32_t partition_count = 2) {
  return {.simulator = {.seed = seed, .is_remote = true},
          .format = {.max_hosts = 2,
                     .partition_count = partition_count,
                     .workers_per_host = 1,
                     .hazard_slots_per_host = 16,
                     .removal_log_capacity = 2,
                     .bucket_count = 4,
                     .record_count = 32,
                     .word_line_count = 32,
                     .listing_page_count = 32,
                     .data_block_count = 32}};
}

// Runs `interfere` while `action` is paused before each of its accesses in turn, and then `check`.
// The seeds vary the order in which the parts of a batch run.
void explore_pauses(const std::function<void(Client&)>& action,
                    const std::function<void(Client&)>& interfere,
                    const std::function<void(Client&)>& check) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    bool was_paused = true;
    for (uint64_t access_index = 0; std::exchange(was_paused, false); ++access_index) {
      SCOPED_TRACE(fmt::format("seed {}, access {}", seed, access_index));
      Cluster cluster(make_cluster_options(seed));
      cluster.get_simulator().set_store_observer({});
      Client victim(cluster, 0);
      Client survivor(cluster, 1);
      victim.process.call_before_access(access_index, [&] {
        was_paused = true;
        victim.process.pause();
      });
      victim.process.spawn_fiber([&] {
        action(victim);
        victim.process.call_before_access(0, nullptr);
      });
      cluster.run_fibers();
      survivor.process.spawn_fiber([&] { interfere(survivor); });
      cluster.run_fibers();
      victim.process.resume();
      cluster.run_fibers();
      check(survivor);
      EXPECT_EQ(cluster.get_failure(), std::nullopt);
      cluster.get_simulator().shut_down();
    }
  }
}

// The parameter is false for an ordered commit.
using PartitionTransactionTest = testing::TestWithParam<bool>;

TEST_P(PartitionTransactionTest, CommitIsAtomicBesideChangeOfEitherWord) {
  for (const uint32_t partition : {0, 1}) {
    std::array<uint64_t, 2> expected{1, 1};
    ++expected[partition];
    explore_pauses(
        [](Client& client) {
          EXPECT_TRUE(client.increment_words({0, 1}, GetParam()));
        },
        [&](Client& client) {
          EXPECT_TRUE(client.increment_words({partition}));
          const auto values = client.load_words();
          EXPECT_EQ(values[partition], values[1 - partition] + 1);
        },
        [&](Client& client) { EXPECT_EQ(client.load_words(), expected); });
  }
}

TEST_P(PartitionTransactionTest, ReaderSeesBothWordsAtOneInstant) {
  const auto expect_equal_words = [](Client& client) {
    const auto values = client.load_words();
    EXPECT_EQ(values[0], values[1]);
  };
  explore_pauses(
      expect_equal_words,
      [](Client& client) {
        EXPECT_TRUE(client.increment_words({0, 1}, GetParam()));
      },
      expect_equal_words);
}

// A key can be removed without a change of its bucket version, so that word cannot date a miss.
TEST(PartitionValidationTest, OnlyASlotIsDatedByItsTransactionId) {
  Cluster cluster(make_cluster_options(0));
  cluster.get_simulator().set_store_observer({});
  Client client(cluster, 0);
  REQUIRE(client.increment_words({0, 1}));
  EXPECT_EQ(client.count_validation_batches(&Transaction::add_slot_to_read_set), 0U);
  EXPECT_EQ(client.count_validation_batches(&Transaction::add_to_read_set), 1U);
  REQUIRE(client.increment_words({1}));
  EXPECT_EQ(client.count_validation_batches(&Transaction::add_slot_to_read_set), 1U);
  cluster.get_simulator().shut_down();
}

// R11. The victim's next call touches neither word, and no later helper may change the outcome.
void check_timed_out_commits(uint32_t partition_count, bool may_vote) {
  bool has_timed_out = true;
  for (uint64_t access_index = 0; has_timed_out; ++access_index) {
    Cluster cluster(make_cluster_options(access_index, partition_count));
    cluster.get_simulator().set_store_observer({});
    Client victim(cluster, 0);
    Client survivor(cluster, 1);
    victim.process.call_before_access(access_index, [&] { victim.process.begin_outage(); });
    victim.process.spawn_fiber([&] {
      std::ignore = victim.increment_words({0, 1}, may_vote);
      victim.process.call_before_access(0, nullptr);
      has_timed_out = victim.process.has_outage();
      victim.process.end_outage();
      victim.load_word(0, kWordIndex + 1);
    });
    cluster.run_fibers();
    const uint64_t last_value = survivor.load_word(1);
    EXPECT_EQ(survivor.load_word(0), last_value) << "access " << access_index;
    EXPECT_EQ(survivor.load_word(1), last_value) << "access " << access_index;
    cluster.get_simulator().shut_down();
  }
}

TEST_P(PartitionTransactionTest, TimedOutCommitIsFinalAfterTheNextCall) {
  check_timed_out_commits(2, GetParam());
}

TEST(SinglePartitionTransactionTest, TimedOutCommitIsFinalAfterTheNextCall) {
  check_timed_out_commits(1, /*may_vote=*/false);
}

INSTANTIATE_TEST_SUITE_P(Simulation, PartitionTransactionTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Voting" : "Ordered"; });

}  // namespace
}  // namespace poolfs::simulation
