// Runs the parts of poolfs_fault as a run on several machines does.

#include <fcntl.h>
#include <gmock/gmock.h>

#include "experiment/restart_launcher.h"
#include "support/system_calls.h"
#include "support/test_cluster.h"

namespace poolfs::fault {
namespace {

using testing::HasSubstr;

// $1 is poolfs_fault, $2 a scratch directory, and $3 and $4 are two mounts.
constexpr const char* kScript = R"(
  fault=$1 history=$2/history
  exec 3< <(exec "$fault" serve-clock 127.0.0.1:0)
  trap "kill $!" EXIT
  read -r _ _ _ port <&3
  clock=--clock=127.0.0.1:$port
  "$fault" init "$history"
  "$fault" prepare "$history" "$3" --host 0 --client 0 "$clock"
  [[ -d $4/reserved ]] || cp -a "$3/." "$4"
  "$fault" client "$history" "$3" --host 0 --client 1 --load 0.05 "$clock" &
  client=$!
  until [[ $(find "$history" -name client1.events -size +50k) ]]; do sleep 0.1; done
  "$fault" record-fault "$history" pause --host 0 --client 2 --seconds 1 "$clock"
  kill "$client"
  wait "$client"
  "$fault" audit "$history" "$4" --host 1 --client 3 "$clock"
  "$fault" export "$history" | grep -c '"name":"key 0"'
  "$fault" check "$history")";

ProcessResult run_parts(const std::filesystem::path& first, const std::filesystem::path& second) {
  const TemporaryDirectory scratch;
  return run_shell(kScript, {POOLFS_FAULT_BINARY, scratch.get_path(), first, second});
}

TEST(PartsTest, AcceptsTwoMountsOfOnePool) {
  const TestCluster cluster({.pool = "tcp"}, {.size = "256M"});
  const ProcessResult result = run_parts(cluster.get_mount(0), cluster.get_mount(1));
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_THAT(result.standard_output, HasSubstr("no violation"));
}

TEST(PartsTest, RejectsDirectoriesThatShareNothing) {
  const TemporaryDirectory first;
  const TemporaryDirectory second;
  const ProcessResult result = run_parts(first.get_path(), second.get_path());
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("a call missed a write that had returned"));
}

TEST(PartsTest, ServerRestartDoesNotWaitForAFileOnAPausedHost) {
  const TestCluster cluster({.pool = "tcp"}, {.size = "256M"});
  RestartLauncher launcher;
  const FileDescriptor file = test::open_file(cluster.get_mount(0) / "file", O_WRONLY | O_CREAT);
  cluster.pause_host(0);
  cluster.kill_server();
  auto restart = std::async(std::launch::async,
                            [&] { launcher.run_command([&] { cluster.restart_server(); }); });
  EXPECT_EQ(restart.wait_for(kCommandTimeout), std::future_status::ready);
  cluster.resume_host(0);
  restart.get();
}

}  // namespace
}  // namespace poolfs::fault
