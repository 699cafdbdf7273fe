// The library while its memory server is unreachable.
#include <future>

#include "poolfs/abort_scope.h"
#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using std::chrono::hours;
using std::chrono::milliseconds;

// A descheduled server or proxy must not cause an outage.
constexpr milliseconds kReconnectTimeout{6000};
constexpr FileLock kExclusiveLock{.type = LockType::kExclusive, .owner = 1};
constexpr FileLock kUnlock{.type = LockType::kUnlock, .owner = 1};

template <typename T>
bool is_outage(const Result<T>& result) {
  return get_errno(result) == EIO && result.error().is_outage;
}

class OutageTest : public FileSystemFixture, public testing::WithParamInterface<LinkState> {
 protected:
  void SetUp() override {
    create_pool({.size = uint64_t{32} << 20, .max_hosts = 4});
    proxy_ = std::make_unique<FaultProxy>(server_->get_address());
    observer_ = join_mapped_host();
    for (const char* name : {"a", "b", "c"}) REQUIRE(observer_.write_file(name, "content"));
  }

  void TearDown() override {
    host_ = {};
    expect_consistent_pool();
  }

  void join_with_timeout() {
    host_ = join_host(proxy_->get_url(), {.reconnect_timeout = kReconnectTimeout});
  }

  void end_outage() {
    proxy_->set_link_state(LinkState::kConnected);
    wait_for_reconnection(host_);
  }

  File open_and_lock(const char* name) {
    File file = REQUIRE(host_.open(name, O_RDWR));
    REQUIRE(file.set_lock({}, kExclusiveLock, false));
    return file;
  }

  bool is_locked(const char* name) {
    File file = REQUIRE(observer_.open(name, O_RDWR));
    return REQUIRE(file.find_conflicting_lock({}, kExclusiveLock)).has_value();
  }

  uint64_t count_open_files() {
    uint64_t count = 0;
    const PoolStatus status = REQUIRE(read_pool_status(memory_));
    for (const HostStatus& host : status.hosts) count += host.open_file_count;
    return count;
  }

  std::unique_ptr<FaultProxy> proxy_;
  TestHost observer_;
  TestHost host_;
};

TEST_P(OutageTest, CallsFailAfterTheTimeoutAndResume) {
  join_with_timeout();
  File file = open_and_lock("a");
  proxy_->set_link_state(GetParam());
  EXPECT_TRUE(is_outage(write_string(file, 0, "C")));
  const ServerStatus status = host_->get_server_statuses().at(0);
  EXPECT_FALSE(status.is_connected);
  EXPECT_TRUE(status.is_timed_out);
  EXPECT_GE(status.outage_duration, kReconnectTimeout);
  // If each of these waited, the test would exceed its timeout.
  for (int count = 0; count < 2000; ++count) {
    ASSERT_TRUE(is_outage(read_to_end(file)));
    ASSERT_TRUE(is_outage(host_.make_directory("d")));
  }

  REQUIRE(observer_.unlink("a"));
  REQUIRE(observer_->reclaim_space());
  end_outage();
  EXPECT_THAT(REQUIRE(read_to_end(file)), testing::AnyOf("content", "Content"));
  EXPECT_OK(write_string(file, 0, "changed"));
  EXPECT_ERRNO(host_.get_attributes("d"), ENOENT);
  EXPECT_GE(host_->get_server_statuses().at(0).outage_count, 1);
}

TEST_P(OutageTest, ClosesAndUnlocksFinishWhenTheServerIsBack) {
  join_with_timeout();
  std::optional<File> closed_file = open_and_lock("a");
  File unlocked_file = open_and_lock("b");
  const File locked_file = open_and_lock("c");
  proxy_->set_link_state(GetParam());
  closed_file.reset();
  EXPECT_TRUE(is_outage(unlocked_file.set_lock({}, kUnlock, false)));
  EXPECT_TRUE(is_outage(host_.open("b", O_RDONLY)));

  end_outage();
  REQUIRE(host_->run_maintenance());
  EXPECT_FALSE(is_locked("a"));
  EXPECT_FALSE(is_locked("b"));
  EXPECT_TRUE(is_locked("c"));
  EXPECT_EQ(count_open_files(), 2);
}

TEST_P(OutageTest, FailedUnlockDoesNotReleaseALaterLock) {
  join_with_timeout();
  File file = open_and_lock("a");
  proxy_->set_link_state(GetParam());
  EXPECT_TRUE(is_outage(file.set_lock({}, kUnlock, false)));
  end_outage();
  REQUIRE(file.set_lock({}, kExclusiveLock, false));
  REQUIRE(host_->run_maintenance());
  EXPECT_TRUE(is_locked("a"));
}

TEST_P(OutageTest, FailedOpensUseUpNoHazardSlots) {
  join_with_timeout();
  const InodeNumber inode = REQUIRE(host_.open("a", O_RDONLY)).get_initial_attributes().inode;
  proxy_->set_link_state(GetParam());
  for (int count = 0; count < 1000; ++count)
    ASSERT_TRUE(is_outage(host_->open({}, inode, O_RDONLY)));
  end_outage();
  EXPECT_LT(count_round_trips([&] { REQUIRE(host_->run_maintenance()); }), 100);
  EXPECT_EQ(count_open_files(), 0);
}

// A short count would make the caller repeat a part that may have been appended.
TEST_P(OutageTest, LongAppendReportsAnUnknownPartAsAnError) {
  join_with_timeout();
  File file = REQUIRE(host_.open("a", O_WRONLY));
  proxy_->arm_fault({.kind = FaultKind::kLoseReply,
                     .batch_index = 1,
                     .min_size = kMaxAtomicWriteSize / 2,
                     .on_injection = [this] { proxy_->set_link_state(GetParam()); }});
  EXPECT_TRUE(is_outage(append_string(file, generate_content(1, 2 * kMaxAtomicWriteSize))));
  end_outage();
}

TEST_P(OutageTest, AbortEndsCommitsAndClosesWithoutATimeout) {
  host_ = join_host(proxy_->get_url(), {.stall_timeout = hours(1)});
  File file = open_and_lock("a");
  REQUIRE(write_string(file, 0, "c"));
  proxy_->set_link_state(GetParam());
  const std::stop_source abort_source;
  auto result = std::async([&] {
    const AbortScope scope(abort_source.get_token());
    File moved_file = std::move(file);
    return write_string(moved_file, 0, "C");
  });
  EXPECT_EQ(result.wait_for(milliseconds(200)), std::future_status::timeout);
  abort_source.request_stop();
  EXPECT_TRUE(is_outage(result.get()));

  auto later_write = std::async([&] { return host_.write_file("a", "later"); });
  EXPECT_EQ(later_write.wait_for(milliseconds(200)), std::future_status::timeout);
  end_outage();
  EXPECT_OK(later_write.get());
  EXPECT_FALSE(is_locked("a"));
  EXPECT_EQ(REQUIRE(observer_.read_file("a")), "later");
}

INSTANTIATE_TEST_SUITE_P(, OutageTest, testing::Values(LinkState::kResetting, LinkState::kSilent),
                         [](const auto& instance) {
                           return instance.param == LinkState::kSilent ? "silent" : "resetting";
                         });

}  // namespace
}  // namespace poolfs::test
