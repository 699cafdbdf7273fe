#include <gmock/gmock.h>

#include <csignal>

#include "admin/mkfs/make_pool_in_place.h"
#include "server/memory_server.h"
#include "support/anonymous_pool.h"
#include "support/commands.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Phase = MakePoolProgress::Phase;

constexpr uint64_t kPoolSize = uint64_t{32} << 20;

class MkfsTest : public testing::Test {
 protected:
  void SetUp() override { write_file(base_.get_path() / "file", "base content"); }

  ProcessResult run_mkfs(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {"mkfs", path_});
    return run_poolfs(arguments);
  }
  void expect_refusal(const std::vector<std::string>& arguments, const std::string& cause) const {
    const ProcessResult result = run_mkfs(arguments);
    EXPECT_THAT(result.exit_status, testing::AnyOf(1, 2));
    EXPECT_THAT(result.standard_error, HasSubstr(cause));
  }
  TestHost join_pool() const {
    return TestHost(REQUIRE(FileSystem::join(REQUIRE(open_pool(path_)))));
  }
  std::vector<std::string> list_directory() const {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
      names.push_back(entry.path().filename());
    }
    return names;
  }
  MakePoolOptions make_options() const {
    return {.size = kPoolSize, .base_directory = base_.get_path(), .should_overwrite = true};
  }

  TemporaryDirectory base_;
  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() / "pool";
};

TEST_F(MkfsTest, CreatesAllocatedPrivatePoolWithEmptyRoot) {
  ASSERT_EQ(run_mkfs({"--size", "32MiB"}).exit_status, 0);
  struct stat status {};
  ASSERT_EQ(stat(path_.c_str(), &status), 0);
  EXPECT_EQ(status.st_size, kPoolSize);
  EXPECT_GE(status.st_blocks * 512, kPoolSize);
  EXPECT_EQ(status.st_mode & ALLPERMS, 0600);
  const TestHost host = join_pool();
  const Attributes root = REQUIRE(host.get_attributes(""));
  EXPECT_EQ(root.mode, S_IFDIR | 0755);
  EXPECT_EQ(root.uid, geteuid());
  EXPECT_THAT(REQUIRE(host.list_names("")), ElementsAre());
}

TEST_F(MkfsTest, AppliesEveryOption) {
  const ProcessResult result =
      run_mkfs({"--size", "64m", "--base", base_.get_path() / "", "--seal", "/file", "--lease",
                "1.5s", "--max-hosts", "3", "--max-entries", "10k", "--records", "640",
                "--word-lines", "320", "--listing-pages", "64"});
  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  const PoolStatus status = REQUIRE(read_pool_status(REQUIRE(open_pool(path_))));
  EXPECT_EQ(status.lease, std::chrono::milliseconds(1500));
  EXPECT_EQ(status.max_hosts, 3);
  EXPECT_GE(status.space.table_slots.capacity, 10'000);
  // The capacity includes the emergency reserves of the workers.
  EXPECT_THAT(status.space.records.capacity, testing::AllOf(testing::Ge(640), testing::Lt(800)));
  EXPECT_EQ(status.space.word_lines.capacity, 320);
  EXPECT_EQ(status.space.listing_pages.capacity, 64);
  EXPECT_EQ(REQUIRE(join_pool().read_file("file")), "base content");
  EXPECT_ERRNO(join_pool().write_file("file", "changed"), EROFS);
}

TEST_F(MkfsTest, NamesTheCauseOfBadInputAndCreatesNothing) {
  const std::string base = base_.get_path();
  expect_refusal({}, "--size");
  expect_refusal({"--size", "8x"}, "8x");
  expect_refusal({"--size", "4k"}, "4096");
  expect_refusal({"--size", "32M", "--seal", "usr"}, "--base");
  expect_refusal({"--size", "32M", "--base", base + "/absent"}, "absent");
  expect_refusal({"--size", "32M", "--base", ""}, "--base");
  expect_refusal({"--size", "32M", "--base", base, "--seal", "usr"}, "cannot seal usr");
  expect_refusal({"--size", "32M", "--max-hosts", "0"}, "--max-hosts");
  expect_refusal({"--size", "32M", "--max-hosts", "-1"}, "--max-hosts");
  expect_refusal({"--size", "32M", "--max-hosts", "100000"}, "100000");
  expect_refusal({"--size", "32M", "--max-entries", "1M"}, "bytes");
  expect_refusal({"--size", "32M", "--lease", "0"}, "lease");
  std::filesystem::resize_file(base + "/file", uint64_t{1} << 40);
  expect_refusal({"--size", "32M", "--base", base}, "image");
  EXPECT_THAT(list_directory(), ElementsAre());
}

TEST_F(MkfsTest, RefusesPathThatCannotBeAPool) {
  const auto get_message = [&](const std::string& path) {
    const Result<void> result = make_pool(path, make_options());
    return result ? "" : result.error().message;
  };
  ASSERT_EQ(mkfifo(path_.c_str(), 0600), 0);
  EXPECT_THAT(get_message(path_), HasSubstr("regular file or a DAX device"));
  EXPECT_THAT(get_message(directory_.get_path()), HasSubstr("regular file or a DAX device"));
  EXPECT_THAT(get_message(directory_.get_path() / "absent/"), HasSubstr("must name a file"));
  EXPECT_THAT(get_message(directory_.get_path() / "absent/pool"), HasSubstr("No such file"));
}

TEST_F(MkfsTest, OverwritesDataOnlyWithForceAndKeepsItsMode) {
  write_file(path_, "valuable");
  ASSERT_EQ(chmod(path_.c_str(), 0660), 0);
  expect_refusal({"--size", "32M"}, "--force");
  EXPECT_EQ(read_file(path_), "valuable");
  ASSERT_EQ(run_mkfs({"--size", "32M", "--force"}).exit_status, 0);
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0660});

  ASSERT_OK(join_pool().write_file("object", "cached"));
  expect_refusal({"--size", "32M"}, "--force");
  EXPECT_EQ(REQUIRE(join_pool().read_file("object")), "cached");
  ASSERT_EQ(run_mkfs({"--size", "32M", "--force"}).exit_status, 0);
  EXPECT_ERRNO(join_pool().read_file("object"), ENOENT);
  EXPECT_THAT(list_directory(), ElementsAre("pool"));
}

