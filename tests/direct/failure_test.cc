// Processes and daemons that are killed or paused during emulated calls.
#include <csignal>
#include <list>
#include <random>
#include <set>
#include <thread>

#include "channel_fixture.h"
#include "poolfs/admin.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

// The size of a shared object, modulo this count, is its index.
constexpr off_t kSharedObjectCount = 3;

std::string get_shared_name(off_t index) { return fmt::format("shared{}", index); }

// Other processes replace the object meanwhile, so the call may fall back.
void check_shared_object(TestClient& client, off_t index) {
  struct stat status {};
  const int result = client.get_status(from_root(get_shared_name(index)), true, status);
  if (result == kFallback) return;
  if (result != 0 || !S_ISREG(status.st_mode) || status.st_size == 0 ||
      status.st_size % kSharedObjectCount != index) {
    throw std::runtime_error(fmt::format("the lookup of {} returned {}, mode {:o} and size {}",
                                         get_shared_name(index), result, status.st_mode,
                                         status.st_size));
  }
}

// Replaces and looks up the shared objects, and an object that no other seed uses.
void run_cache_load(TestClient& client, uint64_t seed, uint64_t round_count) {
  std::mt19937_64 random(seed);
  const std::string name = fmt::format("object{}", seed);
  std::set<off_t> published_indices;
  for (; round_count > 0; --round_count) {
    const auto size = static_cast<off_t>(1 + random() % 20'000);
    client.publish_object(name, generate_content(size, size));
    struct stat status {};
    // The file counts as open until its RELEASE. The call on the mount throws if the daemon is
    // gone.
    while (client.get_status(from_root(name), true, status) == kFallback)
      get_status(client.get_directory() / name);
    if (status.st_size != size) throw std::runtime_error("a lookup returned a wrong size");

    client.publish_object(get_shared_name(size % kSharedObjectCount), generate_content(size, size));
    published_indices.insert(size % kSharedObjectCount);
    for (const off_t index : published_indices) check_shared_object(client, index);
  }
}

class ChannelFailureTest : public ChannelTest {
 protected:
  void SetUp() override { start_cluster(); }

  PoolStatus read_status() const {
    return REQUIRE(read_pool_status(REQUIRE(open_pool(cluster_->get_pool_location()))));
  }

  // Returns once the process has made some calls.
  void start_load_process(std::list<ForkedProcess>& processes, uint64_t seed) {
    const std::string marker = fmt::format("started{}", seed);
    processes.emplace_back([&] {
      TestClient client(mount_);
      write_file(mount_ / marker, "");
      run_cache_load(client, seed, UINT64_MAX);
      return 0;
    });
    ASSERT_TRUE(wait_until([&] { return std::filesystem::remove(other_mount_ / marker); }));
  }
};

TEST_P(ChannelFailureTest, PausedAndKilledProcessesBlockNobodyAndLeakNothing) {
  const uint32_t writer_count = read_status().hosts[0].writer_count;
  for (uint64_t round = 0; round < 6; ++round) {
    std::list<ForkedProcess> processes;
    for (uint64_t index = 0; index < 4; ++index) start_load_process(processes, 4 * round + index);
    for (const ForkedProcess& process : processes) process.send_signal(SIGSTOP);
    for (const Path& mount : {mount_, other_mount_}) {
      TestClient client(mount);
      run_cache_load(client, 100 + round, 20);
    }
    for (const ForkedProcess& process : processes) process.send_signal(SIGCONT);
    std::this_thread::sleep_for(10ms);
    for (ForkedProcess& process : processes) {
      process.send_signal(SIGKILL);
      EXPECT_EQ(process.wait_for_exit(), 128 + SIGKILL);
    }
  }
  EXPECT_TRUE(wait_until([&] {
    const run::CallCounts counts = get_call_counts(mount_);
    return counts.session_count == 0;
  }));
  EXPECT_TRUE(wait_until([&] {
    reclaim_orphans(other_mount_);
    const PoolStatus status = read_status();
    return status.orphan_count == 0 &&
           std::ranges::count(status.hosts, writer_count, &HostStatus::writer_count) == 2;
  }));
}

TEST_P(ChannelFailureTest, CallsEndWhenTheDaemonIsKilled) {
  TestClient client(mount_);
  std::list<ForkedProcess> processes;
  start_load_process(processes, 0);
  cluster_->kill_host(0);
  EXPECT_EQ(processes.front().wait_for_exit(), ForkedProcess::kExceptionStatus);
  EXPECT_TRUE(wait_until([&] { return client.try_stat(from_root(".")) == kFallback; }));
}

TEST_P(ChannelFailureTest, CallAfterATimeoutDoesNotGetTheEarlierResult) {
  run::Client client;
  ASSERT_EQ(client.connect(open_file(mount_, O_PATH).get(), 0, 100), 0);
  cluster_->pause_host(0);
  EXPECT_EQ(client.check_access(from_root("missing"), F_OK), kFallback);
  EXPECT_EQ(client.check_access(from_root("."), F_OK), kFallback);
  cluster_->resume_host(0);
  int result = kFallback;
  EXPECT_TRUE(wait_until(
      [&] { return (result = client.check_access(from_root("."), F_OK)) != kFallback; }));
  EXPECT_EQ(result, 0);
  client.disconnect();
}

TEST_P(ChannelFailureTest, ChildDoesNotEndTheSessionOfItsParent) {
  TestClient client(mount_);
  client.publish_object("file", "text");
  EXPECT_EQ(run_in_process([&] {
              client.disconnect();
              return 0;
            }),
            0);
  EXPECT_EQ(client.get_size("file"), 4);
}

TEST_P(ChannelFailureTest, IdleSlotGivesUpItsThreadAndGetsAnother) {
  run::DaemonConnection connection;
  ASSERT_EQ(connection.connect(open_file(mount_, O_PATH).get(), 0), 0);
  EXPECT_TRUE(
      wait_until([&] { return connection.get_slot()->thread_state == run::ThreadState::kAbsent; }));
  run::RpcCall call{{.operation = Operation::kCheckAccess, .directory_id = FUSE_ROOT_ID},
                    "missing"};
  EXPECT_EQ(connection.run_call(call), -ENOENT);
  connection.disconnect();
}

TEST_P(ChannelFailureTest, RandomStoresIntoAChannelAffectNoOtherSession) {
  TestClient client(mount_);
  run::DaemonConnection connection;
  ASSERT_EQ(connection.connect(open_file(mount_, O_PATH).get(), 0), 0);
  {
    const std::jthread thread([&](const std::stop_token& stop_token) {
      for (std::mt19937 random(1); !stop_token.stop_requested();) {
        const auto byte = static_cast<uint8_t>(random());
        run::Slot& slot = *connection.get_slot();
        reinterpret_cast<volatile uint32_t*>(
            &slot)[random() % (offsetof(run::Slot, data) / sizeof(uint32_t))] =
            random() >> random() % 32;
        if (random() % 1024 == 0) send(connection.get_descriptor(), &byte, 1, MSG_DONTWAIT);
      }
    });
    run_cache_load(client, 0, 200);
  }
  connection.disconnect();
  EXPECT_TRUE(wait_until([&] { return get_call_counts(mount_).session_count == 1; }));
}

INSTANTIATE_CHANNEL_TEST(ChannelFailureTest);

}  // namespace
}  // namespace poolfs::test
