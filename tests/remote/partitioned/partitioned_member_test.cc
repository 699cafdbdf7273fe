// A partitioned pool whose servers restart, or have the wrong members.
#include <fmt/format.h>

#include "format/superblock.h"
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"
#include "support/commands.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

constexpr uint64_t kTotalSize = uint64_t{12} << 20;
constexpr uint32_t kMemberCount = MemberServers::kMemberCount;

std::string get_open_error(const std::string& url) {
  const auto status = open_pool(url).and_then(read_pool_status);
  return status ? "no error" : describe_error(status.error());
}

// One connection, which stores to a word in each partition.
class RawClient {
 public:
  explicit RawClient(const std::string& url)
      : pool_(REQUIRE(open_pool(url, {.reconnect_timeout = std::chrono::seconds(60)}))),
        layout_(REQUIRE(fetch_layout(*pool_))),
        connection_(pool_->create_connection(0)) {
    REQUIRE(connection_->reconnect({}));
  }

  Pool& get_pool() const { return *pool_; }
  void add_dependency(uint32_t first_index, uint32_t second_index) {
    connection_->add_dependency(make_set(first_index) | make_set(second_index));
  }
  Result<void> reconnect(uint32_t index) {
    return connection_->reconnect_partitions(make_set(index), {});
  }
  Result<size_t> store_value(uint32_t index, uint64_t value) {
    auto store = PoolOperation::make_store(get_address(index), {.value = value});
    return connection_->execute({&store, 1}, {});
  }
  uint64_t load_value(uint32_t index) {
    Word word;
    auto load = PoolOperation::make_load(get_address(index), {&word, 1});
    REQUIRE(connection_->execute({&load, 1}, {}));
    return word.value;
  }

 private:
  static PartitionSet make_set(uint32_t index) { return PartitionSet::make(PartitionIndex{index}); }
  PoolOffset get_address(uint32_t index) const {
    return layout_.get_hazard_slot(HostIndex{0}, 0, PartitionIndex{index});
  }

  const std::shared_ptr<Pool> pool_;
  const Layout layout_;
  const std::unique_ptr<PoolConnection> connection_;
};

class PartitionedMemberTest : public FileSystemFixture {
 protected:
  std::string list_members(std::initializer_list<uint32_t> member_indices) const {
    std::vector<std::string> addresses;
    for (const uint32_t index : member_indices) addresses.push_back(servers_.get_address(index));
    return fmt::format("tcp://{}", fmt::join(addresses, ","));
  }
  uint64_t count_batches(uint32_t index) const {
    return servers_.get_server(index).get_statistics().batch_count;
  }
  // Makes a member look as if it had lost the batches since its file had `earlier_content`.
  void restore_history(uint32_t index, const std::string& earlier_content) {
    constexpr size_t kOffset = to_integer(kBatchHistoryOffset);
    constexpr size_t kSize = kBatchHistoryRunCount * sizeof(Word);
    servers_.restore_member(index, servers_.copy_member(index).replace(
                                       kOffset, kSize, earlier_content, kOffset, kSize));
  }

  MemberServers servers_{kTotalSize, /*places_inodes_at_random=*/true};
};

TEST_F(PartitionedMemberTest, WrongListNamesItsCause) {
  EXPECT_THAT(get_open_error(list_members({1, 0, 2})),
              HasSubstr("is member 1, but the URL lists it as member 0"));
  EXPECT_THAT(get_open_error(list_members({0, 2})), HasSubstr("the URL lacks member 1"));
  EXPECT_THAT(get_open_error(list_members({0, 1, 1})), HasSubstr("are both member 1"));
  EXPECT_THAT(get_open_error(list_members({0})), HasSubstr("only member 0 of a pool on 3 servers"));
  EXPECT_THAT(get_open_error(servers_.get_path(1)), HasSubstr("only member 1 of a pool on 3"));
  for (const bool places_inodes_at_random : {false, true}) {
    const MemberServers other_pool(kTotalSize, places_inodes_at_random);
    for (const uint32_t index : {0, 1}) {
      EXPECT_THAT(get_open_error(servers_.make_url(index, other_pool.get_address(index))),
                  HasSubstr("are members of different pools"));
    }
  }
}

TEST_F(PartitionedMemberTest, MemberIsRefusedIfAnotherDependsOnABatchThatItLacks) {
  for (uint32_t subject = 0; subject < kMemberCount; ++subject) {
    for (const uint32_t holder : {(subject + 1) % kMemberCount, (subject + 2) % kMemberCount}) {
      SCOPED_TRACE(fmt::format("subject {}, holder {}", subject, holder));
      RawClient client(servers_.get_url());
      const std::string earlier_content = read_file(servers_.get_path(subject));
      REQUIRE(client.store_value(subject, 1));
      client.add_dependency(subject, holder);
      REQUIRE(client.store_value(holder, 1));
      const std::string latest_copy = servers_.copy_member(subject);
      restore_history(subject, earlier_content);
      // Each attempt advances the batch count of the copy, which must not hide the loss.
      for (int attempt = 0; attempt < 2; ++attempt) {
        EXPECT_THAT(get_open_error(servers_.get_url()),
                    HasSubstr(fmt::format("member {} is an older copy", subject)));
      }
      servers_.restore_member(subject, latest_copy);
      EXPECT_EQ(RawClient(servers_.get_url()).load_value(subject), 1);
    }
  }
}

