#include "frontend/run/preload/mounts/mount_table.h"

#include <fcntl.h>
#include <poll.h>

#include <bitset>
#include <span>
#include <utility>

#include "common/os/mount_info.h"
#include "frontend/run/preload/interpose/intercepted_call.h"
#include "frontend/run/preload/mounts/mount_filter.h"
#include "frontend/run/preload/text.h"

namespace poolfs::preload {
namespace {

// Further mounts and daemons are not served.
constexpr size_t kMaxMountCount = 1024;
constexpr size_t kMaxConnectionCount = 96;

struct MountConnection {
  dev_t device = 0;
  run::Client client;
};

template <typename Element, size_t kCapacity>
class FixedVector {
 public:
  std::span<Element> get_elements() { return {reinterpret_cast<Element*>(bytes_), size_}; }
  size_t get_free_count() const { return kCapacity - size_; }
  Element& add_element() { return *new (bytes_ + sizeof(Element) * size_++) Element(); }
  void remove_last_element() { --size_; }
  void clear_elements() { size_ = 0; }

 private:
  size_t size_ = 0;
  alignas(Element) char bytes_[sizeof(Element) * kCapacity]{};
};

constinit int watch_fd = -1;  // Of kMountInfoPath.
constinit FixedVector<Mount, kMaxMountCount> mounts;
constinit FixedVector<MountConnection, kMaxConnectionCount> connections;
constinit bool is_outdated = false;

// The daemon cannot apply any other option, such as `noatime`, `nosymfollow` or `idmapped`.
bool has_servable_options(std::string_view options) {
  while (!options.empty()) {
    const std::string_view option = take_field(options, ',');
    if (option != "rw" && option != "ro" && option != "nosuid" && option != "nodev" &&
        option != "noexec" && option != "relatime") {
      return false;
    }
  }
  return true;
}

void update_mount(MountInfo information) {
  add_mount_point(information.escaped_mount_point);
  const std::span<Mount> known = mounts.get_elements();
  auto position = std::ranges::find_if(known, [&](const Mount& mount) {
    return mount.id == information.id && mount.device == information.device;
  });
  if (position == known.end()) {
    position = std::ranges::find_if(
        known, [](const Mount& mount) { return !mount.is_servable && mount.client == nullptr; });
  }
  if (position == known.end() && mounts.get_free_count() == 0) return;
  Mount& mount = position != known.end() ? *position : mounts.add_element();
  mount.id = static_cast<int>(information.id);
  mount.device = information.device;
  mount.is_read_only = information.is_read_only;
  mount.is_no_execute = information.options.find("noexec") != std::string_view::npos;
  mount.is_servable = information.escaped_root == "/" &&
                      has_servable_options(information.options) &&
                      information.escaped_mount_point.size() < mount.mount_point.size();
  mount.mount_point_length = 0;
  while (mount.is_servable && !information.escaped_mount_point.empty()) {
    mount.mount_point[mount.mount_point_length++] =
        take_escaped_character(information.escaped_mount_point);
  }
  mount.mount_point[mount.mount_point_length] = '\0';
}

bool open_mount_watch() {
  const int fd = call_kernel(SYS_open, kMountInfoPath, O_RDONLY | O_CLOEXEC);
  watch_fd = call_kernel(SYS_fcntl, fd, F_DUPFD_CLOEXEC, kFirstPrivateFd);
  call_kernel(SYS_close, fd);
  return watch_fd >= 0;
}

void close_mount_watch() {
  is_outdated = true;
  call_kernel(SYS_close, std::exchange(watch_fd, -1));
}

}  // namespace

bool load_mount_table(const Scope& /*scope*/) {
  close_mount_watch();
  is_outdated = false;
  for (Mount& mount : mounts.get_elements()) mount.is_servable = mount.is_connected = false;
  if (!open_mount_watch()) return false;
  // A collision only leaves a mount to the kernel.
  static constinit std::bitset<16384> parent_ids;
  parent_ids.reset();
  const bool is_complete = visit_lines(watch_fd, [](std::string_view line) {
    const MountInfo information(line);
    parent_ids[information.parent_id % parent_ids.size()] = true;
    if (information.is_poolfs) update_mount(information);
  });
  for (Mount& mount : mounts.get_elements()) {
    if (parent_ids[mount.id % parent_ids.size()]) mount.is_servable = false;
  }
  return is_complete;
}

void close_mount_table() {
  close_mount_watch();
  for (MountConnection& connection : connections.get_elements()) connection.client.disconnect();
  connections.clear_elements();
  mounts.clear_elements();
}

bool is_mount_table_current() {
  // poll() reports a change only once.
  pollfd request{.fd = watch_fd, .events = POLLPRI, .revents = 0};
  if (call_kernel(SYS_poll, &request, 1, 0) != 0) is_outdated = true;
  return !is_outdated;
}

Mount* find_mount(int mount_id) {
  for (Mount& mount : mounts.get_elements()) {
    if (mount.is_servable && mount.id == mount_id) return &mount;
  }
  return nullptr;
}

Mount* find_mount_above(std::string_view path) {
  for (Mount& mount : mounts.get_elements()) {
    const size_t length = mount.mount_point_length;
    if (mount.is_servable && path.size() > length && path[length] == '/' &&
        path.starts_with({mount.mount_point.data(), length})) {
      return &mount;
    }
  }
  return nullptr;
}

bool connect_mount(const Scope& /*scope*/, Mount& mount, int root_fd) {
  for (MountConnection& connection : connections.get_elements()) {
    if (connection.device != mount.device) continue;
    mount.client = &connection.client;
    mount.is_connected = connection.client.request_grant(root_fd);
    return mount.is_connected;
  }
  mount.is_servable = false;
  if (connections.get_free_count() == 0) return true;
  MountConnection& connection = connections.add_element();
  connection.device = mount.device;
  if (connection.client.connect(root_fd, kFirstPrivateFd, get_call_timeout_ms()) >= 0) {
    mount.client = &connection.client;
    mount.is_servable = mount.is_connected = true;
  } else {
    connection.client.disconnect();
    connections.remove_last_element();
  }
  return true;
}

bool is_private_descriptor(int fd) {
  return fd == watch_fd ||
         std::ranges::any_of(connections.get_elements(), [&](const MountConnection& connection) {
           return connection.client.get_descriptor() == fd;
         });
}

}  // namespace poolfs::preload
