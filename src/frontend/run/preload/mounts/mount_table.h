// The poolfs mounts that an attached process serves, and its connections to their daemons. Each
// function needs a scope.
#pragma once

#include <string_view>

#include "frontend/run/client/client.h"
#include "frontend/run/preload/process.h"

namespace poolfs::preload {

// A call goes to the mount if the mount table keeps changing.
inline constexpr int kMaxReloadCount = 8;

// It keeps its address until close_mount_table().
struct Mount {
  int id = 0;
  dev_t device = 0;
  // It exists and nothing is mounted below it, so a path stays in it unless it leaves its start.
  bool is_servable = false;
  // Cleared by each reload, since a new mount can have the ID and the device of an earlier one.
  bool is_connected = false;
  bool is_read_only = false;
  bool is_no_execute = false;
  run::Client* client = nullptr;
  size_t mount_point_length = 0;
  std::array<char, 256> mount_point{};
};

// Also reloads it.
bool load_mount_table(const Scope& scope);
// Also disconnects.
void close_mount_table();
// False once anything in the mount namespace has changed. Takes one system call.
bool is_mount_table_current();

// Both return only servable mounts.
Mount* find_mount(int mount_id);
// Returns a mount whose mount point is a proper prefix of the absolute `path`.
Mount* find_mount_above(std::string_view path);
// `root_fd` is the root of `mount`. Returns false if the device has a new daemon, so that the
// process must detach. A refused mount stops being servable.
bool connect_mount(const Scope& scope, Mount& mount, int root_fd);

// Whether the library itself has opened `fd`.
bool is_private_descriptor(int fd);

}  // namespace poolfs::preload
