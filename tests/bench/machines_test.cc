// `poolfs bench` as several machines of one run, and the merged report.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/commands.h"
#include "support/paths.h"
#include "tools/bench/report/result_file.h"

namespace poolfs {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

class BenchMachinesTest : public testing::Test {
 protected:
  std::string get_root() const { return directory_.get_path(); }
  std::string get_result_path(uint32_t machine_index) const {
    return fmt::format("{}/{}.json", get_root(), machine_index);
  }

  // Returns false if the setup of a machine took longer than `start_delay`.
  bool run_two_machines(std::chrono::seconds start_delay) const {
    const std::string start_option =
        fmt::format("--start-at={}", time(nullptr) + start_delay.count());
    std::vector<std::unique_ptr<ChildProcess>> machines(2);
    for (uint32_t index = 0; index < machines.size(); ++index) {
      machines[index] = spawn_poolfs(
          {"bench", get_root(), fmt::format("--machine={}/2", index), start_option, "--duration=1s",
           "--rate=4000", "--backlog-timeout=5m", "--sizes=100", "--shared-names=2",
           "--shared-hits=5", "--zipf=0", "--output=" + get_result_path(index)});
    }
    return std::ranges::all_of(machines, [](const auto& machine) {
      const ProcessResult result = machine->wait_for_exit(kCommandTimeout).value();
      if (result.standard_error.find("before the setup") != std::string::npos) return false;
      EXPECT_EQ(result.exit_status, 0) << result.standard_error;
      return true;
    });
  }

  // Writes the file of one of three machines, whose hits all start in second `machine_index`.
  void write_result(uint32_t machine_index, std::chrono::milliseconds latency, int hit_count,
                    double start_unix_time = 1) const {
    bench::Report report{{}, std::vector<bench::DirectoryReport>(1)};
    report.workload.machine_index = machine_index;
    report.workload.machine_count = 3;
    report.workload.duration = 3s;
    report.workload.start_unix_time = start_unix_time;
    report.directories[0].path = "/mnt";
    report.timeline.resize(3);
    for (int index = 0; index < hit_count; ++index) {
      report.directories[0].statistics.latencies[bench::kHit].record_latency(latency);
      bench::TimelineRecorder{report.timeline, 1s}.record_operation(
          bench::kHit, std::chrono::seconds(machine_index), latency);
    }
    write_file(get_result_path(machine_index), bench::format_result_file(report));
  }

  ProcessResult merge_results(std::initializer_list<uint32_t> machine_indices,
                              const std::string& option = "--timeline") const {
    std::vector<std::string> arguments = {"bench", "--merge", "--json", option};
    for (const uint32_t index : machine_indices) arguments.push_back(get_result_path(index));
    return run_poolfs(std::move(arguments));
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(BenchMachinesTest, MachinesShareTheRateAndFetchEachOthersObjects) {
  for (auto delay = 2s; !run_two_machines(delay); delay *= 4) ASSERT_LT(delay, 30s);
  const ProcessResult result = merge_results({0, 1});
  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  const json total = json::parse(result.standard_output)["total"];
  EXPECT_NEAR(
      total["operations_per_second"].get<double>() + total["dropped_operations"].get<double>(),
      4000, 500);
  // The shared names alone would give 2.5%.
  EXPECT_GT(total["cross_run_hits"], total["operations"]["hit"]["count"].get<double>() / 10);
}

TEST_F(BenchMachinesTest, QuantilesAreOverAllOperationsOfAllMachines) {
  write_result(0, 1ms, 490);
  write_result(1, 1500ms, 20);
  write_result(2, 1ms, 490);
  const json report = json::parse(merge_results({0, 1, 2}).standard_output);
  const json& hits = report["total"]["operations"]["hit"];
  EXPECT_EQ(hits["count"], 1000);
  EXPECT_NEAR(hits["p50_us"], 1000, 16);
  EXPECT_EQ(hits["p99_us"], 1'500'000);
  EXPECT_EQ(report["slowest"]["path"], "machine 1: /mnt");
  EXPECT_EQ(report["timeline"][1]["hit"]["max_us"], 1'500'000);
  EXPECT_EQ(report["timeline"][1]["completed"], 0);
  EXPECT_EQ(report["timeline"][2]["completed"], 510);

  const json healthy = json::parse(merge_results({0, 1, 2}, "--faulty=1").standard_output);
  EXPECT_EQ(healthy["total"]["operations"]["hit"]["max_us"], 1000);
}

TEST_F(BenchMachinesTest, MergeNeedsEachMachineOfOneRunOnce) {
  write_result(0, 1ms, 1);
  write_result(1, 1ms, 1);
  write_result(2, 1ms, 1, /*start_unix_time=*/2);
  EXPECT_EQ(merge_results({0, 1}).exit_status, 1);
  EXPECT_THAT(merge_results({0, 1}).standard_error, HasSubstr("machine 2 has no result file"));
  EXPECT_EQ(merge_results({0, 1}, "--faulty=2").exit_status, 0);
  EXPECT_THAT(merge_results({0, 1, 1}).standard_error, HasSubstr("both of machine 1"));
  EXPECT_THAT(merge_results({0, 1, 2}).standard_error, HasSubstr("different runs: start_at"));
  write_file(get_result_path(2), "{}");
  EXPECT_THAT(merge_results({0, 1, 2}).standard_error, HasSubstr("not written by --output"));
}

TEST_F(BenchMachinesTest, SetupWritesOnlyTheShareOfItsMachine) {
  const ProcessResult result = run_poolfs({"bench", get_root(), "--machine=1/2", "--setup-only"});
  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_FALSE(std::filesystem::exists(get_root() + "/bench/d0/shared-0.o"));
  EXPECT_TRUE(std::filesystem::exists(get_root() + "/bench/d1/shared-1.o"));
}

TEST_F(BenchMachinesTest, BurstRaisesTheRateOnlyDuringItsPeriod) {
  const ProcessResult result =
      run_poolfs({"bench", get_root(), "--json", "--timeline", "--duration=3s", "--mix=miss=1",
                  "--rate=200", "--burst-rate=2000", "--burst-start=1s", "--burst-duration=1s"});
  const json report = json::parse(result.standard_output);
  const auto get_count = [&](size_t second) -> double {
    return report["timeline"][second]["miss"]["count"];
  };
  const double dropped_count = report["total"]["dropped_operations"];
  EXPECT_LT(get_count(0), 300);
  EXPECT_LT(get_count(2), 300);
  EXPECT_NEAR(get_count(0) + get_count(1) + get_count(2) + dropped_count, 2400, 300);
}

TEST_F(BenchMachinesTest, NamesTheCauseOfWrongUsage) {
  const auto get_error = [&](const std::string& option) {
    return run_poolfs({"bench", get_root(), "--sizes=small", option}).standard_error;
  };
  EXPECT_THAT(get_error("--machine=3"), HasSubstr("'3' is not INDEX/COUNT"));
  EXPECT_THAT(get_error("--machine=2/2"), HasSubstr("not between 0 and 1"));
  EXPECT_THAT(get_error("--machine=1/2"), HasSubstr("needs --start-at"));
  EXPECT_THAT(get_error("--start-at=1"), HasSubstr("before the setup was complete"));
}

}  // namespace
}  // namespace poolfs
