#include "frontend/fuse/page_cache/writable_mapping.h"

#include <malloc.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "common/bits.h"
#include "common/result.h"
#include "frontend/fuse/lock/running_programs.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

// Other mappings cannot displace the copies of the latest request.
constexpr size_t kMinCopiesPerMapping = kMaxAtomicWriteSize / kBlockSize;

template <typename Byte>
std::span<Byte> select_page(std::span<Byte> bytes, size_t start) {
  return bytes.subspan(start, std::min<size_t>(bytes.size() - start, kBlockSize));
}

void append_page(std::vector<ByteRange>& ranges, uint64_t offset) {
  if (ranges.empty() || ranges.back().get_end() != offset ||
      ranges.back().size == kMaxAtomicWriteSize) {
    ranges.push_back({offset, 0});
  }
  ranges.back().size += kBlockSize;
}

// Returns the elements of `pages` that overlap `range`.
auto select_pages(auto& pages, ByteRange range) {
  return std::ranges::subrange(pages.lower_bound(range.offset - range.offset % kBlockSize),
                               pages.lower_bound(range.get_end()));
}

bool is_retriable(const Error& error) { return error.code == EINTR || error.is_outage; }

bool is_set(const std::vector<bool>& flags, size_t index) { return !flags.empty() && flags[index]; }

}  // namespace

