#include "frontend/http/methods/upload.h"

#include <sys/stat.h>

#include "frontend/http/bazel/bazel_path.h"
#include "frontend/http/methods/object_reader.h"

namespace poolfs::http {
namespace {

constexpr int kMaxAttemptCount = 16;
// Loading the free space reads 200 kB of a pool for 256 hosts.
constexpr uint64_t kMaxUncheckedSize = uint64_t{8} << 20;

uint32_t get_file_mode(const Attributes& directory) { return directory.mode & DEFFILEMODE; }

Result<uint64_t> load_free_size(const Request& request) {
  const Usage blocks = TRY(request.file_system.get_space_usage(request.caller)).data_blocks;
  return (blocks.capacity - blocks.used) * kBlockSize;
}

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
  if (depth < max_depth && !request.condition.allows_missing) return make_error(ECANCELED);
  for (; depth < max_depth; ++depth) {
    directory = TRY(make_directory(request, directory, request.path.get_components()[depth]));
  }
  return directory;
}

}  // namespace

Result<Attributes> make_directories(const Request& request, size_t depth) {
  return retry_directory_races([&] { return try_make_directories(request, depth); });
}

Upload::Upload(Request request) : request_(std::move(request)) {
  if (find_bazel_cache(request_.path, kBlobDirectory)) verifier_.emplace(request_.path.get_name());
}

Upload::~Upload() {
  std::ignore = finish_write();
  if (!file_) return;
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  file_.reset();
}

Result<void> Upload::check_space(uint64_t size) {
  if (size <= kMaxUncheckedSize) return {};
  if (!max_size_) {
    TRY(finish_write());
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    const uint16_t tree =
        TRY(request_.find_location(request_.path.get_parent_depth())).directory.cache_tree;
    max_size_ = TRY(request_.file_system.can_evict_for_file(request_.caller, tree, size))
                    ? kMaxFileSize
                    : written_size_ + TRY(load_free_size(request_));
    if (size > *max_size_) {
      TRY(request_.file_system.reclaim_space(ReclaimScope::kOrphans));
      max_size_ = written_size_ + TRY(load_free_size(request_));
    }
  }
  if (size <= *max_size_) return {};
  return make_error(ENOSPC, "the object has at least {} bytes, and the pool has {} free", size,
                    *max_size_);
}

Result<void> Upload::append_data(std::span<const std::byte> data) {
  TRY(check_space(written_size_ + buffer_.size() + data.size()));
  while (!data.empty()) {
    if (buffer_.size() == kMaxWholeFileSize) {
      TRY(start_write());
      if (verifier_) verifier_->add_data(write_buffer_);
    }
    const auto part = data.first(std::min(data.size(), kMaxWholeFileSize - buffer_.size()));
    buffer_.insert(buffer_.end(), part.begin(), part.end());
    data = data.subspan(part.size());
  }
  return {};
}

Result<void> Upload::start_write() {
  if (!file_) {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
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
  written_size_ += write_buffer_.size();
  // The default policy defers the write to finish_write() if no thread can be started.
  write_ = std::async([this]() -> Result<void> {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    // After a short append, the next one reports the cause.
    for (std::span<const std::byte> remainder = write_buffer_; !remainder.empty();) {
      remainder = remainder.subspan(TRY(file_->append(request_.caller, remainder)));
    }
    return {};
  });
  return {};
}

Result<void> Upload::publish_object() {
  if (auto match = verifier_ ? verifier_->check_digest(buffer_) : Result<void>(); !match) {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    if (!TRY(find_action_cache(request_))) return match;
  }
  const std::string path = request_.path.format_text();
  if (!file_) {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    const auto result = request_.file_system.publish_entry(request_.caller, kRootInode, path,
                                                           buffer_, request_.condition);
    if (result || !is_missing_object(result.error())) return result.map([](InodeNumber) {});
  }
  // The content takes its space before any directory is created, so a refusal leaves none.
  TRY(start_write());
  TRY(finish_write());
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  TRY(retry_directory_races([&]() -> Result<InodeNumber> {
    TRY(try_make_directories(request_, request_.path.get_parent_depth()));
    return file_->publish_entry(request_.caller, kRootInode, path, request_.condition);
  }));
  return {};
}

}  // namespace poolfs::http
