// Writes on a full pool, while other hosts free the blocks of one truncated file.
#include <future>

#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"

namespace poolfs::test {
namespace {

// The parameter is the size of the truncated file's extents.
class TruncationTest : public FileSystemFixture, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    create_pool({.size = uint64_t{128} << 20, .max_entries = 10'000, .max_hosts = 8});
    const TestHost filler = join_mapped_host();
    File kept = REQUIRE(filler.open("kept", O_WRONLY | O_CREAT));
    File truncated = REQUIRE(filler.open("truncated", O_WRONLY | O_CREAT));
    for (const size_t size : {GetParam(), size_t{kBlockSize}}) {
      const std::string content(size, 'x');
      while (append_string(kept, content) && append_string(truncated, content)) {
      }
    }
  }
};

TEST_P(TruncationTest, WritesTakeABoundedNumberOfRoundTrips) {
  constexpr int kWriterCount = 6;
  FaultProxy proxy(server_->get_address());
  const TestHost truncating_host = join_host(proxy.get_url());
  std::vector<TestHost> hosts;
  std::vector<File> files;
  for (int index = 0; index < kWriterCount; ++index) {
    hosts.push_back(join_host(proxy.get_url()));
    files.push_back(REQUIRE(hosts.back().open(std::to_string(index), O_WRONLY | O_CREAT)));
  }
  proxy.set_delay(std::chrono::milliseconds(1));
  REQUIRE(truncating_host.set_attributes("truncated", {.size = 0}));

  const auto count_max_round_trips = [&](int index) {
    const std::string content(size_t{256} << 10, 'y');
    uint64_t max_count = 0;
    for (int write_index = 0; write_index < 16; ++write_index) {
      const uint64_t initial_count = hosts[index]->get_counter(Counter::kBatches);
      EXPECT_OK(append_string(files[index], content));
      max_count = std::max(max_count, hosts[index]->get_counter(Counter::kBatches) - initial_count);
    }
    return max_count;
  };
  std::vector<std::future<uint64_t>> writers(kWriterCount);
  for (int index = 0; index < kWriterCount; ++index) {
    writers[index] = std::async(std::launch::async, count_max_round_trips, index);
  }
  const uint64_t initial_count = truncating_host->get_counter(Counter::kBatches);
  REQUIRE(truncating_host->reclaim_space(ReclaimScope::kOrphans));
  uint64_t max_count = 0;
  for (auto& writer : writers) max_count = std::max(max_count, writer.get());
  fmt::print("round trips: slowest write {}, reclaimer {}\n", max_count,
             truncating_host->get_counter(Counter::kBatches) - initial_count);
  EXPECT_LE(max_count, 160);
  proxy.set_delay({});
}

INSTANTIATE_TEST_SUITE_P(, TruncationTest,
                         testing::Values(kBlockSize, 16 * kBlockSize, size_t{1} << 20),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace poolfs::test
