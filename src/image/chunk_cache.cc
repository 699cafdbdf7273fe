#include "image/chunk_cache.h"

#include <algorithm>
#include <cstring>

namespace poolfs {
namespace {

constexpr uint64_t kMaxReadAheadChunkCount = 7;

uint64_t get_chunk_index(uint32_t image_index, uint64_t offset) {
  return uint64_t{image_index} << 32 | offset / ChunkCache::kChunkSize;
}

}  // namespace

ChunkCache::ChunkCache(Region region, size_t capacity)
    : region_(region), max_chunk_count_(capacity / kChunkSize) {}

Result<void> ChunkCache::read_bytes(PoolReader& reader, uint64_t offset,
                                    std::span<std::byte> output, uint32_t image_index) {
  if (output.empty()) return {};
  if (output.size() > max_chunk_count_ * kChunkSize) {
    return reader.read_bytes(region_.offset + offset, output);
  }
  while (!output.empty()) {
    const ChunkBytes chunk = find_chunk(get_chunk_index(image_index, offset));
    if (!chunk) return fetch_bytes(reader, offset, output, image_index);
    const size_t length = std::min(output.size(), kChunkSize - offset % kChunkSize);
    std::memcpy(output.data(), chunk->data() + offset % kChunkSize, length);
    output = output.subspan(length);
    offset += length;
  }
  return {};
}

ChunkCache::ChunkBytes ChunkCache::find_chunk(uint64_t index) {
  const std::lock_guard lock(mutex_);
  const auto found = chunks_by_index_.find(index);
  if (found == chunks_by_index_.end()) return nullptr;
  chunks_.splice(chunks_.begin(), chunks_, found->second);
  return found->second->bytes;
}

// Reads ahead as many chunks as are cached directly before the miss: the window of a sequential
// reader doubles, and a random reader fetches nothing extra.
uint64_t ChunkCache::get_read_ahead_count(uint64_t first_index, uint64_t last_index) {
  const uint64_t limit = std::min({kMaxReadAheadChunkCount, max_chunk_count_ / 4, first_index});
  const std::lock_guard lock(mutex_);
  uint64_t count = 0;
  while (count < limit && chunks_by_index_.contains(first_index - count - 1) &&
         !chunks_by_index_.contains(last_index + count + 1)) {
    ++count;
  }
  return count;
}

void ChunkCache::insert_chunk(uint64_t index, std::span<const std::byte> bytes) {
  auto copy = std::make_shared<const std::vector<std::byte>>(bytes.begin(), bytes.end());
  const std::lock_guard lock(mutex_);
  if (chunks_by_index_.contains(index)) return;
  if (chunks_.size() == max_chunk_count_) {
    chunks_by_index_.erase(chunks_.back().index);
    chunks_.pop_back();
  }
  chunks_.push_front({index, std::move(copy)});
  chunks_by_index_.emplace(index, chunks_.begin());
}

Result<void> ChunkCache::fetch_bytes(PoolReader& reader, uint64_t offset,
                                     std::span<std::byte> output, uint32_t image_index) {
  const uint64_t first_index = offset / kChunkSize;
  const uint64_t last_index = (offset + output.size() - 1) / kChunkSize;
  const uint64_t index_base = get_chunk_index(image_index, 0);
  const uint64_t end_index =
      last_index + 1 + get_read_ahead_count(index_base + first_index, index_base + last_index);
  const uint64_t begin = first_index * kChunkSize;
  std::vector<std::byte> buffer(std::min(end_index * kChunkSize, region_.size) - begin);
  TRY(reader.read_bytes(region_.offset + begin, buffer));
  std::memcpy(output.data(), buffer.data() + (offset - begin), output.size());
  for (uint64_t position = 0; position < buffer.size(); position += kChunkSize) {
    const size_t length = std::min(kChunkSize, buffer.size() - position);
    insert_chunk(get_chunk_index(image_index, begin + position),
                 std::span(buffer).subspan(position, length));
  }
  return {};
}

}  // namespace poolfs