WritableMapping::PageHash WritableMapping::hash_page(std::span<const std::byte> data) {
  PageBytes bytes{};
  copy_bytes(data, bytes);
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

const WritableMapping::Copy* WritableMapping::Page::find_copy() const {
  static const Copy kZeros;
  if (const auto* copy = std::get_if<CopyIterator>(&content)) return &**copy;
  return std::holds_alternative<PageHash>(content) ? nullptr : &kZeros;
}

bool WritableMapping::Page::has_content(std::span<const std::byte> data) const {
  const Copy* copy = find_copy();
  if (copy == nullptr) return std::get<PageHash>(content) == hash_page(data);
  return copy->attempted_bytes.empty() &&
         std::memcmp(data.data(), copy->bytes.data(), data.size()) == 0;
}

bool WritableMapping::Page::has_zeroable_bytes() const {
  const Copy* copy = find_copy();
  return copy != nullptr &&
         (!copy->is_zeroable.empty() || copy->old_size_index || copy->has_ambiguous_zero);
}

void WritableMapping::Page::copy_zeroed_bytes(std::span<const std::byte> data) {
  if (!has_zeroable_bytes()) return;
  Copy& copy = *std::get<CopyIterator>(content);
  if (const size_t start = copy.old_size_index.value_or(data.size()); start < data.size()) {
    const auto tail = data.subspan(start);
    if (std::ranges::all_of(tail, [](std::byte byte) { return byte == std::byte{0}; })) {
      const auto old_tail = std::span(copy.bytes).subspan(start, tail.size());
      copy.has_ambiguous_zero |= !std::ranges::equal(tail, old_tail);
      copy_bytes(tail, old_tail);
    }
    copy.old_size_index.reset();
  }
  for (size_t index = 0; index < std::min(data.size(), copy.is_zeroable.size()); ++index) {
    if (!copy.is_zeroable[index] || data[index] == copy.bytes[index]) continue;
    copy.is_zeroable[index] = false;
    if (data[index] != std::byte{0}) continue;
    copy.bytes[index] = std::byte{0};
    copy.has_ambiguous_zero = true;
  }
}

WritableMapping::Copy& WritableMapping::get_or_add_copy(uint64_t offset, Page& page) {
  if (!std::holds_alternative<CopyIterator>(page.content)) {
    page.content = copies_.insert(copies_.end(), Copy{offset});
    ++copy_count_;
  }
  return *std::get<CopyIterator>(page.content);
}

void WritableMapping::store_copy(uint64_t offset, Page& page, std::span<const std::byte> data) {
  if (page.find_copy() != nullptr && page.has_content(data)) return;
  Copy& copy = get_or_add_copy(offset, page);
  copy_bytes(data, copy.bytes);
  copy.attempted_bytes.clear();
}

// find_original() restores a copy from the pool if that has the same hash.
void WritableMapping::limit_copies() {
  for (size_t count = copies_.size(); count > kMinCopiesPerMapping && copy_count_ > max_copy_count_;
       --count) {
    if (!copies_.front().attempted_bytes.empty() ||
        pages_.at(copies_.front().offset).has_zeroable_bytes()) {
      copies_.splice(copies_.end(), copies_, copies_.begin());
      continue;
    }
    pages_.at(copies_.front().offset).content = hash_page(copies_.front().bytes);
    copies_.pop_front();
    --copy_count_;
  }
}

WritableMapping::~WritableMapping() {
  const bool is_large = copies_.size() > max_copy_count_ / 16;
  forget_pages(kWholeFile);
  erase_retained_pages(kWholeFile);
  // glibc keeps freed small blocks otherwise.
  if (is_large) malloc_trim(0);
}

Result<size_t> WritableMapping::read_pages(const Caller& caller, uint64_t offset,
                                           std::span<std::byte> buffer, uint64_t visible_size,
                                           const File* lock_holder) {
  MountSupport::set_no_access_time(file_, false);
  const auto content = buffer.first(
      TRY(MountSupport::read_mapped_range(file_, caller, offset, buffer, lock_holder)));
  forget_pages({offset, buffer.size()});
  const uint64_t update_index = ++update_count_;
  for (size_t start = 0; start < buffer.size(); start += kBlockSize) {
    Page& page = pages_[offset + start] = {update_index};
    if (start < content.size()) store_copy(offset + start, page, select_page(content, start));
  }
  if (const uint64_t start = std::max(offset, visible_size); start < offset + content.size()) {
    mark_zeroable({start, offset + content.size() - start});
  }
  limit_copies();
  return content.size();
}

// Fills `original` so that it differs from `data` in the bytes to be saved. Returns false if that
// may omit a store. The pool is read after the stores, so it has every change that preceded one.
Result<bool> WritableMapping::find_original(const Caller& caller, uint64_t offset,
                                            std::span<const std::byte> data,
                                            std::span<std::byte> original) {
  std::vector<std::byte> content(round_up(data.size(), kBlockSize));
  MountSupport::set_no_access_time(file_, true);
  const size_t size = TRY(file_.read(caller, offset, content));
  // This must follow the read, because a local change can begin and commit during it.
  for (const ByteRange range : callbacks_.list_local_changes()) mark_overwritten(range);
  zero_bytes(std::span(content).subspan(size));
  copy_bytes(data, original);
  const size_t end = std::min(size, data.size());
  // `data` ends at the kernel's size.
  bool is_complete = size <= data.size() || offset + size <= callbacks_.get_local_size();
  for (size_t start = 0; start < end; start += kBlockSize) {
    const auto page = pages_.find(offset + start);
    if (page == pages_.end()) return make_error(EIO, "the kernel wrote back an unread page");
    const auto current = select_page(std::span(content), start);
    if (page->second.has_remote_extension) is_complete = false;
    if (page->second.is_discarded) {
      is_complete = false;
      continue;
    }
    if (const auto* copy = std::get_if<CopyIterator>(&page->second.content)) {
      resolve_attempt(**copy, current);
    }
    page->second.copy_zeroed_bytes(select_page(data, start));
    if (const Copy* copy = page->second.find_copy(); copy != nullptr && copy->has_ambiguous_zero)
      is_complete = false;
    if (page->second.has_content(current)) {
      store_copy(page->first, page->second, current);
      copy_bytes(current.first(select_page(data, start).size()), original.subspan(start));
      continue;
    }
    const Copy* copy = page->second.find_copy();
    is_complete = is_complete && copy != nullptr;
    for (size_t index = 0; copy != nullptr && index < std::min(kBlockSize, end - start); ++index) {
      const std::byte cached = data[start + index];
      original[start + index] = copy->bytes[index];
      if (cached == original[start + index] && cached != current[index] &&
          !is_set(copy->is_overwritten, index)) {
        is_complete = false;
      }
    }
  }
  return is_complete;
}

Result<bool> WritableMapping::save_pages(const Caller& caller, uint64_t offset,
                                         std::span<const std::byte> data,
                                         LockHolders lock_holders) {
  std::vector<std::byte> original(data.size());
  const bool is_complete = TRY(find_original(caller, offset, data, original));
  const MappedStores stores{offset, original, data};
  const auto save_stores = [&] {
    return MountSupport::save_mapped_stores(file_, caller, stores, lock_holders);
  };
  const Result<void> result =
      was_program_running_ ? save_stores()
                           : retry_while_running([&] { return caller.stop_token; }, save_stores);
  was_program_running_ = !result && result.error().code == ETXTBSY;
  // On a full pool, EINTR can follow the commit of a part.
  if (!result && is_retriable(result.error())) record_attempt(stores);
  TRY(result);
  const uint64_t update_index = ++update_count_;
  for (auto& [page_offset, page] : select_pages(pages_, {offset, data.size()})) {
    if (page.find_copy() == nullptr) continue;
    store_copy(page_offset, page, select_page(data, page_offset - offset));
    page.update_index = update_index;
  }
  limit_copies();
  return is_complete;
}

Result<bool> WritableMapping::save_pages_under_lock(const Caller& caller, uint64_t offset,
                                                    std::span<const std::byte> data,
                                                    LockHolders lock_holders) {
  while (true) {
    Result<bool> is_complete = save_pages(caller, offset, data, lock_holders);
    if (is_complete || is_retriable(is_complete.error()) || !TRY(has_lost_mapping_lock(caller)))
      return is_complete;
    if (!TRY(reclaim_lock(caller))) {
      discard_pages(kWholeFile, {EIO, "another host has used the file since its lock was lost"});
      return false;
    }
  }
}

Result<void> WritableMapping::write_pages(const Caller& caller, uint64_t offset,
                                          std::span<const std::byte> data,
                                          LockHolders lock_holders) {
  const ByteRange range{offset, round_up(data.size(), kBlockSize)};
  erase_retained_pages(range);
  forget_pending_writes(range);
  const Result<bool> is_complete = save_pages_under_lock(caller, offset, data, lock_holders);
  if (is_complete.value_or(false)) return {};
  if (is_complete) {
    const auto conflict = make_error(
        EIO, "a dirty page between the offsets {} and {} was outdated by another host or discarded",
        offset, offset + data.size());
    if (!loss_) loss_ = {conflict.value()};
    for (const auto& [page_offset, page] : select_pages(pages_, range)) {
      if (page.is_discarded) append_page(loss_->discarded_ranges, page_offset);
    }
    return conflict;
  }
  Error error = is_complete.error();
  if (is_retriable(error)) {
    if (retain_pages(offset, data)) return tl::make_unexpected(error);
    error = make_error(EIO, "{} dirty pages already wait for the server", max_copy_count_).value();
  }
  discard_pages(range, error);
  return tl::make_unexpected(error);
}

// Otherwise a later store that restores a byte's original value would count as no change.
void WritableMapping::record_attempt(const MappedStores& stores) {
  for (auto& [offset, page] : select_pages(pages_, {stores.offset, stores.modified.size()})) {
    const auto modified = select_page(stores.modified, offset - stores.offset);
    if (std::ranges::equal(modified, select_page(stores.original, offset - stores.offset)))
      continue;
    Copy& copy = get_or_add_copy(offset, page);
    copy.attempted_bytes.assign(copy.bytes.begin(), copy.bytes.end());
    copy_bytes(modified, copy.attempted_bytes);
  }
}

// The attempt has taken effect before `current` was read, or never will. A byte with a third value
// was written after the store, which must not be repeated over it.
void WritableMapping::resolve_attempt(Copy& copy, std::span<const std::byte> current) {
  for (size_t index = 0; index < copy.attempted_bytes.size(); ++index) {
    if (current[index] != copy.bytes[index]) copy.bytes[index] = copy.attempted_bytes[index];
  }
  copy.attempted_bytes.clear();
}

bool WritableMapping::retain_pages(uint64_t offset, std::span<const std::byte> data) {
  if (retained_count_ + divide_up(data.size(), kBlockSize) > max_copy_count_) return false;
  for (size_t start = 0; start < data.size(); start += kBlockSize, ++retained_count_) {
    const auto page = select_page(data, start);
    retained_pages_[offset + start].assign(page.begin(), page.end());
  }
  return true;
}

void WritableMapping::erase_retained_pages(ByteRange range) {
  const auto pages = select_pages(retained_pages_, range);
  retained_count_ -= std::ranges::distance(pages);
  retained_pages_.erase(pages.begin(), pages.end());
}

Result<void> WritableMapping::write_retained_pages(const Caller& caller, LockHolders lock_holders) {
  while (!retained_pages_.empty()) {
    const uint64_t offset = retained_pages_.begin()->first;
    std::vector<std::byte> data;
    for (const auto& [page_offset, bytes] :
         select_pages(retained_pages_, {offset, kMaxAtomicWriteSize})) {
      if (page_offset != offset + data.size()) break;
      data.insert(data.end(), bytes.begin(), bytes.end());
    }
    Result<void> result = write_pages(caller, offset, data, lock_holders);
    if (!result && is_retriable(result.error())) return result;
  }
  return {};
}

void WritableMapping::discard_pages(ByteRange range, const Error& error) {
  for (auto& [offset, page] : select_pages(pages_, range)) page.is_discarded = true;
  if (!loss_) loss_ = {error};
  loss_->discarded_ranges.push_back(range);
}

void WritableMapping::discard_retained_pages(const Error& error) {
  std::vector<ByteRange> ranges;
  for (const auto& [offset, bytes] : retained_pages_) append_page(ranges, offset);
  for (const ByteRange range : ranges) discard_pages(range, error);
  erase_retained_pages(kWholeFile);
}

Result<bool> WritableMapping::has_lost_mapping_lock(const Caller& caller) {
  return !TRY(MountSupport::has_intact_locks(file_, caller));
}

Result<bool> WritableMapping::reclaim_lock(const Caller& caller) {
  std::optional<File> file = TRY(callbacks_.reclaim_lock(caller));
  if (file) replace_file(std::move(*file));
  return file.has_value();
}

void WritableMapping::discard_all_pages() {
  for (auto& [offset, page] : pages_) page.is_discarded = true;
}

Result<void> WritableMapping::write_snapshot(const Caller& caller, uint64_t offset,
                                             std::span<const std::byte> data, uint64_t update_count,
                                             LockHolders lock_holders) {
  std::vector<ByteRange> changed_ranges;
  for (auto& [page_offset, page] : select_pages(pages_, {offset, data.size()})) {
    if (page.update_index > update_count || page.is_discarded) continue;
    const auto cached = select_page(data, page_offset - offset);
    page.copy_zeroed_bytes(cached);
    if (!page.has_content(cached)) append_page(changed_ranges, page_offset);
  }
  for (const ByteRange range : changed_ranges) {
    Result<void> result =
        write_pages(caller, range.offset,
                    data.subspan(range.offset - offset)
                        .first(std::min(range.size, offset + data.size() - range.offset)),
                    lock_holders);
    if (!result && is_retriable(result.error())) return result;
    for (auto& [page_offset, page] : select_pages(pages_, range)) page.is_write_pending = true;
  }
  return {};
}

bool WritableMapping::has_pending_writes() const {
  return std::ranges::any_of(pages_,
                             [](const auto& entry) { return entry.second.is_write_pending; });
}

void WritableMapping::forget_pending_writes(ByteRange range) {
  for (auto& [offset, page] : select_pages(pages_, range)) page.is_write_pending = false;
}

std::optional<size_t> WritableMapping::find_unchanged_page(uint64_t offset,
                                                           std::span<const std::byte> data) const {
  for (const auto& [page_offset, page] : select_pages(pages_, {offset, data.size()})) {
    if (page.has_content(select_page(data, page_offset - offset))) return page_offset - offset;
  }
  return std::nullopt;
}

std::optional<ByteRange> WritableMapping::find_next_range(uint64_t offset) const {
  std::vector<ByteRange> ranges;
  for (auto page = pages_.lower_bound(offset); page != pages_.end() && ranges.size() < 2; ++page) {
    append_page(ranges, page->first);
  }
  return ranges.empty() ? std::nullopt : std::optional(ranges.front());
}

Result<std::vector<ByteRange>> WritableMapping::find_outdated_ranges(const Caller& caller) {
  std::vector<ByteRange> cached_ranges;
  for (const auto& [offset, page] : pages_) {
    if (!page.is_invalidated) append_page(cached_ranges, offset);
  }
  MountSupport::set_no_access_time(file_, true);
  std::vector<ByteRange> outdated_ranges;
  for (const ByteRange range : cached_ranges) {
    std::vector<std::byte> content(range.size);
    const Result<size_t> size =
        MountSupport::read_mapped_range(file_, caller, range.offset, content);
    if (!size && is_retriable(size.error())) {
      return tl::make_unexpected(size.error());
    }
    // A repeated attempt of the read may have left bytes there.
    zero_bytes(std::span(content).subspan(size.value_or(0)));
    for (size_t start = 0; start < range.size; start += kBlockSize) {
      const Page& page = pages_.at(range.offset + start);
      // After a failure, the next fault on the page reports it.
      if (!size || page.has_zeroable_bytes() ||
          !page.has_content(select_page(std::span(content), start))) {
        append_page(outdated_ranges, range.offset + start);
      }
    }
  }
  return outdated_ranges;
}

void WritableMapping::mark_invalidated(ByteRange range) {
  for (auto& [offset, page] : select_pages(pages_, range)) page.is_invalidated = true;
}

void WritableMapping::mark_overwritten(ByteRange range) {
  for (auto& [offset, page] : select_pages(pages_, range)) {
    if (page.find_copy() == nullptr) continue;
    std::vector<bool>& is_overwritten = get_or_add_copy(offset, page).is_overwritten;
    is_overwritten.resize(kBlockSize);
    const uint64_t start = std::max(range.offset, offset);
    std::fill_n(is_overwritten.begin() + static_cast<ptrdiff_t>(start - offset),
                std::min(range.get_end(), offset + kBlockSize) - start, true);
    limit_copies();
  }
}

bool WritableMapping::mark_zeroable(ByteRange range) {
  bool has_data = false;
  for (auto& [offset, page] : select_pages(pages_, range)) {
    if (!std::holds_alternative<CopyIterator>(page.content)) continue;
    Copy& copy = *std::get<CopyIterator>(page.content);
    const size_t end = std::min<uint64_t>(range.get_end() - offset, kBlockSize);
    for (size_t index = std::max(range.offset, offset) - offset; index < end; ++index) {
      if (copy.bytes[index] == std::byte{0}) continue;
      copy.is_zeroable.resize(kBlockSize);
      copy.is_zeroable[index] = true;
      has_data = true;
    }
  }
  return has_data;
}

void WritableMapping::mark_old_size(uint64_t size) {
  for (auto& [offset, page] : select_pages(pages_, {size, 0})) {
    if (const auto* copy = std::get_if<CopyIterator>(&page.content)) {
      (*copy)->old_size_index = size - offset;
    }
  }
}

std::vector<ByteRange> WritableMapping::find_zeroable_ranges(ByteRange range) const {
  std::vector<ByteRange> ranges;
  for (const auto& [offset, page] : select_pages(pages_, range)) {
    if (page.has_zeroable_bytes()) append_page(ranges, offset);
  }
  return ranges;
}

void WritableMapping::mark_remote_extension(uint64_t cached_size) {
  for (auto& [offset, page] : select_pages(pages_, {cached_size, 0}))
    page.has_remote_extension = true;
}

void WritableMapping::forget_pages(ByteRange range) {
  const auto pages = select_pages(pages_, range);
  for (const auto& [offset, page] : pages) {
    if (!std::holds_alternative<CopyIterator>(page.content)) continue;
    copies_.erase(std::get<CopyIterator>(page.content));
    --copy_count_;
  }
  pages_.erase(pages.begin(), pages.end());
}

}  // namespace poolfs::fuse
