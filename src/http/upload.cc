#include "http/upload.h"

#include <sys/stat.h>

namespace poolfs::http {
namespace {

constexpr int kMaxAttemptCount = 16;

uint32_t get_file_mode(const Attributes& directory) { return directory.mode & DEFFILEMODE; }

// Repeats `step` if another client has created a directory since its lookup (EEXIST), or `prune`
// has removed one (ENOENT, or ESTALE once it is freed).
template <typename Step>
auto retry_directory_races(const Step& step) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = step();
    const int code = result ? 0 : result.error().code;
    if ((code != EEXIST && code != ENOENT && code != ESTALE) || attempt_count == kMaxAttemptCount) {
      return result;
    }
  }
}

Result<Attributes> make_directory(const Request& request, const Attributes& parent,
                                  std::string_view name) {
  auto child = request.file_system.make_directory(request.caller, parent.inode, name, parent.mode);
  if (child || child.error().code != EEXIST) return child;
  child = request.file_system.lookup(request.caller, parent.inode, name);
  if (child && (!S_ISDIR(child->mode) || child->cache_tree == 0)) return make_error(EEXIST);
  return child;
}

Result<Attributes> try_make_directories(const Request& request, size_t max_depth) {
  auto [directory, depth, child] = TRY(request.find_location(max_depth));
  if (child && depth < max_depth) return make_error(ENOTDIR);
  for (; depth < max_depth; ++depth) {
    directory = TRY(make_directory(request, directory, request.path.get_components()[depth]));
  }
  return directory;
}

}  // namespace

Result<Attributes> make_directories(const Request& request, size_t depth) {
  return retry_directory_races([&] { return try_make_directories(request, depth); });
}

Result<void> Upload::append_data(std::span<const std::byte> data) {
  while (!data.empty()) {
    if (buffer_.size() == kMaxAtomicWriteSize) TRY(start_write());
    const auto part = data.first(std::min(data.size(), kMaxAtomicWriteSize - buffer_.size()));
    buffer_.insert(buffer_.end(), part.begin(), part.end());
    data = data.subspan(part.size());
  }
  return {};
}

Result<void> Upload::start_write() {
  if (!file_) {
    // A missing directory will inherit the mode and group that the file takes from this one.
    file_ = TRY(retry_directory_races([&]() -> Result<File> {
      const Attributes directory =
          TRY(request_.find_location(request_.path.get_parent_depth())).directory;
      return request_.file_system.create_unnamed_file(request_.caller, directory.inode,
                                                      get_file_mode(directory));
    }));
  }
  TRY(finish_write());
  buffer_.swap(write_buffer_);
  buffer_.clear();
  // The default policy defers the write to finish_write() if no thread can be started.
  write_ = std::async([this]() -> Result<void> {
    // An append of up to kMaxAtomicWriteSize bytes is short only at kMaxFileSize.
    if (TRY(file_->append(request_.caller, write_buffer_)) == write_buffer_.size()) return {};
    return make_error(EFBIG);
  });
  return {};
}

Result<void> Upload::publish_object() {
  if (file_) TRY(start_write());
  TRY(finish_write());
  const std::string_view name = request_.path.get_name();
  TRY(retry_directory_races([&]() -> Result<InodeNumber> {
    const Attributes parent = TRY(try_make_directories(request_, request_.path.get_parent_depth()));
    return file_ ? file_->publish(request_.caller, parent.inode, name)
                 : request_.file_system.publish_file(request_.caller, parent.inode, name,
                                                     get_file_mode(parent), buffer_);
  }));
  return {};
}

}  // namespace poolfs::http
