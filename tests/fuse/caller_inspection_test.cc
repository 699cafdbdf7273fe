// The daemon reads and writes the processes that call it, whatever state they are in.
#include "frontend/caller/caller_inspection.h"

#include <gmock/gmock.h>
#include <linux/aio_abi.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <csignal>

#include "frontend/caller/thread_status.h"
#include "frontend/caller/user_mode_probe.h"
#include "fuse/fixtures.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Reads the start of a file in `part_count` concurrent requests.
class AsynchronousReads {
 public:
  AsynchronousReads(const Path& path, size_t part_count, size_t part_size)
      : file_(open_file(path, O_RDONLY | O_DIRECT)),
        buffer_(part_count * part_size),
        blocks_(part_count) {
    check_call(syscall(SYS_io_setup, part_count, &context_), "io_setup");
    for (size_t offset = 0; iocb & block : blocks_) {
      block.aio_lio_opcode = IOCB_CMD_PREAD;
      block.aio_fildes = file_.get();
      block.aio_buf = reinterpret_cast<uintptr_t>(&buffer_[offset]);
      block.aio_nbytes = part_size;
      block.aio_offset = static_cast<int64_t>(std::exchange(offset, offset + part_size));
      block_pointers_.push_back(&block);
    }
  }

  void submit_reads() {
    check_call(syscall(SYS_io_submit, context_, blocks_.size(), block_pointers_.data()),
               "io_submit");
  }

  void wait_for_reads() const {
    std::vector<io_event> events(blocks_.size());
    check_call(
        syscall(SYS_io_getevents, context_, events.size(), events.size(), events.data(), nullptr),
        "io_getevents");
    for (const io_event& event : events) {
      if (event.res <= 0) throw std::runtime_error(fmt::format("a read returned {}", event.res));
    }
  }

  // Never sleeps. Returns the result of one read.
  int64_t poll_for_read() const {
    io_event event{};
    timespec timeout{};
    while (syscall(SYS_io_getevents, context_, 0, 1, &event, &timeout) == 0) continue;
    return event.res;
  }

 private:
  FileDescriptor file_;
  std::vector<char> buffer_;
  std::vector<iocb> blocks_;
  std::vector<iocb*> block_pointers_;
  aio_context_t context_ = 0;
};

class CallerInspectionTest : public TwoMountTest {
 protected:
  FileDescriptor create_files(size_t size) {
    write_file(first_ / "input", std::string(size, 'i'));
    write_file(first_ / "output", std::string(size, 'o'));
    return open_file(first_ / "output", O_RDWR);
  }

  // Only the end of its daemon releases a process from a deadlock.
  int wait_for_exit(ForkedProcess& process) {
    if (!wait_until([&] { return process.read_state() == 'Z'; })) {
      ADD_FAILURE() << "the process did not exit";
      cluster_->kill_host(0);
    }
    return process.wait_for_exit();
  }
};

TEST_P(CallerInspectionTest, AsynchronousReadDoesNotOverwriteAReturnedBuffer) {
  if (!check_shared_mapping_support(first_)) return;
  const SharedMapping mapping(create_files(kMebibyte), kMebibyte);
  ForkedProcess process([&] {
    AsynchronousReads reads(first_ / "input", 1, kMebibyte);
    const FileDescriptor input = open_file(first_ / "input", O_RDONLY);
    constexpr size_t kOffset = kMebibyte - 2 * kPageSize;
    int overwritten_count = 0;
    const auto end_time = Clock::now() + 1s;
    for (int round = 0; round < 40 || Clock::now() < end_time; ++round) {
      reads.submit_reads();
      check_call(pread(input.get(), mapping.get_data(), kMebibyte, 0), "pread");
      mapping.store_byte(kOffset, 's');
      reads.wait_for_reads();
      if (mapping.load_byte(kOffset) != 's') ++overwritten_count;
    }
    return overwritten_count;
  });
  EXPECT_EQ(wait_for_exit(process), 0);
}

