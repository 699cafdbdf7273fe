#include "frontend/fuse/dentry_cache/submount_monitor.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "common/os/mount_info.h"
#include "common/thread/interruptible_sleep.h"
#include "frontend/fuse/loopback/loopback_client.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

// Only the daemon's own mount namespace reports a change earlier.
constexpr std::chrono::milliseconds kScanInterval{1000};

bool has_node(std::span<const DentryMirror::Link> path, uint64_t node_id) {
  return std::ranges::count(path, node_id, &DentryMirror::Link::node_id) != 0;
}

}  // namespace

SubmountMonitor::SubmountMonitor(FileSystem& file_system, DentryMirror& directories,
                                 dev_t device_number)
    : file_system_(file_system),
      directories_(directories),
      scanner_(device_number, LoopbackClient::read_node_id) {}

BindingKey SubmountMonitor::resolve_known_names(const Submount& submount) {
  uint64_t node_id = submount.start_node_id != 0 ? submount.start_node_id : FUSE_ROOT_ID;
  for (std::string_view names = submount.path; !names.empty();) {
    const BindingKey key{node_id, take_name(names)};
    node_id = directories_.find_node_id(key);
    if (node_id == 0) return key;
  }
  return {node_id, {}};
}

Result<std::vector<SubmountMonitor::MountPath>> SubmountMonitor::list_mount_paths() {
  std::vector<MountPath> paths;
  for (const Submount& submount : TRY(scanner_.list_submounts())) {
    const uint64_t node_id = resolve_known_names(submount).parent_id;
    if (MountPath path = directories_.copy_chain(node_id); !path.empty())
      paths.push_back(std::move(path));
  }
  return paths;
}

Result<bool> SubmountMonitor::has_mount_in_tree(const BindingKey& key,
                                                const PrepareWait& prepare_wait) {
  const uint64_t node_id = directories_.find_node_id(key);
  prepare_wait();
  const std::vector<MountPath> paths = TRY(list_mount_paths());
  return std::ranges::any_of(paths, [&](const MountPath& path) { return has_node(path, node_id); });
}

Result<bool> SubmountMonitor::has_mount_in_sealed_tree(
    const BindingKey& key, const std::function<bool(uint64_t)>& is_in_tree) {
  return std::ranges::any_of(TRY(scanner_.list_submounts()), [&](const Submount& submount) {
    const BindingKey last_key = resolve_known_names(submount);
    return last_key == key || is_in_tree(last_key.parent_id);
  });
}

Result<bool> SubmountMonitor::has_mount_below(InodeNumber directory, std::string_view name) {
  return std::ranges::any_of(TRY(scanner_.list_submounts()), [&](const Submount& submount) {
    const BindingKey key = resolve_known_names(submount);
    MountPath path = directories_.copy_chain(key.parent_id);
    path.push_back({.inode = kRootInode});
    if (!name.empty()) return path.front().inode == directory && key.name == name;
    // Without a further name, the first directory is the mount point itself.
    if (key.name.empty() && path.front().inode == directory) return false;
    return std::ranges::count(path, directory, &DentryMirror::Link::inode) != 0;
  });
}

// It takes no stop token, since the kernel detaches the mounts after an EINTR too.
Result<void> SubmountMonitor::check_rename(const BindingKey& source, const BindingKey& target,
                                           RenameMode mode, const PrepareWait& prepare_wait) {
  const uint64_t source_id = directories_.find_node_id(source);
  const uint64_t target_id = directories_.find_node_id(target);
  if (source_id == 0 && target_id == 0) return {};
  prepare_wait();
  for (const MountPath& path : TRY(list_mount_paths())) {
    // The pool refuses to replace an ancestor with ENOTEMPTY, which programs expect.
    const bool is_target_busy = mode == RenameMode::kExchange ? has_node(path, target_id)
                                                              : path.front().node_id == target_id;
    if (has_node(path, source_id) || is_target_busy) return make_error(EBUSY);
  }
  return {};
}

Result<std::set<InodeNumber>> SubmountMonitor::find_directories_to_mark() {
  std::set<InodeNumber> inodes;
  // The kernel forgets no directory that has a mount at or below it.
  if (!directories_.has_movable_directory()) return inodes;
  for (const MountPath& path : TRY(list_mount_paths())) {
    for (const DentryMirror::Link& link : path) inodes.insert(link.inode);
  }
  return inodes;
}

void SubmountMonitor::run_updates(const std::stop_token& stop_token) {
  using Clock = std::chrono::steady_clock;
  pthread_setname_np(pthread_self(), "fuse-submounts");
  const FileDescriptor own_table(open(kMountInfoPath, O_RDONLY | O_CLOEXEC));
  const FileDescriptor stop_event(eventfd(0, EFD_CLOEXEC));
  const std::stop_callback waker(stop_token, [&] { eventfd_write(stop_event.get(), 1); });
  std::array events{pollfd{own_table.get(), POLLPRI, 0}, pollfd{stop_event.get(), POLLIN, 0}};
  MountMarks marks;
  bool has_failed = false;
  Clock::duration pause{};
  while (sleep_unless_stopped(pause, stop_token)) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(kScanInterval - pause);
    poll(events.data(), events.size(), static_cast<int>(timeout.count()));
    if (stop_token.stop_requested()) break;
    const Clock::time_point start_time = Clock::now();
    const Result<std::set<InodeNumber>> inodes = find_directories_to_mark();
    scanner_.close_tables();
    // While the table keeps changing, the scans take at most a twentieth of the time.
    pause = std::min<Clock::duration>(19 * (Clock::now() - start_time), kScanInterval);
    const Result<void> result = inodes.and_then([&](const std::set<InodeNumber>& directories) {
      return MountSupport::update_mount_marks(file_system_, {.stop_token = stop_token}, directories,
                                              marks);
    });
    if (!result && !has_failed && !result.error().is_outage && result.error().code != EINTR) {
      spdlog::warn("cannot protect the mounts below the pool from other hosts' renames: {}",
                   describe_error(result.error()));
    }
    has_failed = !result;
  }
}

}  // namespace poolfs::fuse
