#include "tools/go_cache/local_store.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "common/bits.h"
#include "common/timestamp.h"

namespace poolfs::go_cache {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCommandDirectorySuffix = ".d";

struct StoredFile {
  Timestamp use_time;
  uint64_t allocated_size;
  bool is_link;
  std::string path;
};

uint64_t get_allocated_size(uint64_t size) {
  return round_up(std::max<uint64_t>(size, 1), kBlockSize);
}

// Leaves out directories.
Result<std::vector<StoredFile>> list_files(const std::string& directory) {
  std::vector<StoredFile> files;
  std::error_code error;
  for (fs::directory_iterator child(directory, error); child != end(child);
       child.increment(error)) {
    struct stat status {};
    if (child->path().filename() == "usage" || lstat(child->path().c_str(), &status) != 0 ||
        S_ISDIR(status.st_mode)) {
      continue;
    }
    files.push_back({make_timestamp(status.st_mtim.tv_sec, status.st_mtim.tv_nsec),
                     get_allocated_size(status.st_size), S_ISLNK(status.st_mode), child->path()});
  }
  if (error) return make_error(error.value(), "{}: {}", directory, error.message());
  return files;
}

// The caller holds the lock.
void remove_command_files(const std::string& lock_path) {
  std::error_code error;
  fs::remove_all(lock_path + kCommandDirectorySuffix, error);
  if (!error) unlink(lock_path.c_str());
}

// Returns the size of the remaining files. Keeps the entries that were used since `min_use_time`.
Result<uint64_t> remove_oldest_files(const std::string& directory, uint64_t max_size,
                                     Timestamp min_use_time) {
  std::vector<StoredFile> files = TRY(list_files(directory));
  std::ranges::sort(files, {}, &StoredFile::use_time);
  uint64_t total_size = 0;
  for (const StoredFile& file : files) total_size += file.allocated_size;
  if (total_size <= max_size) return total_size;
  // The margin keeps the next builds from scanning again.
  const uint64_t target_size = max_size / 5 * 4;
  for (const StoredFile& file : files) {
    if (total_size <= target_size) break;
    if (file.is_link ? file.use_time < min_use_time && unlink(file.path.c_str()) == 0
                     : remove_unused_file(file.path).has_value()) {
      total_size -= file.allocated_size;
    }
  }
  return total_size;
}

std::string make_output_path(const std::string& directory, const Entry& entry) {
  return fmt::format("{}/{}-d", directory, format_hex(entry.output_id));
}

}  // namespace

LocalStore::PartialOutput::~PartialOutput() {
  if (file.is_valid()) unlink(path.c_str());
}

Result<void> LocalStore::PartialOutput::append_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t written_size = write(file.get(), bytes.data(), bytes.size());
    if (written_size < 0) return make_system_error(path);
    bytes = bytes.subspan(static_cast<size_t>(written_size));
  }
  return {};
}

Result<std::unique_ptr<LocalStore>> LocalStore::open(const std::filesystem::path& directory) {
  // In a subdirectory of its own, trim_files() cannot meet another program's files.
  std::string path = absolute(directory) / "poolfs-go-cache";
  // A user cannot pin the files of another, who may have the same HOME after `sudo -E`.
  if (struct stat status{}; stat(path.c_str(), &status) == 0 && status.st_uid != geteuid()) {
    path += fmt::format("-{}", geteuid());
  }
  std::unique_ptr<LocalStore> store(new LocalStore(std::move(path)));
  TRY(store->create_command_directory());
  return store;
}

LocalStore::~LocalStore() {
  // Files that stay make another process count the usage again.
  if (command_directory_.empty() || (added_size_ > 0 && !update_usage(std::identity()))) return;
  remove_command_files(command_lock_path_);
}

Result<void> LocalStore::create_command_directory() {
  std::error_code error;
  fs::create_directories(directory_ + "/commands", error);
  if (error) return make_error(error.value(), "{}: {}", directory_, error.message());
  while (true) {
    command_lock_path_ = directory_ + "/commands/XXXXXX";
    command_lock_.reset(mkostemp(command_lock_path_.data(), O_CLOEXEC));
    const Result<struct stat> status = lock_file(command_lock_, LOCK_EX, command_lock_path_);
    if (status) break;
    if (!command_lock_.is_valid() || status.error().code != ENOENT) {
      return tl::make_unexpected(status.error());
    }
  }
  command_directory_ = command_lock_path_ + kCommandDirectorySuffix;
  if (mkdir(command_directory_.c_str(), 0700) != 0) return make_system_error(command_directory_);
  return {};
}

Result<void> LocalStore::link_into_go_cache(const std::string& go_cache_directory) {
  Digest digest{};
  crypto_hash_sha256(digest.data(), reinterpret_cast<const uint8_t*>(directory_.data()),
                     directory_.size());
  // A copy of GOCACHE may have replaced a link with a directory, which keeps its name.
  for (std::string suffix;; suffix += '+') {
    directory_for_go_ = fmt::format("{}/poolfs-{}{}", go_cache_directory,
                                    format_hex(std::span(digest).first(8)), suffix);
    if (symlink(directory_.c_str(), directory_for_go_.c_str()) == 0) return {};
    if (errno != EEXIST) return make_system_error(directory_for_go_);
    if (std::error_code error; fs::read_symlink(directory_for_go_, error) == directory_) return {};
  }
}

