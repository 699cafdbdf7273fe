#include "frontend/caller/submounts.h"

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <atomic>
#include <set>

#include "common/os/mount_info.h"
#include "frontend/caller/syscall_inspection.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kBlockedProcessTimeout{20};

// The result ends with one slash.
std::string decode_directory_path(std::string_view escaped_path) {
  const std::string path = unescape_path(escaped_path);
  return path.ends_with('/') ? path : path + '/';
}

// The list starts with the daemon. Parents usually precede their children.
Result<std::vector<uint32_t>> list_process_ids() {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir("/proc"), closedir);
  if (!directory) return make_system_error("cannot list /proc");
  std::vector<uint32_t> process_ids{static_cast<uint32_t>(getpid())};
  while (const dirent* entry = readdir(directory.get())) {
    if (const long process_id = parse_integer(entry->d_name); process_id > 0)
      process_ids.push_back(static_cast<uint32_t>(process_id));
  }
  return process_ids;
}

bool has_table_changed(const FileDescriptor& table) {
  pollfd request{.fd = table.get(), .events = POLLPRI, .revents = 0};
  return poll(&request, 1, 0) != 0;
}

Result<std::string> read_table(const FileDescriptor& table) {
  std::string text;
  std::array<char, 16384> buffer{};
  while (true) {
    const ssize_t size =
        pread(table.get(), buffer.data(), buffer.size(), static_cast<off_t>(text.size()));
    if (size < 0) return make_system_error("cannot read a mount table");
    if (size == 0) return text;
    text.append(buffer.data(), static_cast<size_t>(size));
  }
}

}  // namespace

// Runs in an Inspection, since following /proc/PID/root waits for an execve() of that process.
struct SubmountScanner::RootScan {
  Result<std::vector<ProcessRoot>> read_roots() {
    std::vector<ProcessRoot> roots;
    for (const uint32_t process_id : TRY(list_process_ids())) {
      if (blocked_process_ids.contains(process_id)) {
        roots.push_back({.process_id = process_id, .inode_number = process_id});
        continue;
      }
      if (is_abandoned) break;
      current_process_id = process_id;
      const std::string link = fmt::format("/proc/{}/root", process_id);
      struct statx status {};
      if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) continue;
      roots.push_back({process_id, static_cast<long>(status.stx_mnt_id), status.stx_ino});
      if (makedev(status.stx_dev_major, status.stx_dev_minor) == device_number)
        roots.back().node_id = read_node_id(link);
    }
    return roots;
  }

  dev_t device_number = 0;
  ReadNodeId read_node_id = nullptr;
  std::set<uint32_t> blocked_process_ids;
  std::atomic<uint32_t> current_process_id = 0;
  std::atomic<bool> is_abandoned = false;
};

Result<std::vector<Submount>> SubmountScanner::list_submounts() {
  const std::scoped_lock lock(mutex_);
  std::vector<Submount> submounts;
  std::set<std::pair<long, uint64_t>> visited_roots;
  std::vector<const MountTable*> tables;
  for (const ProcessRoot& root : TRY(read_process_roots())) {
    // A table that has the mount of this root also has every mount below it. Opening the table of
    // such a chroot would keep its mount busy.
    const auto has_root_mount = [&](const MountTable* table) {
      return std::ranges::binary_search(table->mount_ids, root.mount_id);
    };
    if (visited_roots.contains({root.mount_id, root.inode_number})) continue;
    if (std::ranges::none_of(tables, has_root_mount)) {
      const MountTable* table = TRY(update_table(root));
      if (table == nullptr) continue;
      tables.push_back(table);
      std::ranges::copy(table->submounts, std::back_inserter(submounts));
    }
    visited_roots.emplace(root.mount_id, root.inode_number);
  }
  return submounts;
}

void SubmountScanner::close_tables() {
  std::unique_lock lock(mutex_);
  const auto tables = std::exchange(tables_, {});
  lock.unlock();
}

// An execve() can wait for any file system, so no scan waits for it. The mount table of such a
// process is still readable.
Result<std::vector<SubmountScanner::ProcessRoot>> SubmountScanner::read_process_roots() {
  std::erase_if(blocked_scans_, [](const auto& entry) { return entry.second.is_finished(); });
  while (true) {
    const auto scan = std::make_shared<RootScan>();
    scan->device_number = device_number_;
    scan->read_node_id = read_node_id_;
    for (const auto& [process_id, task] : blocked_scans_)
      scan->blocked_process_ids.insert(process_id);
    const auto inspection = TRY(Inspection<Result<std::vector<ProcessRoot>>>::start(
        [scan] { return scan->read_roots(); }, kInspectionTimeout));
    const auto roots = inspection.wait_for_result(kBlockedProcessTimeout);
    if (roots) return *roots;
    scan->is_abandoned = true;
    if (roots.error().code != EAGAIN) return tl::make_unexpected(roots.error());
    blocked_scans_.emplace(scan->current_process_id, inspection.task);
  }
}

Result<const SubmountScanner::MountTable*> SubmountScanner::update_table(const ProcessRoot& root) {
  MountTable& table = tables_[{root.mount_id, root.inode_number}];
  // Without a descriptor, the mount ID may belong to another namespace by now.
  if (table.file.is_valid() ? !has_table_changed(table.file) : table.process_id == root.process_id)
    return &table;
  // poll() reports a change only once, so a failed read must leave an empty table.
  FileDescriptor file = std::exchange(table, {}).file;
  if (!file.is_valid()) {
    const std::string path = fmt::format("/proc/{}/mountinfo", root.process_id);
    file.reset(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_valid()) {
      if (errno != EMFILE && errno != ENFILE && errno != ENOMEM) return nullptr;
      return make_system_error("cannot open " + path);
    }
  }
  if (std::optional<MountTable> new_table = parse_table(TRY(read_table(file)), root)) {
    table = std::move(*new_table);
    table.file = std::move(file);
  }
  table.process_id = root.process_id;
  return &table;
}

std::optional<SubmountScanner::MountTable> SubmountScanner::parse_table(
    std::string_view text, const ProcessRoot& root) const {
  std::map<long, MountInfo> mounts;
  while (!text.empty()) {
    const MountInfo mount(take_field(text, '\n'));
    mounts.emplace(mount.id, mount);
  }
  const auto is_of_file_system = [&](const auto& entry) {
    return entry.second.device == device_number_;
  };
  if (!root.node_id && std::ranges::none_of(mounts, is_of_file_system)) return std::nullopt;
  MountTable table;
  for (const auto& [id, mount] : mounts) {
    table.mount_ids.push_back(id);
    const auto parent = mounts.find(mount.parent_id);
    // The table omits a mount whose root is outside the root of the process.
    if (parent == mounts.end() && root.node_id && root.mount_id == mount.parent_id)
      table.submounts.push_back({*root.node_id, unescape_path(mount.escaped_mount_point)});
    if (parent == mounts.end() || parent->first == id || !is_of_file_system(*parent)) continue;
    const std::string prefix = decode_directory_path(parent->second.escaped_mount_point);
    const std::string path = decode_directory_path(mount.escaped_mount_point);
    if (path.starts_with(prefix)) {
      table.submounts.push_back(
          {0, decode_directory_path(parent->second.escaped_root) + path.substr(prefix.size())});
    }
  }
  return table;
}

}  // namespace poolfs
