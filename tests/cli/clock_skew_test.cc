#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "poolfs/file_system.h"
#include "support/result_assertions.h"
#include "support/skewed_environment.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

TEST(ClockSkewTest, StatusNamesTheSkewedHost) {
  const TestCluster cluster({});
  SkewedEnvironment environment(get_system_environment(), -3h);
  const auto skewed = REQUIRE(FileSystem::join(REQUIRE(open_pool(cluster.get_pool_location())),
                                               {.environment = &environment}));
  const auto status =
      nlohmann::json::parse(run_poolfs_checked({"status", cluster.get_pool_location(), "--json"}));
  ASSERT_EQ(status["hosts"].size(), 3);
  for (const nlohmann::json& host : status["hosts"]) {
    const bool is_skewed = host["index"] == skewed->get_host_index();
    EXPECT_EQ(host.at("is_clock_skewed"), is_skewed);
    EXPECT_NEAR(host.at("clock_skew_seconds").get<double>(), is_skewed ? -10800 : 0, 600);
    EXPECT_LT(host["heartbeat_age_seconds"], 600);
  }
  EXPECT_THAT(run_poolfs_checked({"status", cluster.get_pool_location()}),
              testing::ContainsRegex(fmt::format("clock skew: host {} .* s behind the pool time",
                                                 skewed->get_host_index())));
}

}  // namespace
}  // namespace poolfs::test
