// The contract of pool.h, for every backend.
#include <gmock/gmock.h>

#include <array>
#include <limits>
#include <thread>

#include "common/bits.h"
#include "pool/mapped/mapped_pool.h"
#include "server/memory_server.h"
#include "support/anonymous_pool.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using Operation = PoolOperation;

constexpr uint64_t kPoolSize = uint64_t{8} << 20;
constexpr PoolOffset kFirst{64};
constexpr PoolOffset kSecond{4096};
constexpr Word kWordA{.value = 0x1111'2222'3333'4444, .tag = 0x5555'6666'7777'8888};
constexpr Word kWordB{.value = 9, .tag = 10};

class PoolContractTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    const auto mapped_pool = REQUIRE(
        create_anonymous_pool(kPoolSize, {.is_write_back_forced = GetParam() == "WriteBack"}));
    pool_ = mapped_pool;
    if (GetParam() == "Remote") {
      server_ = REQUIRE(
          MemoryServer::start(mapped_pool, {.listen_address = "127.0.0.1:0", .thread_count = 4}));
      pool_ = REQUIRE(open_pool(server_->get_url()));
    }
    connection_ = open_connection();
  }

  std::unique_ptr<PoolConnection> open_connection() {
    std::unique_ptr<PoolConnection> connection = pool_->create_connection(1);
    REQUIRE(connection->reconnect({}));
    return connection;
  }

  Result<size_t> execute_one(Operation operation) {
    return connection_->execute({&operation, 1}, {});
  }

  Word load_word(PoolOffset offset) {
    Word word;
    REQUIRE(execute_one(Operation::make_load(offset, {&word, 1})));
    return word;
  }

  std::unique_ptr<MemoryServer> server_;
  std::shared_ptr<Pool> pool_;
  std::unique_ptr<PoolConnection> connection_;
};

TEST_P(PoolContractTest, RetagRequiresTheValueAndNoForbiddenTagBit) {
  REQUIRE(execute_one(Operation::make_store(kFirst, kWordB)));
  const Word desired{kWordB.value, 100};
  EXPECT_EQ(REQUIRE(execute_one(Operation::make_retag(kFirst, {kWordB.value + 1, 100}, 1))), 0);
  EXPECT_EQ(REQUIRE(execute_one(Operation::make_retag(kFirst, desired, 2))), 0);
  EXPECT_EQ(load_word(kFirst), kWordB);
  EXPECT_EQ(REQUIRE(execute_one(Operation::make_retag(kFirst, desired, 1))), 1);
  EXPECT_EQ(load_word(kFirst), desired);
}

TEST_P(PoolContractTest, ScanThatFindsAValueOrATagBitSkipsLaterChanges) {
  REQUIRE(execute_one(Operation::make_store(kFirst + 2 * sizeof(Word), kWordB)));
  const auto scan_and_store = [&](uint64_t word_count, uint64_t value, uint64_t tag_mask) {
    std::array batch = {
        Operation::make_scan({kFirst, word_count * sizeof(Word)}, value, {7, tag_mask}),
        Operation::make_store(kSecond, kWordA)};
    return REQUIRE(connection_->execute(batch, {}));
  };
  EXPECT_EQ(scan_and_store(3, kWordB.value & 7, 0), 0);
  EXPECT_EQ(scan_and_store(3, 5, 2), 0);
  EXPECT_EQ(load_word(kSecond), Word{});
  EXPECT_EQ(scan_and_store(2, kWordB.value & 7, 2), 2);
  EXPECT_EQ(scan_and_store(3, 5, 1), 2);
  EXPECT_EQ(load_word(kSecond), kWordA);
  EXPECT_ERRNO(execute_one(Operation::make_scan({PoolOffset{kPoolSize - 16}, 32}, 1, {1, 0})),
               EFAULT);
}

TEST_P(PoolContractTest, DependentReadsFollowAChainOfPointers) {
  // The second word has the key 7 in its low byte, and refers to word 3 after kSecond. That word
  // refers to 5 bytes at offset 9000.
  const std::string text = "hello world";
  std::array<Word, 2> candidates{};
  Word pointer;
  std::string output(text.size(), '-');
  const Dependency select_key{.expected_value = 7,
                              .index_scale = sizeof(Word),
                              .min_length = sizeof(Word),
                              .source_distance = 1,
                              .candidate_count = 2,
                              .condition = {0, 8},
                              .index = {8, 8}};
  const Dependency follow_pointer{
      .index_scale = 1, .count_scale = 1, .source_distance = 1, .index = {0, 32}, .count = {64, 8}};
  std::array batch{
      Operation::make_store(kFirst, {.value = 0x0106}),
      Operation::make_store(kFirst + 16, {.value = 0x0307}),
      Operation::make_store(kSecond + 48, {.value = 9000, .tag = 5}),
      Operation::make_write(PoolOffset{9000}, std::as_bytes(std::span(text))),
      Operation::make_load(kFirst, candidates),
      Operation::make_dependent(Operation::Kind::kDependentLoad, kSecond,
                                get_writable_bytes(pointer), select_key),
      Operation::make_dependent(Operation::Kind::kDependentRead, {},
                                std::as_writable_bytes(std::span(output)), follow_pointer)};
  EXPECT_EQ(REQUIRE(connection_->execute(batch, {})), batch.size());
  EXPECT_EQ(batch[5].get_resolved_range().offset, kSecond + 48);
  EXPECT_EQ(batch[6].get_resolved_range().size, 5);
  EXPECT_EQ(output, "hello------");
}

