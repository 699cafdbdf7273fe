// Breaks every modifying batch of an operation at every cut point. The operation must apply exactly
// once or not at all, its result must be true, and no late byte may reach the pool (R10, R11).
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <set>

#include "fs/mount_support.h"
#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"
#include "support/commands.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::AnyOf;

// Maps each name of the directory "d" to some of its attributes and a digest of its content.
using DirectoryState = std::map<std::string, std::string>;

// Applied twice, each of these fails or leaves another state.
struct Operation {
  const char* name;
  Result<void> (*run)(const TestHost& host);
  // If set, the pool is partitioned, and this member has the directory. It is the fixture's server
  // behind the proxy.
  std::optional<uint32_t> member_index{};
  bool is_in_cache_tree = false;
};

template <typename T>
Result<void> discard_value(Result<T> result) {
  return result.map([](const T&) {});
}

const std::array kOperations{
    Operation{"Create",
              [](const TestHost& host) {
                return discard_value(host.open("d/new", O_WRONLY | O_CREAT | O_EXCL));
              }},
    Operation{"Append",
              [](const TestHost& host) -> Result<void> {
                File file = TRY(host.open("d/a", O_WRONLY));
                return discard_value(append_string(file, generate_content(3, 40'000)));
              }},
    Operation{"Rename", [](const TestHost& host) { return host.rename("d/a", "d/b"); }},
    Operation{
        "Exchange",
        [](const TestHost& host) { return host.rename("d/a", "d/b", RenameMode::kExchange); }},
    Operation{"Link",
              [](const TestHost& host) { return discard_value(host.link("d/a", "d/new")); }},
    Operation{"Unlink", [](const TestHost& host) { return host.unlink("d/a"); }},
};

// These are idempotent, except for the rename. expect_consistent_pool() finds a leak.
const std::array kCacheTreeOperations{
    Operation{"CreateCacheTree", [](const TestHost& host) { return host.create_cache_tree("d"); }},
    Operation{.name = "RenameInCacheTree", .run = kOperations[2].run, .is_in_cache_tree = true},
    Operation{.name = "PublishFile",
              .run = [](const TestHost& host) -> Result<void> {
                const std::string content = generate_content(3, 5000);
                return discard_value(host->publish_file({}, TRY(host.find_inode("d")), "a", 0644,
                                                        std::as_bytes(std::span(content))));
              },
              .is_in_cache_tree = true},
    Operation{.name = "PublishUnnamedFile",
              .run = [](const TestHost& host) -> Result<void> {
                const InodeNumber directory = TRY(host.find_inode("d"));
                File file = TRY(host->create_unnamed_file({}, directory, 0644));
                return discard_value(file.publish({}, directory, "a"));
              },
              .is_in_cache_tree = true},
};

Result<void> append_blocks(const TestHost& host) {
  File file = TRY(host.open("d/a", O_WRONLY));
  return discard_value(append_string(file, generate_content(3, 30'000)));
}

void PrintTo(const Operation& operation, std::ostream* stream) { *stream << operation.name; }

class BrokenCommitTest : public FileSystemFixture, public testing::WithParamInterface<Operation> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    if (const auto index = GetParam().member_index) {
      members_.emplace("d", *index).stop_server(*index);
      serve_pool(members_->get_path(*index));
    } else {
      create_pool({.size = uint64_t{6} << 20, .max_hosts = 4});
    }
    observed_pool_ = members_ ? REQUIRE(open_pool(make_url(server_->get_url()))) : memory_;
    proxy_ = std::make_unique<FaultProxy>(server_->get_address());
    observer_ =
        TestHost(REQUIRE(FileSystem::join(observed_pool_, {.has_maintenance_thread = false})));
    REQUIRE(observer_.make_directory("d"));
    reset_directory();
    state_before_ = read_state();
    REQUIRE(GetParam().run(observer_));
    state_after_ = read_state();
    ASSERT_NE(state_before_, state_after_);
  }

  std::string make_url(const std::string& server_url) const {
    return members_ ? members_->make_url(GetParam().member_index.value(), server_url) : server_url;
  }

  bool is_cache_tree() { return REQUIRE(observer_.get_attributes("d")).cache_tree != 0; }

  void reset_directory() {
    REQUIRE(observer_.clear_directory("d"));
    if (GetParam().is_in_cache_tree) {
      REQUIRE(observer_.create_cache_tree("d"));
    } else if (is_cache_tree()) {
      REQUIRE(observer_.remove_directory("d"));
      REQUIRE(observer_.make_directory("d"));
    }
    REQUIRE(observer_->reclaim_space());
    REQUIRE(observer_.write_file("d/a", generate_content(1, 5000)));
    REQUIRE(observer_.write_file("d/b", generate_content(2, 100)));
  }

  // Returns an empty string for a missing file.
  std::string describe_file(const std::string& name) {
    Result<File> file = observer_.open("d/" + name, O_RDONLY);
    if (get_errno(file) == ENOENT) return {};
    const Attributes attributes =
        REQUIRE(observer_->get_attributes({}, file.value().get_initial_attributes().inode));
    return fmt::format("{:o} {} {} {:x}", attributes.mode, attributes.link_count,
                       attributes.is_immutable,
                       std::hash<std::string>()(REQUIRE(read_to_end(*file))));
  }

  // Not atomic: one of its reads can help an unfinished transaction to commit.
  DirectoryState read_state() {
    DirectoryState state;
    for (const std::string& name : REQUIRE(observer_.list_names("d"))) {
      state[name] = describe_file(name);
    }
    if (is_cache_tree()) state["."] = "cache tree";
    return state;
  }

  // `run_case` arms the fault, runs the operation and returns the proxy's status.
  void sweep_cut_points(FaultKind kind, const std::function<FaultStatus(Fault)>& run_case) {
    size_t injected_count = 0;
    for (Fault fault{.kind = kind}; !HasFailure();) {
      SCOPED_TRACE(fmt::format("batch {}, cut point {}", fault.batch_index, fault.cut_index));
      // An occasional refill of a reservation shifts the batches, which must not end the sweep.
      FaultStatus status = FaultStatus::kBatchNotReached;
      for (int attempt = 0; attempt < max_attempt_count_ && status != FaultStatus::kInjected;
           ++attempt) {
        reset_directory();
        status = run_case(fault);
        expect_consistent_pool(observed_pool_);
      }
      if (status == FaultStatus::kBatchNotReached) break;
      if (status == FaultStatus::kInjected) {
        ++injected_count;
        ++fault.cut_index;
      } else {
        fault = {.kind = kind, .batch_index = fault.batch_index + 1};
      }
    }
    EXPECT_GE(injected_count, kind == FaultKind::kLoseReply ? 2 : 10);
    fmt::print("injected {} faults\n", injected_count);
  }

  // The host survives, so it must report success and apply the operation exactly once.
  void sweep_surviving_host(FaultKind kind, const std::function<void()>& on_injection = {}) {
    const TestHost host = join_host(make_url(proxy_->get_url()));
    sweep_cut_points(kind, [&](Fault fault) {
      fault.on_injection = on_injection;
      proxy_->arm_fault(fault);
      EXPECT_OK(GetParam().run(host));
      proxy_->disarm_fault();
      EXPECT_EQ(read_state(), state_after_);
      const FaultStatus status = proxy_->get_fault_status();
      if (status == FaultStatus::kInjected && kind == FaultKind::kDelayRequest)
        expect_no_late_write();
      return status;
    });
  }

  // Kills the host's process while the proxy holds its batch, and recovers it from a new host.
  FaultStatus run_killed_host(Fault fault) {
    const pid_t pid = fork();
    if (pid == 0) {
      const TestHost host = join_host(make_url(proxy_->get_url()));
      raise(SIGSTOP);
      _exit(GetParam().run(host) ? 0 : 1);
    }
    int wait_status = 0;
    waitpid(pid, &wait_status, WUNTRACED);
    fault.on_injection = [pid] { kill(pid, SIGKILL); };
    proxy_->arm_fault(fault);
    kill(pid, SIGCONT);
    waitpid(pid, &wait_status, 0);
    proxy_->disarm_fault();
    EXPECT_TRUE(wait_status == 0 ||
                wait_until([&] { return proxy_->get_fault_status() == FaultStatus::kInjected; }));

    const TestHost restarted_host = join_host(make_url(server_->get_url()));
    EXPECT_TRUE(wait_until([&] {
      REQUIRE(restarted_host->run_maintenance());
      return REQUIRE(read_pool_status(observed_pool_)).hosts.size() == 2;
    }));
    const DirectoryState state = read_state();
    EXPECT_THAT(state, AnyOf(state_before_, state_after_));
    if (wait_status != 0) states_after_kills_.insert(state);
    if (wait_status == 0) {
      EXPECT_EQ(state, state_after_);
    } else if (fault.kind == FaultKind::kDelayRequest) {
      expect_no_late_write();
    }
    return proxy_->get_fault_status();
  }

  // The call times out at the cut. `run_early_step` follows once the server is reachable again, and
  // then a call that reads none of the operation's words. After that, the outcome must be final.
  void sweep_timed_out_call(FaultKind kind, const std::function<void()>& run_early_step = {}) {
    const TestHost host =
        join_host(make_url(proxy_->get_url()), {.stall_timeout = std::chrono::hours(1),
                                                .reconnect_timeout = std::chrono::milliseconds(0)});
    // A host's first open in a partition raises its count of hazard slots there. That CAS may
    // arrive late, which is harmless, but would fail expect_no_late_write().
    if (members_ && kind == FaultKind::kDelayRequest) {
      reset_directory();
      REQUIRE(GetParam().run(host));
    }
    // The cleanup after a timeout also shifts the batches, in several consecutive attempts.
    max_attempt_count_ = 8;
    sweep_cut_points(kind, [&](Fault fault) {
      fault.on_injection = [this] { proxy_->set_link_state(LinkState::kResetting); };
      proxy_->arm_fault(fault);
      const Result<void> result = GetParam().run(host);
      proxy_->disarm_fault();
      const FaultStatus status = proxy_->get_fault_status();
      EXPECT_TRUE(result || (result.error().is_outage && status == FaultStatus::kInjected));
      if (status != FaultStatus::kInjected) return status;
      EXPECT_EQ(get_errno(host->get_space_usage({})), EIO);

      proxy_->set_link_state(LinkState::kConnected);
      wait_for_reconnection(host);
      timed_out_host_index_ = host->get_host_index();
      if (run_early_step) run_early_step();
      EXPECT_OK(MountSupport::get_directory_rename_version(*host, {}));
      const DirectoryState state = read_state();
      EXPECT_THAT(state, AnyOf(result ? state_after_ : state_before_, state_after_));
      if (!result) states_after_timeouts_.insert(state);

      // The later call may need another member, and then leaves a batch of only reads deliverable.
      if (kind == FaultKind::kDelayRequest && !run_early_step)
        expect_no_late_write(/*may_be_delivered=*/members_.has_value());
      expect_consistent_pool(
          observed_pool_);  // This helps every transaction that has left a write intent.
      EXPECT_OK(host->run_maintenance());
      EXPECT_EQ(read_state(), state);
      return status;
    });
    const PoolStatus pool_status = REQUIRE(read_pool_status(observed_pool_));
    for (const HostStatus& status : pool_status.hosts) {
      EXPECT_EQ(status.open_file_count, 0);
    }
  }

  void expect_no_late_write(bool may_be_delivered = false) {
    const std::string pool_content = copy_pool();
    EXPECT_TRUE(!proxy_->deliver_delayed_bytes() || may_be_delivered);
    EXPECT_FALSE(proxy_->replay_on_new_connection());
    EXPECT_TRUE(copy_pool() == pool_content);
  }

  // The first pass helps whatever it meets, so that the second sees a stable state.
  void expect_atomic_state() {
    REQUIRE(observer_.list_names("d"));
    for (const char* name : {"a", "b", "new"}) describe_file(name);
    EXPECT_THAT(read_state(), AnyOf(state_before_, state_after_));
  }

  std::optional<MemberServers> members_;
  std::unique_ptr<FaultProxy> proxy_;
  std::shared_ptr<Pool> observed_pool_;  // Without the proxy.
  TestHost observer_;
  DirectoryState state_before_;
  DirectoryState state_after_;
  std::set<DirectoryState> states_after_kills_;
  std::set<DirectoryState> states_after_timeouts_;
  uint32_t timed_out_host_index_ = 0;
  int max_attempt_count_ = 3;  // To inject one fault.
};

TEST_P(BrokenCommitTest, CutRequest) { sweep_surviving_host(FaultKind::kCutRequest); }

TEST_P(BrokenCommitTest, LostReply) { sweep_surviving_host(FaultKind::kLoseReply); }

TEST_P(BrokenCommitTest, ServerCrashInsideTheBatch) {
  sweep_surviving_host(FaultKind::kExecutePrefix, [this] { restart_server(); });
}

// The observer's reads help the transaction along before its owner learns of the fault.
TEST_P(BrokenCommitTest, PrefixFinishedByAnotherHost) {
  sweep_surviving_host(FaultKind::kExecutePrefix, [this] { expect_atomic_state(); });
}

TEST_P(BrokenCommitTest, LateBytesAfterReconnection) {
  sweep_surviving_host(FaultKind::kDelayRequest);
}

TEST_P(BrokenCommitTest, LateBytesAfterServerRestart) {
  sweep_surviving_host(FaultKind::kDelayRequest, [this] { restart_server(); });
}

TEST_P(BrokenCommitTest, LateBytesAfterHostRestart) {
  sweep_cut_points(FaultKind::kDelayRequest,
                   [this](const Fault& fault) { return run_killed_host(fault); });
}

TEST_P(BrokenCommitTest, PrefixOfAKilledHost) {
  sweep_cut_points(FaultKind::kExecutePrefix,
                   [this](const Fault& fault) { return run_killed_host(fault); });
  EXPECT_EQ(states_after_kills_.size(), 2) << "the cuts must lie on both sides of the commit";
}

INSTANTIATE_TEST_SUITE_P(, BrokenCommitTest, testing::ValuesIn(kOperations),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(CacheTree, BrokenCommitTest, testing::ValuesIn(kCacheTreeOperations),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Partitioned, BrokenCommitTest,
                         testing::Values(Operation{"Member0", append_blocks, 0},
                                         Operation{"Member1", append_blocks, 1},
                                         Operation{"Member2", append_blocks, 2}),
                         testing::PrintToStringParamName());

class TimedOutCommitTest : public BrokenCommitTest {};

TEST_P(TimedOutCommitTest, BytesArriveAfterALaterCall) {
  sweep_timed_out_call(FaultKind::kDelayRequest);
  EXPECT_THAT(states_after_timeouts_, testing::ElementsAre(state_before_));
}

TEST_P(TimedOutCommitTest, PrefixHasExecuted) {
  sweep_timed_out_call(FaultKind::kExecutePrefix);
  EXPECT_EQ(states_after_timeouts_.size(), 2);
}

INSTANTIATE_TEST_SUITE_P(, TimedOutCommitTest,
                         testing::Values(kOperations[0], kOperations[1], kOperations[2],
                                         Operation{"Member1", append_blocks, 1}),
                         testing::PrintToStringParamName());

// Cases that do not depend on the operation.
class TimedOutAppendTest : public BrokenCommitTest {};

TEST_P(TimedOutAppendTest, BytesArriveBeforeTheNextCall) {
  sweep_timed_out_call(FaultKind::kDelayRequest,
                       [this] { EXPECT_TRUE(proxy_->deliver_delayed_bytes()); });
  EXPECT_THAT(states_after_timeouts_, testing::Contains(state_after_));
}

TEST_P(TimedOutAppendTest, HostIsFencedBeforeTheNextCall) {
  sweep_timed_out_call(FaultKind::kExecutePrefix, [this] {
    EXPECT_OK(fence_host(REQUIRE(open_pool(server_->get_url())), timed_out_host_index_));
  });
}

INSTANTIATE_TEST_SUITE_P(, TimedOutAppendTest, testing::Values(kOperations[1]),
                         testing::PrintToStringParamName());

// Operations that succeed only once.
class BrokenCommitRaceTest : public BrokenCommitTest {};

// Another host attempts the same operation while the first one's outcome is unknown.
TEST_P(BrokenCommitRaceTest, ExactlyOneHostSucceeds) {
  const TestHost host = join_host(make_url(proxy_->get_url()));
  std::map<bool, size_t> outcome_counts;
  sweep_cut_points(FaultKind::kExecutePrefix, [&](Fault fault) {
    std::atomic<bool> has_observer_succeeded = false;
    fault.on_injection = [&] { has_observer_succeeded = GetParam().run(observer_).has_value(); };
    proxy_->arm_fault(fault);
    const Result<void> result = GetParam().run(host);
    proxy_->disarm_fault();
    EXPECT_NE(result.has_value(), has_observer_succeeded);
    EXPECT_THAT(get_errno(result), AnyOf(0, EEXIST, ENOENT));
    EXPECT_EQ(read_state(), state_after_);
    ++outcome_counts[result.has_value()];
    return proxy_->get_fault_status();
  });
  EXPECT_EQ(outcome_counts.size(), 2) << "each host must win at some cut point";
}

INSTANTIATE_TEST_SUITE_P(, BrokenCommitRaceTest,
                         testing::Values(kOperations[0], kOperations[2], kOperations[4],
                                         kOperations[5]),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace poolfs::test
