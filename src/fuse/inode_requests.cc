// Requests on an inode as a whole.
#include "fuse/pool_handler.h"
#include "fuse/reply_encoding.h"

namespace poolfs::fuse {

Reply PoolHandler::set_attributes(const Call& call) {
  const auto arguments = call.request.take_arguments<fuse_setattr_in>();
  const AttributeUpdate update = decode_attribute_update(arguments);
  const Attributes attributes =
      TRY((arguments.valid & FATTR_FH) != 0
              ? HandleTable::get_handle(arguments.fh).file.set_attributes(call.caller, update)
              : file_system_.set_attributes(call.caller, call.node.inode, update));
  return call.request.write_reply(encode_attributes(attributes));
}

Reply PoolHandler::read_symlink(const Call& call) {
  const std::string target = TRY(file_system_.read_symlink(call.caller, call.node.inode));
  std::memcpy(call.request.reply_buffer.data(), target.data(), target.size());
  return target.size();
}

}  // namespace poolfs::fuse
