// The calls of the LoopbackClient on names and on the kernel's locks of inodes.
#include "frontend/fuse/loopback/loopback_client.h"

#include <sys/mount.h>
#include <sys/xattr.h>

#include "frontend/caller/thread_status.h"

namespace poolfs::fuse {
namespace {

// Each reconfiguration shrinks the superblock's entry cache. This one changes no option.
Result<void> shrink_entry_cache(const LoopbackMount& mount) {
  const FileDescriptor context(fspick(TRY(mount.open_root()).get(), "", FSPICK_EMPTY_PATH));
  if (!context.is_valid() ||
      fsconfig(context.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0) != 0)
    return make_system_error("cannot reconfigure the mount");
  return {};
}

}  // namespace

LoopbackClient::LoopbackClient(const KernelMount& mount, bool needs_private_mount,
                               ProbePool probe_pool)
    : probe_pool_(std::move(probe_pool)),
      private_mount_(mount, needs_private_mount),
      mount_{mount.get_mount_point(), mount.get_device_number(), mount.get_device(),
             private_mount_.get_root_link()} {}

std::optional<uint64_t> LoopbackClient::read_node_id(const std::string& link) {
  const Result<FuseFileHandle> handle = read_file_handle(AT_FDCWD, link.c_str());
  return handle ? std::optional(handle->get_node_id()) : std::nullopt;
}

bool LoopbackClient::is_own_thread(uint32_t thread_id) const {
  return thread_id == path_thread_.get_thread_id() ||
         thread_id == write_back_thread_.get_thread_id() ||
         thread_id == page_thread_.get_thread_id() ||
         thread_id == eviction_thread_.get_thread_id() || node_threads_.has_thread(thread_id);
}

Result<std::unique_ptr<NodeDirectory>> LoopbackClient::open_node_directory(
    const std::stop_token& stop_token) {
  DeadlockTimer timer = start_timer(stop_token);
  return NodeDirectory::open(node_threads_, timer);
}

// The kernel checks no permission for a name in the system namespace.
InodeLockCall LoopbackClient::start_locking_inode(uint64_t node_id) {
  NodeThread* thread = node_threads_.try_acquire_thread();
  if (thread == nullptr) return {};
  auto call = thread->start_last_task([node_id](const NodeThread::State& state) -> Result<void> {
    const FileDescriptor root = TRY(state.mount.open_root());
    const std::string path =
        fmt::format("/proc/thread-self/fd/{}/{}", root.get(), make_node_path(node_id));
    removexattr(path.c_str(), "system.poolfs.lock");
    return {};
  });
  return {std::move(call), thread->get_thread_id()};
}

std::function<Result<FileDescriptor>()> LoopbackClient::make_mount_opener() const {
  return [mount = mount_] { return mount.open_lasting_root(); };
}

Result<void> LoopbackClient::probe_directory_lock(const DirectoryPath& path, uint64_t node_id,
                                                  const std::stop_token& stop_token) {
  NodeThread* thread = node_threads_.try_acquire_thread();
  if (thread == nullptr) return make_error(EWOULDBLOCK);
  // The kernel would make a second lookup of one name wait for the first.
  const std::string name = fmt::format("{}-{}", make_node_name(node_id), thread->get_thread_id());
  return run_probe(*thread, path, name, stop_token);
}

bool LoopbackClient::probe_name(const DirectoryPath& path, const std::string& name,
                                const std::stop_token& stop_token) {
  NodeThread* thread = node_threads_.try_acquire_thread();
  if (thread == nullptr) return false;
  const Result<void> result = run_probe(*thread, path, name, stop_token);
  return result || result.error().code == ESTALE;
}

Result<void> LoopbackClient::run_probe(NodeThread& thread, const DirectoryPath& path,
                                       const std::string& name, const std::stop_token& stop_token) {
  constexpr std::chrono::microseconds kPollInterval{500};
  constexpr int kMaxSleepingPollCount = 4;
  const uint32_t thread_id = thread.get_thread_id();
  auto result =
      thread.start_last_task([path, name](const NodeThread::State& state) -> Result<void> {
        const FileDescriptor directory = TRY(state.mount.open_path(path));
        const auto status = get_cached_status(directory.get(), name);
        return !status && status.error().code == ENOENT ? Result<void>() : make_error(ESTALE);
      });
  DeadlockTimer timer = start_timer(stop_token);
  for (int poll_count = 0; result.wait_for(kPollInterval) != std::future_status::ready;) {
    poll_count = is_thread_sleeping_uninterruptibly(thread_id) ? poll_count + 1 : 0;
    if (poll_count >= kMaxSleepingPollCount) return make_error(EWOULDBLOCK);
    TRY(timer.check_expiry());
  }
  return result.get();
}

Result<void> LoopbackClient::resolve_path(const DirectoryPath& path,
                                          const std::stop_token& stop_token) {
  auto result = start_task(path_thread_, [mount = mount_, count = resolved_path_count_, path] {
    Result<void> outcome = mount.open_path(path).map([](const FileDescriptor&) {});
    ++*count;
    return outcome;
  });
  while (true) {
    const uint64_t path_count = *resolved_path_count_;
    DeadlockTimer timer = start_timer(stop_token);
    Result<void> wait = wait_for_task(result, timer);
    if (wait) return result.get();
    if (wait.error().code != ETIMEDOUT || *resolved_path_count_ == path_count) return wait;
  }
}

void LoopbackClient::drop_unused_entries() {
  if (!shrinking_thread_) shrinking_thread_.emplace("fuse-shrink", -1);
  shrinking_thread_->start_task([mount = mount_] { return shrink_entry_cache(mount); });
}

Result<void> LoopbackClient::drop_unused_entries_and_wait(const std::stop_token& stop_token) {
  UnsharedFilesThread thread("fuse-shrink", -1);
  return thread.run_task([mount = mount_] { return shrink_entry_cache(mount); }, stop_token);
}

}  // namespace poolfs::fuse
