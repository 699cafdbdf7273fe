// Real server processes, and a host in the test process that keeps them under load.
#pragma once

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "support/reserved_port.h"
#include "support/test_cluster.h"
#include "support/test_host.h"
#include "tools/replicas/replication_report.h"

namespace poolfs::test {

using testing::HasSubstr;

// Prints its output if the test has failed.
class TestServer {
 public:
  ~TestServer() { stop_process(SIGKILL); }

  // Returns once the server listens.
  void start_process(std::vector<std::string> arguments);
  void stop_process(int signal_number);
  void send_signal(int signal_number) const { process_->send_signal(signal_number); }
  // Matches the output of the current process.
  void wait_for_message(const std::string& text) const;

 private:
  std::unique_ptr<ChildProcess> process_;
};

// While it exists, records the log of the hosts in this process. Create it before them.
class HostLog {
 public:
  HostLog();
  HostLog(const HostLog&) = delete;
  HostLog& operator=(const HostLog&) = delete;
  ~HostLog();

  void wait_for_message(const std::string& text, size_t expected_count) const;

 private:
  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "log";
};

TestHost join_pool(const std::string& url);
MemberReport fetch_member(const std::string& url, size_t member_index = 0);

// Publishes files until it is stopped, and reads each through a second host. No call may fail.
class Workload {
 public:
  static constexpr size_t kHostCount = 2;

  explicit Workload(const std::string& url);

  // Returns after an operation that began after this call.
  void wait_for_progress() const;
  // Stops, leaves the pool, and returns the number of confirmed files.
  uint64_t finish_workload();

 private:
  Result<void> publish_file(uint64_t index) const;

  TestHost writer_;
  TestHost reader_;
  std::atomic<uint64_t> file_count_ = 0;
  std::jthread thread_;
};

// Expects the files of a finished Workload, and a consistent pool.
void expect_files(const std::string& url, uint64_t file_count);

}  // namespace poolfs::test
