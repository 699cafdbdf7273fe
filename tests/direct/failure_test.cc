// Processes and daemons that are killed or paused during direct calls.
#include <gmock/gmock.h>

#include <csignal>
#include <list>
#include <random>
#include <thread>

#include "direct_fixture.h"
#include "poolfs/admin.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

// Replaces and fetches a few objects, whose content follows from their size.
void run_cache_load(TestClient& client, uint64_t seed, uint64_t round_count) {
  std::mt19937_64 random(seed);
  for (; round_count > 0; --round_count) {
    const size_t size = 1 + random() % 20'000;
    client.publish_object(fmt::format("object{}", random() % 3), generate_content(size, size));
    const auto content = client.fetch_object(fmt::format("object{}", random() % 3));
    if (content &&
        (content->empty() || content != generate_content(content->size(), content->size()))) {
      throw std::runtime_error("a fetch returned wrong content");
    }
  }
}

class DirectFailureTest : public DirectTest {
 protected:
  void SetUp() override { start_cluster(); }

  PoolStatus read_status() const {
    return REQUIRE(read_pool_status(REQUIRE(open_pool(cluster_->get_pool_location()))));
  }

  // Returns once the process has made some calls.
  void start_load_process(std::list<ForkedProcess>& processes, uint64_t seed) {
    const std::string marker = fmt::format("started{}", seed);
    processes.emplace_back([&] {
      TestClient client(mount_, GetParam().access);
      client.open_handle(marker, O_RDWR | O_CREAT);
      run_cache_load(client, seed, UINT64_MAX);
      return 0;
    });
    ASSERT_TRUE(wait_until([&] { return std::filesystem::remove(other_mount_ / marker); }));
  }
};

TEST_P(DirectFailureTest, PausedAndKilledProcessesBlockNobodyAndLeakNothing) {
  const uint32_t writer_count = read_status().hosts[0].writer_count;
  for (uint64_t round = 0; round < 6; ++round) {
    std::list<ForkedProcess> processes;
    for (uint64_t index = 0; index < 4; ++index) start_load_process(processes, 4 * round + index);
    for (const ForkedProcess& process : processes) process.send_signal(SIGSTOP);
    for (const Path& mount : {mount_, other_mount_}) {
      TestClient client(mount, std::min(GetParam().access, PoolAccess::kReadOnly));
      run_cache_load(client, round, 20);
    }
    reclaim_orphans(other_mount_);
    // Each process has its removed marker open.
    EXPECT_GE(read_status().orphan_count, processes.size());
    for (const ForkedProcess& process : processes) process.send_signal(SIGCONT);
    std::this_thread::sleep_for(10ms);
    for (ForkedProcess& process : processes) {
      process.send_signal(SIGKILL);
      EXPECT_EQ(process.wait_for_exit(), 128 + SIGKILL);
    }
  }
  EXPECT_TRUE(wait_until([&] {
    const direct::CallCounts counts = get_call_counts(mount_);
    return counts.session_count + counts.handle_count + counts.buffer_size == 0;
  }));
  EXPECT_TRUE(wait_until([&] {
    reclaim_orphans(other_mount_);
    const PoolStatus status = read_status();
    return status.orphan_count == 0 &&
           std::ranges::count(status.hosts, writer_count, &HostStatus::writer_count) == 2;
  }));
}

TEST_P(DirectFailureTest, CallsEndWhenTheDaemonIsKilled) {
  TestClient client(mount_, GetParam().access);
  std::list<ForkedProcess> processes;
  start_load_process(processes, 0);
  cluster_->kill_host(0);
  EXPECT_EQ(processes.front().wait_for_exit(), ForkedProcess::kExceptionStatus);
  EXPECT_TRUE(wait_until([&] { return client.try_stat(from_root(".")) == kDeclined; }));
}

TEST_P(DirectFailureTest, ChildDoesNotEndTheSessionOfItsParent) {
  TestClient client(mount_, GetParam().access);
  client.publish_object("file", "text");
  EXPECT_EQ(run_in_process([&] {
              client.disconnect();
              return 0;
            }),
            0);
  EXPECT_EQ(client.fetch_object("file"), "text");
}

TEST_P(DirectFailureTest, IdleSlotGivesUpItsThreadAndGetsAnother) {
  direct::Connection connection;
  ASSERT_EQ(connection.connect(open_file(mount_, O_PATH).get(), 0), 0);
  EXPECT_TRUE(wait_until([&] {
    return connection.get_memory()->slots[0].thread_state == direct::ThreadState::kAbsent;
  }));
  direct::Call call{{.operation = Operation::kUnlink, .directory_ids = {FUSE_ROOT_ID}},
                    {"missing"}};
  EXPECT_EQ(connection.run_call(call), -ENOENT);
  connection.disconnect();
}

