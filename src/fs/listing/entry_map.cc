#include "fs/listing/entry_map.h"

#include <algorithm>

#include "format/records.h"

namespace poolfs {
namespace {

constexpr size_t kMaxChunkSize = 256;
// A changed chunk with fewer entries is merged with the next one.
constexpr size_t kMinChunkSize = kMaxChunkSize / 4;

}  // namespace

class EntryMap::Chunk {
 public:
  explicit Chunk(std::span<const KeyedEntry> entries) {
    size_t name_byte_count = 0;
    for (const KeyedEntry& keyed : entries) name_byte_count += keyed.entry.name.size();
    names_.reserve(name_byte_count);
    entries_.reserve(entries.size());
    for (const auto& [key, slot_tag, entry] : entries) {
      entries_.push_back({key, slot_tag, entry.inode, entry.serial_number,
                          static_cast<uint16_t>(names_.size()),
                          static_cast<uint8_t>(entry.name.size()),
                          static_cast<uint8_t>(entry.type >> kTypeShift)});
      names_.append(entry.name);
      visible_count_ += entry.inode != kNoInode ? 1 : 0;
    }
  }

  size_t get_size() const { return entries_.size(); }
  size_t get_visible_count() const { return visible_count_; }
  // Returns the index of the first entry whose key is at least `key`.
  size_t find_entry(uint64_t key) const {
    return std::ranges::lower_bound(entries_, key, {}, &PackedEntry::key) - entries_.begin();
  }
  KeyedEntry get_entry(size_t index) const {
    const PackedEntry& entry = entries_[index];
    return {entry.key,
            entry.slot_tag,
            {{&names_[entry.name_offset], entry.name_length},
             entry.inode,
             uint32_t{entry.type} << kTypeShift,
             entry.serial_number}};
  }

 private:
  struct PackedEntry {
    uint64_t key;
    uint64_t slot_tag;
    InodeNumber inode;
    uint32_t serial_number;
    uint16_t name_offset;
    uint8_t name_length;
    uint8_t type;
  };
  static_assert(sizeof(PackedEntry) == 32 && kMaxChunkSize * kMaxNameLength <= UINT16_MAX);

  std::vector<PackedEntry> entries_;
  std::string names_;
  size_t visible_count_ = 0;
};

size_t EntryMap::find_chunk(uint64_t key) const {
  return std::ranges::lower_bound(chunks_, key, {}, &ChunkReference::last_key) - chunks_.begin();
}

void EntryMap::apply_changes(std::span<const KeyedEntry> changes) {
  std::vector<KeyedEntry> merged;
  // Moves the changes up to `last_key` into `merged`. Returns true if one had exactly that key.
  const auto merge_changes = [&](uint64_t last_key) {
    bool has_key = false;
    for (; !changes.empty() && changes.front().key <= last_key; changes = changes.subspan(1)) {
      has_key = changes.front().key == last_key;
      if (!changes.front().entry.name.empty()) merged.push_back(changes.front());
    }
    return has_key;
  };
  while (!changes.empty()) {
    merged.clear();
    // A key beyond all chunks extends the last one.
    size_t first_index = find_chunk(changes.front().key);
    if (first_index == chunks_.size() && first_index > 0) --first_index;
    size_t end_index = first_index;
    for (; end_index < chunks_.size() && merged.size() < kMinChunkSize; ++end_index) {
      const Chunk& chunk = *chunks_[end_index].chunk;
      for (size_t index = 0; index < chunk.get_size(); ++index) {
        const KeyedEntry entry = chunk.get_entry(index);
        if (!merge_changes(entry.key)) merged.push_back(entry);
      }
    }
    if (end_index == chunks_.size()) merge_changes(UINT64_MAX);
    replace_chunks(first_index, end_index, merged);
  }
}

// `entries` may refer to the names of the replaced chunks.
void EntryMap::replace_chunks(size_t first_index, size_t end_index,
                              std::span<const KeyedEntry> entries) {
  size_ += entries.size();
  std::vector<ChunkReference> new_chunks;
  for (size_t chunk_count = divide_up(entries.size(), kMaxChunkSize); chunk_count > 0;
       --chunk_count) {
    const auto part = entries.first(entries.size() / chunk_count);
    new_chunks.push_back({std::make_shared<const Chunk>(part), part.back().key});
    entries = entries.subspan(part.size());
  }
  const auto first = chunks_.begin() + static_cast<ptrdiff_t>(first_index);
  const auto end = chunks_.begin() + static_cast<ptrdiff_t>(end_index);
  for (const ChunkReference& replaced : std::span(first, end)) size_ -= replaced.chunk->get_size();
  if (new_chunks.size() == end_index - first_index) {
    std::ranges::move(new_chunks, first);
  } else {
    chunks_.insert(chunks_.erase(first, end), new_chunks.begin(), new_chunks.end());
  }
}

template <typename Visitor>
void EntryMap::visit_range(uint64_t first_key, uint64_t end_key, const Visitor& visit_entry) const {
  for (const ChunkReference& reference : std::span(chunks_).subspan(find_chunk(first_key))) {
    const Chunk& chunk = *reference.chunk;
    for (size_t index = chunk.find_entry(first_key); index < chunk.get_size(); ++index) {
      const KeyedEntry entry = chunk.get_entry(index);
      if (entry.key >= end_key) return;
      visit_entry(entry);
    }
  }
}

std::vector<KeyedEntry> EntryMap::copy_range(uint64_t first_key, uint64_t end_key) const {
  std::vector<KeyedEntry> entries;
  visit_range(first_key, end_key, [&](const KeyedEntry& entry) { entries.push_back(entry); });
  return entries;
}

size_t EntryMap::count_range(uint64_t first_key, uint64_t end_key) const {
  size_t entry_count = 0;
  visit_range(first_key, end_key, [&](const KeyedEntry&) { ++entry_count; });
  return entry_count;
}

void EntryMap::index_visible_entries() {
  size_t visible_count = 0;
  for (ChunkReference& reference : chunks_) {
    reference.visible_end = visible_count += reference.chunk->get_visible_count();
  }
}

bool EntryMap::visit_visible_entries(
    size_t first_index, const std::function<bool(const DirectoryEntryView&)>& visit_entry) const {
  for (auto reference =
           std::ranges::upper_bound(chunks_, first_index, {}, &ChunkReference::visible_end);
       reference != chunks_.end(); ++reference) {
    const Chunk& chunk = *reference->chunk;
    size_t visible_index = reference->visible_end - chunk.get_visible_count();
    for (size_t index = 0; index < chunk.get_size(); ++index) {
      const DirectoryEntryView entry = chunk.get_entry(index).entry;
      if (entry.inode == kNoInode || visible_index++ < first_index) continue;
      if (!visit_entry(entry)) return false;
    }
  }
  return true;
}

}  // namespace poolfs
