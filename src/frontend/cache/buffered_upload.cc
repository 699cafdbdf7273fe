#include "frontend/cache/buffered_upload.h"

#include "frontend/cache/bazel_path.h"

namespace poolfs {

BufferedUpload::BufferedUpload(CacheRequest request, std::optional<uint64_t> size,
                               std::string signature)
    : request_(std::move(request)),
      upload_(request_.store.begin_upload(request_.caller, request_.path,
                                          {size, request_.condition, std::move(signature)})) {
  if (find_bazel_cache(request_.path, kBlobDirectory)) verifier_.emplace(request_.path.get_name());
}

BufferedUpload::~BufferedUpload() {
  if (write_.valid()) write_.wait();
  if (!upload_->has_open_file()) return;
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  upload_.reset();
}

Result<void> BufferedUpload::check_condition() {
  if (request_.condition.allows_existing && request_.condition.allows_missing) return {};
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  return upload_->check_condition();
}

Result<void> BufferedUpload::check_space(uint64_t size) {
  if (!upload_->needs_space_check(size)) return {};
  TRY(finish_write());
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  return upload_->check_space(size);
}

Result<void> BufferedUpload::append_data(std::span<const std::byte> data) {
  received_size_ += data.size();
  TRY(check_space(received_size_));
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

Result<void> BufferedUpload::start_write() {
  TRY(finish_write());
  buffer_.swap(write_buffer_);
  buffer_.clear();
  // The default policy defers the write to finish_write() if no thread can be started.
  write_ = std::async([this] {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    return upload_->write_part(write_buffer_);
  });
  return {};
}

Result<void> BufferedUpload::commit_object() {
  if (auto match = verifier_ ? verifier_->check_digest(buffer_) : Result<void>(); !match) {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    if (!TRY(find_action_cache(request_))) return match;
  }
  TRY(finish_write());
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  return upload_->commit_object(buffer_);
}

}  // namespace poolfs
