// An *emulated descriptor* is a file that the library has opened for reading. The kernel has only a
// *placeholder* under its number: the start directory of its path, open with O_PATH. That holds the
// close-on-exec flag, keeps the mount busy, and gives EBADF to any transfer.
//
// *Reopening* replaces the placeholder by the same inode, opened on the mount with the same
// flags and offset. It precedes every call that the library does not serve, and everything that
// would share the open file description. So an emulated descriptor never has a second reference.
#pragma once

#include "frontend/run/preload/interpose/intercepted_call.h"
#include "frontend/run/preload/mounts/mount_table.h"

namespace poolfs::preload {

inline constexpr size_t kMaxOpenedPathSize = 383;

struct EmulatedFile {
  run::Client& get_client() const { return *mount->client; }

  const Mount* mount = nullptr;  // Null after reopening has failed with `error`.
  int error = 0;
  int flags = 0;  // As from F_GETFL.
  off_t offset = 0;
  run::Handle handle{};
  std::array<char, kMaxOpenedPathSize + 1> path{};  // Relative to the placeholder.
};

// Needs no scope.
bool is_emulated_descriptor(int fd);
bool has_emulated_descriptors();

// Returns null unless the descriptor is emulated.
EmulatedFile* find_emulated_file(const Scope& scope, int fd);
// `fd` is a placeholder below kFirstPrivateFd.
void add_emulated_file(const Scope& scope, int fd, const EmulatedFile& file);
// Leaves the placeholder open.
void close_emulated_file(const Scope& scope, int fd);

void reopen_through_mount(const Scope& scope, int fd);
void reopen_range_through_mount(const Scope& scope);

}  // namespace poolfs::preload
