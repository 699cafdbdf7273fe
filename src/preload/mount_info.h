// Parses /proc/PID/mountinfo.
#pragma once

#include "preload/text.h"

namespace poolfs::preload {

inline constexpr const char* kMountInfoPath = "/proc/thread-self/mountinfo";
// `poolfs run` sets this variable to the mount points, as in that file and separated by spaces.
inline constexpr const char* kMountsVariable = "POOLFS_RUN_MOUNTS";

struct MountInfo {
  explicit MountInfo(std::string_view line)
      : id(parse_number(take_field(line, ' '))),
        parent_id(parse_number(take_field(line, ' '))),
        device(take_field(line, ' ')),
        root(take_field(line, ' ')),
        escaped_mount_point(take_field(line, ' ')),
        options(take_field(line, ' ')) {
    while (!line.empty() && take_field(line, ' ') != "-") continue;
    is_poolfs = take_field(line, ' ') == "fuse.poolfs";
    take_field(line, ' ');
    is_read_only = options.starts_with("ro") || !line.starts_with("rw");
  }

  long id;
  long parent_id;
  std::string_view device;  // MAJOR:MINOR
  std::string_view root;
  std::string_view escaped_mount_point;
  std::string_view options;
  bool is_poolfs;
  bool is_read_only;  // The mount or its superblock.
};

// Removes and returns the first character of a mount point, in which "\040" is a space.
inline char take_escaped_character(std::string_view& text) {
  const bool is_escaped = text.size() >= 4 && text[0] == '\\';
  const char character = is_escaped ? parse_number({text.data() + 1, 3}, 8) : text[0];
  text.remove_prefix(is_escaped ? 4 : 1);
  return character;
}

}  // namespace poolfs::preload
