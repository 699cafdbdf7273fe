// ccache 4.14 in direct mode, with `file:` remote storage and update-mtime=true. An entry is a
// result, which holds the object, and a manifest.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <ranges>

#include "tools/bench/patterns/access_pattern.h"

namespace poolfs::bench {
namespace {

constexpr size_t kNameLength = 38;
constexpr size_t kManifestSize = 1188;  // Of a source file that includes <stdio.h>.
constexpr size_t kMinReadSize = 1024;
constexpr std::string_view kTagContent = "Signature: 8a477f597d28d172789f06886806bc55\n";

mode_t get_umask() {
  const mode_t mask = umask(0);
  umask(mask);
  return mask;
}

// Writes through stdio as ccache does, which adds an fstat and a write for the last partial buffer.
Result<void> write_stream(FileDescriptor descriptor, const std::string& path,
                          std::span<const std::byte> content) {
  FILE* const stream = fdopen(descriptor.get(), "wb");
  if (stream == nullptr) return check_call(-1, "fdopen", path);
  descriptor.release();
  const bool is_written = std::fwrite(content.data(), content.size(), 1, stream) == 1;
  const Result<void> write_result = check_call(is_written ? 0 : -1, "write", path);
  const Result<void> close_result = check_call(std::fclose(stream), "close", path);
  return write_result ? close_result : write_result;
}

Result<void> fetch_file(const CacheDirectory& directory, EntryFile& file) {
  file.lstat_size = TRY(directory.get_size(file.path, AT_SYMLINK_NOFOLLOW));
  TRY(directory.touch_file(file.path));
  const FileDescriptor descriptor = TRY(directory.open_file(file.path));
  const uint64_t size = TRY(get_size(descriptor, file.path));
  file.fstat_size = size;
  const size_t buffer_size = std::min(std::max(size + 1, kMinReadSize), file.content.size());
  file.content = TRY(read_to_end(descriptor, file.path, file.content.first(buffer_size)));
  file.is_fetched = true;
  return {};
}

class CcachePattern final : public AccessPattern {
 public:
  explicit CcachePattern(const Workload& workload)
      : directories_(workload.cache_name, workload),
        tag_path_(workload.cache_name + "/CACHEDIR.TAG"),
        file_mode_(0666 & ~get_umask()) {}

  std::vector<std::string> list_directories() const override { return directories_.list_paths(); }

  Entry make_entry(const EntryName& name) const override {
    return {{directories_.get_file_path(name, 'R', kNameLength)},
            {directories_.get_file_path(name, 'M', kNameLength), kManifestSize}};
  }

  Result<void> store_entry(const CacheDirectory& directory, const Entry& entry,
                           Operation /*operation*/,
                           const EntryName& temporary_name) const override {
    for (const EntryFile& file : entry) {
      TRY(directory.ensure_parent_directory(file.path));
      TRY(ensure_tag_file(directory));
      TRY(directory.ensure_parent_directory(file.path));
      const std::string temporary_path =
          fmt::format("{}.{:.16}.tmp", file.path, temporary_name.stem);
      const auto write_content = [&](FileDescriptor descriptor,
                                     const std::string& path) -> Result<void> {
        TRY(check_call(fchmod(descriptor.get(), file_mode_), "chmod", path));
        return write_stream(std::move(descriptor), path, file.content);
      };
      TRY(directory.create_file(temporary_path, O_RDWR | O_EXCL, 0600, write_content));
      TRY(directory.publish_file(temporary_path, file.path));
    }
    return {};
  }

  Result<void> fetch_entry(const CacheDirectory& directory, Entry& entry) const override {
    for (EntryFile& file : std::views::reverse(entry)) TRY(fetch_file(directory, file));
    return {};
  }

  // Without a manifest, ccache runs the preprocessor and looks up the result by its output.
  Result<void> probe_entry(const CacheDirectory& directory, Entry& entry) const override {
    for (const EntryFile& file : std::views::reverse(entry)) {
      if (TRY(accept_absence(directory.get_size(file.path, AT_SYMLINK_NOFOLLOW)))) return {};
    }
    return make_error(ENOENT);
  }

 private:
  Result<void> ensure_tag_file(const CacheDirectory& directory) const {
    if (TRY(accept_absence(directory.get_size(tag_path_, 0)))) return {};
    return directory.create_file(tag_path_, O_WRONLY | O_TRUNC, 0666,
                                 [](FileDescriptor descriptor, const std::string& path) {
                                   return write_stream(std::move(descriptor), path,
                                                       std::as_bytes(std::span(kTagContent)));
                                 });
  }

  DigestDirectories directories_;
  std::string tag_path_;
  mode_t file_mode_;
};

}  // namespace

std::unique_ptr<AccessPattern> make_ccache_pattern(const Workload& workload) {
  return std::make_unique<CcachePattern>(workload);
}

}  // namespace poolfs::bench
