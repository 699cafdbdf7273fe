#include "frontend/cache/buffered_upload.h"

#include <cstring>

#include "frontend/cache/bazel_path.h"

namespace poolfs {

BufferedUpload::BufferedUpload(CacheRequest request, std::optional<uint64_t> size,
                               std::string signature)
    : request_(std::move(request)),
      upload_(request_.store.begin_upload(request_.caller, request_.path,
                                          {size, request_.condition, std::move(signature)})),
      declared_size_(size) {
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

std::span<std::byte> BufferedUpload::get_append_buffer() {
  if (buffer_.get_bytes().empty()) {
    const uint64_t size =
        declared_size_ > received_size_ ? *declared_size_ - received_size_ : UINT64_MAX;
    buffer_ = BufferBudget::get_upload_budget().allocate_buffer(
        std::min<uint64_t>(size, kMaxWholeFileSize));
  }
  return buffer_.get_bytes().subspan(buffered_size_);
}

Result<void> BufferedUpload::append_data(std::span<const std::byte> data) {
  TRY(check_space(received_size_ + data.size()));
  while (!data.empty()) {
    if (get_append_buffer().empty()) TRY(start_write());
    const std::span<std::byte> space = get_append_buffer();
    const auto part = data.first(std::min(data.size(), space.size()));
    if (part.data() != space.data()) std::memcpy(space.data(), part.data(), part.size());
    buffered_size_ += part.size();
    received_size_ += part.size();
    data = data.subspan(part.size());
  }
  return {};
}

Result<void> BufferedUpload::start_write() {
  TRY(finish_write());
  const std::span<const std::byte> data = get_buffered_data();
  write_buffer_ = std::exchange(buffer_, {});
  buffered_size_ = 0;
  // The default policy defers the write to finish_write() if no thread can be started.
  write_ = std::async([this, data] {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    return upload_->write_part(data);
  });
  if (verifier_) verifier_->add_data(data);
  return {};
}

Result<void> BufferedUpload::commit_object() {
  if (auto match = verifier_ ? verifier_->check_digest(get_buffered_data()) : Result<void>();
      !match) {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    if (!TRY(find_action_cache(request_))) return match;
  }
  TRY(finish_write());
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  return upload_->commit_object(get_buffered_data());
}

}  // namespace poolfs
