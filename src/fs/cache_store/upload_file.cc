#include "fs/cache_store/upload_file.h"

#include <fcntl.h>
#include <xxhash.h>

#include "fs/ops/pipelined_append.h"
#include "fs/ops/publish.h"

namespace poolfs {
namespace {

// Sharing costs an upload three more round trips. It is skipped for an object below this fraction
// of the pool, of which a hundred copies take a quarter of the space that eviction keeps free.
constexpr uint64_t kMinSharedSizeDivisor = 4096;
// In a partitioned pool, announcements lock the numbers from here on, which no inode has.
constexpr uint64_t kFirstAnnouncementInode = kOverlayInodeBit / 2;

// Sharing is optional, so only the end of a wait for the pool fails the upload.
template <typename T>
Result<std::optional<T>> discard_permanent_error(Result<T> result) {
  if (result) return std::optional(std::move(*result));
  if (is_temporary(result.error())) return tl::make_unexpected(std::move(result.error()));
  return std::nullopt;
}

// Returns the name that selects the partition of a new file for `path`, of which the first `depth`
// components exist. A missing directory is normally in the partition of its name. But one with a
// short name may be distributed, and the first uploads of all hosts would meet in that partition.
std::string_view select_placement_name(const ObjectPath& path, size_t depth) {
  constexpr size_t kMinDigestLength = 32;
  const std::string& name = path.get_components()[depth];
  return name.size() >= kMinDigestLength ? name : path.get_components().back();
}

FileLock make_announcement(uint64_t key, LockType type, InodeNumber inode = kNoInode) {
  return {.type = type, .owner = to_integer(inode), .first_byte = key, .last_byte = key};
}

}  // namespace

bool UploadFile::should_share() const {
  const uint64_t heap_size =
      access_.file_system.volume_->get_layout().get_partition_capacity(Heap::kData) * kBlockSize;
  return !has_signature() &&
         declared_size_.value_or(UINT64_MAX) >= heap_size / kMinSharedSizeDivisor;
}

uint64_t UploadFile::compute_key(std::span<const std::byte> next_data) const {
  const InodeNumber previous_inode = size_ > 0 ? file_->get_initial_attributes().inode : kNoInode;
  const std::string text =
      fmt::format("{} {} {} {} {}", access_.caller.uid, declared_size_.value_or(0),
                  to_integer(previous_inode), size_, access_.path.format_text());
  const uint64_t seed = XXH3_64bits(next_data.data(), next_data.size());
  return XXH3_64bits_withSeed(text.data(), text.size(), seed) & FileLock().last_byte;
}

Result<File> UploadFile::create_file() const {
  // A missing directory will inherit the mode and group that the file takes from this one.
  return retry_directory_races([&]() -> Result<File> {
    const ObjectLocation location = TRY(access_.find_location(access_.path.get_parent_depth()));
    return File(TRY(create_unnamed_file(*access_.file_system.volume_, access_.caller,
                                        location.directory.inode,
                                        select_placement_name(access_.path, location.depth),
                                        location.directory.mode & DEFFILEMODE)));
  });
}

Result<std::optional<File>> UploadFile::open_shared_file(InodeNumber inode) const {
  auto result = access_.file_system.open(access_.caller, inode, O_RDWR | O_NOATIME);
  if (!result && result.error().code == EPERM)
    result = access_.file_system.open(access_.caller, inode, O_RDONLY | O_NOATIME);
  std::optional<File> file = TRY(discard_permanent_error(std::move(result)));
  if (!file) return file;
  const Attributes& attributes = file->get_initial_attributes();
  if (attributes.uid != access_.caller.uid ||
      (!attributes.is_immutable && attributes.link_count > 0))
    file.reset();
  return file;
}

Result<std::optional<File>> UploadFile::open_published_file(std::span<const std::byte> next_data) {
  const std::optional<Attributes> object = TRY(access_.find_object());
  if (!object || !object->is_immutable || object->size != declared_size_.value_or(object->size) ||
      (file_ && object->inode == file_->get_initial_attributes().inode)) {
    return std::nullopt;
  }
  std::optional<File> file = TRY(open_shared_file(object->inode));
  if (!file || !TRY(append_or_compare(*file, size_, next_data)) || !TRY(copy_prefix(*file)))
    return std::nullopt;
  return file;
}

File UploadFile::make_lock_handle(uint64_t key) const {
  Volume& volume = *access_.file_system.volume_;
  const Layout& layout = volume.get_layout();
  auto handle = std::make_unique<OpenFile>(volume, O_PATH);
  handle->attributes.inode =
      layout.is_partitioned()
          ? InodeNumber{kFirstAnnouncementInode + key % layout.get_partition_count()}
          : kRootInode;
  return File(std::move(handle));
}

Result<std::optional<File>> UploadFile::open_announced_file(uint64_t key) const {
  const auto lock = TRY(discard_permanent_error(make_lock_handle(key).find_conflicting_lock(
      access_.caller, make_announcement(key, LockType::kShared))));
  if (!lock || !*lock) return std::nullopt;
  return open_shared_file(InodeNumber{(*lock)->owner});
}

Result<File> UploadFile::open_or_announce_file(std::span<const std::byte> next_data) {
  const bool is_first_file = !file_;
  if (is_first_file) {
    if (auto file = TRY(open_published_file(next_data))) return std::move(*file);
  }
  File new_file = TRY(create_file());
  const uint64_t key = compute_key(next_data);
  File lock_handle = make_lock_handle(key);
  const FileLock lock =
      make_announcement(key, LockType::kExclusive, new_file.get_initial_attributes().inode);
  const Result<void> result = lock_handle.set_lock(access_.caller, lock, /*should_wait=*/false);
  if (!result && is_temporary(result.error())) return tl::make_unexpected(result.error());
  std::optional<File> file = result ? std::nullopt : TRY(open_announced_file(key));
  // An announcer that has finished has published its file before it released the lock.
  if (!is_first_file || (!result && !file)) {
    if (auto published_file = TRY(open_published_file(next_data))) file = std::move(published_file);
  }
  if (file) return std::move(*file);
  if (result) announcements_.push_back(std::move(lock_handle));
  return new_file;
}

Result<uint64_t> UploadFile::load_stored_size() {
  if (file_) {
    if (file_->get_initial_attributes().is_immutable) return 0;
    const InodeNumber inode = file_->get_initial_attributes().inode;
    return TRY(access_.file_system.get_attributes(access_.caller, inode)).size;
  }
  if (!should_share()) return 0;
  const std::optional<File> file = TRY(open_announced_file(compute_key({})));
  return file ? file->get_initial_attributes().size : 0;
}

Result<bool> UploadFile::append_or_compare(File& file, uint64_t offset,
                                           std::span<const std::byte> data) const {
  std::vector<std::byte> stored_data;
  Caller caller = access_.caller;
  caller.may_evict = may_evict_;
  while (!data.empty()) {
    // After a short append, the next one reports the cause.
    Result<size_t> count = file.get_initial_attributes().is_immutable
                               ? make_error(EPERM)
                               : file.append(caller, data, offset);
    // Another upload has appended this part, or has published the file.
    if (has_error_kind(count, ErrorKind::kPreconditionFailed) ||
        (!count && count.error().code == EPERM)) {
      stored_data.resize(data.size());
      count = file.read(access_.caller, offset, stored_data);
      if (is_corruption(count)) return false;
      if (count && (*count == 0 || !std::ranges::equal(std::span(stored_data).first(*count),
                                                       data.first(*count)))) {
        return false;
      }
    }
    offset += TRY(count);
    data = data.subspan(*count);
  }
  return true;
}

Result<void> UploadFile::visit_parts(const PartVisitor& visit_part) {
  std::vector<std::byte> part;
  for (uint64_t offset = 0; offset < size_; offset += part.size()) {
    part.resize(std::min<uint64_t>(size_ - offset, kMaxWholeFileSize));
    if (TRY(file_->read(access_.caller, offset, part)) != part.size())
      return make_corruption_error("the file of an upload is shorter than {} bytes", size_);
    TRY(visit_part(part));
  }
  return {};
}

Result<bool> UploadFile::copy_prefix(File& file) {
  uint64_t offset = 0;
  const Result<void> result = visit_parts([&](std::span<const std::byte> part) -> Result<void> {
    if (!TRY(append_or_compare(file, offset, part))) return make_error(ECANCELED);
    offset += part.size();
    return {};
  });
  if (!result && result.error().code == ECANCELED) return false;
  TRY(result);
  return true;
}

void UploadFile::discard_content() {
  *allows_pipelining_ = false;
  announcements_.clear();
  previous_files_.clear();
  file_.reset();
  size_ = 0;
}

Result<void> UploadFile::replace_file(std::span<const std::byte> next_data, bool may_share) {
  const bool has_announced = !announcements_.empty();
  File file = TRY(may_share ? open_or_announce_file(next_data) : create_file());
  if (!TRY(copy_prefix(file))) return replace_file(next_data, /*may_share=*/false);
  if (has_announced && file_) previous_files_.push_back(std::move(file_));
  file_ = std::make_shared<File>(std::move(file));
  return {};
}

Result<void> UploadFile::open_file(bool is_last) {
  if (file_) return {};
  TRY(replace_file({}, !is_last && should_share()));
  if (file_->was_created() && access_.file_system.is_remote() && *allows_pipelining_)
    pipelined_file_ = file_;
  return {};
}

// Only after `wait_for_predecessor` has returned true does no other thread use `file_` and `size_`.
Result<bool> UploadFile::try_append_pipelined(uint64_t offset, std::span<const std::byte> data,
                                              FunctionRef<bool()> wait_for_predecessor) {
  const std::shared_ptr<File> file = pipelined_file_.lock();
  if (!file || !*allows_pipelining_) return false;
  const auto can_commit = [&] {
    return wait_for_predecessor() && file_ == file && size_ == offset;
  };
  if (!TRY(try_pipelined_append(*file->state_, access_.caller, offset, data, can_commit))) {
    *allows_pipelining_ = false;
    return false;
  }
  size_ += data.size();
  return true;
}

// Both loops end, since no other upload knows a file that was not announced.
Result<void> UploadFile::append_data(std::span<const std::byte> data, bool is_last,
                                     bool may_evict) {
  may_evict_ = may_evict;
  TRY(open_file(is_last));
  for (bool may_share = true; !TRY(append_or_compare(*file_, size_, data)); may_share = false)
    TRY(replace_file(data, may_share));
  size_ += data.size();
  return {};
}

Result<void> UploadFile::publish_file(PublishCondition condition) {
  const std::string path = access_.path.format_text();
  if (has_signature()) {
    TRY(access_.file_system.set_extended_attribute(
        access_.caller, file_->get_initial_attributes().inode, kSignatureAttribute, signature_));
  }
  const auto try_publish = [&]() -> Result<bool> {
    auto result = publish_shared_file(*file_->state_, access_.caller, path, size_, condition);
    if (result || !is_missing_object(result.error())) return result;
    TRY(access_.try_make_directories(access_.path.get_parent_depth(), condition));
    return publish_shared_file(*file_->state_, access_.caller, path, size_, condition);
  };
  for (bool may_share = true; !TRY(retry_directory_races(try_publish)); may_share = false)
    TRY(replace_file({}, may_share));
  return {};
}

}  // namespace poolfs
