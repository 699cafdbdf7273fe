// flock and fcntl locks between hosts.
#include <future>

#include "fs/mount_support.h"
#include "library/concurrency.h"
#include "library/manual_clock_fixture.h"
#include "poolfs/admin.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;
using enum LockType;

constexpr uint64_t kEndOfFile = FileLock{}.last_byte;

FileLock make_lock(LockType type, uint64_t first_byte = 0, uint64_t last_byte = kEndOfFile,
                   uint64_t owner = 1) {
  return {
      .type = type, .owner = owner, .pid = 77, .first_byte = first_byte, .last_byte = last_byte};
}

Result<void> try_lock(File& file, const FileLock& lock) { return file.set_lock({}, lock, false); }

// Returns, for each of the first 12 bytes, the lock that other owners hold: 'x', 's' or '.'.
std::string describe_locked_bytes(File& file) {
  std::string description;
  for (uint64_t byte = 0; byte < 12; ++byte) {
    const auto lock = REQUIRE(file.find_conflicting_lock({}, make_lock(kExclusive, byte, byte, 9)));
    description += !lock ? '.' : lock->type == kShared ? 's' : 'x';
  }
  return description;
}

class LockTest : public ManualClockTest {
 protected:
  void SetUp() override {
    ManualClockTest::SetUp();
    REQUIRE(first_.write_file("file", "content"));
  }

  static File open_file(const TestHost& host) { return REQUIRE(host.open("file", O_RDWR)); }
};
INSTANTIATE_FOR_BACKENDS(LockTest);

TEST_P(LockTest, OnlySharedLocksCoexist) {
  for (const bool is_flock : {false, true}) {
    for (const LockType held : {kShared, kExclusive}) {
      for (const LockType requested : {kShared, kExclusive}) {
        File holder = open_file(first_);
        File same_host = open_file(first_);
        File other_host = open_file(second_);
        const int expected = held == kShared && requested == kShared ? 0 : EAGAIN;
        ASSERT_OK(try_lock(holder, {.type = held, .is_flock = is_flock, .owner = 1}));
        EXPECT_ERRNO(try_lock(other_host, {.type = requested, .is_flock = is_flock, .owner = 1}),
                     expected);
        EXPECT_ERRNO(try_lock(same_host, {.type = requested, .is_flock = is_flock, .owner = 2}),
                     expected);
      }
    }
  }
}

TEST_P(LockTest, FlockAndFcntlLocksAreIndependent) {
  File first_file = open_file(first_);
  File second_file = open_file(second_);
  ASSERT_OK(try_lock(first_file, {.type = kExclusive, .is_flock = true}));
  EXPECT_OK(try_lock(second_file, make_lock(kExclusive)));
  EXPECT_OK(write_string(second_file, 0, "locks are advisory"));
}

TEST_P(LockTest, RangesSplitMergeAndConvert) {
  File holder = open_file(first_);
  File observer = open_file(second_);
  const std::vector<std::pair<FileLock, std::string>> steps = {
      {make_lock(kExclusive, 2, 9), "..xxxxxxxx.."}, {make_lock(kUnlock, 4, 5), "..xx..xxxx.."},
      {make_lock(kShared, 7, 7), "..xx..xsxx.."},    {make_lock(kShared, 0, 2), "sssx..xsxx.."},
      {make_lock(kExclusive, 4, 7), "sssxxxxxxx.."}, {make_lock(kShared, 9), "sssxxxxxxsss"},
      {make_lock(kUnlock, 1), "s..........."},       {make_lock(kUnlock), "............"},
  };
  for (const auto& [lock, expected] : steps) {
    ASSERT_OK(try_lock(holder, lock));
    EXPECT_EQ(describe_locked_bytes(observer), expected);
  }
}

TEST_P(LockTest, ConflictReportsMergedRangeAndLocalPid) {
  File holder = open_file(first_);
  File remote = open_file(second_);
  ASSERT_OK(try_lock(holder, make_lock(kExclusive, 10, 19)));
  ASSERT_OK(try_lock(holder, make_lock(kExclusive, 20, 29)));
  const FileLock conflict = REQUIRE(remote.find_conflicting_lock({}, make_lock(kShared))).value();
  EXPECT_EQ(conflict.first_byte, 10);
  EXPECT_EQ(conflict.last_byte, 29);
  EXPECT_EQ(conflict.pid, 0);
  EXPECT_EQ(REQUIRE(holder.find_conflicting_lock({}, make_lock(kShared, 0, 50, 2))).value().pid,
            77);
  EXPECT_FALSE(REQUIRE(holder.find_conflicting_lock({}, make_lock(kShared))));
}

