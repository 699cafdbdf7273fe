#include "preload/mount_table.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/single_threaded.h>
#include <sys/sysmacros.h>

#include <bitset>
#include <span>

#include "preload/confinement.h"
#include "preload/mount_filter.h"
#include "preload/mount_info.h"

namespace poolfs::preload {
namespace {

// Further mounts and daemons are not served.
constexpr size_t kMaxMountCount = 1024;
constexpr size_t kMaxConnectionCount = 96;
constexpr size_t kMaxWatchCount = 16;

// A descriptor of kMountInfoPath. poll() reports a change only once, so `mutex` keeps a second
// thread from polling before the first has set is_outdated.
struct alignas(64) Watch {
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  std::atomic<int> fd = 0;
};

struct Connection {
  dev_t device = 0;
  direct::Client client;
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

constinit FixedVector<Watch, kMaxWatchCount> watches;
constinit FixedVector<Mount, kMaxMountCount> mounts;
constinit FixedVector<Connection, kMaxConnectionCount> connections;
constinit std::atomic<bool> is_outdated = false;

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
  const long major_number = parse_number(take_field(information.device, ':'));
  const dev_t device = makedev(major_number, parse_number(information.device));
  const std::span<Mount> known = mounts.get_elements();
  auto position = std::ranges::find_if(known, [&](const Mount& mount) {
    return mount.id == information.id && mount.device == device;
  });
  if (position == known.end()) {
    position = std::ranges::find_if(
        known, [](const Mount& mount) { return !mount.is_servable && mount.client == nullptr; });
  }
  if (position == known.end() && mounts.get_free_count() == 0) return;
  Mount& mount = position != known.end() ? *position : mounts.add_element();
  mount.id = static_cast<int>(information.id);
  mount.device = device;
  mount.is_read_only = information.is_read_only;
  mount.is_no_execute = information.options.find("noexec") != std::string_view::npos;
  mount.is_servable = has_servable_options(information.options) &&
                      information.escaped_mount_point.size() < mount.mount_point.size();
  mount.mount_point_length = 0;
  while (mount.is_servable && !information.escaped_mount_point.empty()) {
    mount.mount_point[mount.mount_point_length++] =
        take_escaped_character(information.escaped_mount_point);
  }
  mount.mount_point[mount.mount_point_length] = '\0';
}

bool add_watch() {
  const int fd = call_kernel(SYS_open, kMountInfoPath, O_RDONLY | O_CLOEXEC);
  const int private_fd = call_kernel(SYS_fcntl, fd, F_DUPFD_CLOEXEC, kFirstPrivateFd);
  call_kernel(SYS_close, fd);
  if (private_fd >= 0) watches.add_element().fd = private_fd;
  return private_fd >= 0;
}

// close_mount_watches() must free two descriptors.
size_t get_required_watch_count() { return __libc_single_threaded != 0 ? 2 : kMaxWatchCount; }

}  // namespace

bool load_mount_table(const ExclusiveScope& /*scope*/) {
  close_mount_watches();
  watches.clear_elements();
  is_outdated = false;
  for (Mount& mount : mounts.get_elements()) mount.is_servable = mount.is_connected = false;
  while (watches.get_elements().size() < get_required_watch_count()) {
    if (!add_watch()) return false;
  }
  // A collision only leaves a mount to the kernel.
  static constinit std::bitset<16384> parent_ids;
  parent_ids.reset();
  const bool is_complete = visit_lines(watches.get_elements()[0].fd, [](std::string_view line) {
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
  close_mount_watches();
  for (Connection& connection : connections.get_elements()) connection.client.disconnect();
  watches.clear_elements();
  connections.clear_elements();
  mounts.clear_elements();
}

void close_mount_watches() {
  is_outdated = true;
  for (Watch& watch : watches.get_elements()) call_kernel(SYS_close, watch.fd.exchange(-1));
}

bool is_mount_table_current() {
  static constinit std::atomic<size_t> thread_count = 0;
  static thread_local constinit size_t thread_number = 0;
  if (thread_number == 0) thread_number = ++thread_count;
  if (watches.get_elements().size() < get_required_watch_count()) return false;
  Watch& watch = watches.get_elements()[thread_number % watches.get_elements().size()];
  pollfd request{.fd = watch.fd, .events = POLLPRI, .revents = 0};
  pthread_mutex_lock(&watch.mutex);
  if (call_kernel(SYS_poll, &request, 1, 0) != 0) is_outdated = true;
  pthread_mutex_unlock(&watch.mutex);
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

bool connect_mount(const ExclusiveScope& /*scope*/, Mount& mount, int root_fd) {
  for (Connection& connection : connections.get_elements()) {
    if (connection.device != mount.device) continue;
    mount.client = &connection.client;
    mount.is_connected = connection.client.grant_directory(root_fd) >= 0;
    return mount.is_connected;
  }
  mount.is_servable = false;
  if (connections.get_free_count() == 0) return true;
  Connection& connection = connections.add_element();
  connection.device = mount.device;
  if (connection.client.connect(root_fd, kFirstPrivateFd) >= 0 &&
      !is_root_isolated_from(connection.client.get_daemon_pid())) {
    mount.client = &connection.client;
    mount.is_servable = mount.is_connected = true;
  } else {
    connection.client.disconnect();
    connections.remove_last_element();
  }
  return true;
}

bool is_private_descriptor(int fd) {
  return std::ranges::any_of(watches.get_elements(),
                             [&](const Watch& watch) { return watch.fd == fd; }) ||
         std::ranges::any_of(connections.get_elements(), [&](const Connection& connection) {
           return connection.client.get_descriptor() == fd;
         });
}

}  // namespace poolfs::preload