TEST_F(MkfsTest, ReplacesEmptyFileThroughSymbolicLink) {
  write_file(base_.get_path() / "empty", "");
  std::filesystem::create_symlink(base_.get_path() / "empty", path_);
  ASSERT_EQ(run_mkfs({"--size", "32M"}).exit_status, 0);
  EXPECT_TRUE(std::filesystem::is_symlink(path_));
  EXPECT_EQ(std::filesystem::file_size(base_.get_path() / "empty"), kPoolSize);
}

TEST_F(MkfsTest, NeverReplacesPoolInUse) {
  ASSERT_OK(make_pool(path_, make_options()));
  {
    const TestHost host = join_pool();
    expect_refusal({"--size", "32M", "--force"}, "in use");
  }
  {
    const auto server = REQUIRE(MemoryServer::start(REQUIRE(MappedPool::open_path(path_)),
                                                    {.listen_address = "127.0.0.1:0"}));
    expect_refusal({"--size", "32M", "--force"}, "in use");
    EXPECT_THAT(make_pool(server->get_url(), make_options()).error().message,
                HasSubstr("machine of the memory server"));
  }
  // A host joins while the replacement is being built.
  std::optional<TestHost> host;
  MakePoolOptions options = make_options();
  options.report_progress = [&](const MakePoolProgress&) {
    if (!host) host = join_pool();
  };
  EXPECT_ERRNO(make_pool(path_, options), EBUSY);
}

TEST_F(MkfsTest, FailureOrKillDuringTheCopyKeepsTheOldFileAndLeavesNothing) {
  write_file(path_, "valuable");
  MakePoolOptions options = make_options();
  options.report_progress = [&](const MakePoolProgress& progress) {
    if (progress.phase == Phase::kAllocating) write_file(base_.get_path() / "file", "changed");
  };
  EXPECT_THAT(make_pool(path_, options).error().message, HasSubstr("file: changed while"));
  options.report_progress = [](const MakePoolProgress& progress) {
    if (progress.phase == Phase::kCopying && progress.completed > 0) raise(SIGKILL);
  };
  EXPECT_EXIT(std::ignore = make_pool(path_, options), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(read_file(path_), "valuable");
  EXPECT_THAT(list_directory(), ElementsAre("pool"));
}

TEST_F(MkfsTest, ReportsEveryPhaseUpToItsTotal) {
  std::map<Phase, MakePoolProgress> last_reports;
  MakePoolOptions options = make_options();
  options.report_progress = [&](const auto& progress) { last_reports[progress.phase] = progress; };
  ASSERT_OK(make_pool(path_, options));
  EXPECT_EQ(last_reports[Phase::kScanning].completed, 1);
  EXPECT_EQ(last_reports[Phase::kAllocating].completed, kPoolSize);
  EXPECT_GT(last_reports[Phase::kCopying].total, 0);
  EXPECT_EQ(last_reports[Phase::kCopying].completed, last_reports[Phase::kCopying].total);
}

// A file with forced cache-line write-back stands in for a DAX device.
TEST_F(MkfsTest, FormatsDeviceWithArbitraryContentInPlace) {
  write_file(path_, generate_content(1, kPoolSize));
  const auto device = REQUIRE(MappedPool::open_path(path_, {.is_write_back_forced = true}));
  EXPECT_ERRNO(make_pool_in_place(device, {}), EEXIST);
  EXPECT_ERRNO(make_pool_in_place(device, {.size = 2 * kPoolSize, .should_overwrite = true}),
               EINVAL);
  EXPECT_FALSE(make_pool_in_place(device, {.max_entries = 1'000'000, .should_overwrite = true}));
  EXPECT_TRUE(read_file(path_) == generate_content(1, kPoolSize));

  ASSERT_OK(make_pool_in_place(device, make_options()));
  ASSERT_OK(join_pool().write_file("object", "cached"));
  const CheckReport report = REQUIRE(check_pool(device));
  EXPECT_TRUE(report.is_exact);
  EXPECT_THAT(report.errors, ElementsAre());
}

TEST_F(MkfsTest, FormatsZeroFilledDeviceButNoneThatAnotherMachineUses) {
  const auto device = REQUIRE(create_anonymous_pool(kPoolSize));
  ASSERT_OK(make_pool_in_place(device, {}));
  // This host shares the open file, so only its heartbeat shows it, as on another machine.
  const auto host = REQUIRE(FileSystem::join(device));
  EXPECT_THAT(make_pool_in_place(device, make_options()).error().message,
              HasSubstr("in use by host"));
}

TEST_F(MkfsTest, FailureInPlaceLeavesNoHalfValidPool) {
  const auto device = REQUIRE(create_anonymous_pool(kPoolSize));
  ASSERT_OK(make_pool_in_place(device, make_options()));
  MakePoolOptions options = make_options();
  options.report_progress = [&](const MakePoolProgress& progress) {
    if (progress.phase == Phase::kCopying) std::filesystem::remove(base_.get_path() / "file");
  };
  EXPECT_ERRNO(make_pool_in_place(device, options), ENOENT);
  EXPECT_FALSE(FileSystem::join(device));
}

}  // namespace
}  // namespace poolfs::test
