// `poolfs mount --replace`. On a kernel that lacks the means, each case checks the refusal instead.
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/statvfs.h>

#include <csignal>

#include "fuse/fixtures.h"
#include "support/reserved_port.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class ReplacementTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "--replace needs root";
    MountTest::SetUp();
    if (IsSkipped()) return;
    const TestCluster& cluster = start_cluster({.host_count = 1});
    location_ = cluster.get_pool_location();
    other_ = cluster.get_mount(0) / "job";
    for (const Path& path : {mount_point_, container_, other_}) create_directory(path);
    run_poolfs_checked({"cache", "create", other_});
    wait_for_message(start_daemon({}), "mounted");
  }

  void TearDown() override {
    if (IsSkipped()) return;
    umount2(container_.c_str(), MNT_DETACH);
    for (const auto& daemon : daemons_) daemon->send_signal(SIGTERM);
    while (!daemons_.empty()) wait_for_oldest_daemon();
    EXPECT_EQ(get_call_errno(umount2(mount_point_.c_str(), MNT_DETACH)), EINVAL);
  }

  std::vector<std::string> make_command(std::vector<std::string> options) const {
    options.insert(options.begin(),
                   {"mount", location_, mount_point_, "--foreground", "--fuse-transport",
                    GetParam().fuse, "--http-listen", http_port_.get_address(), "--metrics-listen",
                    metrics_port_.get_address()});
    return options;
  }

  ChildProcess& start_daemon(std::vector<std::string> options) {
    return *daemons_.emplace_back(spawn_poolfs(make_command(std::move(options))));
  }

  ChildProcess& start_successor() { return start_daemon({"--replace", "--replace-timeout", "1h"}); }

  static void wait_for_message(const ChildProcess& daemon, const char* text) {
    EXPECT_TRUE(
        wait_until([&] { return daemon.read_standard_error().find(text) != std::string::npos; },
                   kCommandTimeout))
        << daemon.read_standard_error();
  }

  void wait_for_oldest_daemon() {
    const ProcessResult result = REQUIRE(daemons_.front()->wait_for_exit(kCommandTimeout));
    EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    daemons_.erase(daemons_.begin());
  }

  bool check_support() const {
    if (is_kernel_at_least(6, 5)) return true;
    EXPECT_THAT(run_poolfs(make_command({"--replace"})).standard_error, HasSubstr("Linux 6.5"));
    return false;
  }

  // The daemon applies the new mode before it answers statfs().
  void remount_pool(unsigned flags) const {
    check_call(mount(nullptr, mount_point_.c_str(), nullptr,
                     MS_REMOUNT | MS_NOSUID | MS_NODEV | flags, nullptr),
               "remount");
    get_mount_flags();
  }

  unsigned long get_mount_flags() const {
    struct statvfs status {};
    check_call(statvfs(mount_point_.c_str(), &status), "statvfs");
    return status.f_flag;
  }

  bool try_upload() const {
    return REQUIRE(run_process({"curl", "--noproxy", "*", "-fsS", "-X", "PUT", "-d", "content",
                                http_port_.get_address() + "/job/entry"},
                               kCommandTimeout))
               .exit_status == 0;
  }

  void replace_daemon() {
    wait_for_message(start_successor(), "mounted");
    wait_for_oldest_daemon();
  }

  TemporaryDirectory directory_;
  const Path mount_point_ = directory_.get_path() / "mount";
  const Path container_ = directory_.get_path() / "container";
  Path other_;  // The directory "job" on another host.
  std::string location_;
  ReservedPort http_port_;
  ReservedPort metrics_port_;
  std::vector<std::unique_ptr<ChildProcess>> daemons_;
};

TEST_P(ReplacementTest, BindMountKeepsItsFilesAndLocks) {
  if (!check_support()) return;
  check_call(mount((mount_point_ / "job").c_str(), container_.c_str(), nullptr, MS_BIND, nullptr),
             "mount");
  {
    const FileDescriptor log = open_file(container_ / "log", O_CREAT | O_WRONLY | O_APPEND);
    const FileDescriptor removed = open_file(container_ / "removed", O_CREAT | O_RDWR);
    write_all(removed, "content");
    remove(container_ / "removed");
    set_lock(log, LockKind::kFlock, F_WRLCK);

    wait_for_message(start_successor(), "mounted");
    EXPECT_NE(get_status(mount_point_).st_dev, get_status(container_).st_dev);
    reclaim_orphans(other_);
    EXPECT_EQ(read_range(removed, 0, 10), "content");
    EXPECT_EQ(try_flock(open_file(mount_point_ / "job/log", O_RDONLY), LOCK_SH), EAGAIN);
    // An open without a lookup needs the old daemon's calls on its own mount, which has no path.
    write_file(other_ / "log", "first");
    write_all(open_file(fmt::format("/proc/self/fd/{}", log.get()), O_WRONLY | O_APPEND),
              " second");
    EXPECT_EQ(read_file(mount_point_ / "job/log"), "first second");
    // So does a lock on a directory.
    const FileDescriptor directory = open_file(other_, O_RDONLY);
    set_lock(directory, LockKind::kFlock, F_WRLCK);
    EXPECT_EQ(try_flock(open_file(container_, O_RDONLY), LOCK_EX), EAGAIN);
  }
  check_call(umount2(container_.c_str(), MNT_DETACH), "umount");
  wait_for_oldest_daemon();
}

