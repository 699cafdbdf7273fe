#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "simulation/model/transition.h"

namespace poolfs::simulation {
namespace {

using Detail = Transition::Detail;

void resize_file(ModelInode& inode, uint64_t size) {
  if (size < inode.attributes.size) inode.content.clear_range(size, inode.attributes.size - size);
  inode.attributes.size = size;
  inode.attributes.modify_time = kTimeNow;
}

}  // namespace

void check_lock_state(Transition& transition, bool is_write) {
  const ModelHandle* handle = transition.state.find_handle(transition.operation.handle);
  if (handle == nullptr) return;
  if (handle->may_lock_be_broken) transition.allow_error(EIO);
  transition.require(!is_write || !handle->is_lock_broken, EIO);
}

void add_handle(Transition& transition, const ModelInode& inode) {
  const HistoryEntry& entry = transition.entry;
  if (!entry.has_returned()) return;
  transition.state.handles.push_back({.id = entry.id, .host = entry.host, .inode = inode.id});
}

void apply_open(Transition& transition, ModelInode& inode) {
  const int flags = transition.operation.flags;
  const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
  transition.require(!S_ISLNK(inode.attributes.mode), ELOOP);
  transition.require(!is_writable || !S_ISDIR(inode.attributes.mode), EISDIR);
  transition.require(!is_writable || !inode.attributes.is_sealed, EROFS);
  transition.require(!is_writable || !inode.attributes.is_immutable, EPERM);
  transition.require_access(inode, is_writable ? R_OK | W_OK : R_OK);
  if (!transition.begin_effect()) return;
  if ((flags & O_TRUNC) != 0) resize_file(inode, 0);
  transition.expect_attributes(inode, Detail::kPartial);
  add_handle(transition, inode);
}

void apply_read(Transition& transition, ModelInode& inode) {
  const Operation& operation = transition.operation;
  const uint64_t size = inode.attributes.size;
  const bool is_symlink_read = operation.kind == OperationKind::kReadSymlink;
  transition.require(S_ISLNK(inode.attributes.mode) || !is_symlink_read, EINVAL);
  check_lock_state(transition, false);
  if (!transition.begin_effect()) return;
  const uint64_t available_size = size - std::min(size, operation.offset);
  const uint64_t length =
      is_symlink_read ? size : std::min<uint64_t>(operation.payload.length, available_size);
  transition.expect(transition.outcome.bytes.size() == length &&
                    transition.outcome.bytes == inode.content.read_range(operation.offset, length));
}

void apply_write(Transition& transition, ModelInode& inode) {
  const Operation& operation = transition.operation;
  transition.require(!inode.attributes.is_immutable, EPERM);
  check_lock_state(transition, true);
  if (!transition.begin_effect()) return;
  const uint64_t size = inode.attributes.size;
  if (operation.kind == OperationKind::kPunchHole) {
    inode.content.clear_range(operation.offset, operation.payload.length);
    return resize_file(inode, size);
  }
  if (operation.kind == OperationKind::kAllocate) {
    return resize_file(inode, std::max(size, operation.offset + operation.payload.length));
  }
  const uint64_t offset = operation.kind == OperationKind::kAppend ? size : operation.offset;
  if (!transition.entry.has_unread_payload) inode.content.write_payload(offset, operation.payload);
  resize_file(inode, std::max(size, offset + operation.payload.length));
  transition.expect(transition.outcome.written_size == operation.payload.length);
}

void apply_set_attributes(Transition& transition, ModelInode& inode) {
  const Operation& operation = transition.operation;
  const AttributeUpdate& update = operation.update;
  Attributes& attributes = inode.attributes;
  transition.require(!attributes.is_sealed, EROFS);
  if (update.mode || update.uid) {
    const bool is_unchanged =
        update.mode.value_or(attributes.mode & ALLPERMS) == (attributes.mode & ALLPERMS) &&
        update.uid.value_or(attributes.uid) == attributes.uid;
    transition.require(!attributes.is_pinned || is_unchanged, EBUSY);
    transition.require(transition.is_owner(inode), EPERM);
  }
  if (update.size) {
    transition.require(S_ISREG(attributes.mode), S_ISDIR(attributes.mode) ? EISDIR : EINVAL);
    transition.require(!attributes.is_immutable, EPERM);
    if (operation.handle == kNoHandle) transition.require_access(inode, W_OK);
    check_lock_state(transition, true);
  }
  if ((update.access_time || update.modify_time) && !transition.is_owner(inode)) {
    const bool is_touch = update.access_time == kTimeNow && update.modify_time == kTimeNow;
    if (transition.require(is_touch, EPERM)) transition.require_access(inode, W_OK);
  }
  if (!transition.begin_effect()) return;
  // truncate(2) to the same size keeps the modification time, and ftruncate(2) sets it.
  if (update.size && (update.size != attributes.size || operation.handle != kNoHandle)) {
    resize_file(inode, *update.size);
  }
  if (update.mode) attributes.mode = (attributes.mode & S_IFMT) | *update.mode;
  attributes.uid = update.uid.value_or(attributes.uid);
  attributes.access_time = update.access_time.value_or(attributes.access_time);
  attributes.modify_time = update.modify_time.value_or(attributes.modify_time);
  transition.expect_attributes(inode, Detail::kPartial);
}

void apply_get_extended_attribute(Transition& transition, ModelInode& inode) {
  transition.require(inode.extended_attribute.length != 0, ENODATA);
  transition.require_access(inode, R_OK);
  if (!transition.begin_effect()) return;
  transition.expect(
      std::ranges::equal(transition.outcome.bytes, get_payload_bytes(inode.extended_attribute)));
}

void apply_set_extended_attribute(Transition& transition, ModelInode& inode) {
  const Payload payload = transition.operation.payload;
  const uint32_t mode = inode.attributes.mode;
  const bool is_sticky = S_ISDIR(mode) && (mode & S_ISVTX) != 0;
  transition.require(!inode.attributes.is_sealed, EROFS);
  transition.require(!S_ISLNK(mode) && (!is_sticky || transition.is_owner(inode)), EPERM);
  transition.require(payload.length != 0 || inode.extended_attribute.length != 0, ENODATA);
  transition.require_access(inode, W_OK);
  if (transition.begin_effect()) inode.extended_attribute = payload;
}

void apply_pin(Transition& transition, ModelInode& directory) {
  transition.require(directory.attributes.link_count != 0, ENOENT);
  if (transition.begin_effect()) directory.attributes.is_pinned = true;
}

void apply_unpin(Transition& transition, ModelInode& directory) {
  transition.require(!directory.attributes.is_pinned || transition.is_owner(directory), EPERM);
  if (transition.begin_effect()) directory.attributes.is_pinned = false;
}

void apply_create_cache_tree(Transition& transition, ModelInode& directory) {
  transition.require(directory.attributes.link_count != 0, ENOENT);
  uint16_t& tree = directory.attributes.cache_tree;
  if (!transition.begin_effect() || tree != 0) return;
  tree = transition.state.get_inode(directory.parent).attributes.cache_tree;
  if (tree == 0) tree = transition.entry.id + 1;
}

void apply_inherit_cache_tree(Transition& transition, ModelInode& parent) {
  // This orders the step after that of its parent.
  transition.require(parent.attributes.cache_tree != 0 || parent.attributes.link_count == 0,
                     EAGAIN);
  const ModelName* name = transition.state.find_name(parent.id, transition.operation.name);
  if (!transition.begin_effect() || name == nullptr) return;
  Attributes& child = transition.state.get_inode(name->inode).attributes;
  if (S_ISDIR(child.mode) && child.cache_tree == 0) child.cache_tree = parent.attributes.cache_tree;
}

void apply_set_lock(Transition& transition, ModelInode& inode) {
  const LockType type = transition.operation.lock_type;
  ModelHandle* own = transition.state.find_handle(transition.operation.handle);
  if (!transition.require(own != nullptr, EBADF)) return;
  if (own->may_lock_be_broken) transition.allow_error(EIO);
  std::vector<ModelHandle*> conflicts;
  for (ModelHandle& other : transition.state.handles) {
    if (&other == own || other.inode != inode.id) continue;
    if (std::min(type, other.lock_type) == LockType::kUnlock) continue;
    if (std::max(type, other.lock_type) != LockType::kExclusive) continue;
    transition.allow_error(EAGAIN);
    transition.require(other.may_lock_be_broken, EAGAIN);
    conflicts.push_back(&other);
  }
  if (!transition.begin_effect()) return;
  for (ModelHandle* other : conflicts) other->is_lock_broken = true;
  own->lock_type = type;
  own->is_lock_broken = false;
}

}  // namespace poolfs::simulation
