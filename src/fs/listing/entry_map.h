// A sorted map of directory entries in host memory. An entry takes 32 bytes plus its name.
//
// Entries are stored in immutable chunks. Copies of a map share them, and a change replaces only
// the chunks that it touches.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "poolfs/directory_snapshot.h"

namespace poolfs {

struct KeyedEntry {
  uint64_t key = 0;
  uint64_t slot_tag = 0;       // Of the listing slot that the entry was copied from, or 0.
  DirectoryEntryView entry{};  // A whiteout has the inode kNoInode.
};

class EntryMap {
 public:
  size_t get_size() const { return size_; }
  // Each of `changes` replaces the entry with its key, or removes it if it has an empty name. The
  // keys of `changes` are strictly ascending.
  void apply_changes(std::span<const KeyedEntry> changes);
  // Returns the entries from `first_key` up to `end_key`. Their names are valid until a change.
  std::vector<KeyedEntry> copy_range(uint64_t first_key, uint64_t end_key) const;
  size_t count_range(uint64_t first_key, uint64_t end_key) const;

  // Numbers the entries that are not whiteouts. The next two functions need it after a change.
  void index_visible_entries();
  size_t get_visible_count() const { return chunks_.empty() ? 0 : chunks_.back().visible_end; }
  // Returns false if `visit_entry` did.
  bool visit_visible_entries(
      size_t first_index, const std::function<bool(const DirectoryEntryView&)>& visit_entry) const;

 private:
  class Chunk;
  struct ChunkReference {
    std::shared_ptr<const Chunk> chunk;
    uint64_t last_key = 0;
    size_t visible_end = 0;  // The visible entries of this chunk and of all earlier ones.
  };

  // Returns the index of the first chunk whose last key is at least `key`.
  size_t find_chunk(uint64_t key) const;
  template <typename Visitor>
  void visit_range(uint64_t first_key, uint64_t end_key, const Visitor& visit_entry) const;
  void replace_chunks(size_t first_index, size_t end_index, std::span<const KeyedEntry> entries);

  std::vector<ChunkReference> chunks_;  // None is empty.
  size_t size_ = 0;
};

}  // namespace poolfs
