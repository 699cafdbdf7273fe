#include "library/operation_generator.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>

#include "poolfs/file_system.h"
#include "support/system_calls.h"

namespace poolfs::test {
namespace {

// The last interface is liburing, after whose first call `poolfs run` serves nothing.
size_t get_interface_count() { return kIoInterfaces.size() - (is_preloaded() ? 1 : 0); }

using enum OperationKind;

struct KindDescription {
  OperationKind kind;
  const char* name;
  int tree_weight;
  int shared_file_weight;
  int new_path_percent;  // How often `path` is a child of an existing path, instead of that path.
};

constexpr int kMaxWeight = 14;
constexpr auto kKinds = std::to_array<KindDescription>({
    {kOpen, "open", 14, 6, 45},
    {kClose, "close", 1, 1, 0},
    {kRead, "read", 6, 5, 0},
    {kWrite, "write", 10, 9, 0},
    {kAppend, "append", 3, 3, 0},
    {kTruncateHandle, "ftruncate", 2, 4, 0},
    {kAllocate, "fallocate", 1, 3, 0},
    {kPunchHole, "punch", 2, 3, 0},
    {kReadThrough, "read_through", 3, 7, 0},
    {kWriteThrough, "write_through", 3, 10, 0},
    {kAppendAndTell, "append_and_tell", 1, 3, 0},
    {kCopyRange, "copy_file_range", 2, 4, 0},
    {kSendFile, "sendfile", 2, 3, 0},
    {kLoad, "load", 3, 12, 0},
    {kStore, "store", 4, 14, 0},
    {kSyncMapping, "msync", 0, 1, 0},
    {kUnmap, "munmap", 0, 1, 0},
    {kGetHandleAttributes, "fstat", 1, 1, 0},
    {kSetHandleTime, "futimens", 1, 4, 0},
    {kReopen, "reopen", 0, 1, 0},
    {kCloseDuplicate, "close_duplicate", 0, 1, 0},
    {kLock, "lock", 0, 1, 0},
    {kUnlock, "unlock", 0, 1, 0},
    {kMakeDirectory, "mkdir", 7, 0, 90},
    {kMakeSymlink, "symlink", 2, 0, 90},
    {kLink, "link", 4, 0, 5},
    {kUnlink, "unlink", 5, 0, 10},
    {kRemoveDirectory, "rmdir", 4, 0, 10},
    {kRename, "rename", 14, 1, 5},
    {kTruncate, "truncate", 2, 2, 5},
    {kChangeMode, "chmod", 4, 1, 5},
    {kChangeOwner, "chown", 3, 0, 5},
    {kSetTime, "utimens", 5, 3, 5},
    {kTouch, "touch", 1, 0, 5},
    {kCheckAccess, "access", 2, 0, 5},
    {kGetAttributes, "stat", 5, 3, 15},
});

// An older kernel refuses MAP_SHARED on a mount.
bool has_shared_mappings() { return is_kernel_at_least(6, 6); }

class OperationGenerator {
 public:
  OperationGenerator(uint64_t seed, const std::filesystem::path& tree, Workload workload)
      : random_(seed), tree_(tree), workload_(workload) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(tree)) {
      const std::string path = entry.path().lexically_relative(tree);
      paths_.push_back(path);
      if (entry.is_symlink()) continue;
      if (entry.is_directory() || seed % 16 == 0) parent_prefixes_.push_back(path + "/");
    }
    std::ranges::sort(paths_);
    std::ranges::sort(parent_prefixes_);
  }

  Operation generate() {
    const KindDescription& description = choose_kind();
    Operation operation{.kind = description.kind,
                        .host_index = random_() % kHostCount,
                        .user = choose<uint32_t>({0, 0, 0, 0, 1, 2}),
                        .path = choose_path(description.new_path_percent),
                        .target_path = choose_path(60),
                        .handle_index = random_() % kHandleCount,
                        .flags = choose_flags(description.kind),
                        .mode = choose<uint32_t>({0777, 0777, 0755, 0750, 0666, 0644, 0600, 0555, 0,
                                                  01777, 02777, 06777}),
                        .offset = choose_size(),
                        .length = 1 + choose_size(),
                        .source_handle_index = random_() % kHandleCount,
                        .source_offset = choose_size(),
                        .interface = kIoInterfaces[random_() % get_interface_count()],
                        .has_append_flag = random_() % 3 == 0,
                        .seed = random_()};
    const bool follows_symlink = operation.kind == kTruncate || operation.kind == kChangeMode;
    std::error_code ignored;
    const auto status = symlink_status(tree_ / operation.path, ignored);
    // The library opens no symbolic link, and leaves the errno in a sticky directory to the kernel.
    if (workload_ == Workload::kLibraryCalls && is_symlink(status) &&
        (operation.flags & O_EXCL) == 0)
      operation.flags &= ~O_CREAT;
    // The kernel splits such a transfer into several requests.
    if ((operation.kind == kReadThrough || operation.kind == kWriteThrough) && random_() % 16 == 0)
      operation.length += kMebibyte;
    // For an unchanged size, tmpfs sets the mtime only if the file has allocated pages.
    if (operation.kind == kTruncate && operation.offset > 0 &&
        file_size(tree_ / operation.path, ignored) == operation.offset)
      ++operation.offset;
    if (follows_symlink && is_symlink(status)) operation.kind = kGetAttributes;
    return operation;
  }

