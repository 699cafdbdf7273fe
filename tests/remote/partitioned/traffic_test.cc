// The batches and bytes that the members of a partitioned pool receive for a publish and a fetch.
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

class PartitionedTrafficTest : public FileSystemFixture {
 protected:
  static constexpr int kSampleCount = 41;

  void SetUp() override {
    REQUIRE(host_.create_cache_tree("d"));
    directory_inode_ = REQUIRE(host_.find_inode("d"));
  }

  // The entries rotate over the first `partition_count_` partitions, so the counts do not depend on
  // the hash seed.
  std::string get_path(int index) const {
    return "d/" +
           servers_.find_name(directory_inode_, std::to_string(index), index % partition_count_);
  }

  void publish_entry(const TestHost& host, int index, std::string_view content) const {
    REQUIRE(
        host->publish_entry({}, kRootInode, get_path(index), std::as_bytes(std::span(content))));
  }

  // Returns by how much `operation` raises `get_count`, for each sample, in ascending order.
  static std::vector<uint64_t> measure_increases(const std::function<uint64_t()>& get_count,
                                                 const std::function<void(int)>& prepare,
                                                 const std::function<void(int)>& operation) {
    std::vector<uint64_t> increases;
    for (int index = 0; index < kSampleCount; ++index) {
      prepare(index);
      const uint64_t initial_count = get_count();
      operation(index);
      increases.push_back(get_count() - initial_count);
    }
    std::ranges::sort(increases);
    return increases;
  }

  MemberServers servers_{uint64_t{256} << 20};
  TestHost host_ = join_host(servers_.get_url());
  TestHost other_host_ = join_host(servers_.get_url());
  InodeNumber directory_inode_{};
  uint32_t partition_count_ = 1;
  const std::string content_ = generate_content(1, 30'000);
};

// The other host replaces the file before each fetch, so every hint of it is stale.
TEST_F(PartitionedTrafficTest, FetchSendsOneBatch) {
  const std::string content = generate_content(1, kBlockSize);
  const auto counts = measure_increases(
      [&] {
        uint64_t count = 0;
        for (uint32_t index = 0; index < MemberServers::kMemberCount; ++index)
          count += servers_.get_server(index).get_statistics().batch_count;
        return count;
      },
      [&](int) {
        publish_entry(other_host_, 0, content);
        REQUIRE(host_.get_attributes("d"));
      },
      [&](int) {
        std::string buffer(content.size(), '\0');
        REQUIRE(host_->read_file({}, get_path(0), std::as_writable_bytes(std::span(buffer))));
        EXPECT_TRUE(buffer == content);
      });
  EXPECT_EQ(counts[kSampleCount / 2], 1);
}

// A change of the directory's mode makes the first attempt fail.
TEST_F(PartitionedTrafficTest, RepeatedAttemptSendsNoContentAgain) {
  const std::string content = generate_content(1, 300'000);
  const auto count_received_bytes = [&] {
    uint64_t count = 0;
    for (uint32_t index = 0; index < MemberServers::kMemberCount; ++index) {
      count += servers_.get_server(index).get_statistics().received_bytes;
    }
    return count;
  };
  const auto sizes = measure_increases(
      count_received_bytes,
      [&](int index) {
        REQUIRE(other_host_->set_attributes({}, directory_inode_, {.mode = 0700 + index}));
      },
      [&](int index) { publish_entry(host_, index, content); });
  EXPECT_GE(host_->get_counter(Counter::kRetries), kSampleCount);
  EXPECT_LT(sizes[kSampleCount / 2], content.size() * 11 / 10);
}

// The parameter is `partition_count_`.
class SpreadTrafficTest : public PartitionedTrafficTest,
                          public testing::WithParamInterface<uint32_t> {
 protected:
  SpreadTrafficTest() { partition_count_ = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, SpreadTrafficTest, testing::Values(1, MemberServers::kMemberCount),
                         testing::PrintToStringParamName());

// Neither the refills of the reservation nor the listing slots that the evictions free add a batch.
TEST_P(SpreadTrafficTest, PublishBesideEvictionsTakesAtMostTwoBatches) {
  constexpr int kEntryCount = 300;
  for (int index = 0; index < kEntryCount; ++index) publish_entry(host_, index, "content");
  const auto counts =
      measure_increases([&] { return host_->get_counter(Counter::kBatches); },
                        [&](int index) {
                          REQUIRE(other_host_.unlink(get_path(index * 7)));
                          REQUIRE(host_->run_maintenance());
                        },
                        [&](int index) { publish_entry(host_, kEntryCount + index, content_); });
  EXPECT_LE(counts[kSampleCount * 4 / 5], 2) << testing::PrintToString(counts);
}

}  // namespace
}  // namespace poolfs::test
