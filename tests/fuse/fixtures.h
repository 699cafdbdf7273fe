#pragma once

#include <map>
#include <mutex>

#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/session/kernel_session.h"
#include "support/system_calls.h"
#include "support/test_cluster.h"

namespace poolfs::test {

inline std::vector<MountTransports> get_remote_transports() {
  return {{"tcp", "dev"}, {"tcp", "uring"}};
}

// With this argument of `cluster up`, no call ends because an outage has lasted too long.
inline constexpr const char* kNoReconnectTimeout = "--mount-option=--reconnect-timeout=never";

// Two hosts of one pool, mounted at `first_` and `second_`.
class TwoMountTest : public MountTest {
 protected:
  void SetUp() override;
  virtual TestClusterOptions get_cluster_options() { return {}; }
  // Two processes on each host increment the number in the file "counter". `take_lock` receives a
  // mount, and returns the descriptor whose closing releases the lock.
  void expect_no_lost_increment(int increment_count,
                                const std::function<FileDescriptor(const Path&)>& take_lock) const;

  TestCluster* cluster_ = nullptr;
  Path first_;
  Path second_;
};

// Mounts with --allow-other.
class MultiUserTest : public TwoMountTest {
 protected:
  static constexpr uid_t kUser = 1000;
  static constexpr gid_t kSharedGroup = 2000;

  void SetUp() override;
  TestClusterOptions get_cluster_options() override;
  // Runs `body` in a process of kUser with the supplementary `groups`. Returns its exit status.
  static int run_as_user(const std::vector<gid_t>& groups, const std::function<int()>& body);
};

// A host served by the test process, which counts its requests and can run a hook before one.
// Use it only from a ForkedProcess: a process that crashes while it waits for itself never ends.
class ObservedMount final : private fuse::RequestHandler {
 public:
  using RequestCounts = std::map<std::string, int>;
  // kBeforeWait is each call of Request::prepare_wait.
  enum class HookTime { kBeforeRequest, kBeforeWait, kBeforeReply };

  ObservedMount(const TestCluster& cluster, const MountTransports& transports,
                bool should_allow_other);

  const Path& get_path() const { return path_; }
  uint64_t get_counter(Counter counter) const { return file_system_->get_counter(counter); }
  bool can_reach_pool() const { return file_system_->get_attributes({}, kRootInode).has_value(); }
  size_t count_nodes() { return handler_->count_nodes(); }
  // `hook` runs for each request with `opcode`. For a LOOKUP, `name` selects the requests.
  void set_hook(uint32_t opcode, const std::string& name, const std::function<void()>& hook,
                HookTime time = HookTime::kBeforeRequest);
  // Returns the requests since the last call by opcode name, without the asynchronous ones.
  RequestCounts take_request_counts();
  int get_stale_reply_count() const { return stale_reply_count_; }

 private:
  fuse::Reply handle_request(fuse::Request& request) override;
  bool can_block(uint32_t opcode) const override;

  std::mutex mutex_;
  uint32_t hook_opcode_ = 0;
  std::string hook_name_;
  std::function<void()> hook_;
  HookTime hook_time_{};
  RequestCounts request_counts_;
  std::atomic<int> stale_reply_count_ = 0;

  TemporaryDirectory directory_;
  Path path_ = directory_.get_path();
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<fuse::KernelMount> mount_;
  std::unique_ptr<fuse::PoolHandler> handler_;
  std::unique_ptr<fuse::KernelSession> session_;
};

// An ObservedMount at `local_`, and an ordinary host of the same pool at `remote_`.
class ObservedMountTest : public MountTest {
 protected:
  void start_hosts(const std::vector<std::string>& mkfs_arguments = {},
                   bool should_allow_other = false);

  const TestCluster* observed_cluster_ = nullptr;
  std::optional<ObservedMount> observed_;
  Path local_;
  Path remote_;
  std::string pool_location_;
};

}  // namespace poolfs::test