TEST_P(CallerInspectionTest, OverlappingReadsOfAChangingFileBothSucceed) {
  if (!check_shared_mapping_support(first_)) return;
  constexpr size_t kSize = 4 * kPageSize;
  const SharedMapping mapping(create_files(kSize), kSize);
  ForkedProcess process([&] {
    const FileDescriptor other_input = open_file(second_ / "input", O_WRONLY);
    const FileDescriptor input = open_file(first_ / "input", O_RDONLY);
    for (const size_t part_count : {1, 4}) {
      AsynchronousReads reads(first_ / "input", part_count, kSize / part_count);
      for (int round = 0; round < 6; ++round) {
        // Its writes are finite, since they can starve the reads on a slow machine.
        const std::jthread writer([&] {
          for (char value = 'a'; value <= 'z'; ++value)
            write_range(other_input, 0, std::string(kSize, value));
        });
        reads.submit_reads();
        check_call(pread(input.get(), mapping.get_data(), kSize, 0), "pread");
        reads.wait_for_reads();
        if (mapping.get_content() != std::string(kSize, *mapping.get_data())) return 1;
      }
    }
    return 0;
  });
  EXPECT_EQ(wait_for_exit(process), 0);
}

TEST_P(CallerInspectionTest, ThreadThatNeverSleepsGetsItsAsynchronousRead) {
  if (!check_shared_mapping_support(first_)) return;
  if (!UserModeProbe::start(gettid())) GTEST_SKIP() << "perf_event_open is not permitted";
  const SharedMapping mapping(create_files(kPageSize), kPageSize);
  mapping.store_byte(0, 's');
  ForkedProcess process([&] {
    AsynchronousReads reads(first_ / "input", 1, kPageSize);
    reads.submit_reads();
    return reads.poll_for_read() == kPageSize ? 0 : 1;
  });
  EXPECT_EQ(wait_for_exit(process), 0);
}

// munmap() holds mmap_lock until a WRITE that the kernel queues behind the READs.
TEST_P(CallerInspectionTest, AsynchronousReadsDoNotWaitForMunmap) {
  if (!check_shared_mapping_support(first_)) return;
  constexpr size_t kPageCount = 32;
  create_files(kPageCount * kPageSize);
  ForkedProcess process([&] {
    const FileDescriptor output = open_file(first_ / "output", O_RDWR);
    std::atomic<int> batch_count = 0;
    const std::jthread reader([&](const std::stop_token& stop_token) {
      AsynchronousReads reads(first_ / "input", kPageCount, kPageSize);
      while (!stop_token.stop_requested()) {
        reads.submit_reads();
        reads.wait_for_reads();
        ++batch_count;
      }
    });
    const std::jthread allocator([](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(50us)) {
        const Mapping memory({}, kPageSize, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
      }
    });
    const auto end_time = Clock::now() + 3s;
    for (int round = 0; round < 200 || batch_count < 50 || Clock::now() < end_time; ++round)
      ++*SharedMapping(output, kPageSize).get_data();
    return 0;
  });
  EXPECT_EQ(wait_for_exit(process), 0);
}

TEST_P(CallerInspectionTest, CallerWithABlockedAddressSpaceCreatesAFile) {
  create_files(kPageSize);
  const Mapping shared_page({}, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS);
  struct Steps {
    std::array<std::atomic<pid_t>, 3> thread_ids;
    std::atomic<size_t> started_count;
  };
  Steps& steps = *new (shared_page.get_data()) Steps{};
  ForkedProcess process([&] {
    const FileDescriptor file = open_file(second_ / "input", O_RDONLY);
    const Mapping mapping(file, kPageSize, PROT_READ, MAP_PRIVATE);
    const std::array<Path, 2> paths = {first_ / "warm-up", first_ / "created"};
    // The warm-up call takes the page faults, which can need mmap_lock.
    const auto run_step = [&](size_t index, const std::function<void(bool)>& make_call) {
      for (const bool is_warm_up : {true, false}) {
        make_call(is_warm_up);
        std::this_thread::sleep_for(1ms);
        steps.thread_ids.at(index) = gettid();
        while (steps.started_count <= index) std::this_thread::sleep_for(1ms);
      }
    };
    const std::jthread page_reader(run_step, 0, [&](bool is_warm_up) {
      syscall(SYS_mlock, mapping.get_data(), is_warm_up ? 0 : kPageSize);
    });
    // mmap() waits for the page that is being read, and holds mmap_lock meanwhile.
    const std::jthread lock_holder(run_step, 1, [&](bool) {
      syscall(SYS_mmap, nullptr, kPageSize, PROT_READ, MAP_PRIVATE, file.get(), off_t{0});
    });
    run_step(2, [&](bool is_warm_up) { close(creat(paths[is_warm_up ? 0 : 1].c_str(), 0644)); });
    return 0;
  });
  ASSERT_TRUE(wait_until(
      [&] { return std::ranges::all_of(steps.thread_ids, [](pid_t id) { return id != 0; }); }));
  cluster_->pause_host(1);
  for (const int number : {SYS_mlock, SYS_mmap}) {
    const pid_t thread_id = steps.thread_ids.at(steps.started_count++);
    EXPECT_TRUE(wait_until([&] { return is_in_system_call(thread_id, number); }));
  }
  ++steps.started_count;
  ForkedProcess probe(
      [&] { return wait_until([&] { return exists(first_ / "created"); }) ? 0 : 1; });
  EXPECT_EQ(wait_for_exit(probe), 0);
  cluster_->resume_host(1);
  EXPECT_EQ(wait_for_exit(process), 0);
}

