// lookup, stat, access and readlink.
#include "fs/ops/lookup.h"

#include "fs/data/file_data.h"
#include "fs/directory/move_word.h"
#include "fs/directory/names.h"
#include "fs/directory/placement.h"
#include "fs/inode/attribute_record.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"
#include "fs/mount_support.h"
#include "fs/transfer_support.h"

namespace poolfs {
namespace {

Result<Name> look_up_name(Context& context, InodeNumber parent, std::string_view entry_name) {
  prefetch_entry(context.txn, {RecordKind::kName, parent, entry_name});
  return find_name(context, TRY(load_parent(context, parent, entry_name)), entry_name);
}

}  // namespace

Result<Inode> look_up_inode(Context& context, InodeNumber parent, std::string_view entry_name) {
  prefetch_entry(context.txn, {RecordKind::kName, parent, entry_name});
  return look_up_inode(context, TRY(load_path_start(context, parent, entry_name)), entry_name);
}

Result<Inode> look_up_inode(Context& context, const Inode& parent, std::string_view entry_name) {
  if (!is_dot_or_dot_dot(entry_name)) {
    if (auto child = TRY(find_distributed_child(context, parent, entry_name))) return *child;
    return load_named_inode(context, TRY(find_name(context, parent, entry_name)));
  }
  TRY(check_permission(context.caller, parent, X_OK));
  if (entry_name == ".") return parent;
  if (parent.record.is_orphan()) return make_error(ENOENT);
  return load_directory(context, parent.record.parent, parent.get_partition());
}

Result<std::span<const Word>> sample_times(Context& context, const Inode& inode,
                                           bool accepts_later_times) {
  if (!inode.is_in_overlay()) return std::span<const Word>();
  return context.txn.sample(
      get_inode_word(context.layout, inode, kAccessTimeWord), kWordsPerLine,
      accepts_later_times ? std::optional(get_inode_slot(context.layout, inode)) : std::nullopt);
}

Result<Attributes> make_lookup_attributes(Context& context, const Inode& inode,
                                          std::span<const Word> times) {
  if (!inode.is_in_overlay()) return load_attributes(context, inode);
  Attributes attributes = get_partial_attributes(inode);
  attributes.access_time = static_cast<Timestamp>(times[kAccessTimeWord].value);
  attributes.modify_time = static_cast<Timestamp>(times[kModifyTimeWord].value);
  attributes.change_time = static_cast<Timestamp>(times[kChangeTimeWord].value);
  return attributes;
}

Result<Attributes> get_lookup_attributes(Context& context, const Inode& inode) {
  return inode.is_sealed ? load_attributes(context, inode) : get_partial_attributes(inode);
}

Result<Attributes> FileSystem::lookup(const Caller& caller, InodeNumber parent,
                                      std::string_view name) {
  return volume_->run(caller, Access::kRead, [&](Context& context) -> Result<Attributes> {
    if (is_dot_or_dot_dot(name)) {
      return load_attributes(context, TRY(look_up_inode(context, parent, name)));
    }
    const Inode inode = TRY(look_up_inode(context, parent, name));
    const auto times = TRY(sample_times(context, inode));
    TRY(context.txn.validate());
    return make_lookup_attributes(context, inode, times);
  });
}

Result<bool> MountSupport::is_same_inode(FileSystem& file_system, const Caller& caller,
                                         InodeNumber first_parent, std::string_view first_name,
                                         InodeNumber second_parent, std::string_view second_name) {
  return file_system.volume_->run(caller, Access::kRead, [&](Context& context) -> Result<bool> {
    const Inode first = TRY(look_up_inode(context, first_parent, first_name));
    const Inode second = TRY(look_up_inode(context, second_parent, second_name));
    return first.record.number == second.record.number;
  });
}

Result<Attributes> FileSystem::get_attributes(const Caller& caller, InodeNumber inode) {
  return volume_->run(caller, Access::kRead, [&](Context& context) -> Result<Attributes> {
    return load_attributes(context, TRY(load_inode(context, inode)));
  });
}

Result<NamedInode> TransferSupport::look_up_name_version(FileSystem& file_system,
                                                         const Caller& caller, InodeNumber parent,
                                                         std::string_view entry_name) {
  return file_system.volume_->run(
      caller, Access::kRead, [&](Context& context) -> Result<NamedInode> {
        const Name name = TRY(look_up_name(context, parent, entry_name));
        NamedInode result{TRY(load_attributes(context, TRY(load_named_inode(context, name))))};
        // A name of the base image has version 0 until its first change, and then keeps a slot.
        if (name.entry.is_present) {
          result.name_version = static_cast<uint64_t>(get_transaction_id(
              TRY(context.txn.load_original(context.layout.get_slot(name.entry.slot)))));
        }
        return result;
      });
}

Result<FileContent> TransferSupport::read_file_version(FileSystem& file_system,
                                                       const Caller& caller, InodeNumber file,
                                                       std::span<std::byte> buffer,
                                                       std::string* extended_attributes) {
  if (!is_superuser(caller)) return make_error(EPERM);
  return file_system.volume_->run(
      caller, Access::kRead, [&](Context& context) -> Result<FileContent> {
        const Inode inode = TRY(load_inode(context, file));
        if (!S_ISREG(inode.record.mode) || buffer.size() > kMaxAtomicWriteSize)
          return make_error(EINVAL);
        const Attributes attributes = TRY(load_attributes(context, inode));
        if (extended_attributes != nullptr)
          *extended_attributes =
              encode_extended_attributes(TRY(load_extended_attributes(context, inode)));
        return FileContent{attributes, TRY(read_data(context, inode, 0, buffer))};
      });
}

Result<DirectoryState> MountSupport::get_directory_state(FileSystem& file_system,
                                                         const Caller& caller,
                                                         InodeNumber directory) {
  return file_system.volume_->run(
      caller, Access::kRead, [&](Context& context) -> Result<DirectoryState> {
        const Inode inode = TRY(load_inode(context, directory));
        if (inode.is_sealed) return DirectoryState{TRY(load_attributes(context, inode)), {}};
        const PoolOffset address = get_move_word(context.layout, inode.get_partition());
        context.txn.refresh(address);
        const Attributes attributes = TRY(load_attributes(context, inode));
        const std::span<const Word> words = TRY(context.txn.sample(address, 1));
        TRY(context.txn.validate());
        return DirectoryState{attributes, get_rename_version(context.layout, words[0])};
      });
}

uint32_t MountSupport::get_partition_count(const FileSystem& file_system) {
  return file_system.volume_->get_layout().get_partition_count();
}

uint32_t MountSupport::get_home_partition(const FileSystem& file_system, InodeNumber inode) {
  return to_integer(file_system.volume_->get_layout().get_home_partition(inode));
}

Result<void> MountSupport::update_content_states(FileSystem& file_system, const Caller& caller,
                                                 std::span<ContentState> states) {
  constexpr size_t kMaxBatchSize = 2048;
  std::vector<Word> words(states.size());
  std::vector<PoolOperation> loads;
  for (size_t index = 0; index < states.size(); ++index) {
    if (!states[index].content_version) continue;
    loads.push_back(
        PoolOperation::make_load(PoolOffset{states[index].word_address}, {&words[index], 1}));
  }
  for (size_t start = 0; start < loads.size(); start += kMaxBatchSize) {
    TRY(file_system.volume_->run_with_connection(
        caller.stop_token, [&](ReconnectingConnection& connection) {
          return connection.execute_reads(
              std::span(loads).subspan(start, std::min(kMaxBatchSize, loads.size() - start)));
        }));
  }
  for (size_t index = 0; index < states.size(); ++index) {
    ContentState& state = states[index];
    if (state.content_version && is_clean(words[index]) &&
        get_transaction_id(words[index]) == TransactionId{state.word_transaction_id}) {
      continue;
    }
    const auto load_state = [&](Context& context) -> Result<ContentState> {
      const Inode inode = TRY(load_unrecovered_inode(context, state.inode));
      // A base inode has no slot to watch. Its first change inserts it into the overlay, which
      // changes its home bucket's version (R5).
      const PoolOffset address = inode.is_in_overlay() ? get_inode_slot(context.layout, inode)
                                                       : get_overwrite_guard(context.layout, inode);
      const TransactionId transaction_id =
          get_transaction_id(TRY(context.txn.load_original(address)));
      return ContentState{state.inode, inode.content_version, inode.record.size,
                          to_integer(address), static_cast<uint64_t>(transaction_id)};
    };
    state = file_system.volume_->run(caller, Access::kRead, load_state)
                .value_or(ContentState{state.inode});
  }
  return {};
}

Result<void> FileSystem::check_access(const Caller& caller, InodeNumber inode, int mask) {
  if ((mask & ~(R_OK | W_OK | X_OK)) != 0) return make_error(EINVAL);
  return volume_->run(caller, Access::kRead, [&](Context& context) -> Result<void> {
    TRY(check_permission(caller, TRY(load_inode(context, inode, choose_random_partition(context))),
                         mask));
    if ((mask & W_OK) != 0 && volume_->is_read_only()) return make_error(EROFS);
    return {};
  });
}

Result<std::string> FileSystem::read_symlink(const Caller& caller, InodeNumber inode_number) {
  bool is_in_tree = false;
  auto result = volume_->run(caller, Access::kRead, [&](Context& context) -> Result<std::string> {
    const Inode inode = TRY(load_inode(context, inode_number));
    if (!S_ISLNK(inode.record.mode)) return make_error(EINVAL);
    std::string target(std::min(inode.record.size, kMaxSymlinkLength), '\0');
    refresh_times(context, inode);
    TRY(read_data(context, inode, 0, std::as_writable_bytes(std::span(target))));
    record_access(context, inode);
    is_in_tree = inode.record.cache_tree != 0;
    return target;
  });
  // No hazard slot keeps the link from being evicted while its use is pending.
  if (result && is_in_tree) save_pending_access(*volume_, caller.stop_token, inode_number);
  return result;
}

}  // namespace poolfs
