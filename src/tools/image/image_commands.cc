#include "tools/image/image_commands.h"

#include <fcntl.h>
#include <unistd.h>

#include <mutex>
#include <thread>

#include "common/os/file_descriptor.h"
#include "common/text.h"
#include "common/units.h"
#include "fs/images/image_holders.h"
#include "tools/image/tar_image.h"

namespace poolfs {
namespace {

constexpr size_t kScanThreadCount = 8;
constexpr std::chrono::milliseconds kRemovalPollInterval{500};

struct ImageName {
  InodeNumber directory = kRootInode;
  std::string_view name;
};

Result<ImageName> resolve_image_path(FileSystem& file_system, std::string_view path) {
  ImageName result{.name = take_name(path)};
  for (; !path.empty(); result.name = take_name(path)) {
    const Result<Attributes> child = file_system.lookup({}, result.directory, result.name);
    if (!child && child.error().code == ENOENT) {
      return make_error(ENOENT,
                        "the pool has no directory {:?} on that path, which starts at the "
                        "root of the pool and not at a mount point",
                        result.name);
    }
    if (!S_ISDIR(TRY(child).mode))
      return make_error(ENOTDIR, "{:?} is not a directory", result.name);
    result.directory = child->inode;
  }
  if (result.name.empty() || result.name == "." || result.name == "..")
    return make_error(EINVAL, "the path must end with the name of an image");
  return result;
}

Result<std::string> find_image_path(FileSystem& file_system, const ImageRecord& image) {
  std::string path = TRY(find_image_name(file_system, {}, image));
  for (InodeNumber directory = image.directory; directory != kRootInode;) {
    const InodeNumber parent = TRY(file_system.lookup({}, directory, "..")).inode;
    const Listing listing = TRY(file_system.list_directory({}, parent));
    const auto entry = std::ranges::find(listing.entries, directory, &DirectoryEntry::inode);
    if (entry == listing.entries.end()) return make_error(ESTALE);
    path.insert(0, entry->name + '/');
    directory = parent;
  }
  return path;
}

Result<std::vector<std::string>> list_holder_names(FileSystem& file_system,
                                                   const ImageRecord& image) {
  std::map<uint32_t, std::string> names_by_id;
  std::vector<std::string> names;
  for (const ImageHolder& holder : TRY(list_image_holders(file_system, {}, image.index))) {
    std::string& name = names_by_id[holder.host_id];
    if (name.empty()) name = TRY(file_system.find_host_name({}, holder.host_id));
    if (name.empty()) name = fmt::format("host ID {:08x}", holder.host_id);
    names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

Result<ImageHeader> stream_source(const std::filesystem::path& source, const ImageSink& sink,
                                  const ReportProgress& report_progress) {
  if (source == "-") return stream_tar_image(STDIN_FILENO, sink);
  if (std::error_code error; !is_directory(source, error)) {
    const FileDescriptor file(open(source.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_valid()) return make_system_error(source.native());
    return stream_tar_image(file.get(), sink);
  }
  std::mutex mutex;
  uint64_t total_count = 0;
  const auto count_names = [&](uint64_t name_count) {
    const std::scoped_lock lock(mutex);
    report_progress(fmt::format("found {} names", total_count += name_count));
  };
  return stream_directory_image(source, sink,
                                {.thread_count = kScanThreadCount, .report_progress = count_names});
}

// ENOENT and ESTALE show that another host has removed the image.
bool is_removed(const auto& result) {
  return !result && (result.error().code == ENOENT || result.error().code == ESTALE);
}

Result<void> wait_and_remove_image(FileSystem& file_system, const ImageName& location,
                                   uint32_t index, const ImageRemovalOptions& options,
                                   const ReportProgress& report_progress) {
  const auto start_time = std::chrono::steady_clock::now();
  TRY(retire_image(file_system, {}, index,
                   std::chrono::ceil<std::chrono::seconds>(options.idle_time)));
  while (true) {
    Result<void> result = remove_image(file_system, {}, location.directory, location.name, index);
    if (result || result.error().code != EBUSY) return result;
    if (std::chrono::ceil<std::chrono::milliseconds>(std::chrono::steady_clock::now() -
                                                     start_time) >= options.timeout) {
      return make_error(EBUSY, "{}; it stays usable and retiring, so repeat the command later",
                        result.error().message);
    }
    report_progress("waiting: " + result.error().message);
    std::this_thread::sleep_for(kRemovalPollInterval);
  }
}

}  // namespace

Result<ImageRecord> add_image_at_path(FileSystem& file_system, std::string_view path,
                                      const std::filesystem::path& source,
                                      const ReportProgress& report_progress) {
  const auto [directory, name] = TRY(resolve_image_path(file_system, path));
  if (const auto image = find_image(file_system, {}, directory, name); image && image->is_revoked())
    return make_error(EEXIST,
                      "a revoked image still has that name; `poolfs image remove` shows why");
  uint64_t total_size = 0;
  TRY(add_image(file_system, {}, directory, name, [&](const ImageSink& sink) {
    const auto write_bytes = [&](uint64_t offset, std::span<const std::byte> bytes) {
      report_progress(fmt::format(
          "wrote {}", format_size(std::exchange(total_size, total_size + bytes.size()))));
      return sink(offset, bytes);
    };
    return stream_source(source, write_bytes, report_progress);
  }));
  return find_image(file_system, {}, directory, name);
}

Result<std::vector<ImageStatus>> list_image_statuses(FileSystem& file_system) {
  std::vector<ImageStatus> statuses;
  for (const ImageRecord& image : TRY(list_images(file_system, {}))) {
    const Result<std::string> path = find_image_path(file_system, image);
    if (is_removed(path)) continue;
    statuses.push_back({TRY(path), image, TRY(list_image_users(file_system, {}, image)),
                        TRY(list_holder_names(file_system, image))});
  }
  std::ranges::sort(statuses, {}, &ImageStatus::path);
  return statuses;
}

Result<std::vector<std::string>> remove_image_at_path(FileSystem& file_system,
                                                      std::string_view path,
                                                      const ImageRemovalOptions& options,
                                                      const ReportProgress& report_progress) {
  const ImageName location = TRY(resolve_image_path(file_system, path));
  const ImageRecord image = TRY(find_image(file_system, {}, location.directory, location.name));
  const Result<void> result =
      wait_and_remove_image(file_system, location, image.index, options, report_progress);
  if (!is_removed(result)) TRY(result);
  // The image is now removed or revoked, so each remaining holder is lost.
  TRY(remove_gone_holders(file_system, {}, image.index));
  if (options.are_lost_mounts_gone) {
    for (const ImageHolder& holder : TRY(list_image_holders(file_system, {}, image.index)))
      TRY(remove_image_holder(file_system, {}, image.index, holder));
  }
  return list_holder_names(file_system, image);
}

}  // namespace poolfs
