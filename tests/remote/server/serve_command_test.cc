#include <sys/resource.h>

#include <csignal>
#include <future>

#include "remote/raw_socket.h"
#include "remote/server_fixture.h"
#include "support/commands.h"
#include "support/paths.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class ServeCommandTest : public testing::Test {
 protected:
  void SetUp() override {
    REQUIRE(MappedPool::create_file(path_, 1 << 20));
    start_server(port_.get_address());
  }

  void start_server(const std::string& address) {
    server_ = spawn_poolfs(
        {"serve", path_, "--listen", address, "--threads", "2", "--metrics-listen", "127.0.0.1:0"});
    url_ = wait_for_server_url(*server_);
  }

  ReservedPort port_;
  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() / "pool";
  std::unique_ptr<ChildProcess> server_;
  std::string url_;
};

TEST_F(ServeCommandTest, PausedServerKeepsThePoolUntilItIsKilled) {
  const auto pool = REQUIRE(open_pool(url_));
  const auto connection = open_connection(*pool, 1);
  REQUIRE(store_value(*connection, 7));
  server_->send_signal(SIGSTOP);
  const ProcessResult second = run_poolfs({"serve", path_, "--listen", "127.0.0.1:0"});
  EXPECT_EQ(second.exit_status, 1);
  EXPECT_THAT(second.standard_error, HasSubstr("another memory server"));

  server_->send_signal(SIGKILL);
  REQUIRE(server_->wait_for_exit(kCommandTimeout));
  start_server(url_);
  REQUIRE(connection->reconnect({}));
  auto compare = PoolOperation::make_compare({}, {.value = 7});
  EXPECT_EQ(REQUIRE(connection->execute({&compare, 1}, {})), 1);
}

TEST_F(ServeCommandTest, ServerAtItsDescriptorLimitClosesOnlySurplusConnections) {
  constexpr rlimit kLimit{64, 64};
  const auto pool = REQUIRE(open_pool(url_));
  const auto only_connection = open_connection(*pool, 1);
  ASSERT_EQ(prlimit(server_->get_pid(), RLIMIT_NOFILE, &kLimit, nullptr), 0);
  std::vector<ClientSocket> idle_sockets;
  for (uint64_t id = 1; id <= 2 * kLimit.rlim_cur; ++id) {
    idle_sockets.push_back(
        connect_authenticated_socket(port_.get_address(), {.incarnation = 2, .connection_id = id}));
  }
  EXPECT_OK(store_value(*only_connection, 7));
}

TEST_F(ServeCommandTest, ExportsMetricsAndExitsOnSigterm) {
  const auto pool = REQUIRE(open_pool(url_));
  const auto connection = open_connection(*pool, 1);
  REQUIRE(store_value(*connection, 7));
  const std::string metrics_url =
      wait_for_match([&] { return server_->read_standard_error(); }, "(http://\\S+)");
  const std::string metrics = run_shell_checked("curl -fsS --noproxy '*' \"$1\"", {metrics_url});
  EXPECT_THAT(metrics, HasSubstr("\npoolfs_server_batches_total 1\n"));
  EXPECT_THAT(metrics, HasSubstr("\npoolfs_server_received_bytes_total "));
  EXPECT_THAT(metrics, HasSubstr("duration_seconds_count{operation=\"batch\"} 1\n"));

  server_->send_signal(SIGTERM);
  EXPECT_EQ(REQUIRE(server_->wait_for_exit(kCommandTimeout)).exit_status, 0);
}

TEST_F(ServeCommandTest, NamesTheCauseOfWrongUsage) {
  const std::string other_path = directory_.get_path() / "other";
  REQUIRE(MappedPool::create_file(other_path, 4096));
  const auto get_error = [](const std::string& pool, const std::string& address) {
    const ProcessResult result = run_poolfs({"serve", pool, "--listen", address});
    EXPECT_EQ(result.exit_status, 1);
    return result.standard_error;
  };
  EXPECT_THAT(get_error(other_path, url_), HasSubstr("Address already in use"));
  EXPECT_THAT(get_error(other_path, "127.0.0.1"), HasSubstr("HOST:PORT"));
  EXPECT_THAT(get_error(url_, "127.0.0.1:0"), HasSubstr("file or DAX device"));
}

}  // namespace
}  // namespace poolfs::test
