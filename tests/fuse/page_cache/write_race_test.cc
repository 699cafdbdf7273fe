#include <sys/mman.h>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

using WriteRaceTest = ObservedMountTest;

// A fault reads the page before the write commits, and keeps it locked while the server is paused.
TEST_P(WriteRaceTest, WaitForTheInvalidationOutlastsAPausedServer) {
  using namespace std::chrono_literals;
  start_hosts();
  write_file(remote_ / "file", "....");
  const TemporaryDirectory event_directory;
  const Path& events = event_directory.get_path();
  const auto wait_for_event = [&](const char* name) {
    return wait_until([&] { return exists(events / name); });
  };
  const auto pause_after_commit = [&] {
    const auto start_time = std::chrono::steady_clock::now();
    if (exists(events / "read")) return;
    write_file(events / "read", "");
    EXPECT_TRUE(wait_until([&] { return read_file(remote_ / "file") == "x..."; }));
    observed_cluster_->pause_server();
    // The time before the pause counts towards the timeout of 1 s.
    const bool may_have_timed_out = std::chrono::steady_clock::now() - start_time > 700ms;
    std::this_thread::sleep_for(2s);
    EXPECT_TRUE(may_have_timed_out || !exists(events / "written"));
    observed_cluster_->resume_server();
  };
  observed_->set_hook(FUSE_WRITE, "", [&] {
    observed_->set_hook(FUSE_READ, "", pause_after_commit, ObservedMount::HookTime::kBeforeReply);
    write_file(events / "writing", "");
    EXPECT_TRUE(wait_for_event("read"));
  });
  const auto write_and_load = [&] {
    const FileDescriptor file = open_file(local_ / "file", O_RDWR);
    const Mapping mapping(file, 4, PROT_READ, MAP_PRIVATE);
    const auto load_byte = [&]() -> int {
      return *reinterpret_cast<volatile uint8_t*>(mapping.get_data());
    };
    const std::jthread loader([&] {
      if (wait_for_event("writing")) load_byte();
    });
    write_range(file, 0, "x");
    write_file(events / "written", "");
    return load_byte();
  };
  EXPECT_EQ(run_in_process(write_and_load), 'x');
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(WriteRaceTest, get_remote_transports());

}  // namespace
}  // namespace poolfs::test
