#include "replication_simulation/simulator/history_checker.h"

#include <gtest/gtest.h>

namespace poolfs::replication_simulation {
namespace {

class HistoryCheckerTest : public testing::Test {
 protected:
  Call begin_read() { return checker_.begin_call({1, 1}, 0, std::nullopt); }
  Call begin_write() { return checker_.begin_call({1, 1}, 0, checker_.get_latest_head(0)); }

  HistoryChecker checker_{1};
};

TEST_F(HistoryCheckerTest, ReadMayMissOnlyAConcurrentWrite) {
  const Call concurrent_read = begin_read();
  EXPECT_TRUE(checker_.complete_call(begin_write(), {}, 1));
  EXPECT_TRUE(checker_.complete_call(concurrent_read, {}, 1));
  EXPECT_FALSE(checker_.complete_call(begin_read(), {}, 1));
}

TEST_F(HistoryCheckerTest, UnconfirmedWriteStaysOnceItWasRead) {
  const Call write = begin_write();
  EXPECT_TRUE(checker_.complete_call(begin_read(), {}, 1));
  EXPECT_TRUE(checker_.complete_call(begin_read(), write.desired, 1));
  EXPECT_FALSE(checker_.complete_call(begin_read(), {}, 1));
}

TEST_F(HistoryCheckerTest, OnlyOneWriteCreatesAVersion) {
  const Call first = begin_write();
  const Call second = begin_write();
  EXPECT_TRUE(checker_.complete_call(first, {}, 1));
  EXPECT_FALSE(checker_.complete_call(second, {}, 2));
}

TEST_F(HistoryCheckerTest, WriteAdvancesThePosition) {
  const Call first = begin_write();
  EXPECT_TRUE(checker_.complete_call(first, {}, 5));
  EXPECT_FALSE(checker_.complete_call(begin_write(), first.desired, 5));
}

TEST_F(HistoryCheckerTest, RevocationEndsOnlyLaterCalls) {
  const Call earlier_read = begin_read();
  checker_.complete_revocation({1, 1});
  EXPECT_TRUE(checker_.complete_call(earlier_read, {}, 1));
  EXPECT_FALSE(checker_.complete_call(begin_read(), {}, 1));
}

}  // namespace
}  // namespace poolfs::replication_simulation
