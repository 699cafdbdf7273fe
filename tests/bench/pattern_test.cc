// Compares the system calls of each pattern, as strace reports them, with those of the real tool
// in journal/speed/benchmark-patterns.md.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <regex>
#include <sstream>

#include "support/commands.h"
#include "support/paths.h"
#include "support/system_calls.h"
#include "tools/bench/patterns/access_pattern.h"

namespace poolfs {
namespace {

// LeakSanitizer cannot run under ptrace.
constexpr const char* kTraceScript = R"(
  export ASAN_OPTIONS=${ASAN_OPTIONS:-}:detect_leaks=0
  strace -ff -qq -s0 -e 'trace=%file,%desc' -e 'signal=none' -o "$1/trace" "${@:2}")";

// Returns the name of the call, the requested size of a transfer, and a failure's errno. Returns an
// empty string for a call that reaches no file system.
std::string summarize_call(const std::string& line) {
  static const std::regex kTransferSize(R"(, (\d+)\) += )");
  std::string name = line.substr(0, line.find('('));
  const auto contains = [&](const char* text) { return line.find(text) != std::string::npos; };
  if (name == "mmap" || name == "fcntl") return "";
  if (name == "newfstatat") {
    name = "stat";
    if (contains("AT_SYMLINK_NOFOLLOW")) name = "lstat";
    if (contains("AT_EMPTY_PATH")) name = "fstat";
  }
  if (name == "openat") name = contains("O_CREAT") ? "create" : "open";
  if (name.starts_with("rename")) name = "rename";
  std::smatch match;
  if ((name == "read" || name == "write") && std::regex_search(line, match, kTransferSize)) {
    name += ":" + match.str(1);
  }
  return name + (contains("ENOENT") ? ":ENOENT " : " ");
}

std::string repeat_calls(const std::string& calls, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += calls;
  return result;
}

class BenchPatternTest : public testing::Test {
 protected:
  // Runs only `operation`, on objects of 70,000 bytes, and expects `expected_calls` for each one.
  static void expect_calls(const std::string& pattern, const std::string& operation,
                           const std::string& expected_calls) {
    SCOPED_TRACE(pattern + " " + operation);
    const TemporaryDirectory directory;
    const auto report = nlohmann::json::parse(run_shell_checked(
        kTraceScript, {directory.get_path(), get_poolfs_binary(), "bench", directory.get_path(),
                       "--pattern=" + pattern, "--mix=" + operation + "=1", "--json", "--keep",
                       "--rate=50", "--backlog-timeout=5m", "--duration=1s", "--clients=1",
                       "--sizes=70000", "--shared-names=1", "--hot-directories=2"}));
    EXPECT_EQ(report["pattern"], pattern);
    const size_t operation_count = report["total"]["operations"][operation]["count"];
    ASSERT_GT(operation_count, 0);

    // The setup precedes the operations, and the client may close its root directory after them.
    const std::string all_calls = repeat_calls(expected_calls, operation_count);
    const std::string calls = read_client_calls(directory.get_path());
    EXPECT_THAT(calls, testing::AnyOf(testing::EndsWith(all_calls),
                                      testing::EndsWith(all_calls + "close ")));
  }

 private:
  // strace writes one file for each thread, and only the client's thread creates directories.
  static std::string read_client_calls(const std::filesystem::path& trace_directory) {
    std::string calls;
    for (const auto& entry : std::filesystem::directory_iterator(trace_directory)) {
      if (!entry.is_regular_file()) continue;
      const std::string trace = read_file(entry.path());
      if (trace.find("mkdirat(") == std::string::npos) continue;
      std::istringstream lines(trace);
      // A line without a result is that of a call that the final SIGKILL interrupted.
      for (std::string line; std::getline(lines, line);) {
        if (line.find(" = ") != std::string::npos && !line.ends_with("?")) {
          calls += summarize_call(line);
        }
      }
    }
    return calls;
  }
};

TEST_F(BenchPatternTest, MinimalPatternMakesTheFewestCalls) {
  expect_calls("minimal", "hit", "open read:131072 utimensat close ");
  expect_calls("minimal", "miss", "open:ENOENT ");
  expect_calls("minimal", "create", "create write:70000 close ");
  for (const char* operation : {"publish", "race"}) {
    expect_calls("minimal", operation, "create write:70000 close rename ");
  }
}

TEST_F(BenchPatternTest, CcachePatternMakesTheCallsOfCcache) {
  expect_calls("ccache", "hit",
               "lstat utimensat open fstat read:1189 read:1 close "
               "lstat utimensat open fstat read:70001 read:1 close ");
  expect_calls("ccache", "miss", "lstat:ENOENT lstat:ENOENT ");

  // stdio writes whole buffers first. Its buffer is st_blksize, up to BUFSIZ.
  const TemporaryDirectory directory;
  write_file(directory.get_path() / "file", "");
  const size_t buffer_size = std::min<size_t>(
      BUFSIZ, static_cast<size_t>(test::get_status(directory.get_path() / "file").st_blksize));
  const size_t tail_size = 70000 % buffer_size;
  for (const char* operation : {"publish", "race", "create"}) {
    expect_calls("ccache", operation,
                 fmt::format("stat stat stat create fchmod fstat write:{} write:{} close rename "
                             "stat stat stat create fchmod fstat write:1188 close rename ",
                             70000 - tail_size, tail_size));
  }
}

TEST_F(BenchPatternTest, BazelPatternMakesTheCallsOfBazel) {
  expect_calls("bazel", "hit",
               "utimensat open fstat read:8192 read:8192 close utimensat utimensat open fstat " +
                   repeat_calls("read:8192 ", 10) + "close ");
  expect_calls("bazel", "miss", "utimensat:ENOENT ");

  const auto format_store = [](const std::string& touch) {
    return fmt::format(
        "{0} create write:142 close stat rename {0} create write:122 close stat rename "
        "{0} create {1}write:4464 close stat rename {0} create write:302 close stat rename ",
        touch, repeat_calls("write:8192 ", 8));
  };
  expect_calls("bazel", "publish", format_store("utimensat:ENOENT"));
  expect_calls("bazel", "create", format_store("utimensat:ENOENT"));
  expect_calls("bazel", "race", format_store("utimensat"));
}

TEST_F(BenchPatternTest, DetectsAWrongSizeBesideCorrectContent) {
  std::vector<std::byte> content(100);
  bench::fill_object(content, "name", {}, 0);
  const auto verify_sizes = [&](uint64_t lstat_size, uint64_t fstat_size, bool is_shared) {
    const auto writer = bench::verify_file(
        {.path = "name", .content = content, .lstat_size = lstat_size, .fstat_size = fstat_size},
        is_shared);
    return writer ? "" : describe_error(writer.error());
  };
  EXPECT_EQ(verify_sizes(100, 100, false), "");
  EXPECT_EQ(verify_sizes(99, 100, true), "");
  EXPECT_THAT(verify_sizes(99, 100, false), testing::HasSubstr("lstat returned the size 99"));
  EXPECT_THAT(verify_sizes(100, 101, true), testing::HasSubstr("fstat returned the size 101"));
}

TEST_F(BenchPatternTest, DefaultIsMinimal) {
  const TemporaryDirectory directory;
  EXPECT_THAT(run_poolfs_checked({"bench", directory.get_path(), "--rate=10", "--duration=100ms"}),
              testing::HasSubstr("minimal pattern"));
}

}  // namespace
}  // namespace poolfs
