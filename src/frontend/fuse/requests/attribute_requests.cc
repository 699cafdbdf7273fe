// Extended attributes. No reply is ENOSYS, which would stop the requests for every name.
#include <linux/capability.h>

#include "common/extended_attributes.h"
#include "frontend/caller/thread_status.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/mount_api/ioctl.h"

namespace poolfs::fuse {
namespace {

// A `max_size` of 0 asks for the size of `bytes`.
Reply write_sized_reply(Request& request, uint32_t max_size, std::string_view bytes) {
  if (max_size == 0)
    return request.write_reply(fuse_getxattr_out{static_cast<uint32_t>(bytes.size()), 0});
  if (bytes.size() > max_size) return make_error(ERANGE);
  return bytes.copy(reinterpret_cast<char*>(request.reply_buffer.data()), bytes.size());
}

}  // namespace

bool PoolHandler::is_unsupported_attribute_query(Request& request) {
  const std::span<const std::byte> payload = request.payload;
  request.take_arguments<fuse_getxattr_in>();
  const std::string_view name = request.take_name();
  request.payload = payload;
  return get_attribute_namespace(name) == AttributeNamespace::kUnsupported;
}

Reply PoolHandler::get_extended_attribute(const RequestContext& context) {
  Request& request = context.request;
  const uint32_t max_size = request.take_arguments<fuse_getxattr_in>().size;
  const std::string value = TRY(
      file_system_.get_extended_attribute(context.caller, context.node.inode, request.take_name()));
  return write_sized_reply(request, max_size, value);
}

// The kernel requires CAP_SYS_ADMIN for every other access to the trusted namespace, but leaves the
// listing to the file system.
Reply PoolHandler::list_extended_attributes(const RequestContext& context) {
  Request& request = context.request;
  const uint32_t max_size = request.take_arguments<fuse_getxattr_in>().size;
  std::string names;
  for (const std::string& name :
       TRY(file_system_.list_extended_attributes(context.caller, context.node.inode))) {
    if (get_attribute_namespace(name) != AttributeNamespace::kTrusted ||
        (has_effective_capability(request.header.pid, request.header.uid, CAP_SYS_ADMIN) &&
         has_daemon_uid_map(request.header.pid))) {
      names.append(name).push_back('\0');
    }
  }
  return write_sized_reply(request, max_size, names);
}

Reply PoolHandler::set_extended_attribute(const RequestContext& context) {
  // The mount does not negotiate the longer fuse_setxattr_in.
  struct Arguments {
    uint32_t size;
    int flags;
  };
  Request& request = context.request;
  const auto arguments = request.take_arguments<Arguments>();
  const std::string_view name = request.take_name();
  if (name == kWriteTokenAttribute) {
    if (arguments.size != sizeof(uint64_t)) return make_error(EINVAL);
    write_tokens_.add_grant(
        {request.take_value<uint64_t>(), context.node.inode, context.caller.uid});
    return 0;
  }
  const std::string_view value(reinterpret_cast<const char*>(request.payload.data()),
                               std::min<size_t>(arguments.size, request.payload.size()));
  return make_empty_reply(file_system_.set_extended_attribute(context.caller, context.node.inode,
                                                              name, value, arguments.flags));
}

}  // namespace poolfs::fuse
