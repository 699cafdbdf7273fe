// Parses /proc/PID/mountinfo.
#pragma once

#include <sys/sysmacros.h>
#include <sys/types.h>

#include <string>

#include "common/text.h"

namespace poolfs {

inline constexpr const char* kMountInfoPath = "/proc/thread-self/mountinfo";

struct MountInfo {
  explicit MountInfo(std::string_view line)
      : id(parse_integer(take_field(line, ' '))),
        parent_id(parse_integer(take_field(line, ' '))),
        device(parse_device(take_field(line, ' '))),
        escaped_root(take_field(line, ' ')),
        escaped_mount_point(take_field(line, ' ')),
        options(take_field(line, ' ')) {
    for (std::string_view tag; !line.empty() && tag != "-";) {
      std::string_view field = take_field(line, ' ');
      tag = take_field(field, ':');
      if (tag == "shared") peer_group = parse_integer(field);
      if (tag == "unbindable") is_unbindable = true;
    }
    is_poolfs = take_field(line, ' ') == "fuse.poolfs";
    take_field(line, ' ');
    is_superblock_read_only = !line.starts_with("rw");
    is_read_only = options.starts_with("ro") || is_superblock_read_only;
  }

  // `text` is MAJOR:MINOR.
  static dev_t parse_device(std::string_view text) {
    const long major_number = parse_integer(take_field(text, ':'));
    return makedev(major_number, parse_integer(text));
  }

  long id;
  long parent_id;
  dev_t device;
  std::string_view escaped_root;
  std::string_view escaped_mount_point;
  std::string_view options;
  long peer_group = 0;  // 0 unless the mount is shared.
  bool is_unbindable = false;
  bool is_poolfs;
  bool is_superblock_read_only;
  bool is_read_only;  // The mount or its superblock.
};

// Removes and returns the first character of a mount point, in which "\040" is a space.
inline char take_escaped_character(std::string_view& text) {
  const bool is_escaped = text.size() >= 4 && text[0] == '\\';
  const char character = is_escaped ? parse_integer({text.data() + 1, 3}, 8) : text[0];
  text.remove_prefix(is_escaped ? 4 : 1);
  return character;
}

inline std::string unescape_path(std::string_view escaped_path) {
  std::string path;
  while (!escaped_path.empty()) path += take_escaped_character(escaped_path);
  return path;
}

}  // namespace poolfs
