#pragma once

#include <functional>
#include <span>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

using PartVisitor = std::function<Result<void>(std::span<const std::byte>)>;

// Holds an incomplete upload in $TMPDIR while the pool has no free space for it. All spools of a
// process together take at most half of the space that would otherwise be free there.
class UploadSpool {
 public:
  UploadSpool() = default;
  UploadSpool(const UploadSpool&) = delete;
  UploadSpool& operator=(const UploadSpool&) = delete;
  ~UploadSpool();

  uint64_t get_size() const { return size_; }
  // A failure leaves the earlier parts readable.
  Result<void> append_data(std::span<const std::byte> data);
  // Passes the content to `visit_part`, in parts of up to kMaxWholeFileSize bytes.
  Result<void> visit_parts(const PartVisitor& visit_part) const;

 private:
  FileDescriptor file_;
  uint64_t size_ = 0;
};

}  // namespace poolfs
