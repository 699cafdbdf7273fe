#include "tools/go_cache/local_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "common/bits.h"
#include "common/timestamp.h"

namespace poolfs::go_cache {
namespace {

constexpr std::string_view kActionSuffix = ".action";
constexpr std::string_view kOutputSuffix = ".output";
constexpr std::string_view kPartialSuffix = ".partial";

struct StoredFile {
  Timestamp use_time;
  uint64_t allocated_size;
  std::string path;
};

uint64_t get_allocated_size(uint64_t size) {
  return round_up(std::max<uint64_t>(size, 1), kBlockSize);
}

// Fails with ENOENT if the file was removed before the lock was granted.
Result<struct stat> lock_file(const FileDescriptor& file, int operation, const std::string& path) {
  struct stat status {};
  if (!file.is_valid() || flock(file.get(), operation) != 0 || fstat(file.get(), &status) != 0) {
    return make_system_error(path);
  }
  if (status.st_nlink == 0) return make_error(ENOENT);
  return status;
}

Result<void> remove_unpinned_file(const std::string& path) {
  FileDescriptor file;
  if (!path.ends_with(kActionSuffix)) {
    file.reset(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    TRY(lock_file(file, LOCK_EX | LOCK_NB, path));
  }
  if (unlink(path.c_str()) != 0) return make_system_error(path);
  return {};
}

Result<std::vector<StoredFile>> list_files(const std::string& directory) {
  std::vector<StoredFile> files;
  std::error_code error;
  for (const auto& child : std::filesystem::directory_iterator(directory, error)) {
    const std::string suffix = child.path().extension();
    if (suffix != kActionSuffix && suffix != kOutputSuffix && suffix != kPartialSuffix) continue;
    struct stat status {};
    if (lstat(child.path().c_str(), &status) != 0) continue;
    files.push_back({make_timestamp(status.st_mtim.tv_sec, status.st_mtim.tv_nsec),
                     get_allocated_size(status.st_size), child.path()});
  }
  if (error) return make_error(error.value(), "{}: {}", directory, error.message());
  return files;
}

}  // namespace

LocalStore::PartialOutput::~PartialOutput() {
  if (file.is_valid()) unlink(path.c_str());
}

Result<void> LocalStore::PartialOutput::append_bytes(std::span<const std::byte> bytes) {
  size += bytes.size();
  while (!bytes.empty()) {
    const ssize_t written_size = write(file.get(), bytes.data(), bytes.size());
    if (written_size < 0) return make_system_error(path);
    bytes = bytes.subspan(static_cast<size_t>(written_size));
  }
  return {};
}

Result<std::unique_ptr<LocalStore>> LocalStore::open(const std::filesystem::path& directory) {
  // In a subdirectory of its own, trim_files() cannot meet another program's files.
  const std::filesystem::path path = absolute(directory) / "poolfs-go-cache";
  std::error_code error;
  create_directories(path, error);
  if (error) return make_error(error.value(), "{}: {}", path.string(), error.message());
  const std::string usage_path = path / "usage";
  const FileDescriptor file(::open(usage_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_system_error(usage_path);
  errno = posix_fallocate(file.get(), 0, sizeof(uint64_t));
  if (errno != 0) return make_system_error(usage_path);
  MappedMemory usage = TRY(MappedMemory::create(sizeof(uint64_t), PROT_READ | PROT_WRITE,
                                                MAP_SHARED, file.get(), usage_path));
  return std::unique_ptr<LocalStore>(new LocalStore(path, std::move(usage)));
}

std::string LocalStore::get_output_path(const Entry& entry) const {
  return fmt::format("{}/{}{}", directory_, format_hex(entry.output_id), kOutputSuffix);
}

std::string LocalStore::get_action_path(const Digest& action_id) const {
  return fmt::format("{}/{}{}", directory_, format_hex(action_id), kActionSuffix);
}

std::optional<Entry> LocalStore::find_entry(const Digest& action_id) {
  const std::string path = get_action_path(action_id);
  std::array<char, 2 * sizeof(Entry)> target{};
  Entry entry;
  if (readlink(path.c_str(), target.data(), target.size()) != std::ssize(target) ||
      sodium_hex2bin(reinterpret_cast<uint8_t*>(&entry), sizeof(entry), target.data(),
                     target.size(), nullptr, nullptr, nullptr) != 0 ||
      entry.magic != Entry::kMagic || !pin_output(entry)) {
    return std::nullopt;
  }
  utimensat(AT_FDCWD, path.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  return entry;
}

Result<void> LocalStore::pin_output(const Entry& entry) {
  if (const std::scoped_lock lock(mutex_); pinned_outputs_.contains(entry.output_id)) return {};
  const std::string path = get_output_path(entry);
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (static_cast<uint64_t>(TRY(lock_file(file, LOCK_SH, path)).st_size) != entry.output_size) {
    // A power loss has truncated the file.
    file.reset();
    TRY(remove_unpinned_file(path));
    return make_error(ENOENT);
  }
  futimens(file.get(), nullptr);
  add_pin(entry, std::move(file));
  return {};
}

void LocalStore::add_pin(const Entry& entry, FileDescriptor file) {
  const std::scoped_lock lock(mutex_);
  pinned_outputs_.try_emplace(entry.output_id, std::move(file));
}

Result<std::unique_ptr<LocalStore::PartialOutput>> LocalStore::create_output() {
  while (true) {
    auto output = std::make_unique<PartialOutput>();
    output->path = fmt::format("{}/XXXXXX{}", directory_, kPartialSuffix);
    output->file.reset(mkostemps(output->path.data(), kPartialSuffix.size(), O_CLOEXEC));
    const Result<struct stat> status = lock_file(output->file, LOCK_SH, output->path);
    if (status) return output;
    if (!output->file.is_valid() || status.error().code != ENOENT) {
      return tl::make_unexpected(status.error());
    }
  }
}

Result<void> LocalStore::add_entry(const Digest& action_id, const Entry& entry,
                                   PartialOutput& output) {
  std::atomic_ref(*usage_.get_address<uint64_t>()) += get_allocated_size(output.size) + kBlockSize;
  const std::string output_path = get_output_path(entry);
  while (true) {
    if (renameat2(AT_FDCWD, output.path.c_str(), AT_FDCWD, output_path.c_str(), RENAME_NOREPLACE) ==
        0) {
      add_pin(entry, std::move(output.file));
      break;
    }
    if (errno != EEXIST) return make_system_error(output_path);
    Result<void> result = pin_output(entry);
    if (result) break;
    if (result.error().code != ENOENT) return result;
  }

  const std::string action_path = get_action_path(action_id);
  const std::string target = format_hex({reinterpret_cast<const uint8_t*>(&entry), sizeof(entry)});
  while (symlink(target.c_str(), action_path.c_str()) != 0) {
    if (errno != EEXIST || (unlink(action_path.c_str()) != 0 && errno != ENOENT)) {
      return make_system_error(action_path);
    }
  }
  return {};
}

Result<void> LocalStore::trim_files(uint64_t max_size) {
  const std::atomic_ref usage(*usage_.get_address<uint64_t>());
  if (usage <= max_size) return {};
  const FileDescriptor directory(::open(directory_.c_str(), O_RDONLY | O_CLOEXEC));
  TRY(lock_file(directory, LOCK_EX, directory_));
  const uint64_t counted_size = usage;
  if (counted_size <= max_size) return {};

  std::vector<StoredFile> files = TRY(list_files(directory_));
  std::ranges::sort(files, {}, &StoredFile::use_time);
  uint64_t total_size = 0;
  for (const StoredFile& file : files) total_size += file.allocated_size;
  // The margin keeps the next builds from scanning again.
  const uint64_t target_size = max_size / 5 * 4;
  for (const StoredFile& file : files) {
    if (total_size <= target_size) break;
    if (remove_unpinned_file(file.path)) total_size -= file.allocated_size;
  }
  // This keeps what other processes have added meanwhile.
  usage += total_size - counted_size;
  return {};
}

}  // namespace poolfs::go_cache
