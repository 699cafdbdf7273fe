// Requests that create, remove or move a name.
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "frontend/caller/path_inspection.h"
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
      encode_entry(bind_node(context, key, attributes, context.start_time).node_id, attributes));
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
  const auto file = nodes_.find_file(source_id);
  if (file) anonymous_lookups_.record_use(source_id, file->inode);
  TRY(refuse_rename_alias(context, file.get()));
  TRY(save_published_file(context, nodes_.get_info(source_id).inode, file.get()));
  const auto link = [&] {
    return file_system_.link(context.caller, nodes_.get_info(source_id).inode, context.node.inode,
                             key.name);
  };
  const Result<Attributes> attributes =
      file ? file_cache_.run_forced_change(*file, context.request, false, link) : link();
  if (!attributes) return link_replaced_file(context, source_id, key, attributes.error());
  return reply_with_entry(context, key, *attributes);
}

// Another host may have replaced the source since its LOOKUP, and the kernel does not repeat a call
// after ENOENT. `error` is that of the node `source_id`.
Reply PoolHandler::link_replaced_file(const RequestContext& context, uint64_t source_id,
                                      const BindingKey& key, Error error) {
  const auto is_removed = [&] { return error.code == ENOENT || error.code == ESTALE; };
  const uint32_t thread_id = context.request.header.pid;
  FoundName source = threads_.access_record(
      thread_id, [](const ThreadRecord& record) { return record.latest_file; });
  if (!is_removed() || source.node_id != source_id ||
      !is_thread_linking_name(thread_id, source.name))
    return tl::make_unexpected(std::move(error));
  const Caller root{.stop_token = context.caller.stop_token};
  while (is_removed()) {
    const Attributes current =
        TRY(file_system_.lookup(root, nodes_.get_info(source.parent_id).inode, source.name));
    if (current.inode == std::exchange(source.inode, current.inode)) break;
    // The kernel must follow a symbolic link, and checks the type of the reply.
    if (!S_ISREG(current.mode)) return make_error(ESTALE);
    TRY(save_published_file(context, current.inode,
                            nodes_.find_file(nodes_.choose_file_id(current)).get()));
    const Result<Attributes> attributes =
        file_system_.link(context.caller, current.inode, context.node.inode, key.name);
    if (attributes) {
      // The NodeTable lacks this node, so the next use of the name looks the file up.
      directories_.unbind_name(key);
      return context.request.write_reply(encode_entry(nodes_.generate_alias_id(), *attributes));
    }
    error = attributes.error();
  }
  return tl::make_unexpected(std::move(error));
}

// The kernel decrements its link count after the reply, even if another reply has given it the new
// count meanwhile, and it refuses to link a file whose count is 0.
void PoolHandler::record_link_removal(const RequestContext& context, const BindingKey& key) {
  const uint32_t thread_id = context.request.header.pid;
  const uint64_t node_id = threads_.access_record(thread_id, [&](const ThreadRecord& record) {
    return record.latest.get_key() == key ? record.node_id : 0;
  });
  if (const auto file = node_id != 0 ? nodes_.find_file(node_id) : nullptr) {
    file->set_pending_unlink(thread_id);
  }
}

// Returns the directories of which the kernel may have one under `key` for this RMDIR or RENAME.
std::vector<InodeNumber> PoolHandler::take_found_directories(const RequestContext& context,
                                                             const BindingKey& key) {
  const fuse_in_header& header = context.request.header;
  std::vector<InodeNumber> directories;
  if (header.pid == kAnonymousThreadId) {
    directories = anonymous_lookups_.find_directories(key);
  } else {
    const uint64_t node_id = threads_.access_record(header.pid, [&](const ThreadRecord& record) {
      return record.latest.get_key() == key ? record.latest.node_id : 0;
    });
    if (const auto chain = directories_.copy_chain(node_id); !chain.empty())
      directories = {chain.front().inode};
  }
  anonymous_lookups_.record_directory_lock(header.nodeid);
  if (key.parent_id != header.nodeid) anonymous_lookups_.record_directory_lock(key.parent_id);
  return directories;
}

// After an RMDIR or RENAME, the kernel marks the directory that it has looked up as removed, even
// if another host has moved that one away. So `remove` gets the one directory that it may remove,
// and otherwise fails with ESTALE. The mark does no harm to a directory that is removed already.
Result<void> PoolHandler::remove_found_directory(
    const RequestContext& context, std::vector<InodeNumber> directories,
    const std::function<Result<void>(std::optional<InodeNumber>)>& remove) {
  const auto is_removed = [&](InodeNumber directory) {
    const Result<Attributes> attributes =
        file_system_.get_attributes({.stop_token = context.caller.stop_token}, directory);
    return attributes ? attributes->link_count == 0 : attributes.error().code == ESTALE;
  };
  while (!directories.empty()) {
    if (directories.size() == 1) {
      Result<void> result = remove(directories.front());
      if (result || result.error().code != ESTALE) return result;
    }
    if (std::erase_if(directories, is_removed) == 0) return make_error(ESTALE);
  }
  return remove(std::nullopt);
}