TEST_F(PartitionedMemberTest, DelayedWriteCannotDependOnALostBatch) {
  RawClient client(servers_.get_url());
  const std::string earlier_content = read_file(servers_.get_path(1));
  REQUIRE(client.store_value(1, 1));
  client.add_dependency(1, 2);
  restore_history(1, earlier_content);
  RawClient other_client(servers_.get_url());  // No member depends on the lost batch yet.
  EXPECT_ERRNO(client.store_value(2, 7), ECONNRESET);
  EXPECT_ERRNO(client.reconnect(2), ESTALE);
  EXPECT_EQ(other_client.load_value(2), 0);
}

TEST_F(PartitionedMemberTest, WriteProceedsDuringAndAfterTheRestartOfItsDependency) {
  RawClient client(servers_.get_url());
  client.add_dependency(0, 1);
  client.add_dependency(1, 2);
  servers_.stop_server(1);
  EXPECT_EQ(REQUIRE(client.store_value(0, 7)), 1);
  servers_.start_server(1);
  RawClient other_client(servers_.get_url());
  EXPECT_ERRNO(client.store_value(2, 7), ECONNRESET);
  REQUIRE(client.reconnect(2));
  EXPECT_EQ(REQUIRE(client.store_value(2, 7)), 1);
  EXPECT_EQ(other_client.load_value(2), 7);
}

TEST_F(PartitionedMemberTest, OnlyOneProcessAsksTheOtherMembersAfterARestart) {
  RawClient first_client(servers_.get_url());
  RawClient second_client(servers_.get_url());
  servers_.stop_server(1);
  servers_.start_server(1);
  const uint64_t initial_count = count_batches(2);
  REQUIRE(first_client.reconnect(1));
  const uint64_t batch_count = count_batches(2);
  EXPECT_GT(batch_count, initial_count);
  servers_.stop_server(0);
  REQUIRE(second_client.reconnect(1));
  REQUIRE(second_client.store_value(1, 1));
  EXPECT_EQ(count_batches(2), batch_count);
}

TEST_F(PartitionedMemberTest, EachPollSendsOneBatchAndProtectsLocalWrites) {
  RawClient client(servers_.get_url());
  const std::string earlier_content = read_file(servers_.get_path(1));
  REQUIRE(client.store_value(1, 1));
  const auto count_all = [&] { return count_batches(0) + count_batches(1) + count_batches(2); };
  const uint64_t initial_count = count_all();
  for (uint32_t count = 1; count <= kMemberCount; ++count) {
    REQUIRE(client.get_pool().poll_next_member({}));
    EXPECT_EQ(count_all(), initial_count + count);
  }
  restore_history(1, earlier_content);
  EXPECT_THAT(get_open_error(servers_.get_url()), HasSubstr("member 1 is an older copy"));
}

TEST_F(PartitionedMemberTest, CopiesOfServedMembersNeedAcceptance) {
  const std::string content = generate_content(1, 50'000);
  std::array<std::string, kMemberCount> copies;
  {
    const TestHost host = join_host(servers_.get_url());
    for (const char* name : {"a", "b", "c", "d"}) REQUIRE(host.write_file(name, content));
    for (uint32_t index = 0; index < kMemberCount; ++index)
      copies.at(index) = read_file(servers_.get_path(index));
  }
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    const std::filesystem::path path = servers_.get_path(index);
    servers_.stop_server(index);
    write_file(path.string() + ".copy", copies.at(index));
    rename(path.string() + ".copy", path);
    EXPECT_THAT([&] { servers_.start_server(index); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("fsck --accept")));
    run_poolfs_checked({"fsck", "--accept", "--force", path});
    servers_.start_server(index);
  }
  const auto hosts = REQUIRE(open_pool(servers_.get_url()).and_then(read_pool_status)).hosts;
  ASSERT_EQ(hosts.size(), 1);
  EXPECT_EQ(hosts[0].state, HostState::kDead);
  EXPECT_TRUE(REQUIRE(join_host(servers_.get_url()).read_file("d")) == content);
  EXPECT_THAT(run_poolfs_checked({"fsck", servers_.get_url()}), HasSubstr(": consistent"));
}

}  // namespace
}  // namespace poolfs::test
