// Runs `poolfs bench` on tmpfs, and damages its files to show that it notices.
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "common/bits.h"
#include "poolfs/types.h"
#include "support/commands.h"
#include "support/paths.h"
#include "tools/bench/patterns/access_pattern.h"

namespace poolfs {
namespace {

using nlohmann::json;
using testing::HasSubstr;

// The parameter is the value of --pattern.
class BenchCommandTest : public testing::TestWithParam<std::string> {
 protected:
  // Runs an open loop on two directories, which share one name. Unless `arguments` has a rate, it
  // executes about 2,000 operations, however long they take.
  ProcessResult run_bench(std::vector<std::string> arguments) const {
    for (const std::string option : {"--rate=2000", "--backlog-timeout=5m"}) {
      const auto has_same_name = [&](const std::string& argument) {
        return argument.starts_with(option.substr(0, option.find('=')));
      };
      if (std::ranges::none_of(arguments, has_same_name)) arguments.push_back(option);
    }
    arguments.insert(arguments.begin(),
                     {"bench", get_root(), get_root(), "--json", "--duration=1s", "--sizes=small",
                      "--shared-names=1", "--pattern=" + GetParam()});
    return run_poolfs(std::move(arguments));
  }

  json run_passing_bench(std::vector<std::string> arguments) const {
    const ProcessResult result = run_bench(std::move(arguments));
    EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    return json::parse(result.standard_output).at("total");
  }

  std::filesystem::path get_root() const { return directory_.get_path(); }

  // The files of the shared entry that a hit reads, relative to the root. The object is the last.
  static std::vector<std::string> list_fetched_paths() {
    bench::Workload workload;
    workload.pattern = GetParam();
    const bench::Entry entry = (*bench::make_access_pattern(workload))->make_entry({0, "shared-0"});
    std::vector<std::string> paths;
    if (entry.size() > 1) paths.push_back(entry.back().path);
    paths.push_back(std::ranges::find(entry, size_t{0}, &bench::EntryFile::metadata_size)->path);
    return paths;
  }

  // Counts whole blocks, as --working-set does. Leaves out the files that outlast a run.
  uint64_t sum_allocated_bytes() const {
    uint64_t sum = 0;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_root())) {
      const std::string name = entry.path().filename();
      const bool is_permanent =
          (name.starts_with("shared-0") && !name.ends_with(".tmp")) || name == "CACHEDIR.TAG";
      if (entry.is_regular_file() && !is_permanent) sum += round_up(entry.file_size(), kBlockSize);
    }
    return sum;
  }

 private:
  TemporaryDirectory directory_;
};

TEST_P(BenchCommandTest, RunsEveryOperationAndRemovesItsObjects) {
  const json total = run_passing_bench({"--working-set=64K"});
  for (const char* operation : {"publish", "race", "create", "hit", "miss", "evict"}) {
    EXPECT_GT(total["operations"][operation]["count"], 0) << operation;
  }
  EXPECT_GT(total["verified_bytes"], 0);
  EXPECT_GT(total["cross_client_hits"], 0);
  EXPECT_EQ(total["cross_run_hits"], 0);
  EXPECT_EQ(sum_allocated_bytes(), 0);
}

// A client that is descheduled for the whole run executes nothing, so the duration doubles.
TEST_P(BenchCommandTest, ClosedLoopPublishesAndVerifies) {
  std::chrono::milliseconds duration{50};
  EXPECT_TRUE(wait_until([&] {
    duration *= 2;
    const json report = json::parse(run_poolfs_checked(
        {"bench", get_root(), "--json", "--sizes=small", "--pattern=" + GetParam(),
         fmt::format("--duration={}ms", duration.count())}));
    return report["total"]["written_bytes"] > 0 && report["total"]["verified_bytes"] > 0;
  }));
}

TEST_P(BenchCommandTest, OpenLoopAccountsForEveryScheduledOperation) {
  const json total = run_passing_bench({"--rate=2000", "--backlog-timeout=1s"});
  EXPECT_NEAR(
      total["operations_per_second"].get<double>() + total["dropped_operations"].get<double>(),
      2000, 300);
}