TEST_P(LockTest, RefusedUpgradeKeepsSharedLock) {
  File first_file = open_file(first_);
  File second_file = open_file(second_);
  ASSERT_OK(try_lock(first_file, make_lock(kShared, 0, 5)));
  ASSERT_OK(try_lock(second_file, make_lock(kShared, 5, 9)));
  EXPECT_ERRNO(try_lock(first_file, make_lock(kExclusive, 0, 5)), EAGAIN);
  ASSERT_OK(try_lock(second_file, make_lock(kUnlock)));
  EXPECT_EQ(describe_locked_bytes(second_file), "ssssss......");
  EXPECT_OK(try_lock(first_file, make_lock(kExclusive, 0, 5)));
}

TEST_P(LockTest, CloseReleasesLocksAndTheirSpace) {
  const CheckReport before = reclaim_and_check();
  {
    File holder = open_file(first_);
    for (uint64_t byte = 0; byte < 100; byte += 2) {
      ASSERT_OK(try_lock(holder, make_lock(kExclusive, byte, byte)));
    }
    pool_->check_exactly();
  }
  File observer = open_file(second_);
  EXPECT_EQ(describe_locked_bytes(observer), "............");
  const CheckReport after = reclaim_and_check();
  EXPECT_EQ(after.used_table_slots, before.used_table_slots);
  EXPECT_EQ(after.records.free, before.records.free);
  EXPECT_EQ(after.data_blocks.free, before.data_blocks.free);
}

TEST_P(LockTest, LockCountOfFileIsLimited) {
  constexpr uint64_t kMaxLockCount = 2688;
  const TestHost host = pool_->join_mapped_host();
  File holder = open_file(host);
  for (uint64_t byte = 0; byte < 2 * kMaxLockCount; byte += 2) {
    ASSERT_OK(try_lock(holder, make_lock(kExclusive, byte, byte)));
  }
  File observer = open_file(second_);
  EXPECT_ERRNO(try_lock(observer, make_lock(kShared, 1, 1)), ENOLCK);
  EXPECT_EQ(describe_locked_bytes(observer), "x.x.x.x.x.x.");
}

TEST_P(LockTest, WaitEndsOnReleaseOrInterrupt) {
  File holder = open_file(first_);
  File waiter = open_file(second_);
  ASSERT_OK(try_lock(holder, make_lock(kExclusive)));
  const auto start_waiting = [&](const std::stop_token& stop_token) {
    auto future = std::async(std::launch::async, [&waiter, stop_token] {
      return waiter.set_lock({.stop_token = stop_token}, make_lock(kExclusive), true);
    });
    EXPECT_EQ(future.wait_for(50ms), std::future_status::timeout);
    return future;
  };
  std::stop_source stop;
  auto interrupted = start_waiting(stop.get_token());
  stop.request_stop();
  EXPECT_ERRNO(interrupted.get(), EINTR);

  auto granted = start_waiting({});
  EXPECT_OK(try_lock(holder, make_lock(kUnlock)));
  EXPECT_OK(granted.get());
  EXPECT_ERRNO(try_lock(holder, make_lock(kShared)), EAGAIN);
}

TEST_P(LockTest, DeathOfHostReleasesLocks) {
  HostProcess process(*pool_, [](const TestHost& host, HostProcess::Progress& progress) {
    File file = open_file(host);
    REQUIRE(try_lock(file, make_lock(kExclusive)));
    wait_for_kill(progress);
  });
  process.wait_for_progress(1);
  File file = open_file(first_);
  EXPECT_ERRNO(try_lock(file, make_lock(kExclusive)), EAGAIN);
  process.kill_process();
  run_maintenance_for(kLease / 2, {first_, second_});
  // The next host in the same record does not inherit the lock.
  const TestHost successor = pool_->join_host();
  EXPECT_OK(try_lock(file, make_lock(kExclusive)));
}

