// The requests of `poolfs pin` and `poolfs prune`.
#include "fuse/ioctl.h"
#include "fuse/pool_handler.h"

namespace poolfs::fuse {

Reply PoolHandler::run_ioctl(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_ioctl_in>();
  if ((arguments.flags & FUSE_IOCTL_DIR) == 0) return make_error(ENOTTY);
  switch (arguments.cmd) {
    case kPinIoctl:
      TRY(file_system_.pin_directory(call.caller, call.node.inode));
      break;
    case kConditionalUnlinkIoctl: {
      const auto unlink = call.request.take_value<ConditionalUnlinkArguments>();
      const std::string_view name(unlink.name.data(),
                                  strnlen(unlink.name.data(), unlink.name.size()));
      TRY(file_system_.unlink(call.caller, call.node.inode, name, unlink.condition));
      break;
    }
    case kSpaceUsageIoctl:
      return call.request.write_reply(fuse_ioctl_out{},
                                      TRY(file_system_.get_space_usage(call.caller)));
    case kReclaimIoctl:
      TRY(file_system_.reclaim_space());
      break;
    case kReclaimOrphansIoctl:
      TRY(file_system_.reclaim_space(ReclaimScope::kOrphans));
      break;
    default:
      return make_error(ENOTTY);
  }
  return call.request.write_reply(fuse_ioctl_out{});
}

Reply PoolHandler::run_control_request(const Call& /*call*/) { return make_error(EOPNOTSUPP); }

}  // namespace poolfs::fuse
