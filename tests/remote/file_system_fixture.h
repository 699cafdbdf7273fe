#pragma once

#include <thread>

#include "format/open_pool.h"
#include "poolfs/admin.h"
#include "poolfs/make_pool.h"
#include "remote/server_fixture.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/test_host.h"

namespace poolfs::test {

// A ServerFixture whose pool holds a file system. Its hosts send batches only when they are called.
class FileSystemFixture : public ServerFixture {
 protected:
  void create_pool(const MakePoolOptions& options) {
    const std::filesystem::path path = directory_.get_path() / "pool";
    REQUIRE(make_pool(path, options));
    serve_pool(path);
  }

  void serve_pool(const std::filesystem::path& path) {
    memory_ = REQUIRE(MappedPool::open_path(path));
    options_.is_formatted = true;
    restart_server();
  }

  static TestHost join_host(const std::string& url) {
    return TestHost(
        REQUIRE(FileSystem::join(REQUIRE(open_pool(url)), {.has_maintenance_thread = false})));
  }

  // `location` may list the members of a partitioned pool.
  static TestHost join_host(const std::string& location, const RemotePoolOptions& options) {
    const auto pool =
        REQUIRE(open_remote_pool(location, REQUIRE(load_token_key(options.token_file)), options));
    return TestHost(REQUIRE(FileSystem::join(pool, {.has_maintenance_thread = false})));
  }

  static void wait_for_reconnection(const TestHost& host) {
    while (!std::ranges::all_of(host->get_server_statuses(), &ServerStatus::is_connected)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

  TestHost join_mapped_host() const {
    return TestHost(REQUIRE(FileSystem::join(memory_, {.has_maintenance_thread = false})));
  }

  uint64_t count_round_trips(const std::function<void()>& operation) const {
    const uint64_t initial_count = server_->get_statistics().batch_count;
    operation();
    return server_->get_statistics().batch_count - initial_count;
  }

  void expect_consistent_pool() const { expect_consistent_pool(memory_); }

  static void expect_consistent_pool(const std::shared_ptr<Pool>& pool) {
    const CheckReport report = REQUIRE(check_pool(pool));
    EXPECT_TRUE(report.is_exact);
    EXPECT_THAT(report.errors, testing::IsEmpty());
  }

  TemporaryDirectory directory_;
};

}  // namespace poolfs::test