TEST_P(CallerInspectionTest, MountRefusesProcOfAnotherPidNamespace) {
  const TemporaryDirectory mount_point;
  const ProcessResult result =
      run_shell(R"(unshare --map-root-user --mount --pid --fork "$1" mount "$2" "$3")",
                {get_poolfs_binary(), cluster_->get_pool_location(), mount_point.get_path()});
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_error,
              testing::HasSubstr("/proc is not of this process's PID namespace"));
}

POOLFS_INSTANTIATE_MOUNT_TEST(CallerInspectionTest);

using RemoteCallerInspectionTest = CallerInspectionTest;

// Some kernels send that FLUSH under exec_update_lock, which a read of /proc/TID/stat needs.
TEST_P(RemoteCallerInspectionTest, ExecThatReleasesALockOutlastsAPausedServer) {
  ForkedProcess process([&] {
    const FileDescriptor file = open_file(first_ / "lock", O_RDWR | O_CREAT | O_CLOEXEC);
    set_lock(file, LockKind::kRecord, F_WRLCK);
    raise(SIGSTOP);
    return get_call_errno(execlp("true", "true", nullptr));
  });
  ASSERT_TRUE(wait_until([&] { return process.read_state() == 'T'; }));
  cluster_->pause_server();
  process.send_signal(SIGCONT);
  // The daemon inspects the caller of a request that has waited for 0.5 s.
  std::this_thread::sleep_for(2s);
  cluster_->resume_server();
  EXPECT_EQ(wait_for_exit(process), 0);
  EXPECT_EQ(try_stat(first_ / "lock"), 0);
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(RemoteCallerInspectionTest, get_remote_transports());

TEST(InspectionTest, BlockedInspectionTimesOutAndDelaysNoOther) {
  std::promise<int> release;
  const auto blocked = Inspection<int>::start([value = release.get_future().share()] {
                         return value.get();
                       }).value();
  EXPECT_EQ(blocked.wait_for_result(20ms).error().code, EAGAIN);
  EXPECT_EQ(run_inspection(60s, [] { return 1; }).value(), 1);
  release.set_value(2);
  EXPECT_EQ(blocked.wait_for_result(60s).value(), 2);
}

// After the probe has started, the process runs only the kernel's code that frees its memory.
TEST(InspectionTest, ProbeIgnoresKernelMode) {
  if (!UserModeProbe::start(gettid())) GTEST_SKIP() << "perf_event_open is not permitted";
  ForkedProcess process([] {
    const Mapping memory({}, 64 * kMebibyte, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE);
    return raise(SIGSTOP);
  });
  ASSERT_TRUE(wait_until([&] { return process.read_state() == 'T'; }));
  const UserModeProbe probe = UserModeProbe::start(process.get_pid()).value();
  process.send_signal(SIGKILL);
  process.wait_for_exit();
  EXPECT_FALSE(probe.has_seen_user_mode());
}

// Linux charges a pause of a virtual CPU to the thread that was about to sleep on it. Files on a
// tmpfs stand in for that thread's directory in /proc.
TEST(InspectionTest, OneJumpOfTheRunTimeDoesNotEndTheWaitForASystemCall) {
  const pid_t thread_id = getpid();
  const Path directory = fmt::format("/proc/{}", thread_id);
  int poll_count = 0;
  const auto advance_thread = [&](std::chrono::nanoseconds run_time) {
    write_file(directory / "schedstat", "5000000000");
    if (++poll_count == 2) write_file(directory / "syscall", "17 0 0 0 0 0 0 0x7f0000000000 0");
    return run_time < 1s;
  };
  EXPECT_EQ(run_in_process([&] {
              check_call(unshare(CLONE_NEWNS), "unshare");
              check_call(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "mount");
              check_call(mount("tmpfs", directory.c_str(), "tmpfs", 0, nullptr), "mount");
              write_file(directory / "syscall", "running");
              write_file(directory / "schedstat", "0");
              const auto call = read_system_call(thread_id, advance_thread);
              return call ? call->number : 0;
            }),
            17);
}

}  // namespace
}  // namespace poolfs::test