TEST_P(LockTest, BrokenLockFailsItsHandleWithIoError) {
  File expired = open_file(second_);
  ASSERT_OK(try_lock(expired, make_lock(kExclusive)));
  expire_second_host();
  {
    File breaker = open_file(first_);
    ASSERT_OK(try_lock(breaker, make_lock(kExclusive)));
  }
  EXPECT_ERRNO(write_string(expired, 0, "late"), EIO);
  run_maintenance_for(2s, {second_});
  EXPECT_ERRNO(append_string(expired, "late"), EIO);
  EXPECT_ERRNO(expired.set_attributes({}, {.size = 0}), EIO);
  EXPECT_ERRNO(read_to_end(expired), EIO);
  EXPECT_EQ(REQUIRE(second_.read_file("file")), "content");
}

TEST_P(LockTest, BrokenLockFailsEachHandleThatHasSetAPartOfIt) {
  // The second request extends, repeats or converts the first.
  for (const FileLock& lock :
       {make_lock(kShared, 4, 7), make_lock(kShared), make_lock(kExclusive)}) {
    File earlier = open_file(second_);
    File later = open_file(second_);
    ASSERT_OK(try_lock(earlier, make_lock(kShared, 0, 3)));
    ASSERT_OK(try_lock(later, lock));
    File breaker = open_file(first_);
    const auto merged = REQUIRE(breaker.find_conflicting_lock({}, make_lock(kExclusive, 0, 0)));
    EXPECT_EQ(merged.value_or(FileLock{.last_byte = 0}).last_byte, lock.last_byte);
    expire_second_host();
    ASSERT_OK(try_lock(breaker, make_lock(kExclusive)));
    EXPECT_ERRNO(write_string(earlier, 0, "late"), EIO);
    EXPECT_ERRNO(write_string(later, 0, "late"), EIO);
  }
}

TEST_P(LockTest, LockThatPrecedesTheFirstHeartbeatAfterAnExpiryIsNotBroken) {
  File resumed = open_file(second_);
  File contender = open_file(first_);
  for (const bool should_wait : {false, true}) {
    expire_second_host();
    ASSERT_OK(resumed.set_lock({}, make_lock(kExclusive), should_wait));
    EXPECT_ERRNO(try_lock(contender, make_lock(kExclusive)), EAGAIN);
    EXPECT_OK(write_string(resumed, 0, "data"));
    ASSERT_OK(try_lock(resumed, make_lock(LockType::kUnlock)));
  }
}

TEST_P(LockTest, LockThatIsConfirmedAfterAnExpiryIsNotBroken) {
  File resumed = open_file(second_);
  File contender = open_file(first_);
  ASSERT_OK(try_lock(resumed, make_lock(kExclusive)));
  expire_second_host();
  ASSERT_TRUE(REQUIRE(MountSupport::has_intact_locks(resumed, {})));
  EXPECT_ERRNO(try_lock(contender, make_lock(kExclusive)), EAGAIN);
}

TEST_P(LockTest, UncontestedLockSurvivesExpiry) {
  File expired = open_file(second_);
  ASSERT_OK(try_lock(expired, make_lock(kExclusive)));
  expire_second_host();
  run_maintenance_for(2s, {second_});
  EXPECT_OK(write_string(expired, 0, "late"));
  File other = open_file(first_);
  EXPECT_ERRNO(try_lock(other, make_lock(kShared)), EAGAIN);
}

TEST_P(LockTest, PauseOfARequestDoesNotEndItsWaitForAClosingHandle) {
  std::optional<File> holder = open_file(first_);
  File contender = open_file(second_);
  ASSERT_OK(try_lock(*holder, make_lock(kExclusive)));
  ASSERT_OK(MountSupport::set_closing(*holder, {}, true));
  int sleep_count = 0;
  environment_.set_sleep_hook([&] {
    if (++sleep_count == 1) environment_.advance_time(3s);
    if (sleep_count == 2) holder.reset();
  });
  EXPECT_OK(try_lock(contender, make_lock(kExclusive)));
  environment_.set_sleep_hook(nullptr);
}

TEST_P(LockTest, EarlierHandleCannotChangeAProgramThatAnotherHostRuns) {
  File writer = REQUIRE(first_->open_at({}, kRootInode, "program", O_RDWR | O_CREAT, 0755));
  std::optional<File> program = REQUIRE(second_.open("program", O_RDONLY));
  const std::array<std::byte, 1> data{};
  ASSERT_OK(writer.write({}, 0, data));
  ASSERT_OK(MountSupport::mark_running(*program, {}));
  EXPECT_ERRNO(writer.write({}, 0, data), ETXTBSY);
  EXPECT_ERRNO(writer.append({}, data), ETXTBSY);
  EXPECT_ERRNO(writer.set_attributes({}, {.size = 0}), ETXTBSY);
  EXPECT_ERRNO(writer.allocate({}, 0, 0, 2), ETXTBSY);
  EXPECT_ERRNO(writer.allocate({}, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 1), ETXTBSY);
  program.reset();
  EXPECT_OK(writer.write({}, 0, data));
}

