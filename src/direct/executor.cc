#include "direct/executor.h"

#include <fcntl.h>

#include <cstdio>
#include <cstring>

#include "common/timestamp.h"
#include "fuse/node_id.h"
#include "fuse/reply_encoding.h"

namespace poolfs::direct {
namespace {

static_assert(kMaxDataSize == kMaxAtomicWriteSize);

constexpr uint32_t kOpenFlagMask = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC;
// Whether these stay set depends on CAP_FSETID.
constexpr uint32_t kPrivilegeBits = S_ISUID | S_ISGID;

PathWalk make_walk(const Call& call, size_t index, InodeNumber directory) {
  return {directory, std::string(call.paths[index]), call.request.follows_last_link != 0,
          call.request.declines_links != 0};
}

int64_t write_output(const Call& call, std::span<const std::byte> bytes) {
  bytes = bytes.first(std::min(bytes.size(), call.output.size()));
  std::ranges::copy(bytes, call.output.begin());
  return std::ssize(bytes);
}

int64_t write_status(const Call& call, const Attributes& attributes) {
  const fuse_attr encoded = fuse::encode_attributes(attributes).attr;
  struct stat status {};
  status.st_ino = encoded.ino;
  status.st_nlink = encoded.nlink;
  status.st_mode = encoded.mode;
  status.st_uid = encoded.uid;
  status.st_gid = encoded.gid;
  status.st_rdev = encoded.rdev;
  status.st_size = encoded.size;
  status.st_blksize = encoded.blksize;
  status.st_blocks = encoded.blocks;
  status.st_atim = {static_cast<time_t>(encoded.atime), encoded.atimensec};
  status.st_mtim = {static_cast<time_t>(encoded.mtime), encoded.mtimensec};
  status.st_ctim = {static_cast<time_t>(encoded.ctime), encoded.ctimensec};
  return write_output(call, std::as_bytes(std::span(&status, 1)));
}

Result<std::optional<Timestamp>> decode_time(const timespec& time) {
  if (time.tv_nsec == UTIME_OMIT) return std::nullopt;
  if (time.tv_nsec == UTIME_NOW) return kTimeNow;
  if (time.tv_nsec < 0 || time.tv_nsec >= kNanosecondsPerSecond) return decline_call();
  return make_timestamp(time.tv_sec, time.tv_nsec);
}

Result<AttributeUpdate> decode_times(const Request& request) {
  const AttributeUpdate update{.access_time = TRY(decode_time(request.times[0])),
                               .modify_time = TRY(decode_time(request.times[1]))};
  // An empty update would set the change time without any permission.
  if (!update.access_time && !update.modify_time) return decline_call();
  return update;
}

}  // namespace

Result<StartDirectories> decode_start_directories(const Request& request) {
  const auto [first_id, second_id] = request.directory_ids;
  if (((first_id | second_id) & fuse::kAliasBit) != 0) return decline_call();
  return StartDirectories{fuse::get_primary_inode(first_id), fuse::get_primary_inode(second_id)};
}

bool is_modifying(const Request& request) {
  switch (request.operation) {
    case Operation::kSetTimes:
    case Operation::kMakeDirectory:
    case Operation::kUnlink:
    case Operation::kRename:
    case Operation::kWrite:
    case Operation::kSetFileTimes:
    case Operation::kSetFileMode:
      return true;
    case Operation::kOpen:
      return (request.flags & kOpenFlagMask) != O_RDONLY;
    default:
      return false;
  }
}

// Only a call that fails with EIO may have changed something.
int64_t encode_result(const Result<int64_t>& result) {
  if (result) return *result;
  const int code = result.error().code;
  return code == ENOENT || code == EEXIST || code == ENOSPC || code == EIO ? -code : kDeclined;
}

// The check precedes the load of the attributes: a mapping that ends in between saves its stores.
Result<PathTarget> Executor::find_target(PathWalk& walk, PathPurpose purpose) const {
  walk.purpose = purpose;
  if (!kernel_.has_mappings()) return walk_path(file_system_, caller_, walk);
  const auto get_inode = [](const PathTarget& target) {
    return target.attributes ? target.attributes->inode : InodeNumber{};
  };
  const InodeNumber inode = get_inode(TRY(walk_path(file_system_, caller_, walk)));
  if (kernel_.has_mapping(inode)) return decline_call();
  PathTarget target = TRY(walk_path(file_system_, caller_, walk));
  if (get_inode(target) != inode) return decline_call();
  return target;
}

Result<int64_t> Executor::run_path_call(const Call& call,
                                        const StartDirectories& directories) const {
  const Request& request = call.request;
  if (request.operation == Operation::kUnlink || request.operation == Operation::kRename) {
    TRY(remove_name(call, directories));
    return 0;
  }
  PathWalk walk = make_walk(call, 0, directories[0]);
  const auto find_attributes = [&](PathPurpose purpose) {
    return find_target(walk, purpose).and_then(&PathTarget::get_attributes);
  };
  switch (request.operation) {
    case Operation::kGetStatus:
      return write_status(call, TRY(find_attributes(PathPurpose::kStat)));
    case Operation::kCheckAccess: {
      if ((request.flags & ~(R_OK | W_OK | X_OK)) != 0) break;
      walk.access_mask = static_cast<int>(request.flags);
      const PathTarget target = TRY(find_target(walk, PathPurpose::kAccess));
      TRY(target.get_attributes());
      if (!target.has_access) break;
      return 0;
    }
    case Operation::kReadLink: {
      const Attributes link = TRY(find_attributes(PathPurpose::kLookUp));
      if (!S_ISLNK(link.mode)) return -EINVAL;
      const std::string target = TRY(file_system_.read_symlink(caller_, link.inode));
      return write_output(call, std::as_bytes(std::span(target)));
    }
    case Operation::kSetTimes: {
      const InodeNumber inode = TRY(find_attributes(PathPurpose::kLookUp)).inode;
      TRY(file_system_.set_attributes(caller_, inode, TRY(decode_times(request))));
      return 0;
    }
    case Operation::kMakeDirectory: {
      const PathTarget target = TRY(find_target(walk, PathPurpose::kLookUp));
      if (target.attributes) return make_error(EEXIST);
      TRY(file_system_.make_directory(caller_, target.parent, target.name,
                                      request.mode & (ACCESSPERMS | S_ISVTX)));
      return 0;
    }
    default:
      break;
  }
  return decline_call();
}

// The kernel keeps the name of a directory and of an open file, for "..", getcwd() and /proc.
Result<void> Executor::remove_name(const Call& call, const StartDirectories& directories) const {
  const auto find_removable_target = [this](PathWalk& walk) -> Result<PathTarget> {
    PathTarget target = TRY(find_target(walk, PathPurpose::kRemove));
    if (target.attributes &&
        (S_ISDIR(target.attributes->mode) || kernel_.has_handle(target.attributes->inode))) {
      return decline_call();
    }
    return target;
  };
  if ((call.request.flags & ~RENAME_NOREPLACE) != 0) return decline_call();
  PathWalk source_walk = make_walk(call, 0, directories[0]);
  const PathTarget source = TRY(find_removable_target(source_walk));
  if (call.request.operation == Operation::kUnlink) {
    TRY(source.get_attributes());
    return file_system_.unlink(caller_, source.parent, source.name);
  }
  PathWalk target_walk = make_walk(call, 1, directories[1]);
  const PathTarget target = TRY(find_removable_target(target_walk));
  return file_system_.rename(
      caller_, source.parent, source.name, target.parent, target.name,
      call.request.flags == 0 ? RenameMode::kReplace : RenameMode::kNoReplace);
}

Result<File> Executor::open_file(Call& call, InodeNumber directory) const {
  PathWalk walk = make_walk(call, 0, directory);
  File file = TRY(open_target(call.request, walk));
  call.reply.node_id = fuse::get_primary_id(file.get_initial_attributes());
  call.reply.file_size = file.get_initial_attributes().size;
  call.reply.is_immutable = file.get_initial_attributes().is_immutable;
  return file;
}

// A process may hold an fcntl lock from before its exec(), which only the kernel's close()
// releases. A running program has a handle, so the kernel gives its ETXTBSY.
Result<File> Executor::open_target(const Request& request, PathWalk& walk) const {
  const auto flags = static_cast<int>(request.flags & kOpenFlagMask);
  const bool may_create = (flags & O_CREAT) != 0;
  const bool is_exclusive = (flags & O_EXCL) != 0;
  if ((flags & O_ACCMODE) == O_ACCMODE) return decline_call();
  PathTarget target =
      TRY(find_target(walk, flags == O_RDONLY ? PathPurpose::kRead : PathPurpose::kLookUp));
  if (!target.attributes && may_create) {
    if ((request.mode & kPrivilegeBits) != 0) return decline_call();
    Result<File> file = file_system_.open_at(caller_, target.parent, target.name, flags | O_EXCL,
                                             request.mode & ALLPERMS);
    if (!file && file.error().code == EEXIST && !is_exclusive) return decline_call();
    return file;
  }
  const Attributes attributes = TRY(target.get_attributes());
  if (may_create && is_exclusive) return make_error(EEXIST);
  if (!S_ISREG(attributes.mode) || kernel_.has_record_lock(attributes.inode)) return decline_call();
  if (target.file) return std::move(*target.file);
  if (target.is_protected || kernel_.has_handle(attributes.inode)) return decline_call();
  File file = TRY(file_system_.open(caller_, attributes.inode, flags & (O_ACCMODE | O_TRUNC)));
  kernel_.report_change(caller_, attributes.inode);
  return file;
}

Result<int64_t> Executor::run_file_call(const Call& call, File& file) const {
  const InodeNumber inode = file.get_initial_attributes().inode;
  if (kernel_.has_mapping(inode)) return decline_call();
  switch (call.request.operation) {
    case Operation::kRead:
      if (call.request.offset > kMaxFileSize) return decline_call();
      return TRY(file.read(caller_, call.request.offset, call.output));
    case Operation::kGetFileStatus:
      return write_status(call, TRY(file_system_.get_attributes(caller_, inode)));
    case Operation::kSetFileTimes:
      TRY(file.set_attributes(caller_, TRY(decode_times(call.request))));
      return 0;
    default:
      if (kernel_.has_handle(inode)) return decline_call();
      Result<int64_t> result = change_file(call, file);
      // The kernel may have opened the file since the check.
      kernel_.report_change(caller_, inode);
      return result;
  }
}

Result<int64_t> Executor::change_file(const Call& call, File& file) const {
  const Request& request = call.request;
  if (request.operation == Operation::kWrite && request.offset < kMaxFileSize) {
    const Result<size_t> size = file.write(caller_, request.offset, call.input);
    if (!size && size.error().code == EPERM) return -EPERM;
    return TRY(size);
  }
  if (request.operation != Operation::kSetFileMode || (request.mode & kPrivilegeBits) != 0) {
    return decline_call();
  }
  TRY(file.set_attributes(caller_, {.mode = request.mode & ALLPERMS}));
  return 0;
}

}  // namespace poolfs::direct
