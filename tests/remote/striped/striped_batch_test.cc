// How a striped pool executes a batch on its members.
#include "common/bits.h"
#include "pool/striped/striped_member.h"
#include "pool/striped/striped_pool.h"
#include "remote/server_fixture.h"
#include "remote/striped_servers.h"
#include "support/commands.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using Operation = PoolOperation;

constexpr uint64_t kStripeSize = StripedServers::kStripeSize;
constexpr Word kWord{.value = 1, .tag = 2};

// Appends "(K" to `log` when a batch is sent to member K, and "K)" when its result has arrived.
class LoggingMember final : public Pool {
 public:
  LoggingMember(std::shared_ptr<Pool> pool, uint32_t member_index, std::string& log)
      : pool_(std::move(pool)), member_index_(member_index), log_(log) {}

  const std::string& get_location() const override { return pool_->get_location(); }
  uint64_t get_size() const override { return pool_->get_size(); }
  bool is_remote() const override { return true; }
  HistoryPoint get_latest_point() const override { return pool_->get_latest_point(); }
  Result<void> revoke_incarnation(uint64_t /*incarnation*/) override { return make_error(ENOTSUP); }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override {
    return std::make_unique<Connection>(*this, pool_->create_connection(incarnation));
  }

 private:
  class Connection final : public PoolConnection {
   public:
    Connection(LoggingMember& member, std::unique_ptr<PoolConnection> connection)
        : member_(member), connection_(std::move(connection)) {}

    Result<size_t> execute(std::span<Operation> batch, const std::stop_token& token) override {
      start_batch(batch, token);
      return finish_batch(batch, token);
    }
    void start_batch(std::span<Operation> batch, const std::stop_token& token) override {
      member_.log_ += fmt::format("({} ", member_.member_index_);
      connection_->start_batch(batch, token);
    }
    Result<size_t> finish_batch(std::span<Operation> batch, const std::stop_token& token) override {
      member_.log_ += fmt::format("{}) ", member_.member_index_);
      return connection_->finish_batch(batch, token);
    }
    Result<void> reconnect(const std::stop_token& token) override {
      return connection_->reconnect(token);
    }

   private:
    LoggingMember& member_;
    std::unique_ptr<PoolConnection> connection_;
  };

  std::shared_ptr<Pool> pool_;
  uint32_t member_index_;
  std::string& log_;
};

class StripedBatchTest : public testing::Test {
 protected:
  void SetUp() override {
    std::vector<std::shared_ptr<Pool>> members;
    for (uint32_t index = 0; index < StripedServers::kMemberCount; ++index) {
      members.push_back(std::make_shared<LoggingMember>(
          REQUIRE(open_pool(servers_.get_server(index).get_url())), index, log_));
    }
    data_ = REQUIRE(read_stripe_geometry(members)).region.offset;
    word_ = PoolOffset{to_integer(data_) - sizeof(Word)};
    pool_ = REQUIRE(open_striped_pool("striped pool", members));
    connection_ = open_connection(*pool_, 1);
  }

  size_t execute_batch(std::span<Operation> batch) {
    log_.clear();
    return REQUIRE(connection_->execute(batch, {}));
  }

  static Operation make_read(PoolOffset offset, std::string& output) {
    return Operation::make_read(offset, std::as_writable_bytes(std::span(output)));
  }

  static Operation make_write(PoolOffset offset, const std::string& content) {
    return Operation::make_write(offset, std::as_bytes(std::span(content)));
  }

  StripedServers servers_{uint64_t{12} << 20};
  std::string log_;
  PoolOffset data_{};  // The first stripe.
  PoolOffset word_{};  // Zero, and not striped.
  std::string content_ = generate_content(1, 6 * kStripeSize);
  std::string copy_ = std::string(content_.size(), 'x');
  std::shared_ptr<Pool> pool_;
  std::unique_ptr<PoolConnection> connection_;
};

TEST_F(StripedBatchTest, WordsReachOnlyMemberZero) {
  std::array batch{Operation::make_cas(word_, {}, kWord, true)};
  EXPECT_EQ(execute_batch(batch), 1);
  EXPECT_EQ(log_, "(0 0) ");
}

TEST_F(StripedBatchTest, WritesRunInParallelBeforeTheCommit) {
  std::array batch{Operation::make_compare(word_, {}), make_write(data_, content_),
                   Operation::make_cas(word_, {}, kWord, true)};
  EXPECT_EQ(execute_batch(batch), batch.size());
  EXPECT_EQ(log_, "(1 (2 1) 2) (0 0) ");
  EXPECT_EQ(read_file(servers_.get_path(2)).substr(kMemberHeaderSize, 2 * kStripeSize),
            content_.substr(2 * kStripeSize, kStripeSize) + content_.substr(5 * kStripeSize));
}

