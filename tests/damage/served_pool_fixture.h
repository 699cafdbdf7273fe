#pragma once

#include <gmock/gmock.h>

#include <csignal>

#include "poolfs/make_pool.h"
#include "support/commands.h"
#include "support/reserved_port.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {

// A pool file that a test copies and restores, and a `poolfs serve` that keeps its address. Hosts
// have no maintenance thread, so they send batches only when they are called.
class ServedPoolFixture : public testing::Test {
 protected:
  void SetUp() override { REQUIRE(make_pool(path_, {.size = 32 << 20, .max_hosts = 8})); }
  void TearDown() override { remove_host_state_files(path_); }

  void start_server() {
    server_ = spawn_poolfs({"serve", path_, "--listen", url_, "--threads", "2"});
    url_ = wait_for_server_url(*server_);
  }
  void stop_server(int signal_number) {
    server_->send_signal(signal_number);
    REQUIRE(server_->wait_for_exit(kCommandTimeout));
  }

  static TestHost join_host(const std::string& location) {
    return TestHost(
        REQUIRE(FileSystem::join(REQUIRE(open_pool(location)), {.has_maintenance_thread = false})));
  }

  void copy_pool() const { run_shell_checked(R"(cp "$1" "$2")", {path_, copy_path_}); }
  // Keeps the inode, and never shortens the file, which a process may have mapped.
  void restore_in_place() const {
    run_shell_checked(R"(dd if="$1" of="$2" bs=1M conv=notrunc status=none)", {copy_path_, path_});
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() / "pool";
  const std::string copy_path_ = directory_.get_path() / "copy";
  ReservedPort port_;
  std::string url_ = port_.get_address();
  std::unique_ptr<ChildProcess> server_;
};

}  // namespace poolfs::test
