#include "frontend/run/server/executor.h"

#include <fcntl.h>

#include "frontend/file_status.h"

namespace poolfs::run {
namespace {

// Copies what fits into `call.output`, and returns its size.
int64_t write_output(const RpcCall& call, std::span<const std::byte> bytes) {
  bytes = bytes.first(std::min(bytes.size(), call.output.size()));
  std::ranges::copy(bytes, call.output.begin());
  return std::ssize(bytes);
}

}  // namespace

int64_t encode_result(const Result<int64_t>& result) {
  if (result) return *result;
  return result.error().code == ENOENT ? -ENOENT : kFallback;
}

// On the mount, stat() also saves the stores of a file's mappings, and refreshes its cached pages
// and size. A mapping that ends during the walk saves its stores too late for it.
Result<Attributes> Executor::load_status(const RpcCall& call, InodeNumber directory) const {
  const auto run_walk = [&]() -> Result<Attributes> {
    const Attributes attributes = TRY(find_target(call, directory, PathPurpose::kStat)).attributes;
    if (kernel_.is_file_open(attributes.inode)) return request_fallback();
    return attributes;
  };
  if (!kernel_.has_mappings()) return run_walk();
  const InodeNumber inode = TRY(run_walk()).inode;
  const Attributes attributes = TRY(run_walk());
  if (attributes.inode != inode) return request_fallback();
  return attributes;
}

Result<PathTarget> Executor::find_target(const RpcCall& call, InodeNumber directory,
                                         PathPurpose purpose) const {
  return walk_path(file_system_, caller_, directory, call, purpose);
}

Result<int64_t> Executor::run_path_call(RpcCall& call, InodeNumber directory) const {
  const RpcRequest& request = call.request;
  if (request.operation == Operation::kGetStatus) {
    const struct stat status = make_file_status(TRY(load_status(call, directory)));
    return write_output(call, std::as_bytes(std::span(&status, 1)));
  }
  if (request.operation == Operation::kCheckAbsence) {
    TRY(find_target(call, directory, PathPurpose::kLookUp));
    return request_fallback();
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

}  // namespace poolfs::run
