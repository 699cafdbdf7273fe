// Only the transfers are timed. Each block is generated before its write and verified after its
// read.
#include <fcntl.h>

#include <atomic>
#include <cstring>
#include <random>

#include "common/os/file_descriptor.h"
#include "harness.h"
#include "tools/bench/patterns/object_content.h"

namespace poolfs::bench {
namespace {

struct BlockFile {
  std::function<Result<size_t>(uint64_t offset, std::span<std::byte> buffer)> read;
  std::function<Result<size_t>(uint64_t offset, std::span<const std::byte> data)> write;
};
using FileFactory = std::function<Result<BlockFile>(const std::string& name)>;

enum class Direction : uint8_t { kRead, kWrite };

Result<BlockFile> create_pool_file(FileSystem& host, const std::string& name) {
  const auto file = std::make_shared<File>(
      TRY(host.open_at(get_caller(), kRootInode, name, O_RDWR | O_CREAT | O_EXCL, 0644)));
  return BlockFile{
      [file](uint64_t offset, auto buffer) { return file->read(get_caller(), offset, buffer); },
      [file](uint64_t offset, auto data) { return file->write(get_caller(), offset, data); }};
}

Result<size_t> check_transfer(ssize_t size) {
  if (size < 0) return make_system_error("tmpfs file");
  return size;
}

Result<BlockFile> create_tmpfs_file(const Settings& settings) {
  const auto file = std::make_shared<FileDescriptor>(
      open(settings.scratch_directory.c_str(), O_RDWR | O_TMPFILE, 0644));
  TRY(check_transfer(file->get()));
  return BlockFile{
      [file](off_t offset, auto buffer) {
        return check_transfer(pread(file->get(), buffer.data(), buffer.size(), offset));
      },
      [file](off_t offset, auto data) {
        return check_transfer(pwrite(file->get(), data.data(), data.size(), offset));
      }};
}

// Like a pool, the memory has huge pages that are already allocated.
Result<BlockFile> create_memory_file(uint64_t size) {
  const std::shared_ptr<std::byte> memory = TRY(allocate_huge_pages(size));
  return BlockFile{[memory](uint64_t offset, auto buffer) {
                     std::memcpy(buffer.data(), memory.get() + offset, buffer.size());
                     return buffer.size();
                   },
                   [memory](uint64_t offset, auto data) {
                     std::memcpy(memory.get() + offset, data.data(), data.size());
                     return data.size();
                   }};
}

// Returns the duration of the transfer in seconds.
Result<double> transfer_block(const BlockFile& file, Direction direction, uint64_t block_index,
                              std::span<std::byte> block) {
  const std::string name = std::to_string(block_index);
  const uint64_t offset = block_index * block.size();
  if (direction == Direction::kWrite) fill_object(block, name, {}, 0);
  const Clock::time_point start_time = Clock::now();
  const size_t size =
      TRY(direction == Direction::kWrite ? file.write(offset, block) : file.read(offset, block));
  const double seconds = get_seconds_since(start_time);
  TRY(verify_object(block.first(size), name));
  return seconds;
}

// Returns bytes per second.
Result<double> transfer_file(const BlockFile& file, Direction direction, uint64_t file_size,
                             size_t block_size) {
  std::vector<std::byte> block(block_size);
  double seconds = 0;
  for (uint64_t index = 0; index < file_size / block_size; ++index) {
    seconds += TRY(transfer_block(file, direction, index, block));
  }
  return static_cast<double>(file_size) / seconds;
}

Result<void> measure_file(std::string_view prefix, const BlockFile& file, uint64_t size) {
  print_figure(prefix, "write_gb_per_second",
               TRY(transfer_file(file, Direction::kWrite, size, kMebibyte)) / 1e9);
  print_figure(prefix, "read_gb_per_second",
               TRY(transfer_file(file, Direction::kRead, size, kMebibyte)) / 1e9);
  return {};
}

// Returns operations per second.
Result<double> transfer_random_blocks(const Settings& settings, const BlockFile& file,
                                      Direction direction, uint64_t block_count) {
  std::mt19937_64 random(std::random_device{}());
  std::vector<std::byte> block(kBlockSize);
  double count = 0;
  double seconds = 0;
  for (; seconds < settings.seconds / 2; ++count) {
    seconds += TRY(transfer_block(file, direction, random() % block_count, block));
  }
  return count / seconds;
}

// Each thread has a file of its own.
Result<void> measure_threads(const Settings& settings, std::string_view system_name,
                             const FileFactory& create_file, uint32_t thread_count) {
  const uint64_t size = (settings.is_quick ? 32 : 256) * kMebibyte;
  std::vector<BlockFile> files;
  for (uint32_t index = 0; index < thread_count; ++index) {
    files.push_back(TRY(create_file(fmt::format("{}-{}", thread_count, index))));
    TRY(transfer_file(files.back(), Direction::kWrite, size, kBlockSize));
  }
  for (const Direction direction : {Direction::kWrite, Direction::kRead}) {
    std::atomic<double> rate = 0;
    TRY(run_threads(thread_count, [&](uint32_t index) -> Result<void> {
      rate += TRY(transfer_random_blocks(settings, files[index], direction, size / kBlockSize));
      return {};
    }));
    print_figure(fmt::format("random.{}.{}", system_name, thread_count),
                 direction == Direction::kWrite ? "writes_per_second" : "reads_per_second", rate);
  }
  return {};
}

}  // namespace

Result<void> measure_sequential_io(const Settings& settings) {
  const uint64_t size = (settings.is_quick ? 256 : 4096) * kMebibyte;
  const auto host = TRY(FileSystem::join(TRY(create_scratch_pool(settings, {.size = 2 * size}))));
  TRY(measure_file("sequential.poolfs", TRY(create_pool_file(*host, "file")), size));
  TRY(measure_file("sequential.memcpy", TRY(create_memory_file(size)), size));
  return measure_file("sequential.tmpfs", TRY(create_tmpfs_file(settings)), size);
}

Result<void> measure_random_io(const Settings& settings) {
  const uint64_t size = (settings.is_quick ? 1 : 4) * kGibibyte;
  const auto host = TRY(FileSystem::join(TRY(create_scratch_pool(settings, {.size = size}))));
  const auto create_in_pool = [&](const std::string& name) {
    return create_pool_file(*host, name);
  };
  const auto create_in_tmpfs = [&](const std::string&) { return create_tmpfs_file(settings); };
  for (const uint32_t thread_count : {1, 4}) {
    TRY(measure_threads(settings, "poolfs", create_in_pool, thread_count));
    TRY(measure_threads(settings, "tmpfs", create_in_tmpfs, thread_count));
  }
  return {};
}

}  // namespace poolfs::bench
