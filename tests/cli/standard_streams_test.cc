#include <gmock/gmock.h>

#include "pool/pool.h"
#include "support/result_assertions.h"
#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

TEST(StandardStreamsTest, OutputOfALibraryUserDoesNotReachThePool) {
  const TestPool pool(Backend::kMapped, {});
  const std::string location = pool.open()->get_location();
  const auto write_to_closed_streams = [&] {
    for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) close(stream);
    const auto opened = open_pool(location);
    for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) {
      std::ignore = write(stream, "message", 7);
    }
    _exit(opened ? 0 : 1);
  };
  EXPECT_EXIT(write_to_closed_streams(), testing::ExitedWithCode(0), "");
  pool.check_exactly();
}

TEST(StandardStreamsTest, ExportNeedsOnlyStandardOutput) {
  const TestPool pool(Backend::kMapped, {});
  const std::vector<std::string> arguments{get_poolfs_binary(), pool.open()->get_location()};
  EXPECT_EQ(run_shell(R"("$1" export "$2" > /dev/null <&- 2>&-)", arguments).exit_status, 0);
  EXPECT_THAT(run_shell(R"("$1" export "$2" >&-)", arguments).standard_error,
              testing::HasSubstr("standard output must be a file or a pipe"));
  pool.check_exactly();
}

}  // namespace
}  // namespace poolfs::test
