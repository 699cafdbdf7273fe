// Requests that create, remove or move a name.
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/requests/reply_encoding.h"

namespace poolfs::fuse {
namespace {

Result<RenameMode> decode_rename_mode(uint32_t flags) {
  switch (flags) {
    case 0:
      return RenameMode::kReplace;
    case RENAME_NOREPLACE:
      return RenameMode::kNoReplace;
    case RENAME_EXCHANGE:
      return RenameMode::kExchange;
    default:
      return make_error(EINVAL);
  }
}

}  // namespace

Reply PoolHandler::reply_with_entry(const RequestContext& context, const BindingKey& key,
                                    const Attributes& attributes) {
  return context.request.write_reply(
      encode_entry(bind_node(context, key, attributes).node_id, attributes));
}

Reply PoolHandler::make_directory(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_mkdir_in>();
  const BindingKey key = context.take_name();
  return reply_with_entry(
      context, key,
      TRY(file_system_.make_directory(context.make_creator(arguments.umask), context.node.inode,
                                      key.name, arguments.mode)));
}

Reply PoolHandler::make_node(const RequestContext& context) {
  const auto arguments = context.request.take_arguments<fuse_mknod_in>();
  const BindingKey key = context.take_name();
  return reply_with_entry(
      context, key,
      TRY(file_system_.make_node(context.make_creator(arguments.umask), context.node.inode,
                                 key.name, arguments.mode, arguments.rdev)));
}

Reply PoolHandler::make_symlink(const RequestContext& context) {
  const BindingKey key = context.take_name();
  const std::string_view target = context.request.take_name();
  return reply_with_entry(
      context, key,
      TRY(file_system_.make_symlink(context.caller, context.node.inode, key.name, target)));
}

Reply PoolHandler::link_inode(const RequestContext& context) {
  const uint64_t source_id = context.request.take_arguments<fuse_link_in>().oldnodeid;
  const BindingKey key = context.take_name();
  // A link must not publish a file without its stores.
  if (const auto file = nodes_.find_file(source_id)) {
    TRY(file_cache_.flush_dirty_pages(*file, context.request.prepare_wait));
  }
  const Attributes attributes = TRY(file_system_.link(
      context.caller, nodes_.get_info(source_id).inode, context.node.inode, key.name));
  return reply_with_entry(context, key, attributes);
}

// The kernel marks the directory that it looked up as removed, even if another host had moved that
// one away.
Reply PoolHandler::remove_entry(const RequestContext& context) {
  const BindingKey key = context.take_name();
  TRY(context.request.header.opcode == FUSE_RMDIR
          ? file_system_.remove_directory(context.caller, context.node.inode, key.name)
          : file_system_.unlink(context.caller, context.node.inode, key.name));
  if (context.request.header.opcode == FUSE_RMDIR) directories_.remove_name(key);
  return 0;
}

// A rename must not publish a file without its stores.
Result<void> PoolHandler::save_named_file(const RequestContext& context, const BindingKey& key) {
  if (!file_cache_.has_mappings()) return {};
  const Result<Attributes> attributes = file_system_.lookup(
      {.stop_token = context.caller.stop_token}, nodes_.get_info(key.parent_id).inode, key.name);
  // The rename reports an error of the lookup.
  const auto file = attributes ? nodes_.find_file(nodes_.choose_file_id(*attributes)) : nullptr;
  return file ? file_cache_.flush_dirty_pages(*file, context.request.prepare_wait) : Result<void>();
}

Reply PoolHandler::rename_entry(const RequestContext& context, uint64_t target_parent_id,
                                uint32_t flags) {
  const RenameMode mode = TRY(decode_rename_mode(flags));
  const RenameCondition condition = shortcuts_.make_rename_condition(context.request.header.pid);
  threads_.access_record(context.request.header.pid, [](ThreadRecord& record) { record = {}; });
  const BindingKey source = context.take_name();
  const BindingKey target{target_parent_id, context.request.take_name()};
  TRY(save_named_file(context, source));
  if (mode == RenameMode::kExchange) TRY(save_named_file(context, target));
  TRY(file_system_.rename(context.caller, context.node.inode, source.name,
                          nodes_.get_info(target_parent_id).inode, target.name, mode, condition));
  directories_.move_name(source, target, mode);
  return 0;
}

}  // namespace poolfs::fuse