Reply PoolHandler::remove_entry(const RequestContext& context) {
  const BindingKey key = context.take_name();
  if (auto reply = answer_removal_name(context, key.name)) return *std::move(reply);
  record_link_removal(context, key);
  if (context.request.header.opcode == FUSE_UNLINK)
    return make_empty_reply(file_system_.unlink(context.caller, context.node.inode, key.name));
  const auto remove = [&](std::optional<InodeNumber> directory) {
    return file_system_.remove_directory(context.caller, context.node.inode, key.name, directory);
  };
  TRY(remove_found_directory(context, take_found_directories(context, key), remove));
  directories_.remove_name(key);
  return 0;
}

// A rename or link must not publish a file without its stores. `file` may be null.
Result<void> PoolHandler::save_published_file(const RequestContext& context, InodeNumber inode,
                                              FileNode* file) {
  TRY(file != nullptr ? file_cache_.flush_dirty_pages(*file, context.request.prepare_wait)
                      : file_cache_.save_retained_stores(inode, context.request.prepare_wait));
  if (file != nullptr) file_cache_.check_dropped_pages(*file, context.request.prepare_wait);
  TRY(file_cache_.take_lost_store_error(inode));
  if (file == nullptr) return {};
  for (const auto& mark : file->copy_writer_marks(std::nullopt)) {
    // An error is ignored, since the RELEASE removes the mark.
    std::ignore = mark->record_publication(context.caller);
  }
  return {};
}

Result<void> PoolHandler::save_named_file(const RequestContext& context, const BindingKey& key) {
  if (!has_mappings()) return {};
  const Result<Attributes> attributes = file_system_.lookup(
      {.stop_token = context.caller.stop_token}, nodes_.get_info(key.parent_id).inode, key.name);
  if (!attributes && attributes.error().is_outage) return tl::make_unexpected(attributes.error());
  // The rename reports any other error of the lookup.
  if (!attributes) return {};
  return save_published_file(context, attributes->inode,
                             nodes_.find_file(nodes_.choose_file_id(*attributes)).get());
}

Reply PoolHandler::rename_entry(const RequestContext& context, uint64_t target_parent_id,
                                uint32_t flags) {
  const RenameMode mode = TRY(decode_rename_mode(flags));
  const RenameCondition condition = shortcuts_.make_rename_condition(context.request.header.pid);
  const BindingKey source = context.take_name();
  const BindingKey target{target_parent_id, context.request.take_name()};
  std::vector<InodeNumber> replaced_directories = take_found_directories(context, target);
  // A presumed source is a regular file, which replaces no directory.
  if (mode != RenameMode::kReplace || condition) replaced_directories.clear();
  record_link_removal(context, target);
  const auto [source_id, target_id] =
      threads_.access_record(context.request.header.pid, [&](ThreadRecord& record) {
        const std::pair node_ids(record.find_node_id(source), record.find_node_id(target));
        record.end_system_call();
        return node_ids;
      });
  TRY(submount_monitor_.check_rename(source, target, mode, context.request.prepare_wait));
  TRY(save_named_file(context, source));
  if (mode == RenameMode::kExchange) TRY(save_named_file(context, target));
  const auto rename = [&](std::optional<InodeNumber> directory) {
    const auto is_directory_replaced = [&](InodeNumber source_inode, InodeNumber target_inode) {
      return source_inode == InodeNumber{} || target_inode == directory;
    };
    return file_system_.rename(context.caller, context.node.inode, source.name,
                               nodes_.get_info(target_parent_id).inode, target.name, mode,
                               directory ? is_directory_replaced : condition);
  };
  TRY(remove_found_directory(context, std::move(replaced_directories), std::ref(rename)));
  directories_.move_name(source, target, mode, source_id, target_id);
  // A reply that moves a new ancestor below the renamed directory would now end in ELOOP. Until
  // this request ends, the kernel refuses that move with ESTALE instead, and repeats the call.
  if (source.parent_id != target.parent_id && directories_.has_entry(target)) {
    for (const auto& move : directories_.find_pending_moves(target.parent_id))
      wait_for_replies(context, move);
  }
  return 0;
}

}  // namespace poolfs::fuse
