// The order of lock waiters. Each test advances the queues itself, so nothing depends on timing.
#include "fs/lock/lock_queue.h"

#include <deque>
#include <numeric>

#include "fs/mount_support.h"
#include "library/manual_clock_fixture.h"
#include "support/lock_queue_entries.h"

namespace poolfs::test {
namespace {

using enum LockType;
using testing::ElementsAre;
using testing::IsEmpty;
using Owners = std::vector<uint64_t>;

class LockQueueTest : public ManualClockTest {
 protected:
  void SetUp() override {
    create_pool({.size = 32 << 20, .format = {.lease = kLease}}, environment_.make_host_options());
    REQUIRE(first_.write_file("file", ""));
    first_file_ = REQUIRE(first_.open("file", O_RDWR));
    second_file_ = REQUIRE(second_.open("file", O_RDWR));
  }

  void TearDown() override {
    first_file_.reset();
    second_file_.reset();
    ManualClockTest::TearDown();
  }

  // Sets a lock on the first host without waiting.
  void set_lock(uint64_t owner, LockType type) {
    REQUIRE(first_file_->set_lock({}, {.type = type, .owner = owner}, false));
  }

  // Returns the owners that got their locks without any timeout.
  static Owners advance_queue(LockQueue& queue) {
    Owners owners;
    LockQueue::poll_queues(std::array{&queue}, {});
    while (queue.needs_advance()) {
      for (const auto& [owner, result] : queue.advance_waiters({})) {
        EXPECT_OK(result);
        owners.push_back(owner);
      }
    }
    return owners;
  }

  static LockQueue start_waiting(File& file, const Owners& owners, LockType type) {
    LockQueue queue(file);
    for (const uint64_t owner : owners)
      queue.add_waiter(owner, file, {.type = type, .owner = owner});
    EXPECT_THAT(advance_queue(queue), IsEmpty());
    return queue;
  }

  // Waits on the first host. Returns the number of handoff timeouts until it had the lock.
  int64_t count_timeouts_for_lock(const FileLock& lock, int max_count = 100,
                                  std::optional<LockKind> kind = {}) {
    LockQueue queue(*first_file_);
    queue.add_waiter(0, *first_file_, lock, kind);
    std::chrono::nanoseconds duration{};
    while (advance_queue(queue).empty() && duration < max_count * kHandoffTimeout) {
      duration += queue.get_poll_interval();
    }
    queue.remove_waiter(0);
    advance_queue(queue);
    return duration / kHandoffTimeout;
  }

  size_t count_entries() const {
    return count_lock_queue_entries(pool_->open(), first_file_->get_initial_attributes().inode);
  }

