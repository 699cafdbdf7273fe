#include "pool/durable/log_recovery.h"

#include "common/bits.h"
#include "pool/integrity/dirty_flag.h"

namespace poolfs {
namespace {

// The content of a log's ring, rotated so that it begins at the tail.
class LogContent {
 public:
  static Result<LogContent> read_ring(DiskFile& log, const LogHeader& header) {
    LogContent content{header, LogBlocks(header.capacity / kLogBlockSize)};
    content.unreadable_offsets_ = TRY(read_available_blocks(
        log, kRingOffset, std::as_writable_bytes(std::span(content.blocks_))));
    const auto tail_index = static_cast<ptrdiff_t>(header.tail % header.capacity / kLogBlockSize);
    std::ranges::rotate(content.blocks_, content.blocks_.begin() + tail_index);
    return content;
  }

  // Empty unless a valid group begins at `position`.
  std::span<const std::byte> find_group(uint64_t position) const {
    const auto bytes = std::as_bytes(std::span(blocks_)).subspan(position - header_.tail);
    if (bytes.empty()) return {};
    GroupHeader group;
    std::memcpy(&group, bytes.data(), sizeof(group));
    const bool is_valid =
        group.position == position && group.size >= sizeof(group) && group.size <= bytes.size() &&
        group.checksum == compute_group_checksum(bytes.first(group.size), header_.seed);
    return is_valid ? bytes.first(group.size) : std::span<const std::byte>();
  }

  // Fails with EUCLEAN unless the first invalid group, at `end_position`, may be one whose write
  // has never ended.
  Result<void> check_end(uint64_t end_position) const {
    const uint64_t ring_end = header_.tail + header_.capacity;
    if (end_position == ring_end) return {};
    // By invariant 1, a power loss tears only the last group.
    for (uint64_t position = end_position; position < ring_end; position += kLogBlockSize) {
      if (!find_group(position).empty())
        return make_error(EUCLEAN, "its log is damaged at position {}", end_position);
    }
    GroupHeader group;
    const LogBlock& block = blocks_[(end_position - header_.tail) / kLogBlockSize];
    std::memcpy(&group, block.bytes.data(), sizeof(group));
    const uint64_t group_size = group.position == end_position ? group.size : kLogBlockSize;
    for (const uint64_t offset : unreadable_offsets_) {
      const uint64_t distance =
          (offset - kRingOffset + header_.capacity - end_position % header_.capacity) %
          header_.capacity;
      if (distance < group_size)
        return make_error(EUCLEAN, "the last group of its log is unreadable at offset {}", offset);
    }
    return {};
  }

 private:
  LogContent(const LogHeader& header, LogBlocks blocks)
      : header_(header), blocks_(std::move(blocks)) {}

  LogHeader header_;
  LogBlocks blocks_;
  std::vector<uint64_t> unreadable_offsets_;  // In the file. `blocks_` has zeros for them.
};

// A write to a part of an unreadable block fails. That sets `damage`, and the replay continues.
Result<void> replay_group(const DurableFiles& files, std::span<const std::byte> group,
                          Result<void>& damage) {
  for (auto bytes = group.subspan(sizeof(GroupHeader)); !bytes.empty();) {
    EntryHeader entry;
    std::memcpy(&entry, bytes.data(), std::min(sizeof(entry), bytes.size()));
    if (bytes.size() < sizeof(entry) || entry.size > bytes.size() - sizeof(entry))
      return make_error(EPROTO, "an entry of its log exceeds a group of {} bytes", group.size());
    if (Result<void> result =
            files.write_content(entry.address, bytes.subspan(sizeof(entry), entry.size));
        !result) {
      if (result.error().code != EIO || !files.has_unreadable_content(entry.address, entry.size))
        return result;
      damage = make_error(EUCLEAN, "its log changes an unreadable block at {}", entry.address);
    }
    bytes = bytes.subspan(sizeof(entry) + entry.size);
  }
  return {};
}

}  // namespace

Result<void> recover_image(const DurableFiles& files,
                           const std::function<Result<void>()>& check_content) {
  const Word flag = TRY(files.read_flag());
  const LogHeader header = TRY(files.read_header(flag.tag));
  // A killed server may have left its last group in the drive's cache (invariant 2).
  TRY(files.get_log().sync_file());
  const LogContent content = TRY(LogContent::read_ring(files.get_log(), header));

  std::vector<std::span<const std::byte>> groups;
  uint64_t end_position = header.tail;
  for (std::span<const std::byte> group; !(group = content.find_group(end_position)).empty();) {
    groups.push_back(group);
    end_position += round_up(group.size(), kLogBlockSize);
  }
  Result<void> damage = content.check_end(end_position);
  if (get_generation(flag) * kLogBlockSize < header.tail)
    return make_error(EUCLEAN, "the file is older than its log");
  if (std::max(TRY(files.read_trailer_position()), get_generation(flag) * kLogBlockSize) >
      end_position) {
    TRY(damage);
    return make_error(EUCLEAN, "its log is older than the file, or is damaged at its end");
  }

  TRY(files.write_trailer(end_position));
  for (const std::span<const std::byte> group : groups) TRY(replay_group(files, group, damage));
  TRY(damage);
  if (check_content) TRY(check_content());
  return files.detach_log(end_position);
}

}  // namespace poolfs
