// The --disk_cache of Bazel 7.7, for an action with one output. An entry is an action result in
// ac/, and three blobs in cas/: the action, its command and the output, which holds the object.
#include <fcntl.h>

#include <algorithm>
#include <iterator>

#include "tools/bench/patterns/access_pattern.h"

namespace poolfs::bench {
namespace {

enum FileIndex : uint8_t { kAction, kCommand, kOutput, kActionResult };

constexpr size_t kNameLength = 64;
constexpr size_t kActionSize = 142;
constexpr size_t kCommandSize = 122;
constexpr size_t kActionResultSize = 302;
constexpr size_t kTransferSize = size_t{8} << 10;

Result<void> fetch_file(const CacheDirectory& directory, EntryFile& file) {
  TRY(directory.touch_file(file.path));
  const FileDescriptor descriptor = TRY(directory.open_file(file.path));
  file.fstat_size = TRY(get_size(descriptor, file.path));
  file.content = TRY(read_to_end(descriptor, file.path, file.content, kTransferSize));
  file.is_fetched = true;
  return {};
}

Result<void> store_file(const CacheDirectory& directory, const EntryFile& file,
                        const std::string& temporary_path) {
  const auto write_content = [&](FileDescriptor descriptor,
                                 const std::string& path) -> Result<void> {
    TRY(write_all(descriptor, path, file.content, kTransferSize));
    TRY(close_file(std::move(descriptor), path));
    return directory.ensure_parent_directory(file.path);
  };
  TRY(directory.create_file(temporary_path, O_WRONLY | O_TRUNC, 0666, write_content));
  return directory.publish_file(temporary_path, file.path);
}

class BazelPattern final : public AccessPattern {
 public:
  explicit BazelPattern(const Workload& workload)
      : cache_name_(workload.cache_name),
        result_directories_(cache_name_ + "/ac", workload),
        blob_directories_(cache_name_ + "/cas", workload) {}

  std::vector<std::string> list_directories() const override {
    std::vector<std::string> paths = {cache_name_ + "/tmp", cache_name_ + "/ac",
                                      cache_name_ + "/cas"};
    std::ranges::move(result_directories_.list_paths(), std::back_inserter(paths));
    std::ranges::move(blob_directories_.list_paths(), std::back_inserter(paths));
    return paths;
  }

  Entry make_entry(const EntryName& name) const override {
    return {{blob_directories_.get_file_path(name, 'A', kNameLength), kActionSize},
            {blob_directories_.get_file_path(name, 'C', kNameLength), kCommandSize},
            {blob_directories_.get_file_path(name, 'O', kNameLength)},
            {result_directories_.get_file_path(name, 'R', kNameLength), kActionResultSize}};
  }

  Result<void> store_entry(const CacheDirectory& directory, const Entry& entry,
                           Operation /*operation*/,
                           const EntryName& temporary_name) const override {
    for (size_t index = 0; index < entry.size(); ++index) {
      // Bazel skips a file that this touch finds. A kRace store replaces it, as Bazel does when
      // another host publishes the file just after the touch.
      TRY(accept_absence(directory.touch_file(entry[index].path)));
      TRY(store_file(directory, entry[index],
                     fmt::format("{}/tmp/{}-{:03}", cache_name_, temporary_name.stem, index)));
    }
    return {};
  }

  Result<void> fetch_entry(const CacheDirectory& directory, Entry& entry) const override {
    TRY(fetch_file(directory, entry[kActionResult]));
    // Bazel checks that every output exists before it downloads the first.
    TRY(directory.touch_file(entry[kOutput].path));
    return fetch_file(directory, entry[kOutput]);
  }

  Result<void> probe_entry(const CacheDirectory& directory, Entry& entry) const override {
    return directory.touch_file(entry[kActionResult].path);
  }

 private:
  std::string cache_name_;
  DigestDirectories result_directories_;
  DigestDirectories blob_directories_;
};

}  // namespace

std::unique_ptr<AccessPattern> make_bazel_pattern(const Workload& workload) {
  return std::make_unique<BazelPattern>(workload);
}

}  // namespace poolfs::bench
