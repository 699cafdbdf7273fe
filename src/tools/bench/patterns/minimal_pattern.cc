// One file for each entry, and the fewest system calls that a cache with eviction needs.
#include <fcntl.h>

#include "tools/bench/patterns/access_pattern.h"

namespace poolfs::bench {
namespace {

constexpr uint32_t kDefaultDirectoryCount = 4;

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
      return write_and_close(std::move(descriptor), path, file.content);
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
    file.content = TRY(directory.fetch_file(file.path, file.content));
    file.is_fetched = true;
    return {};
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
