// A real mount whose pool is behind the memory server.
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <future>

#include "format/words.h"
#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "support/commands.h"
#include "support/shared_mapping.h"
#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

namespace fs = std::filesystem;

constexpr int kSampleCount = 101;

class RemoteMountTest : public FileSystemFixture, public testing::WithParamInterface<std::string> {
 protected:
  virtual std::string get_mount_option() const { return "--reconnect-timeout=never"; }

  void SetUp() override {
    if (!has_fuse_transport(GetParam())) GTEST_SKIP() << kMissingUringMessage;
    create_pool({.size = uint64_t{128} << 20, .max_hosts = 4});
    proxy_ = std::make_unique<FaultProxy>(server_->get_address());
    fs::create_directory(mount_point_);
    daemon_ =
        spawn_poolfs({"mount", proxy_->get_url(), mount_point_, "--foreground", "--fuse-transport",
                      GetParam(), "--presume-lookups=yes", get_mount_option()});
    ASSERT_TRUE(wait_until([&] {
      return run_shell("mountpoint -q \"$1\"", {mount_point_}).exit_status == 0;
    })) << daemon_->read_standard_error();
  }

  void TearDown() override {
    if (IsSkipped()) return;
    daemon_->send_signal(SIGTERM);
    EXPECT_OK(daemon_->wait_for_exit(std::chrono::seconds(60)));
    daemon_.reset();
    umount2(mount_point_.c_str(), MNT_DETACH);
    expect_consistent_pool();
  }

  std::vector<fs::path> find_periodic_tasks() const {
    std::vector<fs::path> tasks;
    for (const auto& task :
         fs::directory_iterator(fmt::format("/proc/{}/task", daemon_->get_pid()))) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (name == "heartbeat" || name == "monitor" || name == "reclaimer" || name == "clock")
        tasks.push_back(task);
    }
    return tasks;
  }

  // Returns the number of times that `tasks` have blocked.
  static uint64_t count_waits(const std::vector<fs::path>& tasks) {
    constexpr std::string_view kField = "\nvoluntary_ctxt_switches:";
    uint64_t wait_count = 0;
    for (const fs::path& task : tasks) {
      const std::string status = read_file(task / "status");
      wait_count += std::stoull(status.substr(status.find(kField) + kField.size()));
    }
    return wait_count;
  }

  // The server also counts the batches of the daemon's periodic threads, and on a slow machine
  // those overlap most calls of `operation`. Such calls are replaced by further ones, so the median
  // is always that of kSampleCount calls.
  uint64_t count_median_round_trips(const std::function<void(int index)>& operation) {
    const std::vector<fs::path> tasks = find_periodic_tasks();
    std::vector<uint64_t> counts;
    for (int index = 0; std::ssize(counts) < kSampleCount; ++index) {
      const uint64_t wait_count = count_waits(tasks);
      const uint64_t count = count_round_trips([&] { operation(index); });
      if (count_waits(tasks) == wait_count) counts.push_back(count);
    }
    std::ranges::sort(counts);
    return counts[kSampleCount / 2];
  }

  // The kernel's check of a file's permissions takes `check_count` round trips.
  void expect_round_trips_of_publish_and_fetch(uint64_t check_count);

  fs::path mount_point_ = directory_.get_path() / "mount";
  std::unique_ptr<FaultProxy> proxy_;
  std::unique_ptr<ChildProcess> daemon_;
};

bool is_blocked_in_fuse(pid_t pid) {
  return read_file(fmt::format("/proc/{}/wchan", pid)).find("request") != std::string::npos;
}

