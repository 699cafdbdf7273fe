// The kernel's node ID of a file is its inode number. So all names of a file share one kernel
// inode, and an ID never comes to mean another file, not even in an old file handle.
#pragma once

#include <linux/fuse.h>
#include <sys/stat.h>

#include <string_view>
#include <tuple>

#include "poolfs/types.h"

namespace poolfs::fuse {

static_assert(static_cast<uint64_t>(kRootInode) == FUSE_ROOT_ID);

// An alias is a second kernel inode for one file. NodeTable resolves it.
inline constexpr uint64_t kAliasBit = uint64_t{1} << 63;
// A sealed inode never changes, so the daemon keeps nothing about it but these bits.
inline constexpr uint64_t kSealedBit = uint64_t{1} << 61;
inline constexpr uint64_t kWorldSearchableBit = uint64_t{1} << 60;

constexpr bool is_sealed_id(uint64_t node_id) { return node_id >> 61 == 1; }

// Whether everyone may search the directory. A cached entry skips that check.
constexpr bool is_world_searchable(const Attributes& directory) {
  constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  return (directory.mode & kSearchBits) == kSearchBits;
}

constexpr uint64_t get_primary_id(const Attributes& attributes) {
  const auto node_id = static_cast<uint64_t>(attributes.inode);
  if (!attributes.is_sealed || attributes.inode == kRootInode) return node_id;
  return node_id | kSealedBit | (is_world_searchable(attributes) ? kWorldSearchableBit : 0);
}

// The inverse of get_primary_id().
constexpr InodeNumber get_primary_inode(uint64_t node_id) {
  return InodeNumber{is_sealed_id(node_id) ? node_id % kWorldSearchableBit : node_id};
}

// IDs with both of the highest bits belong to bypass_handler.cc. Below the overlay bit, no
// overlay inode's number starts with 14 ones, so a base inode's complement is unique.
constexpr uint64_t get_reader_alias_id(InodeNumber inode) {
  const auto number = static_cast<uint64_t>(inode);
  return kAliasBit | ((is_base_inode(inode) ? ~number : number) % kOverlayInodeBit);
}

// A name in the directory that the kernel knows as node `parent_id`.
struct BindingKey {
  uint64_t parent_id = 0;
  std::string_view name;

  bool operator==(const BindingKey&) const = default;
  // Equal names are adjacent.
  auto operator<=>(const BindingKey& other) const {
    return std::tie(name, parent_id) <=> std::tie(other.name, other.parent_id);
  }
};

// struct file_handle, as FUSE fills it.
struct FuseFileHandle {
  static constexpr int kType = 0x81;  // FILEID_INO64_GEN

  uint64_t get_node_id() const { return uint64_t{node_id_high} << 32 | node_id_low; }

  uint32_t size = 12;
  int type = 0;
  uint32_t node_id_high = 0;
  uint32_t node_id_low = 0;
  uint32_t generation = 0;
};

}  // namespace poolfs::fuse