TEST_P(PoolContractTest, DependentLoadWithoutAValidRangeIsSkipped) {
  const Dependency valid{
      .index_scale = 1, .min_length = 16, .source_distance = 1, .index = {0, 63}};
  const auto get_resolved_size = [&](uint64_t pointer, const Dependency& dependency) {
    Word source;
    Word output;
    std::array batch{Operation::make_store(kFirst, {.value = pointer}),
                     Operation::make_load(kFirst, {&source, 1}),
                     Operation::make_dependent(Operation::Kind::kDependentLoad, {},
                                               get_writable_bytes(output), dependency)};
    EXPECT_EQ(REQUIRE(connection_->execute(batch, {})), batch.size());
    return batch[2].get_resolved_range().size;
  };
  EXPECT_EQ(get_resolved_size(kPoolSize - 16, valid), 16);
  EXPECT_EQ(get_resolved_size(kPoolSize, valid), 0);
  EXPECT_EQ(get_resolved_size(8, valid), 0);
  Dependency dependency = valid;
  dependency.expected_value = 1;
  EXPECT_EQ(get_resolved_size(16, dependency), 0);
  for (const uint8_t distance : {0, 2, 3, 255}) {
    dependency = valid;
    dependency.source_distance = distance;
    EXPECT_EQ(get_resolved_size(16, dependency), 0);
  }
}

TEST_P(PoolContractTest, OperationsTakeEffectInOrder) {
  std::array<Word, 2> before{kWordB, kWordB};
  std::array<Word, 2> after{};
  std::array batch{Operation::make_load(kFirst, before),
                   Operation::make_store(kFirst, kWordB),
                   Operation::make_fence(),
                   Operation::make_cas(kFirst, kWordB, kWordA, true),
                   Operation::make_cas(kFirst + 16, {}, kWordB, true),
                   Operation::make_compare(kFirst, kWordA),
                   Operation::make_load(kFirst, after)};
  EXPECT_EQ(REQUIRE(connection_->execute(batch, {})), batch.size());
  EXPECT_THAT(before, testing::Each(Word{}));
  EXPECT_THAT(after, testing::ElementsAre(kWordA, kWordB));
  EXPECT_EQ(batch[3].observed, kWordB);
  EXPECT_EQ(batch[5].observed, kWordA);
  EXPECT_EQ(pool_->get_size(), kPoolSize);
}

