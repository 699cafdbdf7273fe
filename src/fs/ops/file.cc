// read, write, fallocate and lseek.
#include <fcntl.h>

#include "fs/data/file_data.h"
#include "fs/eviction/evictor.h"
#include "fs/inode/last_use.h"
#include "fs/inode/modify_time_check.h"
#include "fs/lock/load_open_file.h"
#include "fs/lock/locks.h"
#include "fs/mount_support.h"
#include "fs/ops/set_attributes.h"
#include "fs/preallocation/reserved_blocks.h"
#include "fs/transfer_support.h"

namespace poolfs {
namespace {

// Calls `transfer` with each atomic part of `size` bytes, until one is short or fails. A read
// never hides an error, since its short count means the end of the file.
template <typename Transfer>
Result<size_t> transfer_in_parts(Access access, size_t size, const Transfer& transfer) {
  size_t total = 0;
  do {
    const size_t part_size = std::min(size - total, kMaxAtomicWriteSize);
    Result<size_t> count = transfer(total, part_size);
    if (!count) {
      // A short count would claim that the failed part was not written.
      const bool may_be_written =
          count.error().is_outage || has_error_kind(count, ErrorKind::kOutcomeUnknown);
      return access == Access::kWrite && total > 0 && !may_be_written ? total : count;
    }
    total += *count;
    if (*count < part_size) break;
  } while (total < size);
  return total;
}

Result<VersionChange> store_changed_inode(Context& context, Inode& inode) {
  const uint64_t old_version = inode.content_version;
  TRY(store_modified_inode(context, inode));
  return VersionChange{old_version, inode.content_version};
}

Result<size_t> read_part(OpenFile& file, const Caller& caller, uint64_t offset,
                         std::span<std::byte> buffer) {
  return file.volume.run(caller, Access::kRead, [&](Context& context) -> Result<size_t> {
    return read_open_file(context, file, TRY(load_open_file(context, file)), offset, buffer);
  });
}

ReadAhead& get_read_ahead(OpenFile& file) {
  std::call_once(file.read_ahead_creation, [&file] {
    file.read_ahead = std::make_unique<ReadAhead>(
        file.attributes.size, file.volume.get_read_ahead_budget(),
        [&file](uint64_t chunk_offset, std::span<std::byte> chunk, const std::stop_token& token) {
          return read_part(file, {.stop_token = token}, chunk_offset, chunk);
        });
  });
  return *file.read_ahead;
}

Result<size_t> read_immutable_part(OpenFile& file, const Caller& caller, uint64_t offset,
                                   std::span<std::byte> buffer) {
  const Result<size_t> prefix = get_read_ahead(file).read_prefix(offset, buffer, caller.stop_token);
  if (!prefix) return translate_error(prefix.error(), caller.stop_token);
  const size_t count = *prefix;
  const uint64_t end = offset + count;
  // Return if read-ahead has served the whole request. A read of an empty file goes on to
  // read_part(), which sets its access time.
  if (end > 0 && (count == buffer.size() || end >= file.attributes.size)) return count;
  return count + TRY(read_part(file, caller, end, buffer.subspan(count)));
}

// Appends if there is no `offset`.
Result<size_t> write_file(OpenFile& file, const Caller& caller, std::optional<uint64_t> offset,
                          std::span<const std::byte> data, std::optional<uint64_t> required_size) {
  if (!file.is_writable()) return make_error(EBADF);
  if (data.empty()) return 0;
  return transfer_in_parts(Access::kWrite, data.size(), [&](size_t start, size_t size) {
    VersionChange change;
    const ModifyTimeCheck time_check(file.volume);
    Timestamp modify_time = 0;
    const auto write_part = [&](Context& context, BlockRange& blocks) -> Result<size_t> {
      Inode inode = TRY(load_mutable_file(context, file));
      if (context.worker.connection.is_remote()) prefetch_times(context, inode);
      TRY(check_program_change(context, inode));
      if (required_size && *required_size + start != inode.record.size) {
        return make_error(ErrorKind::kPreconditionFailed);
      }
      const uint64_t position = offset ? *offset + start : inode.record.size;
      if (position >= kMaxFileSize) return make_error(EFBIG);
      const auto part = data.subspan(start, std::min<uint64_t>(size, kMaxFileSize - position));
      blocks = get_block_range(position, position + part.size());
      const BlockUsage old_usage = get_block_usage(context, inode);
      TRY(write_data(context, inode, position, part, DataLifetime::kOperation));
      TRY(extend_spare_blocks(context, inode, old_usage));
      change = TRY(store_changed_inode(context, inode));
      modify_time = context.get_time();
      return part.size();
    };
    file.volume.get_evictor().wait_while_throttled(caller.stop_token);
    Result<size_t> count = run_write(file, caller, write_part);
    if (count && (offset || required_size)) file.advance_version(change);
    if (count) time_check.renew_outdated_time(caller, file.get_inode_number(), modify_time);
    return count;
  });
}

// Only the first transaction takes space, so a refusal leaves the file unchanged. It splits the
// extent at `offset`, and zeroes the partial blocks at both ends. The later ones only free blocks.
Result<void> punch_range(OpenFile& file, const Caller& caller, uint64_t offset, uint64_t end) {
  const uint64_t last_block_offset = end / kBlockSize * kBlockSize;
  for (bool is_first = true; is_first || offset < last_block_offset; is_first = false) {
    VersionChange change;
    const ModifyTimeCheck time_check(file.volume);
    Timestamp modify_time = 0;
    offset = TRY(file.volume.run(caller, Access::kWrite, [&](Context& context) -> Result<uint64_t> {
      if (!is_first) context.priority = Priority::kEmergency;
      Inode inode = TRY(load_mutable_file(context, file));
      TRY(check_program_change(context, inode));
      // If another host has the file mapped for writing, it may have pages of this range whose
      // write-back relies on their blocks. So the blocks stay reserved.
      const auto claimer = TRY(find_mapping_host(context, file.get_inode_number()));
      const OldBlocks old_blocks =
          claimer && *claimer != context.host.get_index() ? OldBlocks::kKeep : OldBlocks::kFree;
      const uint64_t next_offset =
          TRY(punch_hole(context, inode, offset, is_first ? end : last_block_offset, old_blocks));
      if (is_first && next_offset < end && last_block_offset < end) {
        TRY(punch_hole(context, inode, last_block_offset, end, old_blocks));
      }
      change = TRY(store_changed_inode(context, inode));
      modify_time = context.get_time();
      return next_offset;
    }));
    file.advance_version(change);
    time_check.renew_outdated_time(caller, file.get_inode_number(), modify_time);
  }
  return {};
}

// A truncation or a hole punch can free reserved blocks before the commit that sets the size. The
// call then starts again. Its last attempt commits anyway, and replaces those blocks afterwards.
Result<void> allocate_range(OpenFile& file, const Caller& caller, BlockRange range,
                            uint64_t min_size) {
  constexpr int kMaxAttemptCount = 4;
  for (int attempt_count = 1; attempt_count <= kMaxAttemptCount; ++attempt_count) {
    BlockReserver reserver(file, caller, ReservationLifetime::kFile);
    TRY(reserver.reserve_range(range));
    if (attempt_count == kMaxAttemptCount) TRY(reserver.check_free_space(range));
    VersionChange change;
    const ModifyTimeCheck time_check(file.volume);
    Timestamp modify_time = 0;
    bool is_reserved = false;
    const auto should_commit = [&] { return is_reserved || attempt_count == kMaxAttemptCount; };
    TRY(run_write(file, caller, [&](Context& context, BlockRange&) -> Result<size_t> {
      Inode inode = TRY(load_mutable_file(context, file));
      TRY(check_program_change(context, inode));
      is_reserved = TRY(reserver.is_still_reserved(context, inode, range));
      if (!should_commit()) return 0;
      if (min_size > inode.record.size) TRY(resize_data(context, inode, min_size));
      change = TRY(store_changed_inode(context, inode));
      modify_time = context.get_time();
      return 0;
    }));
    if (!should_commit()) continue;
    file.advance_version(change);
    reserver.keep_blocks();
    time_check.renew_outdated_time(caller, file.get_inode_number(), modify_time);
    if (is_reserved) return {};
  }
  // The size has changed, so only the loss of the space since the last check may fail the call.
  // A truncation's blocks are missing until its host has freed them.
  constexpr std::chrono::milliseconds kMaxWait{512};
  for (std::chrono::milliseconds wait{1};; wait *= 2) {
    BlockReserver reserver(file, caller, ReservationLifetime::kFile);
    Result<void> result = reserver.reserve_range(range);
    reserver.keep_blocks();
    if (result || result.error().code != ENOSPC) return {};
    if (wait > kMaxWait) return result;
    file.volume.get_environment().sleep_for(wait);
  }
}

}  // namespace

Result<size_t> read_open_file(Context& context, const OpenFile& file, const Inode& inode,
                              uint64_t offset, std::span<std::byte> buffer) {
  refresh_times(context, inode);
  const size_t count = TRY(read_data(context, inode, offset, buffer));
  if (!file.has_no_access_time) record_access(context, inode);
  return count;
}

File::File(std::unique_ptr<OpenFile> state) : state_(std::move(state)) {}
File::File(File&& other) noexcept = default;
File& File::operator=(File&& other) noexcept = default;
File::~File() = default;

const Attributes& File::get_initial_attributes() const { return state_->attributes; }

bool File::was_created() const { return state_->was_created; }

void MountSupport::track_content_version(File& file, std::atomic<uint64_t>& version) {
  file.state_->tracked_versions.push_back(&version);
}

// ReadAhead has no chunk at offset 0 yet, so it only starts those after `prefix`.
void MountSupport::start_read_ahead(File& file, std::span<std::byte> prefix) {
  if (file.state_->attributes.is_immutable && file.state_->volume.get_profile().caches_content)
    std::ignore = get_read_ahead(*file.state_).read_prefix(0, prefix, {});
}

Result<size_t> File::read(const Caller& caller, uint64_t offset, std::span<std::byte> buffer) {
  if (!state_->is_readable()) return make_error(EBADF);
  // A handle that has set a lock bypasses the caches, because its reads must fail once the lock is
  // broken.
  const bool can_use_copies = state_->attributes.is_immutable && state_->lock_incarnation == 0 &&
                              state_->volume.get_profile().caches_content;
  if (can_use_copies) {
    ContentCache& cache = state_->volume.get_content_cache();
    if (const auto count = cache.read_content(state_->get_inode_number(), offset, buffer))
      return *count;
  }
  return transfer_in_parts(Access::kRead, buffer.size(), [&](size_t start, size_t size) {
    const auto read = can_use_copies ? read_immutable_part : read_part;
    return read(*state_, caller, offset + start, buffer.subspan(start, size));
  });
}

Result<size_t> File::write(const Caller& caller, uint64_t offset, std::span<const std::byte> data) {
  return write_file(*state_, caller, offset, data, std::nullopt);
}

Result<size_t> File::append(const Caller& caller, std::span<const std::byte> data,
                            std::optional<uint64_t> required_size) {
  return write_file(*state_, caller, std::nullopt, data, required_size);
}

Result<void> File::allocate(const Caller& caller, int mode, uint64_t offset, uint64_t length) {
  const bool is_punch = (mode & FALLOC_FL_PUNCH_HOLE) != 0;
  if (length == 0) return make_error(EINVAL);
  if ((mode & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE)) != 0) return make_error(EOPNOTSUPP);
  if (!state_->is_writable()) return make_error(EBADF);
  if (length > kMaxFileSize || offset > kMaxFileSize - length) return make_error(EFBIG);
  const uint64_t end = offset + length;
  if (is_punch) return punch_range(*state_, caller, offset, end);
  return allocate_range(*state_, caller, get_block_range(offset, end), mode == 0 ? end : 0);
}

