#include "image/image_writer.h"

#include <cstring>

#include "common/thread/parallel_tasks.h"
#include "image/source_directory.h"

namespace poolfs {
namespace {

// Small enough that the buffer of a task stays in the processor's cache.
constexpr uint64_t kMaxTaskSize = uint64_t{1} << 20;
constexpr uint32_t kMaxTaskInodeCount = 1024;

// A contiguous range of the image, and the inodes that may contribute to it.
struct WriteTask {
  enum class Area : uint8_t { kInodeTable, kDirectories, kData };

  Area area;
  uint32_t first_inode;
  uint32_t last_inode;
  uint64_t begin;
  uint64_t end;
};

// Divides one area into tasks. The data are split only between blocks, and a directory never is.
void add_tasks(const ImagePlan& plan, WriteTask::Area area, std::vector<WriteTask>& tasks) {
  using enum WriteTask::Area;
  for (uint32_t inode = 1; inode <= plan.get_inode_count(); ++inode) {
    const ImageInodeRecord& record = plan.get_inode(inode).record;
    if (area != kInodeTable && S_ISDIR(record.mode) != (area == kDirectories)) continue;
    uint64_t begin = area == kInodeTable ? get_image_inode_offset(inode) : record.offset;
    const uint64_t end = begin + (area == kInodeTable ? sizeof(record) : record.size);
    do {
      const uint64_t block_offset =
          area == kData ? (begin - plan.get_header().data_offset) % kBlockSize : 0;
      const uint64_t piece_end =
          area == kData ? std::min(end, begin - block_offset + kBlockSize) : end;
      if (tasks.empty() || tasks.back().area != area ||
          (block_offset == 0 && (piece_end - tasks.back().begin > kMaxTaskSize ||
                                 inode - tasks.back().first_inode >= kMaxTaskInodeCount))) {
        tasks.push_back({area, inode, inode, begin, begin});
      }
      tasks.back().last_inode = inode;
      tasks.back().end = begin = piece_end;
    } while (begin < end);
  }
}

void encode_directory(const ImagePlan& plan, const PlannedInode& directory,
                      std::span<std::byte> output) {
  const uint64_t entry_count = directory.entries.size();
  std::vector<std::pair<uint64_t, const PlannedEntry*>> entries;
  entries.reserve(entry_count);
  for (const PlannedEntry& entry : directory.entries) {
    entries.emplace_back(get_image_bucket_index(entry.name, entry_count), &entry);
  }
  std::ranges::sort(entries);
  auto next = entries.begin();
  auto offset = static_cast<uint32_t>(get_image_index_size(entry_count));
  for (uint64_t index = 0; index <= get_image_bucket_count(entry_count); ++index) {
    ImageBucket bucket = {.offset = offset};
    for (; next != entries.end() && next->first == index; ++next) {
      const auto& [name, inode] = *next->second;
      const ImageEntryHeader header = {
          .inode = inode,
          .type = static_cast<uint8_t>(plan.get_inode(inode).record.mode >> kTypeShift),
          .name_length = static_cast<uint8_t>(name.size())};
      std::memcpy(&output[offset], &header, sizeof(header));
      std::memcpy(&output[offset + sizeof(header)], name.data(), name.size());
      offset += static_cast<uint32_t>(sizeof(header) + name.size());
    }
    bucket.checksum =
        compute_image_checksum(output.subspan(bucket.offset, offset - bucket.offset), index);
    std::memcpy(&output[index * sizeof(bucket)], &bucket, sizeof(bucket));
  }
}

Result<void> encode_task(const ImagePlan& plan, const WriteTask& task,
                         std::span<std::byte> output) {
  for (uint32_t number = task.first_inode; number <= task.last_inode; ++number) {
    const PlannedInode& inode = plan.get_inode(number);
    const ImageInodeRecord& record = inode.record;
    if (task.area == WriteTask::Area::kInodeTable) {
      std::memcpy(&output[get_image_inode_offset(number) - task.begin], &record, sizeof(record));
      continue;
    }
    if (S_ISDIR(record.mode) != (task.area == WriteTask::Area::kDirectories)) continue;
    const uint64_t begin = std::max(task.begin, record.offset);
    const uint64_t end = std::min(task.end, record.offset + record.size);
    const std::span piece = output.subspan(begin - task.begin, end - begin);
    if (S_ISDIR(record.mode)) {
      encode_directory(plan, inode, piece);
    } else if (S_ISREG(record.mode) && !plan.get_source_directory().empty()) {
      TRY(read_source_file(plan, number, begin - record.offset, piece));
    } else if (!piece.empty()) {
      std::memcpy(piece.data(), &inode.content[begin - record.offset], piece.size());
    }
  }
  return {};
}

Result<void> write_bytes(Pool& pool, PoolOffset offset, std::span<const std::byte> bytes) {
  const auto connection = pool.create_connection(0);
  TRY(connection->reconnect({}));
  for (size_t position = 0; position < bytes.size(); position += kMaxBatchBytes) {
    const size_t length = std::min(kMaxBatchBytes, bytes.size() - position);
    auto write = PoolOperation::make_write(offset + position, bytes.subspan(position, length));
    TRY(connection->execute({&write, 1}, {}));
  }
  return {};
}

// Writes `areas`, and then the header.
Result<void> write_areas(const ImagePlan& plan, std::initializer_list<WriteTask::Area> areas,
                         const ImageSink& sink, size_t thread_count) {
  std::vector<WriteTask> tasks;
  for (const WriteTask::Area area : areas) add_tasks(plan, area, tasks);
  TRY(run_parallel_tasks(tasks.size(), thread_count, [&](size_t index) -> Result<void> {
    const WriteTask& task = tasks[index];
    const auto storage = std::make_unique_for_overwrite<std::byte[]>(task.end - task.begin);
    const std::span buffer(storage.get(), task.end - task.begin);
    TRY(encode_task(plan, task, buffer));
    TRY(sink(task.begin, buffer));
    const ImageHeader& header = plan.get_header();
    if (task.area != WriteTask::Area::kData || header.data_checksum_offset == 0) return {};
    const uint64_t first_block = (task.begin - header.data_offset) / kBlockSize;
    const std::vector<uint32_t> checksums = compute_image_data_checksums(buffer, first_block);
    return sink(header.data_checksum_offset + first_block * sizeof(uint32_t),
                std::as_bytes(std::span(checksums)));
  }));
  return sink(0, std::as_bytes(std::span(&plan.get_header(), 1)));
}

}  // namespace

Result<void> write_image_metadata(const ImagePlan& plan, const ImageSink& sink) {
  using enum WriteTask::Area;
  return write_areas(plan, {kInodeTable, kDirectories}, sink, 1);
}

Result<void> write_image(const ImagePlan& plan, Pool& pool, Region region,
                         const ImageWriteOptions& options) {
  if (plan.get_size() > region.size) {
    return make_error(ENOSPC, "base image of {} bytes exceeds its region of {} bytes",
                      plan.get_size(), region.size);
  }
  const auto write_range = [&](uint64_t offset, std::span<const std::byte> bytes) -> Result<void> {
    TRY(write_bytes(pool, region.offset + offset, bytes));
    if (options.report_progress) options.report_progress(bytes.size());
    return {};
  };
  using enum WriteTask::Area;
  return write_areas(plan, {kInodeTable, kDirectories, kData}, write_range, options.thread_count);
}

}  // namespace poolfs