  std::optional<File> first_file_;
  std::optional<File> second_file_;
};
INSTANTIATE_FOR_BACKENDS(LockQueueTest);

TEST_P(LockQueueTest, HostsAlternateWhicheverPollsFirst) {
  set_lock(1, kExclusive);
  LockQueue second = start_waiting(*second_file_, {10, 11, 12}, kExclusive);
  LockQueue first = start_waiting(*first_file_, {20, 21, 22}, kExclusive);
  EXPECT_EQ(count_entries(), 2);
  set_lock(1, kUnlock);
  for (uint64_t index = 0; index < 3; ++index) {
    EXPECT_THAT(advance_queue(first), IsEmpty());
    ASSERT_THAT(advance_queue(second), ElementsAre(10 + index));
    ASSERT_OK(second_file_->set_lock({}, {.owner = 10 + index}, false));
    EXPECT_THAT(advance_queue(second), IsEmpty());
    ASSERT_THAT(advance_queue(first), ElementsAre(20 + index));
    set_lock(20 + index, kUnlock);
  }
  EXPECT_EQ(count_entries(), 0);
}

TEST_P(LockQueueTest, SharedWaitersOfOneHostTakeOneTurn) {
  set_lock(1, kExclusive);
  Owners owners(300);
  std::iota(owners.begin(), owners.end(), 10);
  LockQueue readers = start_waiting(*second_file_, owners, kShared);
  LockQueue writer = start_waiting(*first_file_, {2}, kExclusive);
  set_lock(1, kUnlock);
  EXPECT_EQ(advance_queue(readers), owners);
  EXPECT_THAT(advance_queue(writer), IsEmpty());
}

TEST_P(LockQueueTest, PausedWaiterCostsOneTimeoutAndKeepsItsPosition) {
  set_lock(1, kExclusive);
  LockQueue paused = start_waiting(*second_file_, {10}, kExclusive);
  for (const int expected_count : {1, 0, 0}) {
    set_lock(1, kUnlock);
    EXPECT_EQ(count_timeouts_for_lock({.type = kExclusive, .owner = 1}), expected_count);
  }
  LockQueue later = start_waiting(*first_file_, {2}, kExclusive);
  EXPECT_THAT(advance_queue(paused), IsEmpty());
  set_lock(1, kUnlock);
  EXPECT_THAT(advance_queue(later), IsEmpty());
  EXPECT_THAT(advance_queue(paused), ElementsAre(10));
}

TEST_P(LockQueueTest, MappingWaiterCostsOneTimeoutThatDoublesAtEachReset) {
  ASSERT_OK(MountSupport::claim_mapping(*first_file_, {}));
  LockQueue slow_queue(*second_file_);
  slow_queue.add_waiter(10, *second_file_, {.type = kExclusive, .owner = 10}, LockKind::kMapping);
  for (const int expected_count : {1, 2, 4, 8, 16, 16}) {
    EXPECT_THAT(advance_queue(slow_queue), IsEmpty());
    first_file_.reset();
    first_file_ = REQUIRE(first_.open("file", O_RDWR));
    EXPECT_EQ(count_timeouts_for_lock({.type = kExclusive, .owner = 1}, 100, LockKind::kMapping),
              expected_count);
  }
  first_file_.reset();
  EXPECT_THAT(advance_queue(slow_queue), ElementsAre(10));
}

TEST_P(LockQueueTest, ExpiredWaiterCostsNoTimeout) {
  set_lock(1, kExclusive);
  const LockQueue paused = start_waiting(*second_file_, {10}, kExclusive);
  set_lock(1, kUnlock);
  expire_second_host();
  EXPECT_EQ(count_timeouts_for_lock({.type = kExclusive, .owner = 1}), 0);
}

TEST_P(LockQueueTest, PollNoticesTheExpiryOfTheHolder) {
  ASSERT_OK(second_file_->set_lock({}, {.type = kExclusive}, false));
  LockQueue queue = start_waiting(*first_file_, {1}, kExclusive);
  expire_second_host();
  EXPECT_THAT(advance_queue(queue), ElementsAre(1));
}

TEST_P(LockQueueTest, WaiterDelaysNoTestNoNonBlockingRequestAndNoConversion) {
  set_lock(1, kShared);
  const LockQueue writer = start_waiting(*second_file_, {10}, kExclusive);
  EXPECT_EQ(count_timeouts_for_lock({.type = kExclusive, .owner = 1}), 0);
  EXPECT_EQ(count_timeouts_for_lock({.type = kExclusive, .is_flock = true, .owner = 2}), 0);
  set_lock(1, kUnlock);
  EXPECT_FALSE(REQUIRE(first_file_->find_conflicting_lock({}, {.type = kExclusive, .owner = 3})));
  set_lock(3, kExclusive);
}

// As in `flock -s file make`, whose recipes take the same shared lock.
TEST_P(LockQueueTest, NestedSharedLocksDoNotDeadlockBehindAnExclusiveWaiter) {
  set_lock(1, kShared);
  LockQueue writer = start_waiting(*second_file_, {10}, kExclusive);
  for (uint64_t owner = 2; owner < 6; ++owner) {
    EXPECT_EQ(count_timeouts_for_lock({.type = kShared, .owner = owner}), 1);
    set_lock(owner, kUnlock);
    EXPECT_THAT(advance_queue(writer), IsEmpty());
  }
}

TEST_P(LockQueueTest, OverlappingSharedHoldersWaitLongerForEachOvertake) {
  set_lock(1, kShared);
  LockQueue writer = start_waiting(*second_file_, {10}, kExclusive);
  uint64_t owner = 1;
  for (const int expected_count : {1, 1, 2, 4, 8}) {
    EXPECT_EQ(count_timeouts_for_lock({.type = kShared, .owner = owner + 1}), expected_count);
    EXPECT_THAT(advance_queue(writer), IsEmpty());
    set_lock(owner++, kUnlock);
  }
  // Once nothing blocks the waiter, its pause costs only the first timeout.
  set_lock(owner, kUnlock);
  EXPECT_EQ(count_timeouts_for_lock({.type = kShared, .owner = 1}), 1);
}

TEST_P(LockQueueTest, QueueEntriesFailNoRequestOnAFullPool) {
  {
    File filler = REQUIRE(first_.open("filler", O_WRONLY | O_CREAT));
    for (const size_t size : {1 << 20, 4096}) {
      while (append_string(filler, std::string(size, 'x'))) {
      }
    }
  }
  set_lock(1, kShared);
  // A small record has room for three entries.
  std::deque<LockQueue> queues;
  for (uint64_t owner = 10; owner < 15; ++owner) {
    queues.push_back(start_waiting(*second_file_, {owner}, kExclusive));
  }
  ASSERT_OK(second_file_->set_lock({}, {.type = kShared, .owner = 2}, false));
  ASSERT_OK(second_file_->set_lock({}, {.owner = 2}, false));
  EXPECT_LT(count_entries(), queues.size());
  set_lock(1, kUnlock);
  for (uint64_t owner = 10; LockQueue & queue : queues) {
    ASSERT_THAT(advance_queue(queue), ElementsAre(owner));
    ASSERT_OK(second_file_->set_lock({}, {.owner = owner++}, false));
  }
}

}  // namespace
}  // namespace poolfs::test
