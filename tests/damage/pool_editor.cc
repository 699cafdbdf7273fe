#include "pool_editor.h"

#include "format/superblock.h"
#include "support/result_assertions.h"

namespace poolfs::test {

PoolEditor::PoolEditor(BufferPool& pool)
    : pool_(pool), layout_(REQUIRE(get_object<Superblock>({}).compute_layout())) {}

PoolOffset PoolEditor::locate_record(PoolOffset word) const {
  return REQUIRE(RecordReference(get_value(word)).locate(layout_));
}

SlotIndex PoolEditor::find_slot(const EntryKey& key) const {
  for (uint64_t index = 0; index < layout_.get_table_word_count(); ++index) {
    const PoolOffset slot = layout_.get_slot(SlotIndex{index});
    if (index % kWordsPerBucket == 0 || get_value(slot) == 0) continue;
    const auto record = pool_.get_bytes().subspan(to_integer(locate_record(slot)),
                                                  RecordReference(get_value(slot)).get_size());
    if (decode_key(record) == key) return SlotIndex{index};
  }
  throw std::runtime_error(fmt::format("no entry {}/{}", to_integer(key.owner), key.name));
}

SlotIndex PoolEditor::find_name_slot(const std::filesystem::path& path) const {
  const InodeNumber parent =
      path.has_parent_path() ? get_name(path.parent_path()).inode : kRootInode;
  return find_slot({RecordKind::kName, parent, path.filename().native()});
}

SlotIndex PoolEditor::find_inode_slot(const std::filesystem::path& path) const {
  return find_slot({RecordKind::kInode, get_name(path).inode});
}

NameRecord& PoolEditor::get_name(const std::filesystem::path& path) const {
  return get_object<NameRecord>(locate_record(layout_.get_slot(find_name_slot(path))));
}

InodeRecord& PoolEditor::get_inode(const std::filesystem::path& path) const {
  return get_object<InodeRecord>(locate_record(layout_.get_slot(find_inode_slot(path))));
}

Extent& PoolEditor::get_root_extent(const std::filesystem::path& path, size_t index) const {
  return get_object<Extent>(locate_record(layout_.get_slot(find_inode_slot(path))) +
                            (sizeof(InodeRecord) + index * sizeof(Extent)));
}

PoolOffset PoolEditor::find_shard_word(const std::filesystem::path& path, ShardWord word) const {
  const PoolOffset line = layout_.get_unit(Heap::kLine, get_inode(path).line);
  const auto& shard =
      get_object<ShardTableEntry>(locate_record(get_word_address(line, kShardTableWord)));
  return get_word_address(layout_.get_unit(Heap::kLine, shard.line), word);
}

void PoolEditor::flip_bitmap_bit(Heap heap, uint64_t unit) const {
  get_value(layout_.get_bitmap_word(heap, unit / kUnitsPerBitmapWord)) ^=
      uint64_t{1} << unit % kUnitsPerBitmapWord;
}

uint64_t PoolEditor::find_free_unit(Heap heap) const {
  for (uint64_t unit = 0; unit < layout_.get_unit_count(heap); ++unit) {
    const uint64_t bits = get_value(layout_.get_bitmap_word(heap, unit / kUnitsPerBitmapWord));
    if (extract_bits(bits, unit % kUnitsPerBitmapWord, 1) == 0) return unit;
  }
  throw std::runtime_error(fmt::format("no free {}", kHeapNames[heap]));
}

}  // namespace poolfs::test
