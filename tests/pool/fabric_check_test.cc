#include "tools/fabric/fabric_check.h"

#include <gmock/gmock.h>

#include <map>

#include "pool/mapped/mapped_pool.h"
#include "support/anonymous_pool.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

using Kind = PoolOperation::Kind;
using testing::Contains;
using testing::HasSubstr;

constexpr uint64_t kPoolSize = uint64_t{4} << 20;

enum class Defect { kNone, kLostCas, kTornLoad, kLostWrite, kIgnoredFence };

// A host's view of a fabric that has one defect.
class DefectiveConnection final : public PoolConnection {
 public:
  DefectiveConnection(const PoolMemory& memory, Defect defect) : memory_(memory), defect_(defect) {}

  Result<size_t> execute(std::span<PoolOperation> batch, const std::stop_token&) override {
    if (defect_ == Defect::kIgnoredFence && batch[0].kind == Kind::kStore) {
      // The store stays in a buffer until the next one.
      std::swap(batch[0], buffered_store_);
    }
    if (defect_ == Defect::kLostCas && batch[0].kind == Kind::kCas)
      batch[0].desired = batch[0].expected;
    if (defect_ == Defect::kLostWrite && batch[0].kind == Kind::kWrite) batch[0].length -= 64;
    const size_t failed_index = TRY(memory_.execute(batch));
    if (defect_ == Defect::kTornLoad && batch[0].kind == Kind::kLoad) {
      std::swap(static_cast<Word*>(batch[0].output)->tag, previous_tags_[batch[0].offset]);
    }
    return failed_index;
  }
  Result<void> reconnect(const std::stop_token&) override { return {}; }

 private:
  PoolMemory memory_;
  Defect defect_;
  PoolOperation buffered_store_;
  std::map<PoolOffset, uint64_t> previous_tags_;
};

// Runs two hosts in turn on one thread, and returns the violations that either found.
std::vector<std::string> run_probes(Defect defect) {
  const auto pool = REQUIRE(create_anonymous_pool(kPoolSize));
  DefectiveConnection first_connection(pool->get_memory(), defect);
  DefectiveConnection second_connection(pool->get_memory(), defect);
  std::array hosts{FabricProbes(first_connection, 0, 2), FabricProbes(second_connection, 1, 2)};
  for (size_t step = 0; step < 20; ++step) REQUIRE(hosts[step % 2].run_round());
  std::vector<std::string> violations;
  for (FabricProbes& host : hosts) {
    REQUIRE(host.check_totals(hosts[0].get_report().increment_count +
                              hosts[1].get_report().increment_count));
    std::ranges::copy(host.get_report().violations, std::back_inserter(violations));
  }
  return violations;
}

TEST(FabricProbesTest, DetectEachDefect) {
  EXPECT_THAT(run_probes(Defect::kNone), testing::IsEmpty());
  EXPECT_THAT(run_probes(Defect::kLostCas), Contains(HasSubstr("CAS is not atomic")));
  EXPECT_THAT(run_probes(Defect::kTornLoad), Contains(HasSubstr("loads tear")));
  EXPECT_THAT(run_probes(Defect::kLostWrite), Contains(HasSubstr("reads are stale")));
  EXPECT_THAT(run_probes(Defect::kIgnoredFence), Contains(HasSubstr("fences do not order")));
}

class CheckFabricCommandTest : public testing::Test {
 protected:
  void SetUp() override { write_file(path_, zeros_); }

  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() / "pool";
  std::string zeros_ = std::string(kPoolSize, '\0');
};

TEST_F(CheckFabricCommandTest, ThreeProcessesPassAndLeaveZeros) {
  std::vector<std::unique_ptr<ChildProcess>> hosts;
  while (hosts.size() < 3) {
    hosts.push_back(spawn_poolfs({"check-fabric", path_, "--hosts", "3", "--duration", "500ms"}));
  }
  for (const auto& host : hosts) {
    const ProcessResult result = REQUIRE(host->wait_for_exit(kCommandTimeout));
    EXPECT_EQ(result.exit_status, 0) << result.standard_output << result.standard_error;
    EXPECT_THAT(result.standard_output, HasSubstr("passed"));
  }
  EXPECT_TRUE(read_file(path_) == zeros_);
}

TEST_F(CheckFabricCommandTest, RefusesAPoolWithData) {
  for (const uint64_t offset : {uint64_t{0}, uint64_t{15}, uint64_t{1} << 20, kPoolSize - 1}) {
    std::string content = zeros_;
    content[offset] = 'x';
    write_file(path_, content);
    for (const char* option : {"--timeout=1s", "--reset"}) {
      const ProcessResult result = run_poolfs({"check-fabric", path_, option});
      EXPECT_EQ(result.exit_status, 1);
      EXPECT_THAT(result.standard_error, HasSubstr("file system or other data"));
      EXPECT_TRUE(read_file(path_) == content) << offset;
    }
  }
}

TEST_F(CheckFabricCommandTest, MissingHostFailsAndResetCleansUp) {
  const ProcessResult alone = run_poolfs({"check-fabric", path_, "--timeout", "50ms"});
  EXPECT_EQ(alone.exit_status, 1);
  EXPECT_THAT(alone.standard_error, HasSubstr("only 1 of 2 hosts"));
  EXPECT_THAT(run_poolfs({"check-fabric", path_, "--hosts", "3"}).standard_error,
              HasSubstr("--reset"));
  run_poolfs_checked({"check-fabric", path_, "--reset"});
  EXPECT_TRUE(read_file(path_) == zeros_);
}

}  // namespace
}  // namespace poolfs::test
