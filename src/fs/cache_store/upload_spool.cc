#include "fs/cache_store/upload_spool.h"

#include <atomic>

#include "common/os/temporary_file.h"
#include "poolfs/file_system.h"

namespace poolfs {
namespace {

std::atomic<uint64_t> process_spool_size = 0;

}  // namespace

UploadSpool::~UploadSpool() { process_spool_size -= size_; }

Result<void> UploadSpool::append_data(std::span<const std::byte> data) {
  if (process_spool_size + 2 * data.size() > get_free_temporary_size())
    return make_error(ENOSPC, "uploads take half of the free space of $TMPDIR");
  if (!file_.is_valid()) file_ = TRY(create_temporary_file("cannot create a file in $TMPDIR"));
  const ssize_t count = pwrite(file_.get(), data.data(), data.size(), static_cast<off_t>(size_));
  if (count < 0) return make_system_error("cannot write to $TMPDIR");
  if (count != std::ssize(data)) return make_error(ENOSPC, "$TMPDIR is full");
  size_ += data.size();
  process_spool_size += data.size();
  return {};
}

Result<void> UploadSpool::visit_parts(const PartVisitor& visit_part) const {
  std::vector<std::byte> part;
  for (uint64_t offset = 0; offset < size_; offset += part.size()) {
    part.resize(std::min<uint64_t>(size_ - offset, kMaxWholeFileSize));
    if (pread(file_.get(), part.data(), part.size(), static_cast<off_t>(offset)) !=
        std::ssize(part)) {
      return make_error(EIO, "cannot read an upload back from $TMPDIR at offset {}", offset);
    }
    TRY(visit_part(part));
  }
  return {};
}

}  // namespace poolfs
