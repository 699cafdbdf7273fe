#include "tools/bench/builds/project.h"

#include <gtest/gtest.h>

#include <set>

namespace poolfs::bench {
namespace {

Project create_project(uint32_t build_action_count) {
  return {/*run_id=*/1, build_action_count, /*zipf_exponent=*/1, *SizeDistribution::parse("100")};
}

TEST(BenchProjectTest, CommitsChangeSixPercentOfTheirDistinctActions) {
  Project project = create_project(200);
  int changed_count = 0;
  for (int commit = 0; commit < 100; ++commit) {
    for (Action* action : project.list_actions()) action->is_stored = true;
    const std::vector<Action*> actions = project.create_commit();
    ASSERT_EQ(std::set(actions.begin(), actions.end()).size(), 200);
    for (const Action* action : actions) changed_count += action->is_stored ? 0 : 1;
  }
  EXPECT_NEAR(changed_count, 1200, 150);
}

TEST(BenchProjectTest, VerificationDetectsEachWrongByteAndAnotherOutput) {
  Project project = create_project(1);
  const Action& action = *project.list_actions()[1];
  std::string content;
  action.generate_output(0, content);
  EXPECT_EQ(rpc::compute_blob_digest(content).hash, action.outputs[0].hash);
  EXPECT_TRUE(action.verify_output(0, content));
  EXPECT_FALSE(action.verify_output(1, content));
  for (size_t offset = 0; offset < content.size(); ++offset) {
    std::string damaged_content = content;
    damaged_content[offset] ^= 1;
    EXPECT_FALSE(action.verify_output(0, damaged_content)) << offset;
  }
}

TEST(BenchProjectTest, BuildSizesHaveTheDocumentedMedianAndMean) {
  constexpr int kSampleCount = 100'000;
  const SizeDistribution sizes = *SizeDistribution::parse("build");
  uint64_t total_size = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    total_size += sizes.sample_size((index + 0.5) / kSampleCount);
  }
  EXPECT_NEAR(static_cast<double>(sizes.sample_size(0.5)), 4e3, 1);
  EXPECT_NEAR(static_cast<double>(total_size) / kSampleCount, 60e3, 1e3);
}

}  // namespace
}  // namespace poolfs::bench