TEST_P(DirectFailureTest, RandomStoresIntoAChannelAffectNoOtherSession) {
  TestClient client(mount_, GetParam().access);
  direct::Connection connection;
  ASSERT_EQ(connection.connect(open_file(mount_, O_PATH).get(), 0), 0);
  {
    const std::jthread thread([&](const std::stop_token& stop_token) {
      for (std::mt19937 random(1); !stop_token.stop_requested();) {
        const auto index = static_cast<uint8_t>(random());
        direct::Slot& slot = connection.get_memory()->slots[index % 2];
        reinterpret_cast<volatile uint32_t*>(
            &slot)[random() % (offsetof(direct::Slot, data) / sizeof(uint32_t))] =
            random() >> random() % 32;
        if (random() % 1024 == 0) send(connection.get_descriptor(), &index, 1, MSG_DONTWAIT);
      }
    });
    run_cache_load(client, 0, 200);
  }
  connection.disconnect();
  EXPECT_TRUE(wait_until([&] { return get_call_counts(mount_).session_count == 1; }));
}

TEST_P(DirectFailureTest, SignalHandlerUsesOnlyTheChannel) {
  TestClient client(mount_, GetParam().access);
  Handle handle = client.open_handle("file", O_RDWR | O_CREAT);
  EXPECT_EQ(client.unlink_file(from_root("file")), 0);
  const uint64_t process_count = get_call_counts(mount_).get_total(CallRoute::kProcess);
  direct::may_allocate = false;
  client.write_text(handle, "text");
  EXPECT_EQ(client.read_text(handle), "text");
  client.close_file(handle);
  direct::may_allocate = true;
  EXPECT_EQ(get_call_counts(mount_).get_total(CallRoute::kProcess), process_count);
}

class WorkerLoanTest : public DirectFailureTest {
 protected:
  void SetUp() override { start_cluster({"--lease=1s"}); }
};

// R10: the borrower may be in the middle of a commit.
TEST_P(WorkerLoanTest, PausedBorrowerKeepsTheRecordOfItsHost) {
  for (const int signal_number : {SIGKILL, SIGTERM}) {
    std::list<ForkedProcess> processes;
    start_load_process(processes, signal_number);
    processes.front().send_signal(SIGSTOP);
    kill(cluster_->get_host_pid(0), signal_number);
    EXPECT_TRUE(wait_until(
        [&] {
          return std::ranges::count(read_status().hosts, HostState::kExpired, &HostStatus::state) ==
                 1;
        },
        20s));
    TestClient client(other_mount_);
    run_cache_load(client, 0, 20);
    EXPECT_EQ(read_status().hosts.size(), 2);
    processes.front().send_signal(SIGCONT);
    processes.front().wait_for_exit();
    EXPECT_TRUE(wait_until([&] { return read_status().hosts.size() == 1; }));
    cluster_->restart_host(0);
  }
}

using ReadOnlyMappingTest = DirectFailureTest;

// A borrower that is paused between its first mark and its cleanup needs a helper.
TEST_P(ReadOnlyMappingTest, ReaderLeavesAMarkedWordToTheDaemon) {
  TestClient client(mount_, PoolAccess::kReadOnly);
  EXPECT_THAT(read_file("/proc/self/maps"),
              testing::ContainsRegex(" r--s [^\n]*" + cluster_->get_pool_location()));
  const ForkedProcess writer([&]() -> int {
    TestClient borrower(other_mount_, PoolAccess::kWritable);
    for (Handle handle = borrower.open_handle("file", O_RDWR | O_CREAT);;)
      borrower.write_text(handle, "x");
  });
  ASSERT_TRUE(wait_until([&] { return try_stat(mount_ / "file") == 0; }));
  EXPECT_TRUE(wait_until([&] {
    writer.send_signal(SIGSTOP);
    std::this_thread::sleep_for(1ms);
    EXPECT_EQ(client.try_stat(from_root("file")), 0);
    writer.send_signal(SIGCONT);
    return get_call_counts(mount_).get_count(CallRoute::kChannel, Operation::kGetStatus) > 0;
  }));
}

#ifdef POOLFS_DIRECT_MODULE
TEST_P(ReadOnlyMappingTest, BusyProgramLoadsAModuleThatNeedsOnlyLibc) {
  EXPECT_EQ(
      run_shell("ldd $1 | grep '=>' | grep -v libc.so", {POOLFS_DIRECT_MODULE}).standard_output,
      "");
  const auto run_program = [&](const char* access) {
    run_shell_checked(R"(cd "$1"; POOLFS_RUN_ACCESS=$3 "$2" run -- mkdir "$3"{1..3000})",
                      {mount_, get_poolfs_binary(), access});
    return get_call_counts(mount_).get_count(CallRoute::kProcess, Operation::kMakeDirectory);
  };
  EXPECT_EQ(run_program("channel"), 0);
  EXPECT_EQ(get_call_counts(mount_).get_count(CallRoute::kChannel, Operation::kDescribeHost), 0);
  EXPECT_EQ(run_program(""), 0);
  EXPECT_GT(get_call_counts(mount_).get_count(CallRoute::kChannel, Operation::kDescribeHost), 0);
  EXPECT_GT(run_program("writable"), 0);
}
#endif

INSTANTIATE_DIRECT_TEST(DirectFailureTest, kChannel, kRemote, kReadOnly, kWritable);
INSTANTIATE_DIRECT_TEST(WorkerLoanTest, kWritable);
INSTANTIATE_DIRECT_TEST(ReadOnlyMappingTest, kReadOnly);

}  // namespace
}  // namespace poolfs::test
