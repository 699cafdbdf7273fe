#include "frontend/run/preload/mounts/mount_filter.h"

#include <fcntl.h>

#include <cstdlib>
#include <ctime>
#include <utility>

#include "common/os/mount_info.h"
#include "frontend/run/preload/interpose/intercepted_call.h"
#include "frontend/run/preload/process.h"
#include "frontend/run/preload/text.h"

namespace poolfs::preload {
namespace {

constexpr size_t kMissesPerScan = 256;

constinit std::array<std::atomic<uint64_t>, 64> filter_words{};

// FNV-1a, which selects a word and four of its bits.
class PrefixHash {
 public:
  void add_character(char character) { value_ = (value_ ^ character) * 0x100000001B3; }
  std::atomic<uint64_t>& get_word() const { return filter_words[get_digit(0)]; }
  uint64_t get_bits() const {
    return 1UL << get_digit(1) | 1UL << get_digit(2) | 1UL << get_digit(3) | 1UL << get_digit(4);
  }

 private:
  size_t get_digit(int index) const {
    return (value_ * 0x9E3779B97F4A7C15 >> (58 - 6 * index)) % 64;
  }

  uint64_t value_ = 0xCBF29CE484222325;
};

// A mount that is newer than `poolfs run` is missing from kMountsVariable.
void scan_for_mounts() {
  static constinit time_t last_scan_second = 0;
  const time_t second = time(nullptr);
  if (std::exchange(last_scan_second, second) == second) return;
  const Scope scope;
  const int fd = call_kernel(SYS_openat, AT_FDCWD, kMountInfoPath, O_RDONLY | O_CLOEXEC);
  visit_lines(fd, [](std::string_view line) {
    const MountInfo information(line);
    if (information.is_poolfs) add_mount_point(information.escaped_mount_point);
  });
  call_kernel(SYS_close, fd);
}

[[gnu::constructor]] void add_inherited_mount_points() {
  const char* value = getenv(kMountsVariable);
  for (std::string_view list = value != nullptr ? value : ""; !list.empty();) {
    add_mount_point(take_field(list, ' '));
  }
}

}  // namespace

void add_mount_point(std::string_view escaped_mount_point) {
  PrefixHash hash;
  while (!escaped_mount_point.empty()) {
    hash.add_character(take_escaped_character(escaped_mount_point));
  }
  hash.get_word() |= hash.get_bits();
}

bool may_be_below_mount(std::string_view path) {
  static constinit size_t miss_count = 0;
  PrefixHash hash;
  for (const char character : path) {
    if (character == '/' && (hash.get_word() & hash.get_bits()) == hash.get_bits()) return true;
    hash.add_character(character);
  }
  if (++miss_count % kMissesPerScan == 0) scan_for_mounts();
  return false;
}

}  // namespace poolfs::preload
