// What identifies the file with a pool's access tokens, which is in the root directory.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string_view>

namespace poolfs {

inline constexpr std::string_view kTokenFileName = ".poolfs-tokens";
inline constexpr uint32_t kTokenFileMode = S_ISVTX | S_IRUSR | S_IWUSR;

// Only root can create such a file, read it or write it.
constexpr bool has_token_file_attributes(uint32_t mode, uint32_t uid) {
  return mode == (S_IFREG | kTokenFileMode) && uid == 0;
}

}  // namespace poolfs