Result<uint64_t> TransferSupport::get_overwrite_version(File& file, const Caller& caller) {
  return file.state_->volume.run(caller, Access::kRead, [&](Context& context) -> Result<uint64_t> {
    const Inode inode = TRY(load_open_file(context, *file.state_));
    const Word guard = TRY(context.txn.load_original(get_overwrite_guard(context.layout, inode)));
    return static_cast<uint64_t>(get_transaction_id(guard));
  });
}

Result<uint64_t> File::seek(const Caller& caller, uint64_t offset, int whence) {
  if (whence != SEEK_DATA && whence != SEEK_HOLE) return make_error(EINVAL);
  return state_->volume.run(caller, Access::kRead, [&](Context& context) -> Result<uint64_t> {
    const Inode inode = TRY(load_open_file(context, *state_));
    const uint64_t size = inode.record.size;
    if (offset >= size) return make_error(ENXIO);
    if (whence == SEEK_DATA) {
      auto extent = TRY(find_next_extent(context, inode, offset / kBlockSize));
      while (extent && extent->is_unwritten()) {
        extent = TRY(find_next_extent(context, inode, extent->get_end_block()));
      }
      if (!extent || extent->first_block * kBlockSize >= size) return make_error(ENXIO);
      return std::max(offset, extent->first_block * kBlockSize);
    }
    uint64_t block = offset / kBlockSize;
    // Each window is twice the previous one, so the time is proportional to the distance.
    for (uint64_t window = 1; block * kBlockSize < size; window *= 2) {
      const uint64_t end_block = block + window;
      for (const Extent& extent : TRY(find_extents(context, inode, {block, end_block}))) {
        if (extent.first_block <= block && !extent.is_unwritten()) block = extent.get_end_block();
      }
      if (block < end_block) break;
    }
    return std::clamp(block * kBlockSize, offset, size);
  });
}

}  // namespace poolfs