TEST_P(LockTest, PausedWriterBlocksOnlyAProgramThatItIsWriting) {
  File writer = REQUIRE(second_->open_at({}, kRootInode, "program", O_RDWR | O_CREAT, 0755));
  ASSERT_OK(MountSupport::mark_writing(writer, {}));
  const auto start_program = [&] {
    File program = REQUIRE(first_.open("program", O_RDONLY));
    return MountSupport::mark_running(program, {});
  };
  run_maintenance_for(3s, {first_});
  EXPECT_ERRNO(start_program(), ETXTBSY);
  // A running host removes the mark itself if that was the last close().
  ASSERT_OK(MountSupport::set_closing(writer, {}, true));
  run_maintenance_for(3s, {first_, second_});
  EXPECT_ERRNO(start_program(), ETXTBSY);
  run_maintenance_for(2s, {first_});
  EXPECT_OK(start_program());

  ASSERT_OK(MountSupport::set_closing(writer, {}, false));
  EXPECT_ERRNO(start_program(), ETXTBSY);
  {
    File other_writer = REQUIRE(first_.open("program", O_WRONLY | O_TRUNC));
    ASSERT_OK(MountSupport::mark_writing(other_writer, {}));
  }
  EXPECT_OK(start_program());
  run_maintenance_for(1s, {first_, second_});
  EXPECT_ERRNO(start_program(), ETXTBSY);
}

TEST_P(LockTest, ExclusiveLockSerializesIncrements) {
  ASSERT_OK(first_.write_file("file", "0"));
  run_threads(4, [&](int index) {
    File file = open_file(index % 2 == 0 ? first_ : second_);
    for (int round = 0; round < 100; ++round) {
      REQUIRE(file.set_lock({}, make_lock(kExclusive, 0, kEndOfFile, index), true));
      const int value = std::stoi(REQUIRE(read_string(file, 0, 10)));
      REQUIRE(write_string(file, 0, std::to_string(value + 1)));
      REQUIRE(try_lock(file, make_lock(kUnlock, 0, kEndOfFile, index)));
    }
  });
  EXPECT_EQ(REQUIRE(first_.read_file("file")), "400");
}

// Only a remote host can be fenced while it runs.
class RemoteLockTest : public LockTest {};
INSTANTIATE_TEST_SUITE_P(, RemoteLockTest, testing::Values(Backend::kTcp),
                         testing::PrintToStringParamName());

TEST_P(RemoteLockTest, FenceFailsExactlyTheHandlesThatHoldALock) {
  File unlocked = open_file(second_);
  ASSERT_OK(try_lock(unlocked, make_lock(kExclusive)));
  ASSERT_OK(try_lock(unlocked, make_lock(kUnlock)));
  File unlocked_by_other_handle = open_file(second_);
  ASSERT_OK(unlocked_by_other_handle.set_lock({}, make_lock(kExclusive), true));
  ASSERT_OK(try_lock(unlocked, make_lock(kUnlock)));
  File partly_unlocked = open_file(second_);
  ASSERT_OK(try_lock(partly_unlocked, make_lock(kExclusive, 0, 9)));
  ASSERT_OK(try_lock(partly_unlocked, make_lock(kUnlock, 0, 4)));
  File waiter = open_file(second_);
  ASSERT_OK(waiter.set_lock({}, make_lock(kShared, 20, 29, 2), true));

  ASSERT_OK(fence_host(pool_->open(), second_->get_host_index()));
  // The request that discovers the fence may fail. The host then joins anew.
  EXPECT_THAT(get_errno(second_.write_file("other", "")), testing::AnyOf(0, EIO));
  for (File* file : {&unlocked, &unlocked_by_other_handle}) {
    EXPECT_OK(append_string(*file, "x"));
    EXPECT_OK(try_lock(*file, make_lock(kExclusive)));
    EXPECT_OK(append_string(*file, "x"));
  }
  for (File* file : {&partly_unlocked, &waiter}) {
    EXPECT_OK(try_lock(*file, make_lock(kUnlock)));
    EXPECT_ERRNO(append_string(*file, "x"), EIO);
  }
}

}  // namespace
}  // namespace poolfs::test
