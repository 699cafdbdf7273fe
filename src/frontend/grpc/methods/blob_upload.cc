#include "frontend/grpc/methods/blob_upload.h"

namespace poolfs::rpc {

BlobUpload::BlobUpload(CacheRequest request, uint64_t size, bool is_compressed)
    : request_(std::move(request)), upload_(request_, size, {}), size_(size) {
  if (is_compressed) decompressor_.emplace(size);
}

Result<void> BlobUpload::append_data(std::string_view data) {
  TRY(convert_size_error(upload_.check_space(size_)));
  const auto handle_output = std::bind_front(&BlobUpload::append_content, this);
  return decompressor_ ? decompressor_->decompress_part(data, handle_output)
                       : append_content(std::as_bytes(std::span(data)));
}

Result<void> BlobUpload::commit_object() {
  if (decompressor_) TRY(decompressor_->check_end());
  if (content_size_ == size_) return convert_size_error(upload_.commit_object());
  return make_error(EINVAL, "the data has {} bytes, and the digest's size is {}", content_size_,
                    size_);
}

Result<void> BlobUpload::append_content(std::span<const std::byte> content) {
  if (content.size() > size_ - content_size_)
    return make_error(EINVAL, "the data exceeds the digest's size, {}", size_);
  content_size_ += content.size();
  return convert_size_error(upload_.append_data(content));
}

// The file system also gives EFBIG while a full pool lowers the tree's limit below its budget.
Result<void> BlobUpload::convert_size_error(Result<void> result) const {
  if (result || result.error().code != EFBIG) return result;
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  if (size_ > TRY(request_.store.get_max_object_size(request_.caller, request_.path)))
    return result;
  return make_error(ENOSPC, "the pool has no space for {} bytes now: {}", size_,
                    describe_error(result.error()));
}

}  // namespace poolfs::rpc
