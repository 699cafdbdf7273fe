// Two releases in one pool. The later one is this program with POOLFS_TEST_HIGHEST_LEVEL.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "admin/admin.h"
#include "host/host.h"
#include "pool/protocol/replica_protocol.h"
#include "support/intercepted_pool.h"
#include "support/result_assertions.h"
#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;
using RollingUpgradeTest = MountTest;

constexpr uint32_t kLaterLevel = kHighestLevel + 1;
const std::string kRefusal =
    fmt::format("active level is {}, and this poolfs supports only levels up to {}", kLaterLevel,
                kHighestLevel);
const std::string kMissingSupport = fmt::format(
    "supports only levels up to {}, and not level {}; upgrade it", kHighestLevel, kLaterLevel);

ProcessResult run_later_release(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), get_poolfs_binary());
  return run_shell(fmt::format(R"(POOLFS_TEST_HIGHEST_LEVEL={} exec "$@")", kLaterLevel),
                   arguments);
}

void expect_failure(const ProcessResult& result, const std::string& expected_message) {
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr(expected_message));
}

std::string get_checked_output(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
  return result.standard_output;
}

TEST_P(RollingUpgradeTest, ActivatesOnlyAfterEveryServerAndHostIsUpgraded) {
  const TestCluster& cluster = start_cluster({.replica_count = 2, .should_check_pool = false});
  const std::string directory = cluster.get_directory();
  const std::string url = cluster.get_pool_location();
  const auto activate_level = [&] { return run_later_release({"upgrade", url, "--activate"}); };
  const auto upgrade_daemon = [&](std::vector<std::string> selection) {
    selection.insert(selection.begin(), {"cluster", "restart", directory});
    get_checked_output(run_later_release(selection));
    write_file(cluster.get_mount(0) / "file", selection.back());
    EXPECT_EQ(read_file(cluster.get_mount(1) / "file"), selection.back());
  };

  upgrade_daemon({"--host=0"});
  upgrade_daemon({"--server", "--replica=0"});
  expect_failure(activate_level(), kMissingSupport);
  upgrade_daemon({"--server", "--replica=1"});
  expect_failure(activate_level(), "an arbiter of server");
  upgrade_daemon({"--server"});  // Includes the arbiter.
  expect_failure(activate_level(), kMissingSupport + ", or");
  EXPECT_THAT(run_poolfs_checked({"status", url}), HasSubstr("1 of 2 hosts support a later one"));
  cluster.restart_host(0);  // A downgrade.
  upgrade_daemon({"--host=0"});
  upgrade_daemon({"--host=1"});
  EXPECT_THAT(get_checked_output(activate_level()),
              HasSubstr(fmt::format("level from {} to {}", kHighestLevel, kLaterLevel)));
  EXPECT_THAT(get_checked_output(activate_level()),
              HasSubstr(fmt::format("level {} is already active", kLaterLevel)));
  const auto status =
      nlohmann::json::parse(get_checked_output(run_later_release({"status", url, "--json"})));
  EXPECT_EQ(status.at("active_level"), kLaterLevel);
  EXPECT_EQ(status.at("hosts").at(1).at("highest_level"), kLaterLevel);

  expect_failure(run_poolfs({"status", url}), kRefusal);
  expect_failure(run_poolfs({"cluster", "restart", directory, "--host=1"}), kRefusal);
  upgrade_daemon({"--host=1"});
  expect_failure(run_poolfs({"cluster", "restart", directory, "--server", "--replica=1"}),
                 kRefusal);
  upgrade_daemon({"--server", "--replica=1"});
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(RollingUpgradeTest, std::vector<MountTransports>(1, {"tcp"}));

TEST(LevelTest, NewPoolHasTheHighestLevelOfItsCreator) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "pool";
  get_checked_output(run_later_release({"mkfs", path, "--size=32M"}));
  get_checked_output(run_later_release({"fsck", path}));
  expect_failure(run_poolfs({"fsck", path}), kRefusal);
  expect_failure(run_poolfs({"serve", path, "--listen=127.0.0.1:0"}), kRefusal);
}

// Runs all of `inner` before batch `batch_index` of `outer`. Returns false if there is no such
// batch.
bool interleave_calls(const TestPool& pool, int batch_index,
                      const std::function<void(const std::shared_ptr<Pool>&)>& outer,
                      const std::function<void(const std::shared_ptr<Pool>&)>& inner) {
  // The result of `outer` may keep using its pool.
  const auto remaining_count = std::make_shared<int>(batch_index);
  const std::function<void()> before_batch = [&, remaining_count] {
    if ((*remaining_count)-- == 0) inner(pool.open());
  };
  outer(std::make_shared<InterceptedPool>(pool.open(), before_batch));
  return std::exchange(*remaining_count, -1) < 0;
}

TEST(LevelTest, EitherTheActivationOrAnOlderHostsJoinSucceeds) {
  for (const bool is_join_outer : {false, true}) {
    for (int batch_index = 0;; ++batch_index) {
      const TestPool pool(Backend::kMapped, {.size = 16 << 20});
      Result<std::unique_ptr<Host>> host;
      Result<void> activation;
      const std::function join_pool = [&](const std::shared_ptr<Pool>& memory) {
        host = attach_pool(memory, get_system_environment()).and_then([](auto context) {
          ReconnectingConnection connection(*context);
          return Host::join(connection);
        });
      };
      const std::function raise_level = [&](const std::shared_ptr<Pool>& memory) {
        activation = activate_level(memory, kLaterLevel);
      };
      const bool has_raced = is_join_outer
                                 ? interleave_calls(pool, batch_index, join_pool, raise_level)
                                 : interleave_calls(pool, batch_index, raise_level, join_pool);
      if (host && *host) REQUIRE((*host)->leave());
      if (!has_raced) break;
      SCOPED_TRACE(fmt::format("is_join_outer {}, batch_index {}", is_join_outer, batch_index));
      if (host) {
        EXPECT_ERRNO(activation, EBUSY);
      } else {
        EXPECT_ERRNO(host, EPROTONOSUPPORT);
        EXPECT_OK(activation);
      }
    }
  }
}

TEST(LevelTest, MessagesOfALaterLevelMayHaveFurtherFields) {
  struct LaterStatus {
    ReplicaStatusFields fields{.message_size = sizeof(LaterStatus), .state_id = 7};
    uint64_t further_field = UINT64_MAX;
  };
  struct LaterPromotion {
    Promotion promotion{.max_term = 8};
    uint64_t further_field = UINT64_MAX;
  };
  const auto parse_frame = [](std::span<const std::byte> bytes) { return **take_frame(bytes); };

  const ReplicaStatus status =
      REQUIRE(decode_status(parse_frame(make_frame(FrameType::kStatus, LaterStatus{}, "a:1 b:2"))));
  EXPECT_EQ(status.state_id, 7);
  EXPECT_THAT(status.peer_addresses, testing::ElementsAre("a:1", "b:2"));
  const ByteBuffer promotion = make_frame(FrameType::kPromotion, LaterPromotion{});
  EXPECT_EQ(
      REQUIRE(decode_message<Promotion>(FrameType::kPromotion, parse_frame(promotion))).max_term,
      8);
  for (const uint64_t size : {uint64_t{0}, sizeof(LaterStatus)}) {
    const ByteBuffer frame = make_frame(FrameType::kStatus, ReplicaStatusFields{size});
    EXPECT_ERRNO(decode_status(parse_frame(frame)), EPROTO);
  }
}

}  // namespace
}  // namespace poolfs::test
