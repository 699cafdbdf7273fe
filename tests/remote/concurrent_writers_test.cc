#include <sys/stat.h>

#include "pool/pool.h"
#include "remote/fault_proxy.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

// The creates of one host in one directory change the same shard, so one of each round succeeds.
TEST(ConcurrentWritersTest, BorrowedWritersDoNotMultiplyTheBatchesInOneDirectory) {
  constexpr int kThreadCount = 64;
  constexpr int kFileCount = 3 * kThreadCount;
  const TestPool pool(Backend::kTcp,
                      {.size = 128 << 20, .format = {.max_hosts = 16, .workers_per_host = 8}});
  FaultProxy proxy(pool.open()->get_location());
  const TestHost host(REQUIRE(FileSystem::join(REQUIRE(open_pool(proxy.get_url())))));
  proxy.set_delay(std::chrono::milliseconds(3));
  std::atomic<int> file_count = 0;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = file_count++; index < kFileCount; index = file_count++) {
        EXPECT_OK(host->make_node({}, kRootInode, std::to_string(index), S_IFREG));
      }
    });
  }
  threads.clear();
  EXPECT_GE(host->get_counter(Counter::kAddedWriters), kThreadCount / 2);
  // About 28, borrowing included. It is 81 if all writers may retry at once.
  EXPECT_LE(host->get_counter(Counter::kBatches) / kFileCount, 45);
}

}  // namespace
}  // namespace poolfs::test
