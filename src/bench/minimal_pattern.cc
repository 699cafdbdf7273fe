// One file for each entry, and the fewest system calls that a cache with eviction needs.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "bench/access_pattern.h"

namespace poolfs::bench {
namespace {

constexpr uint32_t kDefaultDirectoryCount = 4;
// A direct read pins its whole buffer, so the first one is sized for a typical object.
constexpr size_t kFirstReadSize = size_t{128} << 10;
constexpr size_t kReadSize = size_t{1} << 20;

class MinimalPattern final : public AccessPattern {
 public:
  explicit MinimalPattern(const Workload& workload)
      : cache_name_(workload.cache_name),
        directory_count_(workload.hot_directory_count > 0 ? workload.hot_directory_count
                                                          : kDefaultDirectoryCount) {}

  std::vector<std::string> list_directories() const override {
    std::vector<std::string> paths;
    paths.reserve(directory_count_);
    for (uint32_t index = 0; index < directory_count_; ++index) {
      paths.push_back(fmt::format("{}/d{}", cache_name_, index));
    }
    return paths;
  }

  Entry make_entry(const EntryName& name) const override { return {{get_path(name, "o")}}; }

  Result<void> store_entry(const CacheDirectory& directory, const Entry& entry, Operation operation,
                           const EntryName& temporary_name) const override {
    const EntryFile& file = entry.front();
    const auto write_content = [&](FileDescriptor descriptor, const std::string& path) {
      return write_all(descriptor, path, file.content).and_then([&] {
        return close_file(std::move(descriptor), path);
      });
    };
    // O_TRUNC, because a failed attempt at the same object may have left the file behind.
    if (operation == kCreate) {
      return directory.create_file(file.path, O_WRONLY | O_TRUNC, 0666, write_content);
    }
    const std::string temporary_path = get_path(temporary_name, "tmp");
    TRY(directory.create_file(temporary_path, O_WRONLY | O_EXCL, 0666, write_content));
    return directory.publish_file(temporary_path, file.path);
  }

  Result<void> fetch_entry(const CacheDirectory& directory, Entry& entry) const override {
    EntryFile& file = entry.front();
    const FileDescriptor descriptor = TRY(directory.open_file(file.path));
    size_t size = 0;
    for (size_t limit = kFirstReadSize; size < file.content.size(); limit = kReadSize) {
      const auto buffer = file.content.subspan(size, std::min(limit, file.content.size() - size));
      const size_t read_size = TRY(read_once(descriptor, file.path, buffer));
      size += read_size;
      if (read_size < buffer.size()) break;
    }
    file.content = file.content.first(size);
    file.is_fetched = true;
    return check_call(futimens(descriptor.get(), nullptr), "touch", file.path);
  }

 private:
  std::string get_path(const EntryName& name, std::string_view suffix) const {
    return fmt::format("{}/d{}/{}.{}", cache_name_, name.key % directory_count_, name.stem, suffix);
  }

  std::string cache_name_;
  uint32_t directory_count_;
};

}  // namespace

std::unique_ptr<AccessPattern> make_minimal_pattern(const Workload& workload) {
  return std::make_unique<MinimalPattern>(workload);
}

}  // namespace poolfs::bench