TEST_P(PoolContractTest, CopiesUnalignedRangesUpToTheByteLimit) {
  for (const size_t size : {size_t{0}, size_t{1}, size_t{4093}, size_t{70'001}, kMaxBatchBytes}) {
    const std::string content = generate_content(size, size);
    const PoolOffset offset{kPoolSize - size};
    REQUIRE(execute_one(Operation::make_write(offset, std::as_bytes(std::span(content)))));
    std::string copy(size, 'x');
    REQUIRE(execute_one(Operation::make_read(offset, std::as_writable_bytes(std::span(copy)))));
    EXPECT_TRUE(copy == content) << size;
  }
}

TEST_P(PoolContractTest, AcceptsABatchAtBothLimits) {
  const std::string content = generate_content(1, kMaxBatchBytes);
  std::vector<Operation> batch(kMaxBatchOperations, Operation::make_cas(kFirst, kWordA, kWordB));
  batch[0] = Operation::make_write(kSecond, std::as_bytes(std::span(content)));
  EXPECT_EQ(REQUIRE(connection_->execute(batch, {})), batch.size());
  std::string copy(content.size(), 'x');
  batch[0] = Operation::make_read(kSecond, std::as_writable_bytes(std::span(copy)));
  EXPECT_EQ(REQUIRE(connection_->execute(batch, {})), batch.size());
  EXPECT_TRUE(copy == content);
}

TEST_P(PoolContractTest, CasComparesBothHalves) {
  REQUIRE(execute_one(Operation::make_store(kFirst, kWordA)));
  std::array batch{Operation::make_cas(kFirst, {.value = kWordA.value}, kWordB),
                   Operation::make_cas(kFirst, {.tag = kWordA.tag}, kWordB),
                   Operation::make_store(kSecond, kWordB)};
  EXPECT_EQ(REQUIRE(connection_->execute(batch, {})), batch.size());
  EXPECT_EQ(batch[0].observed, kWordA);
  EXPECT_EQ(batch[1].observed, kWordA);
  EXPECT_EQ(load_word(kFirst), kWordA);
  EXPECT_EQ(load_word(kSecond), kWordB) << "an optional CAS must not stop the batch";
}

TEST_P(PoolContractTest, RaiseKeepsTheMaximumValue) {
  std::array batch{Operation::make_store(kFirst, {5, 1}), Operation::make_raise(kFirst, {7, 1}),
                   Operation::make_raise(kFirst, {6, 1})};
  EXPECT_EQ(REQUIRE(connection_->execute(batch, {})), batch.size());
  EXPECT_EQ(load_word(kFirst), (Word{7, 1}));
}

TEST_P(PoolContractTest, FailureSkipsLaterModificationsButNotReads) {
  REQUIRE(execute_one(Operation::make_store(kFirst, kWordA)));
  for (const Operation& failing :
       {Operation::make_compare(kFirst, kWordB), Operation::make_cas(kFirst, kWordB, {}, true),
        Operation::make_raise(kFirst, {.value = UINT64_MAX})}) {
    Word loaded;
    std::array batch{Operation::make_prefetch(kSecond, 256),
                     failing,
                     Operation::make_store(kSecond, kWordB),
                     Operation::make_cas(kSecond, {}, kWordB, true),
                     Operation::make_write(kSecond, std::as_bytes(std::span(&kWordB, 1))),
                     Operation::make_compare(kFirst, {}),
                     Operation::make_load(kFirst, {&loaded, 1}),
                     Operation::make_raise(kSecond, {.value = 1})};
    EXPECT_EQ(REQUIRE(connection_->execute(batch, {})), 1);
    EXPECT_EQ(batch[1].observed, kWordA);
    EXPECT_EQ(batch[5].observed, kWordA);
    EXPECT_EQ(loaded, kWordA);
    EXPECT_EQ(load_word(kSecond), Word{});
  }
}

TEST_P(PoolContractTest, RefusesInvalidRangesAndStaysUsable) {
  std::array<Word, 2> words{};
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span<Word>(words));
  const PoolOffset wrapping{std::numeric_limits<uint64_t>::max() - 15};
  Operation partial_load = Operation::make_load(kFirst, words);
  partial_load.length = 24;
  for (const Operation& operation :
       {Operation::make_read(PoolOffset{kPoolSize - 31}, bytes),
        Operation::make_read(wrapping, bytes),
        Operation::make_write(PoolOffset{kPoolSize - 31}, bytes),
        Operation::make_load(PoolOffset{kPoolSize - 16}, words),
        Operation::make_load(kFirst + 8, words), partial_load,
        Operation::make_store(PoolOffset{kPoolSize}, kWordA),
        Operation::make_store(kFirst + 1, kWordA), Operation::make_cas(wrapping, {}, kWordA),
        Operation::make_cas(kFirst + 8, {}, kWordA),
        Operation::make_compare(PoolOffset{kPoolSize}, {})}) {
    EXPECT_ERRNO(execute_one(operation), EFAULT) << to_integer(operation.offset);
  }
  EXPECT_OK(execute_one(Operation::make_prefetch(wrapping, 4096)));
  EXPECT_EQ(load_word(PoolOffset{kPoolSize - 16}), Word{});
}

TEST_P(PoolContractTest, ConcurrentIncrementsAreAtomic) {
  constexpr uint64_t kThreadCount = 4;
  const uint64_t increment_count = pool_->is_remote() ? 1000 : 50'000;
  std::vector<std::jthread> threads;
  while (threads.size() < kThreadCount) {
    threads.emplace_back([&, connection = open_connection()] {
      Word word;
      for (uint64_t success_count = 0; success_count < increment_count;) {
        std::array batch{Operation::make_cas(kFirst, word, {word.value + 1, word.tag - 1}),
                         Operation::make_load(kFirst, {&word, 1})};
        ASSERT_OK(connection->execute(batch, {}));
        ASSERT_EQ(word.value + word.tag, 0) << "torn load";
        success_count += batch[0].observed == batch[0].expected ? 1 : 0;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(load_word(kFirst).value, kThreadCount * increment_count);
}

INSTANTIATE_TEST_SUITE_P(, PoolContractTest, testing::Values("Mapped", "WriteBack", "Remote"),
                         [](const auto& instance) { return instance.param; });

}  // namespace
}  // namespace poolfs::test
