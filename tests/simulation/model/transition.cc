#include "simulation/model/transition.h"

#include <sys/stat.h>

#include <algorithm>

namespace poolfs::simulation {
namespace {

using enum OperationKind;

void dispatch_operation(Transition& transition, ModelInode& inode, ModelInode& target_parent) {
  switch (transition.operation.kind) {
    case kLookup:
      return apply_lookup(transition, inode);
    case kGetAttributes:
      if (!transition.begin_effect()) return;
      return transition.expect_attributes(inode, Transition::Detail::kComplete);
    case kList:
      return apply_list(transition, inode);
    case kReadSymlink:
    case kRead:
      return apply_read(transition, inode);
    case kOpen:
      return apply_open(transition, inode);
    case kOpenAt:
      return apply_open_at(transition, inode);
    case kWrite:
    case kAppend:
    case kPunchHole:
    case kAllocate:
      return apply_write(transition, inode);
    case kSetAttributes:
      return apply_set_attributes(transition, inode);
    case kGetExtendedAttribute:
      return apply_get_extended_attribute(transition, inode);
    case kSetExtendedAttribute:
      return apply_set_extended_attribute(transition, inode);
    case kMakeDirectory:
      return apply_make_inode(transition, inode, S_IFDIR | transition.operation.mode);
    case kMakeSymlink:
      return apply_make_inode(transition, inode, S_IFLNK | ACCESSPERMS);
    case kLink:
      return apply_link(transition, inode, target_parent);
    case kUnlink:
    case kRemoveDirectory:
      return apply_remove(transition, inode);
    case kRename:
      return apply_rename(transition, inode, target_parent);
    case kCreateUnnamedFile:
      return apply_create_unnamed_file(transition, inode);
    case kPublishHandle:
      return apply_publish_handle(transition, inode, target_parent);
    case kPublishFile:
      return apply_publish_file(transition, inode);
    case kCreateCacheTree:
      return apply_create_cache_tree(transition, inode);
    case kInheritCacheTree:
      return apply_inherit_cache_tree(transition, inode);
    case kStatPath:
    case kOpenPath:
    case kReadPath:
      return apply_path_operation(transition, inode);
    case kUnpin:
      return apply_unpin(transition, inode);
    case kPin:
      return apply_pin(transition, inode);
    default:
      return apply_set_lock(transition, inode);
  }
}

// With two candidates, the outcome does not tell which one was freed.
bool apply_stale_outcome(ModelInode& inode, ModelInode& target_parent) {
  const bool is_first_candidate = inode.allocation != Allocation::kAllocated;
  const bool is_second_candidate = target_parent.allocation != Allocation::kAllocated;
  if (is_first_candidate != is_second_candidate ||
      (is_first_candidate && &inode == &target_parent)) {
    (is_first_candidate ? inode : target_parent).allocation = Allocation::kFreed;
  }
  return is_first_candidate || is_second_candidate;
}

bool apply_call(ModelState& state, const HistoryEntry& entry) {
  const Operation& operation = entry.operation;
  // Keeps the references below valid if the operation creates an inode.
  state.inodes.reserve(state.inodes.size() + 1);
  ModelInode* inode = state.find_inode(operation.inode);
  ModelInode* target_parent =
      operation.target_name.empty() ? inode : state.find_inode(operation.target_parent);
  if (inode == nullptr || target_parent == nullptr) return false;
  if (entry.outcome.error == ESTALE) return apply_stale_outcome(*inode, *target_parent);

  Transition transition(state, entry);
  // Locks do not depend on the inode's record. Nor does a read of an immutable file, which an
  // expired remote host can serve from its copy after the inode was freed.
  const bool may_read_copy =
      entry.is_remote && operation.kind == kRead && inode->attributes.is_immutable;
  if (operation.kind != kSetLock && !may_read_copy) {
    transition.require(inode->allocation != Allocation::kFreed, ESTALE);
    // An inode that is still usable while an unexpired host has it open was not freed.
    if (entry.outcome.error == 0) inode->allocation = Allocation::kAllocated;
  }
  dispatch_operation(transition, *inode, *target_parent);
  return transition.is_outcome_possible();
}

void mark_reclaimable_state(ModelState& state) {
  for (ModelInode& inode : state.inodes) {
    if (inode.attributes.link_count == 0 && inode.allocation == Allocation::kAllocated &&
        !state.has_unexpired_handle(inode.id)) {
      inode.allocation = Allocation::kMaybeFreed;
    }
  }
  for (ModelHandle& handle : state.handles) {
    handle.may_lock_be_broken |=
        handle.lock_type != LockType::kUnlock && state.is_host_expired(handle.host);
  }
}

}  // namespace

bool apply_entry(ModelState& state, const HistoryEntry& entry) {
  switch (entry.operation.kind) {
    case kExpireHost:
      state.expired_host_mask |= uint64_t{1} << entry.host;
      break;
    case kRenewLease:
      state.expired_host_mask &= ~(uint64_t{1} << entry.host);
      break;
    case kClose:
      std::erase_if(state.handles,
                    [&](auto& handle) { return handle.id == entry.operation.handle; });
      break;
    default:
      // The model has no host table: PinRaceTest checks this refusal.
      if (entry.outcome.error == EUSERS) return entry.operation.kind == kUnpin;
      // The model has no notion of space: any change may be refused, and then has no effect.
      if (entry.outcome.error == ENOSPC) return !is_query(entry.operation.kind);
      if (entry.outcome.error == ENOLCK) return entry.operation.handle != kNoHandle;
      if (entry.outcome.error == EINTR) return entry.operation.interrupt_delay.has_value();
      if (!apply_call(state, entry)) return false;
  }
  mark_reclaimable_state(state);
  return true;
}

bool Transition::require(bool condition, int error) {
  if (!condition) {
    must_fail_ = true;
    allow_error(error);
  }
  return condition;
}

bool Transition::require_access(const ModelInode& inode, int mask) {
  const Attributes& attributes = inode.attributes;
  const int shift = operation.uid == attributes.uid ? 6 : operation.uid == attributes.gid ? 3 : 0;
  return require(
      operation.uid == 0 || (attributes.mode >> shift & mask) == static_cast<uint32_t>(mask),
      EACCES);
}

bool Transition::is_owner(const ModelInode& inode) const {
  return operation.uid == 0 || operation.uid == inode.attributes.uid;
}

bool Transition::begin_effect() { return !must_fail_ && outcome.error == 0; }

void Transition::expect(bool condition) { is_contradicted_ |= entry.has_returned() && !condition; }

void Transition::expect_inode_number(ModelInode& inode, InodeNumber number) {
  if (entry.has_returned() && inode.attributes.inode == InodeNumber{} &&
      !state.find_inode(number)) {
    inode.attributes.inode = number;
  }
  expect(inode.attributes.inode == number);
}

void Transition::expect_attributes(ModelInode& inode, Detail detail) {
  const Attributes& actual = outcome.attributes;
  const Attributes& expected = inode.attributes;
  expect_inode_number(inode, actual.inode);
  expect(actual.mode == expected.mode && actual.uid == expected.uid && actual.gid == expected.gid &&
         actual.is_pinned == expected.is_pinned);
  // The model numbers the trees in its own way.
  // A recount may add a file to a tree in which it has a name, or had its last name.
  const bool may_have_joined_tree =
      !S_ISDIR(expected.mode) &&
      (inode.was_last_name_in_tree || std::ranges::any_of(state.names, [&](const ModelName& name) {
         return name.inode == inode.id && state.get_inode(name.parent).attributes.cache_tree != 0;
       }));
  expect(expected.cache_tree != 0 ? actual.cache_tree != 0
                                  : actual.cache_tree == 0 || may_have_joined_tree);
  expect(actual.is_immutable == expected.is_immutable);
  if (!S_ISDIR(expected.mode)) {
    expect(actual.size == expected.size && actual.link_count == expected.link_count);
  }
  if (detail == Detail::kPartial) return;
  expect(normalize_time(actual.access_time) == expected.access_time &&
         normalize_time(actual.modify_time) == expected.modify_time);
  if (S_ISDIR(expected.mode)) {
    const auto subdirectory_count = std::ranges::count_if(state.names, [&](const ModelName& name) {
      return name.parent == inode.id && S_ISDIR(state.get_inode(name.inode).attributes.mode);
    });
    expect(actual.link_count == (expected.link_count == 0 ? 0 : 2 + subdirectory_count));
  }
}

bool Transition::is_outcome_possible() const {
  if (outcome.error != 0) return allowed_errors_.test(outcome.error);
  return !must_fail_ && !is_contradicted_;
}

}  // namespace poolfs::simulation
