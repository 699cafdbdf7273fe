// Finds the structures of an idle pool, so that a test can damage them.
#pragma once

#include "damage/buffer_pool.h"
#include "format/records.h"

namespace poolfs::test {

class PoolEditor {
 public:
  explicit PoolEditor(BufferPool& pool);

  const Layout& get_layout() const { return layout_; }
  template <typename T>
  T& get_object(PoolOffset offset) const {
    return *reinterpret_cast<T*>(pool_.get_bytes().subspan(to_integer(offset), sizeof(T)).data());
  }
  uint64_t& get_value(PoolOffset word) const { return get_object<Word>(word).value; }
  // Returns the offset of the record that `word` refers to.
  PoolOffset locate_record(PoolOffset word) const;

  // These follow overlay entries from the root, and throw if there is none.
  SlotIndex find_slot(const EntryKey& key) const;
  SlotIndex find_name_slot(const std::filesystem::path& path) const;
  SlotIndex find_inode_slot(const std::filesystem::path& path) const;
  NameRecord& get_name(const std::filesystem::path& path) const;
  InodeRecord& get_inode(const std::filesystem::path& path) const;
  Extent& get_root_extent(const std::filesystem::path& path, size_t index) const;
  // Returns a word of the first shard of a directory.
  PoolOffset find_shard_word(const std::filesystem::path& path, ShardWord word) const;

  void flip_bitmap_bit(Heap heap, uint64_t unit) const;
  uint64_t find_free_unit(Heap heap) const;

 private:
  BufferPool& pool_;
  Layout layout_;
};

}  // namespace poolfs::test