std::string LocalStore::make_temporary_path() {
  return fmt::format("{}/{}", command_directory_, ++temporary_path_count_);
}

std::string LocalStore::get_output_path(const Entry& entry) const {
  return make_output_path(directory_, entry);
}

std::string LocalStore::get_path_for_go(const Entry& entry) const {
  return make_output_path(directory_for_go_, entry);
}

std::string LocalStore::get_action_path(const Digest& action_id, EntryKind kind) const {
  return fmt::format("{}/{}.{}", directory_, format_hex(action_id),
                     kind == EntryKind::kRefused ? "refused" : "action");
}

std::optional<Entry> LocalStore::find_entry(const Digest& action_id, EntryKind kind) {
  const std::string path = get_action_path(action_id, kind);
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
  if (const std::scoped_lock lock(mutex_);
      pinned_outputs_.contains({entry.output_id, entry.output_size}))
    return {};
  const std::string path = get_output_path(entry);
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  TRY(lock_file(file, LOCK_SH, path));
  if (const auto output = open_verified_output(path, entry); !output) {
    if (output.error().code != EBADMSG) return tl::make_unexpected(output.error());
    TRY(lock_file(file, LOCK_EX, path));
    if (unlink(path.c_str()) != 0) return make_system_error(path);
    return make_error(ENOENT);
  }
  futimens(file.get(), nullptr);
  return add_pin(entry);
}

// The caller has locked the output.
Result<void> LocalStore::add_pin(const Entry& entry) {
  const std::string pin_path = make_output_path(command_directory_, entry);
  if (link(get_output_path(entry).c_str(), pin_path.c_str()) != 0 && errno != EEXIST) {
    return make_system_error(pin_path);
  }
  const std::scoped_lock lock(mutex_);
  pinned_outputs_.emplace(entry.output_id, entry.output_size);
  return {};
}

Result<std::unique_ptr<LocalStore::PartialOutput>> LocalStore::create_output() {
  auto output = std::make_unique<PartialOutput>();
  output->path = make_temporary_path();
  output->file.reset(::open(output->path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  TRY(lock_file(output->file, LOCK_SH, output->path));
  return output;
}

Result<void> LocalStore::add_output(const Entry& entry, const PartialOutput& output) {
  TRY(open_verified_output(output.path, entry));
  const std::string output_path = get_output_path(entry);
  while (link(output.path.c_str(), output_path.c_str()) != 0) {
    if (errno != EEXIST) return make_system_error(output_path);
    Result<void> result = pin_output(entry);
    if (result || result.error().code != ENOENT) return result;
  }
  added_size_ += get_allocated_size(entry.output_size);
  return add_pin(entry);
}

Result<void> LocalStore::add_entry(const Digest& action_id, const Entry& entry, EntryKind kind) {
  if (find_entry(action_id, kind) == entry) return {};
  const std::string action_path = get_action_path(action_id, kind);
  const std::string temporary_path = make_temporary_path();
  const std::string target = format_hex({reinterpret_cast<const uint8_t*>(&entry), sizeof(entry)});
  if (symlink(target.c_str(), temporary_path.c_str()) != 0 ||
      rename(temporary_path.c_str(), action_path.c_str()) != 0) {
    return make_system_error(action_path);
  }
  added_size_ += kBlockSize;
  return {};
}

void LocalStore::remove_entry(const Digest& action_id) const {
  unlink(get_action_path(action_id, EntryKind::kAny).c_str());
}

Result<void> LocalStore::update_usage(const std::function<Result<uint64_t>(uint64_t)>& update) {
  const std::string path = directory_ + "/usage";
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  TRY(lock_file(file, LOCK_EX | LOCK_NB, path));
  uint64_t usage = 0;
  if (pread(file.get(), &usage, sizeof(usage), 0) < 0) return make_system_error(path);
  usage = TRY(update(usage + added_size_));
  if (pwrite(file.get(), &usage, sizeof(usage), 0) < 0) return make_system_error(path);
  added_size_ = 0;
  return {};
}

Result<void> LocalStore::trim_files(uint64_t max_size) {
  Result<void> result = update_usage([&](uint64_t usage) -> Result<uint64_t> {
    bool is_usage_complete = true;
    Timestamp oldest_start_time = INT64_MAX;
    const std::vector<StoredFile> commands = TRY(list_files(directory_ + "/commands"));
    for (const StoredFile& command : commands) {
      const FileDescriptor file(::open(command.path.c_str(), O_RDWR | O_CLOEXEC));
      if (lock_file(file, LOCK_EX | LOCK_NB, command.path)) {
        remove_command_files(command.path);
        is_usage_complete = false;
      } else {
        oldest_start_time = std::min(oldest_start_time, command.use_time);
      }
    }
    if (is_usage_complete && usage <= max_size) return usage;
    return remove_oldest_files(directory_, max_size, oldest_start_time);
  });
  // Another process is trimming. It may be paused, so this one does not wait.
  if (!result && result.error().code == EWOULDBLOCK) return {};
  return result;
}

}  // namespace poolfs::go_cache
