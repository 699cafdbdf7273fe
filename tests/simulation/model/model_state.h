// The state of the sequential model. It is cheap to copy, since the checker copies it per step.
#pragma once

#include <memory>
#include <string_view>

#include "simulation/model/history.h"

namespace poolfs::simulation {

// The bytes of a file, as disjoint ranges of the payload source. All other bytes are zero.
class FileContent {
 public:
  void write_payload(uint64_t offset, Payload payload);
  void clear_range(uint64_t offset, uint64_t length);
  std::vector<std::byte> read_range(uint64_t offset, uint64_t length) const;
  // Depends only on the bytes, so that the checker merges the orders of writes that commute.
  uint64_t compute_hash() const;

 private:
  struct Segment {
    uint64_t start;
    uint64_t end;
    uint64_t source_shift;  // The source offset minus the file offset, modulo 2^64.
  };

  std::vector<Segment> copy_segments_outside(uint64_t start, uint64_t end) const;

  // Shared between copies of the state.
  std::shared_ptr<const std::vector<Segment>> segments_ = std::make_shared<std::vector<Segment>>();
};

// A base inode's number, or kFirstCreatedInodeId plus the OperationId of the creation.
using InodeId = uint32_t;
inline constexpr InodeId kFirstCreatedInodeId = 1000;

enum class Allocation : uint8_t {
  kAllocated,
  kMaybeFreed,  // It had neither a name nor a handle on an unexpired host.
  kFreed,       // An operation has reported ESTALE.
};

struct ModelInode {
  InodeId id = 0;
  // The inode number is 0 until an outcome reveals it. `link_count` counts only names.
  Attributes attributes{};
  InodeId parent = 0;  // Of a directory.
  Allocation allocation = Allocation::kAllocated;
  FileContent content{};
  bool is_unnamed = false;  // It has never had a name.
  Payload extended_attribute{};
  // Of a file: a lower bound of the names that its record counts in `attributes.cache_tree`.
  uint32_t tree_name_count = 0;
  bool was_last_name_in_tree = false;  // False while it has a name.
};

struct ModelName {
  InodeId parent = 0;
  std::string_view name;  // Refers to the history, or to the description of the base image.
  InodeId inode = 0;
};

struct ModelHandle {
  OperationId id = 0;
  uint32_t host = 0;
  InodeId inode = 0;
  LockType lock_type = LockType::kUnlock;
  bool may_lock_be_broken = false;  // Its host was expired while it held the lock.
  bool is_lock_broken = false;      // Another handle has acquired a conflicting lock.
};

struct ModelState {
  std::vector<ModelInode> inodes;
  std::vector<ModelName> names;
  std::vector<ModelHandle> handles;
  uint64_t expired_host_mask = 0;

  // Each returns null if there is no match.
  ModelInode* find_inode(InodeNumber number);
  ModelName* find_name(InodeId parent, std::string_view name);
  ModelHandle* find_handle(OperationId id);
  ModelInode& get_inode(InodeId id);

  bool is_host_expired(uint32_t host) const { return (expired_host_mask >> host & 1) != 0; }
  bool has_unexpired_handle(InodeId inode) const;
  // Does not depend on the order of the vectors' elements.
  uint64_t compute_hash() const;
  std::string format_state() const;
};

uint64_t combine_hashes(std::initializer_list<uint64_t> values);

}  // namespace poolfs::simulation
