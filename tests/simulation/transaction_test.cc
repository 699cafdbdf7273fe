// The transaction layer by itself: workers move amounts between words whose sum must never change.
#include "txn/transaction.h"

#include <gtest/gtest.h>

#include "simulation/backend/simulator.h"
#include "simulation/test_scale.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

constexpr uint32_t kWorkerCount = 3;
constexpr uint32_t kAccountCount = 4;
constexpr uint64_t kPoolSize = 2 << 20;

// The accounts, and each worker's count of its transfers.
class Bank {
 public:
  explicit Bank(const SimulatorOptions& options)
      : memory_(kPoolSize / sizeof(Word)),
        simulator_(std::as_writable_bytes(std::span(memory_)), options),
        layout_(REQUIRE(Layout::compute(REQUIRE(
            plan_geometry(kPoolSize, {.max_hosts = 1, .workers_per_host = kWorkerCount}))))) {}
  Bank(const Bank&) = delete;
  Bank& operator=(const Bank&) = delete;
  ~Bank() { simulator_.shut_down(); }

  Simulator& get_simulator() { return simulator_; }

  // Starts a process that makes `transfer_count` transfers, and checks the sum after each.
  Process& start_worker(uint32_t index, uint64_t transfer_count) {
    Process& process = simulator_.add_process(fmt::format("worker{}", index));
    process.spawn_fiber([this, &process, index, transfer_count] {
      PoolContext pool_context(process.get_pool(), layout_, process);
      ReconnectingConnection connection(pool_context);
      const auto txn = std::make_unique<Transaction>(connection, WorkerIndex{index});
      for (uint64_t count = 0; count < transfer_count; ++count) {
        const uint64_t source = process.generate_random() % kAccountCount;
        if (!run_transaction(*txn, [&] { return transfer(*txn, index, source); })) return;
        ++confirmed_counts_[index];
        const auto sum = run_transaction(*txn, [&] { return sum_accounts(*txn); });
        EXPECT_EQ(sum.value_or(0), 0);
      }
    });
    return process;
  }

  uint64_t get_confirmed_count(uint32_t index) const { return confirmed_counts_[index]; }

  // Returns the transfers of worker `index` that took effect, and checks the sum.
  uint64_t load_applied_count(uint32_t index) {
    Process& controller = simulator_.get_controller();
    PoolContext pool_context(controller.get_pool(), layout_, controller);
    ReconnectingConnection connection(pool_context);
    const auto txn = std::make_unique<Transaction>(connection, std::nullopt);
    EXPECT_EQ(REQUIRE(run_transaction(*txn, [&] { return sum_accounts(*txn); })), 0);
    return REQUIRE(load_word(connection, get_counter(index))).value;
  }

 private:
  PoolOffset get_counter(uint32_t index) const { return layout_.get_unit(Heap::kLine, index); }
  PoolOffset get_account(uint64_t index) const { return layout_.get_bucket(index % kAccountCount); }

  Result<void> transfer(Transaction& txn, uint32_t index, uint64_t source) const {
    TRY(txn.store(get_account(source), TRY(txn.load(get_account(source))) - 1));
    TRY(txn.store(get_account(source + 1), TRY(txn.load(get_account(source + 1))) + 1));
    return txn.store(get_counter(index), TRY(txn.load(get_counter(index))) + 1);
  }

  Result<uint64_t> sum_accounts(Transaction& txn) const {
    uint64_t sum = 0;
    for (uint64_t index = 0; index < kAccountCount; ++index)
      sum += TRY(txn.load(get_account(index)));
    return sum;
  }

  std::vector<Word> memory_;
  Simulator simulator_;
  Layout layout_;
  std::array<uint64_t, kWorkerCount> confirmed_counts_{};
};

class TransactionTest : public testing::TestWithParam<bool> {
 protected:
  static SimulatorOptions make_options(uint64_t seed) {
    return {.seed = seed, .is_remote = GetParam(), .disconnect_period = GetParam() ? 12U : 0U};
  }
};

TEST_P(TransactionTest, EachTransferAppliesExactlyOnce) {
  constexpr uint64_t kTransferCount = 8;
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Bank bank(make_options(seed));
    for (uint32_t index = 0; index < kWorkerCount; ++index)
      bank.start_worker(index, kTransferCount);
    ASSERT_TRUE(bank.get_simulator().run_fibers());
    for (uint32_t index = 0; index < kWorkerCount; ++index) {
      EXPECT_EQ(bank.get_confirmed_count(index), kTransferCount);
      EXPECT_EQ(bank.load_applied_count(index), kTransferCount);
    }
  }
}

TEST_P(TransactionTest, OthersFinishWhileOneIsPausedAtAnyAccess) {
  constexpr uint64_t kTransferCount = 3;
  uint64_t helped_count = 0;
  for (uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Bank bank(make_options(seed));
    Process& paused = bank.start_worker(0, kTransferCount);
    paused.call_before_access(seed % 50, [&] { paused.pause(); });
    for (uint32_t index = 1; index < kWorkerCount; ++index)
      bank.start_worker(index, kTransferCount);
    ASSERT_TRUE(bank.get_simulator().run_fibers());
    EXPECT_EQ(bank.get_confirmed_count(1) + bank.get_confirmed_count(2), 2 * kTransferCount);
    const uint64_t unconfirmed_count = bank.load_applied_count(0) - bank.get_confirmed_count(0);
    EXPECT_LE(unconfirmed_count, 1);
    helped_count += unconfirmed_count;

    paused.resume();
    ASSERT_TRUE(bank.get_simulator().run_fibers());
    EXPECT_EQ(bank.get_confirmed_count(0), kTransferCount);
    EXPECT_EQ(bank.load_applied_count(0), kTransferCount);
  }
  EXPECT_GT(helped_count, 0);
}

// Long pauses let a helper outlive the transaction that it helps.
TEST_P(TransactionTest, WorkersAlternateAtRandomAccesses) {
  constexpr uint64_t kTransferCount = 8;
  constexpr uint64_t kMaxAccessesPerTimeSlice = 48;
  for (uint64_t seed = 0; seed < 3000 && !HasFailure(); seed += kSamplingPeriod) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Bank bank(make_options(seed));
    const std::array workers = {&bank.start_worker(0, kTransferCount),
                                &bank.start_worker(1, kTransferCount)};
    for (Process* worker : workers) worker->pause();
    while (std::ranges::any_of(workers, &Process::is_paused)) {
      for (Process* worker : workers) {
        worker->call_before_access(random.generate_below(kMaxAccessesPerTimeSlice),
                                   [worker] { worker->pause(); });
        worker->resume();
        ASSERT_TRUE(bank.get_simulator().run_fibers());
      }
    }
    for (uint32_t index = 0; index < workers.size(); ++index) {
      EXPECT_EQ(bank.get_confirmed_count(index), kTransferCount);
      EXPECT_EQ(bank.load_applied_count(index), kTransferCount);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, TransactionTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "remote" : "mapped"; });

}  // namespace
}  // namespace poolfs::simulation
