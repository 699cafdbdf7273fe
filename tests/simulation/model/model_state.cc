#include "simulation/model/model_state.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "simulation/backend/random.h"

namespace poolfs::simulation {
namespace {

template <typename Range, typename Predicate>
auto* find_pointer(Range& range, Predicate predicate) {
  const auto match = std::ranges::find_if(range, predicate);
  return match == range.end() ? nullptr : &*match;
}

}  // namespace

uint64_t combine_hashes(std::initializer_list<uint64_t> values) {
  uint64_t hash = 0;
  for (const uint64_t value : values) hash = Random(hash ^ value).generate();
  return hash;
}

void FileContent::write_payload(uint64_t offset, Payload payload) {
  std::vector<Segment> segments = copy_segments_outside(offset, offset + payload.length);
  segments.push_back({offset, offset + payload.length, payload.source_offset - offset});
  segments_ = std::make_shared<std::vector<Segment>>(std::move(segments));
}

void FileContent::clear_range(uint64_t offset, uint64_t length) {
  segments_ =
      std::make_shared<std::vector<Segment>>(copy_segments_outside(offset, offset + length));
}

std::vector<FileContent::Segment> FileContent::copy_segments_outside(uint64_t start,
                                                                     uint64_t end) const {
  std::vector<Segment> segments;
  for (const Segment& segment : *segments_) {
    if (segment.start < start)
      segments.push_back({segment.start, std::min(segment.end, start), segment.source_shift});
    if (segment.end > end)
      segments.push_back({std::max(segment.start, end), segment.end, segment.source_shift});
  }
  return segments;
}

std::vector<std::byte> FileContent::read_range(uint64_t offset, uint64_t length) const {
  std::vector<std::byte> bytes(length);
  for (const Segment& segment : *segments_) {
    const uint64_t start = std::max(offset, segment.start);
    const uint64_t end = std::min(offset + length, segment.end);
    if (start >= end) continue;
    const Payload overlap{static_cast<uint32_t>(start + segment.source_shift),
                          static_cast<uint32_t>(end - start)};
    std::ranges::copy(get_payload_bytes(overlap), &bytes[start - offset]);
  }
  return bytes;
}

// The sum telescopes, so it does not depend on where a range is split.
uint64_t FileContent::compute_hash() const {
  uint64_t hash = 0;
  for (const Segment& segment : *segments_) {
    hash += combine_hashes({segment.source_shift, segment.end}) -
            combine_hashes({segment.source_shift, segment.start});
  }
  return hash;
}

ModelInode* ModelState::find_inode(InodeNumber number) {
  return find_pointer(inodes, [&](auto& inode) { return inode.attributes.inode == number; });
}

ModelName* ModelState::find_name(InodeId parent, std::string_view name) {
  return find_pointer(names,
                      [&](auto& other) { return other.parent == parent && other.name == name; });
}

ModelHandle* ModelState::find_handle(OperationId id) {
  return find_pointer(handles, [&](auto& handle) { return handle.id == id; });
}

ModelInode& ModelState::get_inode(InodeId id) {
  return *std::ranges::find(inodes, id, &ModelInode::id);
}

bool ModelState::has_unexpired_handle(InodeId inode) const {
  return std::ranges::any_of(handles, [&](const ModelHandle& handle) {
    return handle.inode == inode && !is_host_expired(handle.host);
  });
}

uint64_t ModelState::compute_hash() const {
  uint64_t hash = expired_host_mask;
  for (const ModelInode& inode : inodes) {
    const Attributes& attributes = inode.attributes;
    hash += combine_hashes(
        {inode.id, static_cast<uint64_t>(attributes.inode), attributes.mode, attributes.uid,
         attributes.size, static_cast<uint64_t>(attributes.is_pinned),
         static_cast<uint64_t>(attributes.is_immutable), attributes.cache_tree,
         static_cast<uint64_t>(inode.is_unnamed), static_cast<uint64_t>(attributes.access_time),
         static_cast<uint64_t>(attributes.modify_time), static_cast<uint64_t>(inode.allocation),
         inode.content.compute_hash(), inode.extended_attribute.source_offset,
         inode.extended_attribute.length, inode.tree_name_count,
         static_cast<uint64_t>(inode.was_last_name_in_tree)});
  }
  for (const ModelName& name : names) {
    hash += combine_hashes({name.parent, std::hash<std::string_view>()(name.name), name.inode});
  }
  for (const ModelHandle& handle : handles) {
    hash += combine_hashes({handle.id, handle.inode, static_cast<uint64_t>(handle.lock_type),
                            static_cast<uint64_t>(handle.may_lock_be_broken),
                            static_cast<uint64_t>(handle.is_lock_broken)});
  }
  return hash;
}

std::string ModelState::format_state() const {
  std::string text;
  for (const ModelInode& inode : inodes) {
    text += fmt::format("  [{}] {} allocation={}", inode.id, format_attributes(inode.attributes),
                        static_cast<int>(inode.allocation));
    for (const ModelName& name : names) {
      if (name.parent == inode.id)
        text += fmt::format(" {}=[{}]", format_name(name.name), name.inode);
    }
    for (const ModelHandle& handle : handles) {
      if (handle.inode == inode.id) text += fmt::format(" handle=#{}", handle.id);
    }
    text += '\n';
  }
  return text;
}

}  // namespace poolfs::simulation