TEST_P(RemoteMountTest, RequestsWaitThroughAServerRestart) {
  write_file(mount_point_ / "old", "old content");
  server_.reset();
  auto reader = std::async([&] { return read_file(mount_point_ / "old"); });
  auto writer = std::async([&] { write_file(mount_point_ / "new", "new content"); });
  EXPECT_EQ(reader.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  restart_server();
  EXPECT_EQ(reader.get(), "old content");
  writer.get();
  EXPECT_EQ(REQUIRE(join_host(server_->get_url()).read_file("new")), "new content");
}

TEST_P(RemoteMountTest, SignalInterruptsAWaitingRead) {
  write_file(mount_point_ / "file", "content");
  const auto reader = REQUIRE(
      ChildProcess::spawn({"bash", "-c", "exec 3<\"$0\"; echo opened; kill -STOP $$; read -u 3",
                           mount_point_ / "file"}));
  ASSERT_TRUE(wait_until([&] {
    return read_file(fmt::format("/proc/{}/stat", reader->get_pid())).find(") T ") !=
           std::string::npos;
  }));
  server_.reset();
  reader->send_signal(SIGCONT);
  EXPECT_TRUE(wait_until([&] { return is_blocked_in_fuse(reader->get_pid()); }));
  reader->send_signal(SIGTERM);
  const Result<ProcessResult> result = reader->wait_for_exit(std::chrono::seconds(60));
  restart_server();
  EXPECT_EQ(REQUIRE(result).exit_status, 128 + SIGTERM);
  EXPECT_EQ(read_file(mount_point_ / "file"), "content");
}

TEST_P(RemoteMountTest, SigtermEndsAReleaseThatWaitsForTheServer) {
  write_file(mount_point_ / "file", "content");
  FileDescriptor file(open((mount_point_ / "file").c_str(), O_RDONLY | O_CLOEXEC));
  server_.reset();
  file.reset();
  // The kernel sends RELEASE after close() has returned.
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  daemon_->send_signal(SIGTERM);
  EXPECT_TRUE(wait_until(
      [&] {
        return read_file(fmt::format("/proc/{}/stat", daemon_->get_pid())).find(") Z ") !=
               std::string::npos;
      },
      std::chrono::seconds(60)));
  restart_server();
}

using RemoteStartupTest = FileSystemFixture;

// A daemon writes its HostInfo when it joins, and again when it has mounted.
TEST_F(RemoteStartupTest, SigtermEndsAWaitForTheServer) {
  create_pool({.size = uint64_t{128} << 20, .max_hosts = 4});
  const fs::path mount_point = directory_.get_path() / "mount";
  fs::create_directory(mount_point);
  for (const auto& [write_index, message] :
       {std::pair(0U, "wait to join"), {1U, "lost its access"}}) {
    restart_server();
    FaultProxy proxy(server_->get_address());
    std::promise<void> server_end;
    proxy.arm_fault({.batch_index = write_index, .min_size = sizeof(HostInfo), .on_injection = [&] {
                       server_.reset();
                       server_end.set_value();
                     }});
    const auto daemon = spawn_poolfs({"mount", proxy.get_url(), mount_point, "--foreground"});
    EXPECT_EQ(server_end.get_future().wait_for(std::chrono::seconds(60)),
              std::future_status::ready);
    daemon->send_signal(SIGTERM);
    const Result<ProcessResult> result = daemon->wait_for_exit(std::chrono::seconds(60));
    EXPECT_NE(umount2(mount_point.c_str(), MNT_DETACH), 0);
    EXPECT_EQ(REQUIRE(result).exit_status, 1);
    EXPECT_THAT(result->standard_error, testing::HasSubstr(message));
  }
}

TEST_P(RemoteMountTest, BlockedWriteHoldsUpNoOtherRequest) {
  // io_uring has one queue for each CPU, so all requests must come from the same one.
  cpu_set_t cpus{};
  CPU_SET(sched_getcpu(), &cpus);
  ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);

  const std::string content = generate_content(1, 100'000);
  proxy_->arm_fault(
      {.kind = FaultKind::kDelayRequest, .min_size = content.size(), .is_silent = true});
  auto writer =
      std::async(std::launch::async, [&] { write_file(mount_point_ / "blocked", content); });
  ASSERT_TRUE(wait_until([&] { return proxy_->get_fault_status() == FaultStatus::kInjected; }));
  write_file(mount_point_ / "other", "content");
  EXPECT_EQ(read_file(mount_point_ / "other"), "content");
  EXPECT_EQ(writer.wait_for(std::chrono::seconds(0)), std::future_status::timeout);

  writer.get();  // The stall timeout replaces the connection.
  EXPECT_FALSE(proxy_->deliver_delayed_bytes());
  EXPECT_TRUE(read_file(mount_point_ / "blocked") == content);
}

void RemoteMountTest::expect_round_trips_of_publish_and_fetch(uint64_t check_count) {
  const std::string content = generate_content(1, 32 << 10);
  const TestHost other_host = join_mapped_host();

  for (const std::string kind : {"plain", "tree"}) {
    const fs::path relative_path = fs::path(kind) / "a/b/c/d";
    const fs::path cache = mount_point_ / relative_path;
    fs::create_directories(cache);
    if (kind == "tree")
      run_poolfs_checked({"cache", "create", "--independent", mount_point_ / kind});
    run_poolfs_checked({"pin", cache});
    const auto get_name = [&](const char* prefix, int index) {
      return fmt::format("{}-{}", prefix, index);
    };
    const uint64_t publish_count = count_median_round_trips([&](int index) {
      const fs::path temporary_path = cache / get_name("tmp", index);
      FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644));
      EXPECT_EQ(write(file.get(), content.data(), content.size()), content.size());
      file.reset();
      fs::rename(temporary_path, cache / get_name("published", index));
    });
    const auto fetch_object = [&](int index) {
      const FileDescriptor file(open((cache / get_name("foreign", index)).c_str(), O_RDONLY));
      std::string buffer(2 * content.size(), '\0');
      EXPECT_EQ(read(file.get(), buffer.data(), buffer.size()), content.size());
      EXPECT_EQ(futimens(file.get(), nullptr), 0);
    };
    const auto fetch_new_object = [&](int index) {
      REQUIRE(other_host.write_file(kind + "/new", content));
      REQUIRE(
          other_host.rename(kind + "/new", (relative_path / get_name("foreign", index)).native()));
      fetch_object(index);
    };
    const uint64_t first_fetch_count = count_median_round_trips(fetch_new_object);
    const auto count_on_existing_names = [&](const std::function<void(int index)>& operation) {
      return count_median_round_trips([&](int index) { operation(index % kSampleCount); });
    };
    // The kernel looks a replaced name up twice. Its outdated cached word must cost nothing more.
    EXPECT_LE(count_on_existing_names(fetch_new_object), first_fetch_count + 1);
    const uint64_t repeated_fetch_count = count_on_existing_names(fetch_object);
    const auto count_exists = [&](const char* prefix, bool is_expected) {
      return count_on_existing_names(
          [&](int index) { EXPECT_EQ(fs::exists(cache / get_name(prefix, index)), is_expected); });
    };
    fmt::print("round trips, {}: publish {}, first fetch {}, repeated fetch {}\n", kind,
               publish_count, first_fetch_count, repeated_fetch_count);
    const uint64_t read_count = kind == "tree" ? 0 : 1;
    EXPECT_LE(publish_count, 3 + check_count);
    EXPECT_LE(first_fetch_count, 3 + read_count + check_count);
    EXPECT_LE(repeated_fetch_count, 3 + read_count + check_count);
    EXPECT_EQ(count_exists("missing", false), 1);
    EXPECT_EQ(count_exists("foreign", true), 2);
    fs::create_directory(cache / "directory");
    EXPECT_EQ(count_median_round_trips([&](int) { get_status(cache / "directory"); }), 2);
  }
}