TEST_F(StripedBatchTest, ReadRepeatsItsComparisonOnlyAfterANewerWrite) {
  const auto writer_pool = REQUIRE(open_pool(servers_.get_url()));
  Operation write = make_write(data_, content_);
  REQUIRE(open_connection(*writer_pool, 2)->execute({&write, 1}, {}));
  std::array batch{make_read(data_, copy_), Operation::make_compare(word_, {})};
  EXPECT_EQ(execute_batch(batch), batch.size());
  EXPECT_EQ(log_, "(1 (2 (0 0) 1) 2) (0 0) ");
  EXPECT_EQ(execute_batch(batch), batch.size());
  EXPECT_EQ(log_, "(1 (2 (0 0) 1) 2) ");
  EXPECT_TRUE(copy_ == content_);
}

TEST_F(StripedBatchTest, FailedCasSkipsLaterWritesButNotReads) {
  std::array batch{Operation::make_fence(),
                   Operation::make_cas(word_, kWord, kWord, true),
                   make_write(data_, content_),
                   make_read(data_, copy_),
                   Operation::make_store(word_, kWord),
                   Operation::make_compare(word_, kWord)};
  batch[1].observed = batch[5].observed = kWord;
  EXPECT_EQ(execute_batch(batch), 1);
  EXPECT_EQ(batch[1].observed, Word{});
  EXPECT_EQ(batch[5].observed, Word{});
  EXPECT_EQ(copy_.find_first_not_of('\0'), std::string::npos);
}

TEST_F(StripedBatchTest, CopiesUnalignedRangesUpToTheByteLimit) {
  for (const size_t size : {size_t{0}, size_t{1}, size_t{70'001}, kMaxBatchBytes}) {
    for (const PoolOffset offset :
         {word_ + 3, data_ + 4095, PoolOffset{pool_->get_size() - size}}) {
      content_ = generate_content(to_integer(offset), size);
      copy_.assign(size, 'x');
      for (Operation operation : {make_write(offset, content_), make_read(offset, copy_)}) {
        EXPECT_EQ(execute_batch({&operation, 1}), 1);
      }
      EXPECT_TRUE(copy_ == content_) << size << " bytes at " << to_integer(offset);
    }
  }
}

TEST_F(StripedBatchTest, AcceptsABatchAtBothLimitsForOneMember) {
  content_.resize(kMaxBatchBytes / kMaxBatchOperations);
  copy_.resize(content_.size());
  const PoolOffset offset = data_ + kStripeSize;
  for (const Operation& operation : {make_write(offset, content_), make_read(offset, copy_)}) {
    std::vector batch(kMaxBatchOperations, operation);
    batch.back() = Operation::make_compare(word_, kWord);
    EXPECT_EQ(execute_batch(batch), batch.size() - 1);
  }
  EXPECT_EQ(copy_, content_);
}

TEST_F(StripedBatchTest, RefusesInvalidAccessesAndStaysUsable) {
  for (Operation operation :
       {make_read(PoolOffset{pool_->get_size() - 1}, copy_),
        make_write(PoolOffset{UINT64_MAX - 15}, content_), Operation::make_store(data_, kWord)}) {
    EXPECT_ERRNO(connection_->execute({&operation, 1}, {}), EFAULT);
  }
  Operation read = make_read(data_, copy_);
  EXPECT_EQ(execute_batch({&read, 1}), 1);
}

TEST_F(StripedBatchTest, SkipsDependentReadsOfStripesAndTheirSuccessors) {
  const Dependency pointer{
      .index_scale = 1, .min_length = sizeof(Word), .source_distance = 1, .index = {0, 48}};
  const Word word_pointer{.value = to_integer(word_)};
  // Member 0 has this stripe at the logical offset of member 1's first stripe.
  Operation write = Operation::make_write(data_ + 3 * kStripeSize, get_bytes(word_pointer));
  execute_batch({&write, 1});
  for (const PoolOffset target : {word_, data_ + kStripeSize}) {
    std::array<Word, 3> words{};
    const auto follow_pointer = [&](Word& output) {
      return Operation::make_dependent(Operation::Kind::kDependentRead, {},
                                       get_writable_bytes(output), pointer);
    };
    std::array batch{Operation::make_store(word_, {.value = to_integer(target)}),
                     Operation::make_load(word_, {words.data(), 1}), follow_pointer(words[1]),
                     follow_pointer(words[2])};
    execute_batch(batch);
    const Region expected_range = target == word_ ? Region{word_, sizeof(Word)} : Region{};
    EXPECT_EQ(batch[2].get_resolved_range(), expected_range);
    EXPECT_EQ(batch[3].get_resolved_range(), expected_range);
  }
}

}  // namespace
}  // namespace poolfs::test
