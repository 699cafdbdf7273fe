// docs/guide/cache-trees.md lists the layouts.
#include "fs/cache_tree/cache_entries.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/timestamp.h"
#include "common/token_file_attributes.h"

namespace poolfs {
namespace {

constexpr size_t kSha256Length = 64;
constexpr size_t kBenchStemLength = 32;
// The short name of `DIGEST-d` is this, followed by the first two digits.
constexpr std::string_view kGoDirectoryCode = "/go";
constexpr std::string_view kLongNameCode = "//";

// `max_letter` is 'f' for hexadecimal, and 'v' for base32hex.
bool is_number(std::string_view text, size_t min_length, size_t max_length, char max_letter = 'f') {
  return text.size() >= min_length && text.size() <= max_length &&
         std::ranges::all_of(text, [max_letter](char digit) {
           return (digit >= '0' && digit <= '9') || (digit >= 'a' && digit <= max_letter);
         });
}

bool is_hex(std::string_view text, size_t length) { return is_number(text, length, length); }

// Removes `length` hexadecimal digits from the start of `text`, if it has them.
bool consume_hex(std::string_view& text, size_t length) {
  if (!is_hex(text.substr(0, length), length)) return false;
  text.remove_prefix(length);
  return true;
}

bool is_uuid(std::string_view text) {
  for (const size_t length : {8, 4, 4, 4}) {
    if (!consume_hex(text, length) || !text.starts_with('-')) return false;
    text.remove_prefix(1);
  }
  return is_hex(text, 12);
}

// True if a layout with `level_count` levels of directories starts within kMaxLayoutDepth.
bool is_near_root(const FileLocation& location, size_t level_count) {
  return location.directory_depth <= kMaxLayoutDepth + level_count;
}

// True for `xx/xx...`, unless the parent also has two hexadecimal digits: that is the layout of Git
// LFS, whose objects are not cache entries.
bool is_sharded_by_prefix(const FileLocation& location) {
  return is_hex(location.directory_name, 2) && !is_hex(location.parent_name, 2) &&
         location.file_name.starts_with(location.directory_name) && is_near_root(location, 1);
}

// A bare `xx/DIGEST` is the layout of any content-addressed store, so a directory must name the
// kind. "ac" is also two hexadecimal digits: such a store has `ac/ac...`, and Git LFS has
// `xx/ac/xxac...` and `ac/xx/acxx...`.
bool is_bazel_entry(const FileLocation& location) {
  const std::string_view name = location.file_name;
  const std::string_view directory = location.directory_name;
  const std::string_view parent = location.parent_name;
  if (!is_hex(name, kSha256Length) ||
      (parent == name.substr(0, 2) && directory == name.substr(2, 2))) {
    return false;
  }
  if (directory == name.substr(0, 2))
    return (parent == "ac" || parent == "cas") && is_near_root(location, 2);
  return ((directory == "ac" && !is_hex(parent, 2)) || directory == "cas") &&
         is_near_root(location, 1);
}

bool is_go_entry(const FileLocation& location) {
  std::string_view suffix = location.file_name;
  return consume_hex(suffix, kSha256Length) && (suffix == "-a" || suffix == "-d") &&
         is_sharded_by_prefix(location);
}

// Go keeps an executable as `xx/DIGEST-d/NAME`, and takes an empty directory for a miss.
bool is_go_executable(const FileLocation& location) {
  return location.directory_name.starts_with(kGoDirectoryCode) &&
         location.directory_name.substr(kGoDirectoryCode.size()) == location.parent_name &&
         is_near_root(location, 2);
}

bool is_sccache_entry(const FileLocation& location) {
  const std::string_view name = location.file_name;
  return is_hex(name, kSha256Length) && location.parent_name == name.substr(1, 1) &&
         location.directory_name == name.substr(2, 1) && is_near_root(location, 3);
}

// A key has 33 base32hex digits, or in newer versions 40 hexadecimal ones. The directories of
// remote storage take 2 of them, and those of CCACHE_DIR 2 to 4.
bool is_ccache_entry(const FileLocation& location) {
  std::string_view name = location.file_name;
  if (is_hex(location.directory_name, 2)) {
    // Git's loose objects have the same names. An archive may lose their mode, and a push stages
    // them outside `objects`.
    const bool may_be_git_object =
        location.parent_name == "objects" || (location.file_mode & S_IWUSR) == 0;
    return (is_number(name, 31, 31, 'v') || (is_hex(name, 38) && !may_be_git_object)) &&
           is_near_root(location, 1);
  }
  if (!is_hex(location.directory_name, 1) || !is_hex(location.parent_name, 1)) return false;
  if (name.ends_with('R') || name.ends_with('M')) name.remove_suffix(1);
  return (is_number(name, 29, 31, 'v') && is_near_root(location, 33 - name.size())) ||
         (is_number(name, 36, 38) && is_near_root(location, 40 - name.size()));
}

bool is_in_bench_directory(const FileLocation& location) {
  const std::string_view name = location.directory_name;
  return is_near_root(location, 3) &&
         (is_number(name, 2, 4) || (name.starts_with('d') && is_number(name.substr(1), 1, 5, '9')));
}

bool consume_bench_stem(std::string_view& text) {
  constexpr std::string_view kSharedPrefix = "shared-";
  if (!text.starts_with(kSharedPrefix)) return consume_hex(text, kBenchStemLength);
  const size_t length =
      std::min(text.find_first_not_of("0123456789", kSharedPrefix.size()), text.size());
  text.remove_prefix(length);
  return length > kSharedPrefix.size();
}

// The ccache and Bazel patterns pad the stem with underscores, and append a capital letter.
bool is_bench_entry(const FileLocation& location) {
  std::string_view suffix = location.file_name;
  if (!is_in_bench_directory(location) || !consume_bench_stem(suffix)) {
    return false;
  }
  return suffix == ".o" ||
         (suffix.starts_with('_') && suffix.find_first_not_of('_') == suffix.size() - 1 &&
          suffix.back() >= 'A' && suffix.back() <= 'Z');
}

bool is_write_once_entry(const FileLocation& location) {
  return is_bazel_entry(location) || is_ccache_entry(location) || is_sccache_entry(location) ||
         is_bench_entry(location);
}

// What remains of an entry whose publisher was killed before its rename.
bool is_temporary_file(const FileLocation& location) {
  std::string_view suffix = location.file_name;
  const bool has_bench_stem = consume_bench_stem(suffix);
  if (location.directory_name == "tmp") {
    return (is_uuid(location.file_name) && is_near_root(location, 1)) ||
           (has_bench_stem && suffix.starts_with('-') && is_hex(suffix.substr(1), 3) &&
            is_near_root(location, 2));
  }
  if (!suffix.ends_with(".tmp")) return false;
  FileLocation target = location;
  target.file_name = location.file_name.substr(0, location.file_name.find('.'));
  return is_write_once_entry(target) ||
         (has_bench_stem && suffix == ".tmp" && is_in_bench_directory(location));
}

}  // namespace

CacheEntryKind classify_cache_entry(const FileLocation& location) {
  using enum CacheEntryKind;
  if (S_ISLNK(location.file_mode) && location.is_directory_independent) return kWriteOnce;
  if (!S_ISREG(location.file_mode)) return kNone;
  // The root of the pool can be an independent directory.
  if (location.file_name == kTokenFileName && (location.file_mode & ALLPERMS) == kTokenFileMode)
    return kNone;
  // Test for kRewritable first. Go rewrites its entries in place, so they must not become
  // kWriteOnce, and thus immutable, even if `is_directory_independent`.
  const bool is_declared = location.is_directory_independent || location.is_published;
  FileLocation layout = location;
  if (is_declared) layout.directory_depth = 0;
  if (is_go_entry(layout) || is_go_executable(layout) || is_temporary_file(layout))
    return kRewritable;
  return is_declared || is_write_once_entry(layout) ? kWriteOnce : kNone;
}

// Bazel inserts `blake3` between the directory that it was given and its layout.
uint32_t count_layout_levels(std::string_view name) { return name == "blake3" ? 0 : 1; }

ShortName make_short_name(std::string_view name) {
  ShortName short_name{};
  if (name.ends_with("-d") && is_hex(name.substr(0, name.size() - 2), kSha256Length)) {
    std::ranges::copy(name.substr(0, 2),
                      std::ranges::copy(kGoDirectoryCode, short_name.begin()).out);
  } else {
    std::ranges::copy(name.size() <= short_name.size() ? name : kLongNameCode, short_name.begin());
  }
  return short_name;
}

bool is_short_name_known(const ShortName& name) {
  return !view_short_name(name).empty() && view_short_name(name) != "/";
}

std::string_view view_short_name(const ShortName& name) {
  return {name.begin(), std::ranges::find(name, '\0')};
}

Timestamp discard_future_time(Timestamp time, Timestamp now) {
  // Far more than the pool times of two hosts differ by.
  constexpr Timestamp kMaxClockError = 60 * kNanosecondsPerSecond;
  return time > now + kMaxClockError ? 0 : time;
}

Timestamp estimate_last_use(const UseTimes& times, Timestamp now) {
  // A file from format 1 has no last-use time, so its access and modification times stand in. A
  // user can set those to the future, but not the change time, which therefore bounds them.
  const Timestamp estimate =
      std::min(std::max(times.access_time, times.modify_time), times.change_time);
  return discard_future_time(times.last_use_time != 0 ? times.last_use_time : estimate, now);
}

}  // namespace poolfs
