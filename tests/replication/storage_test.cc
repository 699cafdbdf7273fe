// The files beside a pool's image, under faults that a script cannot time.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "pool/durable/log_file.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/page_sums_file.h"
#include "support/paths.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

constexpr uint64_t kFileSize = uint64_t{1} << 20;

class ScopedLimit {
 public:
  ScopedLimit(int resource, rlim_t value) : resource_(resource) {
    getrlimit(resource, &old_limit_);
    const rlimit limit{value, old_limit_.rlim_max};
    setrlimit(resource, &limit);
  }
  ScopedLimit(const ScopedLimit&) = delete;
  ScopedLimit& operator=(const ScopedLimit&) = delete;
  ~ScopedLimit() { setrlimit(resource_, &old_limit_); }

 private:
  const int resource_;
  rlimit old_limit_{};
};

class StorageTest : public testing::Test {
 protected:
  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "pool";
  const std::shared_ptr<MappedPool> pool_ = MappedPool::create_file(path_, kFileSize).value();
};

// The failed creation leaves the files as a kill before it would.
TEST_F(StorageTest, InterruptedReplacementOfStartFileIsNoRestore) {
  ASSERT_OK(REQUIRE(PageSumsFile::open_file(*pool_, false))->confirm_replica());
  {
    const auto sums = REQUIRE(PageSumsFile::open_file(*pool_, true));
    ASSERT_FALSE(sums->is_replica_restored());
    const ScopedLimit limit(RLIMIT_NOFILE, 0);
    EXPECT_ERRNO(sums->confirm_replica(), EMFILE);
  }
  EXPECT_FALSE(REQUIRE(PageSumsFile::open_file(*pool_, true))->is_replica_restored());
}

TEST_F(StorageTest, LogKeepsItsSizeIfALargerOneDoesNotFit) {
  EXPECT_EQ(REQUIRE(allocate_log(*pool_, kMinLogCapacity)), kMinLogCapacity);
  {
    std::signal(SIGXFSZ, SIG_IGN);
    const ScopedLimit limit(RLIMIT_FSIZE, kMinLogCapacity + kFileSize);
    EXPECT_EQ(REQUIRE(allocate_log(*pool_, 2 * kMinLogCapacity)), kMinLogCapacity);
  }
  EXPECT_EQ(file_size(directory_.get_path() / ".pool.log"), kRingOffset + kMinLogCapacity);
  EXPECT_EQ(REQUIRE(allocate_log(*pool_, 2 * kMinLogCapacity)), 2 * kMinLogCapacity);
}

TEST_F(StorageTest, WriteOfLastBlockHidesNoConcurrentTruncation) {
  constexpr int kRoundCount = 500;
  const DurableFiles files = REQUIRE(DurableFiles::attach_files(
      make_disk_file(REQUIRE(pool_->reopen_file()), path_), nullptr, nullptr));
  for (int round = 0; round < kRoundCount; ++round) {
    resize_file(path_, kFileSize);
    std::atomic<int> write_count = 0;
    std::jthread writer([&](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); ++write_count)
        std::ignore = files.write_content(kFileSize - kLogBlockSize, LogBlock{}.bytes);
    });
    while (write_count == 0) std::this_thread::yield();
    resize_file(path_, kFileSize / 2);
    writer = {};
    ASSERT_LT(file_size(path_), kFileSize) << "round " << round;
  }
}

TEST_F(StorageTest, DamagedProcessSlotOfStoppedFileIsNoCopy) {
  const Region slot{kProcessSlotsOffset + 88, 1};
  pool_->get_memory().get_bytes(slot)[0] = std::byte{4};
  EXPECT_OK(check_dirty_flag(*pool_));
  const auto first_holder = REQUIRE(DirtyFlag::acquire(*pool_));
  const auto second_holder = REQUIRE(DirtyFlag::acquire(*pool_));
  // While the flag is set, the same bytes can come from a copy.
  pool_->get_memory().get_bytes(slot)[0] = std::byte{4};
  EXPECT_ERRNO(check_dirty_flag(*pool_), EUCLEAN);
}

}  // namespace
}  // namespace poolfs::test
