#include "frontend/run/server/executor.h"

#include <fcntl.h>

#include "frontend/file_status.h"

namespace poolfs::run {
namespace {

static_assert(kMaxDataSize == kMaxAtomicWriteSize);

// Copies what fits into `call.output`, and returns its size.
int64_t write_output(const RpcCall& call, std::span<const std::byte> bytes) {
  bytes = bytes.first(std::min(bytes.size(), call.output.size()));
  std::ranges::copy(bytes, call.output.begin());
  return std::ssize(bytes);
}

}  // namespace

int64_t Executor::write_status(RpcCall& call, const Attributes& attributes) const {
  if (kernel_.reports_birth_times())
    call.reply.birth_time = make_timespec(attributes.origin.birth_time);
  const struct stat status = make_file_status(attributes);
  return write_output(call, std::as_bytes(std::span(&status, 1)));
}

int64_t encode_result(const Result<int64_t>& result) {
  if (result) return *result;
  const int code = result.error().code;
  return code == ENOENT || code == EIO ? -code : kFallback;
}

// The check precedes the load of the attributes: a mapping that ends in between saves its stores.
Result<PathTarget> Executor::find_target(const RpcCall& call, InodeNumber directory,
                                         PathPurpose purpose) const {
  const auto run_walk = [&] { return walk_path(file_system_, caller_, directory, call, purpose); };
  if (!kernel_.has_mappings()) return run_walk();
  const InodeNumber inode = TRY(run_walk()).attributes.inode;
  if (kernel_.has_mapping(inode)) return request_fallback();
  PathTarget target = TRY(run_walk());
  if (target.attributes.inode != inode) return request_fallback();
  return target;
}

Result<int64_t> Executor::run_path_call(RpcCall& call, InodeNumber directory) const {
  const RpcRequest& request = call.request;
  if (request.operation == Operation::kGetStatus) {
    return write_status(call, TRY(find_target(call, directory, PathPurpose::kStat)).attributes);
  }
  if (request.operation == Operation::kCheckAccess) {
    if ((request.access_mask & ~(R_OK | W_OK | X_OK)) != 0) return request_fallback();
    if (!TRY(find_target(call, directory, PathPurpose::kAccess)).has_access)
      return request_fallback();
    return 0;
  }
  const Attributes link = TRY(find_target(call, directory, PathPurpose::kLookUp)).attributes;
  if (!S_ISLNK(link.mode)) return -EINVAL;
  const std::string target = TRY(file_system_.read_symlink(caller_, link.inode));
  return write_output(call, std::as_bytes(std::span(target)));
}

// A process may hold an fcntl lock from before its exec(), which only the kernel's close()
// releases.
Result<File> Executor::open_file(const RpcCall& call, InodeNumber directory,
                                 InodeNumber& parent) const {
  PathTarget target = TRY(find_target(call, directory, PathPurpose::kRead));
  if (!target.file || kernel_.has_record_lock(target.attributes.inode)) return request_fallback();
  parent = target.parent;
  return std::move(*target.file);
}

Result<int64_t> Executor::run_file_call(RpcCall& call, File& file) const {
  const InodeNumber inode = file.get_initial_attributes().inode;
  if (kernel_.has_mapping(inode) || call.request.offset > kMaxFileSize) return request_fallback();
  if (call.request.operation == Operation::kRead) {
    return TRY(file.read(caller_, call.request.offset, call.output));
  }
  return write_status(call, TRY(file_system_.get_attributes(caller_, inode)));
}

}  // namespace poolfs::run