TEST_P(ReplacementTest, WaitsUntilTheMountPointIsUnused) {
  if (!check_support()) return;
  FileDescriptor directory = open_file(mount_point_ / "job", O_PATH);
  const dev_t device_number = get_status(directory).st_dev;
  EXPECT_THAT(run_poolfs(make_command({"--replace", "--replace-timeout", "1ms"})).standard_error,
              HasSubstr("keeps its daemon"));
  const ChildProcess& successor = start_successor();
  wait_for_message(successor, "waiting until");
  EXPECT_THAT(run_poolfs(make_command({"--replace"})).standard_error, HasSubstr("another daemon"));
  EXPECT_EQ(get_status(mount_point_).st_dev, device_number);
  directory.reset();
  wait_for_message(successor, "mounted");
  wait_for_oldest_daemon();
  EXPECT_NE(get_status(mount_point_ / "job").st_dev, device_number);
  EXPECT_THAT(run_poolfs({"mount", location_, container_, "--replace"}).standard_error,
              HasSubstr("not a poolfs mount"));
}

TEST_P(ReplacementTest, KeepsRestrictionsUntilTheNextRemount) {
  if (!check_support()) return;
  remount_pool(MS_RDONLY | MS_NOEXEC | MS_NOSYMFOLLOW);
  const unsigned long expected_flags = get_mount_flags();
  replace_daemon();
  EXPECT_FALSE(try_upload());
  EXPECT_EQ(get_mount_flags(), expected_flags);
  remount_pool(0);
  write_file(mount_point_ / "file", "content");
  EXPECT_TRUE(try_upload());
}

TEST_P(ReplacementTest, ReadOnlyMountPointKeepsItsWritableSuperblock) {
  if (!check_support()) return;
  remount_pool(MS_BIND | MS_RDONLY);
  replace_daemon();
  EXPECT_NE(get_mount_flags() & ST_RDONLY, 0);
  EXPECT_TRUE(try_upload());
}

TEST_P(ReplacementTest, FailsAfterARemountDuringItsWait) {
  if (!check_support()) return;
  FileDescriptor directory = open_file(mount_point_ / "job", O_PATH);
  ChildProcess& successor = start_successor();
  wait_for_message(successor, "waiting until");
  remount_pool(MS_NOEXEC);
  directory.reset();
  EXPECT_THAT(REQUIRE(successor.wait_for_exit(kCommandTimeout)).standard_error,
              HasSubstr("remounted meanwhile"));
  daemons_.pop_back();
  EXPECT_NE(get_mount_flags() & ST_NOEXEC, 0);
}

TEST_P(ReplacementTest, RefusesAnotherPool) {
  if (!check_support()) return;
  const dev_t device_number = get_status(mount_point_).st_dev;
  location_ = directory_.get_path() / "pool";
  run_poolfs_checked({"mkfs", location_, "--size", "64M"});
  const ProcessResult result = run_poolfs(make_command({"--replace"}));
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, HasSubstr("another pool than " + location_));
  EXPECT_EQ(get_status(mount_point_).st_dev, device_number);
  EXPECT_TRUE(try_upload());
}

TEST_P(ReplacementTest, NoCallFailsOrRunsTwice) {
  if (!check_support()) return;
  constexpr const char* kScript = R"SH(
      for ((count = 1;; count++)); do
        echo $count >>"$1/log"
        curl --noproxy '*' -fsS -T - "$2/job/entry" <<<$count
        test "$(<"$1/entry")" = $count
        if test -e "$1/stop"; then break; fi
      done
      seq $count | cmp - "$1/log"
      curl --noproxy '*' -fsS "$3/metrics")SH";
  const auto job =
      REQUIRE(ChildProcess::spawn({"bash", "-ec", kScript, "bash", mount_point_ / "job",
                                   http_port_.get_address(), metrics_port_.get_address()}));
  EXPECT_TRUE(wait_until([&] { return exists(other_ / "entry"); }));
  for (int round = 0; round < 3; ++round) replace_daemon();
  write_file(other_ / "stop", "");
  const ProcessResult result = REQUIRE(job->wait_for_exit(kCommandTimeout));
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
}

TEST_P(ReplacementTest, UploadInProgressCompletes) {
  if (!check_support()) return;
  const SocketAddress address = REQUIRE(resolve_address(http_port_.get_address())).front();
  const FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  check_call(connect(connection.get(), address.get_pointer(), address.size), "connect");
  const auto read_headers = [&] {
    std::string text;
    for (char byte = 0; !text.ends_with("\r\n\r\n") && read(connection.get(), &byte, 1) == 1;)
      text += byte;
    return text;
  };
  write_all(connection,
            "PUT /job/entry HTTP/1.1\r\nHost: localhost\r\nContent-Length: 7\r\nExpect: "
            "100-continue\r\n\r\n");
  EXPECT_THAT(read_headers(), HasSubstr("100 Continue"));
  wait_for_message(start_successor(), "mounted");
  wait_for_message(*daemons_.front(), "replaced");
  write_all(connection, "content");
  EXPECT_THAT(read_headers(), AllOf(HasSubstr("HTTP/1.1 20"), HasSubstr("Connection: close")));
  wait_for_oldest_daemon();
  EXPECT_EQ(read_file(mount_point_ / "job/entry"), "content");
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(ReplacementTest,
                                 (std::vector<MountTransports>{{"mmap", "dev"}, {"tcp", "uring"}}));

}  // namespace
}  // namespace poolfs::test