TEST_P(BenchCommandTest, OpenLoopCountsQueueingAsLatency) {
  const json total =
      run_passing_bench({"--rate=1e7", "--clients=1", "--mix=publish=1", "--backlog-timeout=3s"});
  EXPECT_GT(total["dropped_operations"], 0);
  EXPECT_GT(total["operations"]["publish"]["max_us"], 500'000);
}

TEST_P(BenchCommandTest, EvictionKeepsThePrefilledWorkingSet) {
  run_passing_bench({"--working-set=16M", "--prefill", "--keep", "--rate=100"});
  EXPECT_THAT(sum_allocated_bytes(), testing::AllOf(testing::Gt(10 << 20), testing::Le(16 << 20)));
}

TEST_P(BenchCommandTest, VerifiesTheObjectsOfAnotherRun) {
  run_passing_bench({"--rate=10"});
  EXPECT_GT(run_passing_bench({"--mix=hit=1"})["cross_run_hits"], 0);
}

TEST_P(BenchCommandTest, FailsOnOneWrongByteEvenInAFaultyDirectory) {
  run_passing_bench({"--rate=10"});
  for (const std::string& path : list_fetched_paths()) {
    const std::string original_content = read_file(get_root() / path);
    std::string content = original_content;
    content.back() ^= 1;
    write_file(get_root() / path, content);

    const ProcessResult result = run_bench({"--mix=hit=1", "--faulty=0,1"});
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(path));
    EXPECT_GT(json::parse(result.standard_output)["directories"][0]["wrong_answers"], 0);
    run_passing_bench({"--mix=hit=1", "--ignore-content"});
    write_file(get_root() / path, original_content);
  }
}

TEST_P(BenchCommandTest, FailsOnAMissingOrExcessByte) {
  run_passing_bench({"--rate=10"});
  for (const std::string& path : list_fetched_paths()) {
    const std::string content = read_file(get_root() / path);
    for (const size_t size : {content.size() - 1, content.size() + 1}) {
      write_file(get_root() / path, (content + "x").substr(0, size));
      const ProcessResult result = run_bench({"--mix=hit=1"});
      EXPECT_EQ(result.exit_status, 1);
      EXPECT_THAT(result.standard_error, HasSubstr(fmt::format("{}: read {} bytes", path, size)));
    }
    write_file(get_root() / path, content);
  }
}

TEST_P(BenchCommandTest, FailsIfAnObjectIsNotVisibleThroughAnotherDirectory) {
  const TemporaryDirectory unshared;
  const ProcessResult result = run_bench({unshared.get_path()});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("published, but not found"));
  EXPECT_GT(run_passing_bench(
                {unshared.get_path(), "--external-eviction", "--mix=hit=1"})["evicted_hits"],
            0);
  EXPECT_EQ(run_passing_bench({unshared.get_path(), "--separate"})["wrong_answers"], 0);
}

TEST_P(BenchCommandTest, ReportsAnErrorOfAnOperation) {
  const std::string path = list_fetched_paths().back();
  run_passing_bench({"--rate=10"});
  std::filesystem::remove(get_root() / path);
  std::filesystem::create_directory(get_root() / path);
  const ProcessResult result = run_bench({"--mix=hit=1"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("read " + path + ": Is a directory"));
  run_passing_bench({"--mix=hit=1", "--faulty=0,1"});
}

TEST_P(BenchCommandTest, NamesTheCauseOfWrongUsage) {
  EXPECT_THAT(run_bench({get_root() / "absent"}).standard_error, HasSubstr("absent: No such file"));
  EXPECT_THAT(run_bench({"--mix=hits=1"}).standard_error, HasSubstr("'hits=1' is not publish"));
  EXPECT_THAT(run_bench({"--faulty=2"}).standard_error, HasSubstr("indices 0 to 1"));
  EXPECT_THAT(run_poolfs({"bench", get_root(), "--pattern=sccache"}).standard_error,
              HasSubstr("--pattern: sccache not in {minimal,ccache,bazel}"));
}

TEST_P(BenchCommandTest, JsonSurvivesAnyDirectoryName) {
  const std::filesystem::path link = get_root() / "a\"b\n\xff";
  std::filesystem::create_directory_symlink(get_root(), link);
  EXPECT_EQ(run_passing_bench({link, "--rate=10"})["errors"], 0);
}

TEST_P(BenchCommandTest, SpreadsObjectsOverTheHotDirectories) {
  const auto count_leaf_directories = [&](const std::string& cache_name) {
    const std::string top = cache_name + (GetParam() == "bazel" ? "/cas" : "");
    return std::ranges::count_if(std::filesystem::directory_iterator(get_root() / top),
                                 [](const auto& entry) { return entry.is_directory(); });
  };
  run_passing_bench({"--rate=10"});
  EXPECT_EQ(count_leaf_directories("bench"), GetParam() == "minimal" ? 4 : 256);
  run_passing_bench({"--rate=100", "--cache-name=other", "--hot-directories=300"});
  EXPECT_EQ(count_leaf_directories("other"), 300);
}

INSTANTIATE_TEST_SUITE_P(, BenchCommandTest, testing::ValuesIn(bench::list_pattern_names()),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace poolfs