 private:
  template <typename T>
  T choose(const std::vector<T>& values) {
    return values[random_() % values.size()];
  }

  const KindDescription& choose_kind() {
    while (true) {
      const KindDescription& description = kKinds[random_() % kKinds.size()];
      if (workload_ == Workload::kLibraryCalls && needs_descriptor(description.kind)) continue;
      if (description.kind == kSyncMapping && !has_shared_mappings()) continue;
      const int weight = workload_ == Workload::kSharedFiles ? description.shared_file_weight
                                                             : description.tree_weight;
      if (static_cast<int>(random_() % kMaxWeight) < weight) return description;
    }
  }

  std::string choose_path(unsigned new_path_percent) {
    if (workload_ == Workload::kSharedFiles) return choose<std::string>({"c", "c", "a/d", "e"});
    if (random_() % 100 >= new_path_percent && !paths_.empty()) return choose(paths_);
    const std::string prefix = choose(parent_prefixes_);
    return prefix + choose<std::string>({"a", "b", "c", "d", "\xFF\n", std::string(100, 'n')});
  }

  uint64_t choose_size() {
    const auto limit = choose<uint64_t>({10, 5000, 40'000, 40'000, 300'000});
    const uint64_t size = random_() % limit;
    return random_() % 4 == 0 ? size - size % kBlockSize : size;
  }

  int choose_flags(OperationKind kind) {
    if (kind == kRename) {
      return static_cast<int>(choose<RenameMode>({RenameMode::kReplace, RenameMode::kReplace,
                                                  RenameMode::kNoReplace, RenameMode::kExchange}));
    }
    if (kind == kLoad || kind == kStore || kind == kUnmap) {
      return random_() % 4 != 0 && has_shared_mappings() ? MAP_SHARED : MAP_PRIVATE;
    }
    if (kind == kWriteThrough) return choose<int>({0, 0, RWF_APPEND, kRwfNoAppend});
    if (kind == kAppendAndTell) return choose<int>({0, RWF_APPEND});
    if (kind != kOpen) return static_cast<int>(random_() % 8);
    const int access_mode = choose<int>({O_RDWR, O_RDWR, O_RDWR, O_WRONLY, O_RDONLY});
    if (workload_ == Workload::kSharedFiles)
      return access_mode | O_CREAT | (random_() % 8 == 0 ? O_TRUNC : 0);
    return access_mode |
           choose<int>({0, 0, O_TRUNC, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_CREAT | O_TRUNC});
  }

  std::mt19937_64 random_;
  std::filesystem::path tree_;
  Workload workload_;
  std::vector<std::string> paths_;
  std::vector<std::string> parent_prefixes_ = {""};
};

}  // namespace

Operation generate_operation(uint64_t seed, const std::filesystem::path& tree, Workload workload) {
  return OperationGenerator(seed, tree, workload).generate();
}

std::string describe_operation(const Operation& operation) {
  const OperationKind kind = operation.kind;
  std::string text = fmt::format("{} host {} user {} handle {} flags {:#o} offset {} length {}",
                                 std::ranges::find(kKinds, kind, &KindDescription::kind)->name,
                                 operation.host_index, operation.user, operation.handle_index,
                                 operation.flags, operation.offset, operation.length);
  if (!uses_handle(kind)) {
    text += fmt::format(" path {} target {} mode {:#o}", testing::PrintToString(operation.path),
                        testing::PrintToString(operation.target_path), operation.mode);
  } else if (kind == kCopyRange || kind == kSendFile) {
    text += fmt::format(" source handle {} offset {}", operation.source_handle_index,
                        operation.source_offset);
  } else if (kind == kReadThrough || kind == kWriteThrough) {
    text += fmt::format(" {}{}", get_interface_name(operation.interface),
                        operation.has_append_flag ? " O_APPEND" : "");
  }
  return text;
}

}  // namespace poolfs::test
