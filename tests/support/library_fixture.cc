#include "support/library_fixture.h"

namespace poolfs::test {

void LibraryTest::create_pool(const TestPoolOptions& options,
                              const FileSystemOptions& host_options) {
  pool_ = std::make_unique<TestPool>(GetParam(), options);
  new_pool_report_ = pool_->check_exactly();
  first_ = pool_->join_host(host_options);
  second_ = pool_->join_host(host_options);
}

void LibraryTest::TearDown() {
  if (!pool_) return;
  pool_->check_exactly();
  first_ = {};
  second_ = {};
  pool_->check_exactly();
}

CheckReport LibraryTest::reclaim_and_check() {
  // The second round returns the reservations that the first round's reclamation refilled.
  for (int round = 0; round < 2; ++round) {
    EXPECT_OK(first_->reclaim_space());
    EXPECT_OK(second_->reclaim_space());
  }
  return pool_->check_exactly();
}

}  // namespace poolfs::test
