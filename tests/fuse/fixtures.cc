#include "fuse/fixtures.h"

#include <grp.h>

#include <fstream>
#include <list>

#include "frontend/fuse/timed_handler.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

// The daemon repairs the paths of moved directories at any time, by lookups on its own mount.
bool is_daemon_lookup(const fuse_in_header& header) {
  if (header.opcode != FUSE_LOOKUP) return false;
  std::string thread_name;
  std::ifstream(fmt::format("/proc/self/task/{}/comm", header.pid)) >> thread_name;
  return thread_name.starts_with("fuse-");
}

}  // namespace

void TwoMountTest::SetUp() {
  MountTest::SetUp();
  if (IsSkipped()) return;
  cluster_ = &start_cluster(get_cluster_options());
  first_ = cluster_->get_mount(0);
  second_ = cluster_->get_mount(1);
}

void TwoMountTest::expect_no_lost_increment(
    int increment_count, const std::function<FileDescriptor(const Path&)>& take_lock) const {
  write_file(first_ / "counter", "0");
  std::list<ForkedProcess> processes;
  for (const Path& mount : {first_, first_, second_, second_}) {
    processes.emplace_back([&] {
      for (int round = 0; round < increment_count; ++round) {
        const FileDescriptor file = open_file(mount / "counter", O_RDWR);
        const FileDescriptor lock = take_lock(mount);
        write_all(file, std::to_string(std::stoi(read_range(file, 0, 10)) + 1));
      }
      return 0;
    });
  }
  for (ForkedProcess& process : processes) EXPECT_EQ(process.wait_for_exit(), 0);
  EXPECT_EQ(read_file(second_ / "counter"), std::to_string(processes.size() * increment_count));
}

void MultiUserTest::SetUp() {
  if (geteuid() != 0) GTEST_SKIP() << "switching users needs root";
  TwoMountTest::SetUp();
}

TestClusterOptions MultiUserTest::get_cluster_options() {
  return {.extra_arguments = {"--mount-option=--allow-other"}};
}

int MultiUserTest::run_as_user(const std::vector<gid_t>& groups, const std::function<int()>& body) {
  return run_in_process([&] {
    const bool has_switched =
        setgroups(groups.size(), groups.data()) == 0 && setgid(kUser) == 0 && setuid(kUser) == 0;
    return has_switched ? body() : ForkedProcess::kExceptionStatus;
  });
}

ObservedMount::ObservedMount(const TestCluster& cluster, const MountTransports& transports,
                             bool should_allow_other)
    : file_system_(REQUIRE(FileSystem::join(REQUIRE(open_pool(cluster.get_pool_location())),
                                            {.caches_pinned_names = true}))),
      mount_(REQUIRE(
          fuse::KernelMount::create(path_, {.source = "observed",
                                            .should_allow_other = should_allow_other,
                                            .should_presume_lookups = file_system_->is_remote(),
                                            .max_idle_node_count = 0}))),
      handler_(std::make_unique<fuse::PoolHandler>(
          *file_system_, REQUIRE(file_system_->get_attributes({}, kRootInode)), *mount_)),
      session_(REQUIRE(fuse::KernelSession::start(
          *mount_, *this, fuse::get_transport_choices().at(transports.fuse)))) {}

void ObservedMount::set_hook(uint32_t opcode, const std::string& name,
                             const std::function<void()>& hook, HookTime time) {
  const std::scoped_lock lock(mutex_);
  hook_opcode_ = opcode;
  hook_name_ = name;
  hook_ = hook;
  hook_time_ = time;
}

ObservedMount::RequestCounts ObservedMount::take_request_counts() {
  const std::scoped_lock lock(mutex_);
  for (const char* name : {"release", "releasedir", "forget", "batch_forget", ""}) {
    request_counts_.erase(name);
  }
  return std::exchange(request_counts_, {});
}

fuse::Reply ObservedMount::handle_request(fuse::Request& request) {
  static const std::vector<std::string> kOpcodeNames = fuse::get_opcode_names();
  const uint32_t opcode = request.header.opcode;
  std::unique_lock lock(mutex_);
  if (opcode < kOpcodeNames.size() && !is_daemon_lookup(request.header))
    ++request_counts_[kOpcodeNames[opcode]];
  const bool is_selected =
      opcode == hook_opcode_ &&
      (opcode != FUSE_LOOKUP || fuse::Request(request).take_name() == hook_name_);
  const std::function<void()> hook = is_selected ? hook_ : nullptr;
  const HookTime hook_time = hook_time_;
  const auto run_hook = [&](HookTime time) {
    if (!hook || time != hook_time) return;
    // Lets other requests overtake this reply.
    if (time == HookTime::kBeforeReply) request.prepare_wait();
    EXPECT_NO_THROW(hook());
  };
  lock.unlock();
  if (hook && hook_time == HookTime::kBeforeWait) {
    request.prepare_wait = [hook, prepare_wait = request.prepare_wait] {
      hook();
      return prepare_wait();
    };
  }
  run_hook(HookTime::kBeforeRequest);
  fuse::Reply reply = handler_->handle_request(request);
  run_hook(HookTime::kBeforeReply);
  if (get_errno(reply) == ESTALE) ++stale_reply_count_;
  return reply;
}

// A hook may hold a RELEASE back while other requests go on.
bool ObservedMount::can_block(uint32_t opcode) const {
  return opcode == FUSE_RELEASE || handler_->can_block(opcode);
}

void ObservedMountTest::start_hosts(const std::vector<std::string>& mkfs_arguments,
                                    bool should_allow_other) {
  const TestCluster& cluster = start_cluster({.host_count = 1, .extra_arguments = mkfs_arguments});
  observed_cluster_ = &cluster;
  remote_ = cluster.get_mount(0);
  pool_location_ = cluster.get_pool_location();
  local_ = observed_.emplace(cluster, GetParam(), should_allow_other).get_path();
}

}  // namespace poolfs::test
