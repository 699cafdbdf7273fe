#include "fuse/writable_mapping.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "common/bits.h"
#include "common/result.h"

namespace poolfs::fuse {
namespace {

// The kernel repeats a failed READ several times for one fault, and a claim takes 2 s to fail.
constexpr std::chrono::milliseconds kClaimErrorLifetime{200};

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

}  // namespace

std::span<const std::byte> WritableMapping::Page::get_bytes() const {
  static constexpr PageBytes kZeros{};
  return bytes ? *bytes : kZeros;
}

bool WritableMapping::Page::starts_with(std::span<const std::byte> content) const {
  return std::memcmp(content.data(), get_bytes().data(), content.size()) == 0;
}

void WritableMapping::Page::store_bytes(std::span<const std::byte> content) {
  if (!bytes && starts_with(content)) return;
  if (!bytes) bytes = std::make_unique<PageBytes>();
  copy_bytes(content, *bytes);
}

Result<void> WritableMapping::claim_file(const Caller& caller) {
  if (is_claimed_) return {};
  if (claim_error_ && Clock::now() < claim_time_ + kClaimErrorLifetime) {
    return tl::make_unexpected(*claim_error_);
  }
  Result<void> result = file_.claim_mapping(caller);
  is_claimed_ = result.has_value();
  if (result || result.error().code != EBUSY) return result;
  claim_error_ = Error{EIO, result.error().message};
  claim_time_ = Clock::now();
  return tl::make_unexpected(*claim_error_);
}

Result<size_t> WritableMapping::read_pages(const Caller& caller, uint64_t offset,
                                           std::span<std::byte> buffer, uint64_t visible_size) {
  TRY(claim_file(caller));
  file_.set_no_access_time(false);
  const auto content = buffer.first(TRY(file_.read_mapped_range(caller, offset, buffer)));
  zero_bytes(
      content.subspan(std::min(content.size(), visible_size - std::min(visible_size, offset))));
  ++update_count_;
  for (size_t start = 0; start < buffer.size(); start += kBlockSize) {
    Page& page = pages_[offset + start] = {update_count_, update_count_};
    if (start < content.size()) page.store_bytes(select_page(content, start));
  }
  return content.size();
}

Result<void> WritableMapping::write_pages(const Caller& caller, uint64_t offset,
                                          std::span<const std::byte> data) {
  std::vector<std::byte> original(data.size());
  for (size_t start = 0; start < data.size(); start += kBlockSize) {
    const auto output = select_page(std::span(original), start);
    if (const auto page = pages_.find(offset + start); page != pages_.end()) {
      copy_bytes(page->second.get_bytes().first(output.size()), output);
      const std::vector<bool>& is_unknown = page->second.is_unknown;
      for (size_t index = 0; index < std::min(is_unknown.size(), output.size()); ++index) {
        if (is_unknown[index]) output[index] = ~data[start + index];
      }
    } else {
      // Without a copy, every byte counts as changed.
      std::ranges::transform(select_page(data, start), output.begin(), std::bit_not());
    }
  }
  const MappedStores stores{offset, original, data};
  const Result<void> result = file_.save_mapped_stores(caller, stores);
  if (!result && result.error().is_outage) mark_unknown_bytes(stores);
  TRY(result);
  ++update_count_;
  for (size_t start = 0; start < data.size(); start += kBlockSize) {
    const auto page = pages_.find(offset + start);
    if (page == pages_.end()) continue;
    page->second.store_bytes(select_page(data, start));
    page->second.is_unknown.clear();
    page->second.update_index = update_count_;
  }
  return {};
}

// Otherwise a later store that restores a byte's original value would count as no change.
void WritableMapping::mark_unknown_bytes(const MappedStores& stores) {
  for (size_t index = 0; index < stores.modified.size(); ++index) {
    if (stores.modified[index] == stores.original[index]) continue;
    const auto page = pages_.find(stores.offset + index - index % kBlockSize);
    if (page == pages_.end()) continue;
    page->second.is_unknown.resize(kBlockSize);
    page->second.is_unknown[index % kBlockSize] = true;
  }
}

Result<void> WritableMapping::write_snapshot(const Caller& caller, uint64_t offset,
                                             std::span<const std::byte> data,
                                             uint64_t update_count) {
  std::vector<ByteRange> changed_ranges;
  for (size_t start = 0; start < data.size(); start += kBlockSize) {
    const auto page = pages_.find(offset + start);
    if (page != pages_.end() && page->second.update_index <= update_count &&
        (!page->second.is_unknown.empty() || !page->second.starts_with(select_page(data, start)))) {
      append_page(changed_ranges, offset + start);
    }
  }
  for (const ByteRange range : changed_ranges) {
    TRY(write_pages(caller, range.offset,
                    data.subspan(range.offset - offset)
                        .first(std::min(range.size, offset + data.size() - range.offset))));
  }
  return {};
}

std::vector<ByteRange> WritableMapping::find_ranges(uint64_t update_count) const {
  std::vector<ByteRange> ranges;
  for (const auto& [offset, page] : pages_) {
    if (page.read_index <= update_count) append_page(ranges, offset);
  }
  return ranges;
}

Result<std::vector<ByteRange>> WritableMapping::find_outdated_ranges(const Caller& caller) {
  std::vector<ByteRange> cached_ranges;
  for (const auto& [offset, page] : pages_) {
    if (!page.is_invalidated) append_page(cached_ranges, offset);
  }
  file_.set_no_access_time(true);
  std::vector<ByteRange> outdated_ranges;
  for (const ByteRange range : cached_ranges) {
    std::vector<std::byte> content(range.size);
    const Result<size_t> size = file_.read_mapped_range(caller, range.offset, content);
    if (!size && (size.error().code == EINTR || size.error().is_outage)) {
      return tl::make_unexpected(size.error());
    }
    // A repeated attempt of the read may have left bytes there.
    zero_bytes(std::span(content).subspan(size.value_or(0)));
    for (size_t start = 0; start < range.size; start += kBlockSize) {
      // After a failure, the next fault on the page reports it.
      if (!size ||
          !pages_.at(range.offset + start).starts_with(select_page(std::span(content), start))) {
        append_page(outdated_ranges, range.offset + start);
      }
    }
  }
  return outdated_ranges;
}

void WritableMapping::mark_invalidated(ByteRange range) {
  const auto end = pages_.lower_bound(range.get_end());
  const uint64_t first_offset = range.offset - range.offset % kBlockSize;
  for (auto page = pages_.lower_bound(first_offset); page != end; ++page) {
    page->second.is_invalidated = true;
  }
}

void WritableMapping::forget_pages(ByteRange range) {
  pages_.erase(pages_.lower_bound(range.offset), pages_.lower_bound(range.get_end()));
}

uint64_t WritableMapping::find_next_page(uint64_t offset) const {
  const auto page = pages_.lower_bound(offset);
  return page != pages_.end() ? page->first : UINT64_MAX;
}

std::vector<ByteRange> WritableMapping::evict_older_half() {
  std::vector<uint64_t> indexes;
  indexes.reserve(pages_.size());
  for (const auto& [offset, page] : pages_) indexes.push_back(page.read_index);
  const auto median = indexes.begin() + std::ssize(indexes) / 2;
  std::ranges::nth_element(indexes, median);
  evicted_read_index_ = *median;
  return find_ranges(evicted_read_index_);
}

void WritableMapping::forget_evicted_pages() {
  std::erase_if(pages_,
                [this](const auto& page) { return page.second.read_index <= evicted_read_index_; });
}

}  // namespace poolfs::fuse