TEST_P(RemoteMountTest, RoundTripsOfPublishAndFetch) { expect_round_trips_of_publish_and_fetch(0); }

// The sizes are below and above the limit of the daemon's content cache.
TEST_P(RemoteMountTest, ImmutableContentCrossesTheNetworkOnce) {
  const TestHost other_host = join_mapped_host();
  REQUIRE(other_host.create_cache_tree("tree"));
  for (const size_t size : {500'000, 5'000'000}) {
    const std::string content = generate_content(size, size);
    REQUIRE(other_host.write_file("tree/temporary", content));
    REQUIRE(other_host.rename("tree/temporary", "tree/object"));
    const uint64_t initial_byte_count = server_->get_statistics().sent_bytes;
    for (int count = 0; count < 3; ++count) {
      EXPECT_TRUE(read_file(mount_point_ / "tree/object") == content);
      const Mapping mapping(open_file(mount_point_ / "tree/object", O_RDONLY), size, PROT_READ,
                            MAP_PRIVATE);
      EXPECT_TRUE(mapping.get_content() == content);
    }
    const uint64_t byte_count = server_->get_statistics().sent_bytes - initial_byte_count;
    fmt::print("6 reads of {} bytes: the server sent {} bytes\n", size, byte_count);
    EXPECT_GE(byte_count, size);
    EXPECT_LE(byte_count, size + size / 10);
  }
}

INSTANTIATE_TEST_SUITE_P(, RemoteMountTest, testing::Values("dev", "uring"),
                         [](const auto& instance) { return instance.param; });

class AllowOtherMountTest : public RemoteMountTest {
 protected:
  std::string get_mount_option() const override { return "--allow-other"; }
};

TEST_P(AllowOtherMountTest, RoundTripsOfPublishAndFetch) {
  expect_round_trips_of_publish_and_fetch(1);
}

INSTANTIATE_TEST_SUITE_P(, AllowOtherMountTest, testing::Values("dev", "uring"),
                         [](const auto& instance) { return instance.param; });

class TimedOutMountTest : public RemoteMountTest {
 protected:
  std::string get_mount_option() const override { return "--reconnect-timeout=3s"; }

  void end_outage() {
    proxy_->set_link_state(LinkState::kConnected);
    EXPECT_TRUE(wait_until([&] { return try_stat(mount_point_) == 0; }));
  }

  // Starts an outage, and stores an 'x' to the first byte.
  void store_during_outage(const FileDescriptor& file) {
    const SharedMapping mapping(file, 1);
    mapping.load_byte(0);
    proxy_->set_link_state(LinkState::kResetting);
    mapping.store_byte(0, 'x');
    EXPECT_EQ(get_call_errno(close(dup(file.get()))), EIO);
  }

  // The store must not be saved after the release of the lock that protects it.
  void lose_store_in_outage(const FileDescriptor& file) {
    FileDescriptor lock_file = open_file(mount_point_ / "lock", O_RDWR | O_CREAT);
    ASSERT_EQ(set_record_lock(lock_file, F_SETLK, F_WRLCK), 0);
    store_during_outage(file);
    EXPECT_EQ(get_call_errno(close(lock_file.release())), EIO);
    end_outage();
  }
};

TEST_P(TimedOutMountTest, StoreThatUndoesATimedOutWriteBackIsSaved) {
  if (!check_shared_mapping_support(mount_point_)) return;
  const TestHost other_host = join_mapped_host();
  // The kernel can write a page back at any time, such as for another process's sync(2).
  for (const bool should_start_write_back : {false, true}) {
    const std::string name = fmt::format("file-{}", should_start_write_back);
    SCOPED_TRACE(name);
    write_file(mount_point_ / name, std::string(kPageSize, 'a'));
    const FileDescriptor file = open_file(mount_point_ / name, O_RDWR);
    const SharedMapping mapping(file, kPageSize);
    mapping.load_byte(0);
    proxy_->arm_fault({.kind = FaultKind::kLoseReply,
                       .min_size = kPageSize,
                       .on_injection = [this] { proxy_->set_link_state(LinkState::kResetting); }});
    mapping.store_byte(0, 'b');
    EXPECT_EQ(mapping.try_sync(), EIO);
    EXPECT_EQ(REQUIRE(other_host.read_file(name)).at(0), 'b');

    mapping.store_byte(0, 'a');
    const auto sync_pages = [&](unsigned flags) {
      EXPECT_THAT(get_call_errno(sync_file_range(file.get(), 0, 0, flags)), testing::AnyOf(0, EIO));
    };
    if (should_start_write_back) sync_pages(SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    end_outage();
    // Takes the error of a write-back that the test did not start, and starts none.
    sync_pages(SYNC_FILE_RANGE_WAIT_BEFORE);
    EXPECT_EQ(mapping.try_sync(), 0);
    EXPECT_EQ(REQUIRE(other_host.read_file(name)).at(0), 'a');
  }
}

TEST_P(TimedOutMountTest, StoreThatUndoesATimedOutWriteBackAfterTheOutageIsSaved) {
  if (!check_shared_mapping_support(mount_point_)) return;
  write_file(mount_point_ / "file", std::string(kPageSize, 'a'));
  const SharedMapping mapping(open_file(mount_point_ / "file", O_RDWR), kPageSize);
  mapping.load_byte(0);
  proxy_->arm_fault({.kind = FaultKind::kLoseReply, .min_size = kPageSize, .on_injection = [this] {
                       proxy_->set_link_state(LinkState::kResetting);
                     }});
  mapping.store_byte(0, 'b');
  EXPECT_EQ(mapping.try_sync(), EIO);
  const TestHost other_host = join_mapped_host();
  EXPECT_EQ(REQUIRE(other_host.read_file("file")).at(0), 'b');

  end_outage();
  mapping.store_byte(0, 'a');
  EXPECT_EQ(mapping.try_sync(), 0);
  EXPECT_EQ(REQUIRE(other_host.read_file("file")).at(0), 'a');
}

TEST_P(TimedOutMountTest, TimedOutWriteBackIsNotRepeatedOverAnotherHostsWrite) {
  if (!check_shared_mapping_support(mount_point_)) return;
  write_file(mount_point_ / "file", std::string(kPageSize, 'a'));
  const SharedMapping mapping(open_file(mount_point_ / "file", O_RDWR), kPageSize);
  mapping.store_byte(0, 'b');
  proxy_->arm_fault({.kind = FaultKind::kLoseReply, .min_size = kPageSize, .on_injection = [this] {
                       proxy_->set_link_state(LinkState::kResetting);
                     }});
  EXPECT_EQ(mapping.try_sync(), EIO);
  const TestHost other_host = join_mapped_host();
  EXPECT_EQ(REQUIRE(other_host.read_file("file")).at(0), 'b');
  File other_file = REQUIRE(other_host.open("file", O_RDWR));
  REQUIRE(write_string(other_file, 0, "c"));
  end_outage();
  EXPECT_EQ(read_file(mount_point_ / "file").at(0), 'c');
}

TEST_P(TimedOutMountTest, StoresOfAnOutageAreSavedWithoutAFurtherCall) {
  if (!check_shared_mapping_support(mount_point_)) return;
  write_file(mount_point_ / "file", "old");
  store_during_outage(open_file(mount_point_ / "file", O_RDWR));
  proxy_->set_link_state(LinkState::kConnected);
  const TestHost other_host = join_mapped_host();
  EXPECT_TRUE(wait_until([&] { return REQUIRE(other_host.read_file("file")) == "xld"; }));
}

TEST_P(TimedOutMountTest, StoresOfAnOutagePrecedeLaterCalls) {
  if (!check_shared_mapping_support(mount_point_)) return;
  write_file(mount_point_ / "file", "old");
  const FileDescriptor file = open_file(mount_point_ / "file", O_RDWR);
  store_during_outage(file);
  end_outage();
  write_range(file, 0, "w");
  EXPECT_EQ(get_call_errno(fsync(file.get())), 0);
  EXPECT_EQ(read_range(file, 0, 3), "wld");
}

TEST_P(TimedOutMountTest, RenameAndLinkReportLostStoresOnce) {
  if (!check_shared_mapping_support(mount_point_)) return;
  const Path path = mount_point_ / "file";
  const Path target = mount_point_ / "target";
  for (const auto publish_file : {::link, ::rename}) {
    write_file(path, "old");
    lose_store_in_outage(open_file(path, O_RDWR));
    EXPECT_EQ(get_call_errno(publish_file(path.c_str(), target.c_str())), EIO);
    EXPECT_EQ(get_call_errno(publish_file(path.c_str(), target.c_str())), 0);
    EXPECT_EQ(read_file(target), "old");
    fs::remove(target);
  }
}

TEST_P(TimedOutMountTest, EveryCloseOfTheWriterReportsLostStoresUntilFsyncHas) {
  if (!check_shared_mapping_support(mount_point_)) return;
  const Path path = mount_point_ / "file";
  write_file(path, "old");
  const FileDescriptor file = open_file(path, O_RDWR);
  const auto close_duplicate = [&] { return get_call_errno(close(dup(file.get()))); };
  lose_store_in_outage(file);
  EXPECT_EQ(close_duplicate(), EIO);
  EXPECT_EQ(read_file(path), "old");
  EXPECT_EQ(get_call_errno(close(open_file(path, O_RDWR).release())), 0);
  EXPECT_EQ(close_duplicate(), EIO);
  EXPECT_EQ(get_call_errno(fsync(file.get())), EIO);
  EXPECT_EQ(close_duplicate(), 0);
}

TEST_P(TimedOutMountTest, CloseOfADuplicateReleasesALockThatTimedOut) {
  const FileDescriptor file = open_file(mount_point_ / "file", O_RDWR | O_CREAT);
  const TestHost other_host = join_mapped_host();
  File other_file = REQUIRE(other_host.open("file", O_RDWR));
  // These make the batch that stores the lock record larger than any other.
  for (uint64_t byte = 2; byte < 100; byte += 2) {
    REQUIRE(other_file.set_lock(
        {}, {.type = LockType::kShared, .first_byte = byte, .last_byte = byte}, false));
  }
  const auto is_locked = [&] {
    return REQUIRE(other_file.find_conflicting_lock({}, {.type = LockType::kExclusive}))
        .has_value();
  };
  proxy_->arm_fault({.kind = FaultKind::kLoseReply, .min_size = 2000, .on_injection = [this] {
                       proxy_->set_link_state(LinkState::kResetting);
                     }});
  EXPECT_EQ(set_record_lock(file, F_SETLK, F_WRLCK, 0, 1), EIO);
  EXPECT_TRUE(is_locked());
  close(dup(file.get()));
  proxy_->set_link_state(LinkState::kConnected);
  EXPECT_TRUE(wait_until([&] { return !is_locked(); }));
}

INSTANTIATE_TEST_SUITE_P(, TimedOutMountTest, testing::Values("auto"),
                         [](const auto& instance) { return instance.param; });

}  // namespace
}  // namespace poolfs::test
