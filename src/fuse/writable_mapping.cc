#include "fuse/writable_mapping.h"

#include <algorithm>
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

}  // namespace

void WritableMapping::Page::store_bytes(std::span<const std::byte> content) {
  static constexpr PageBytes kZeros{};
  if (!bytes && std::equal(content.begin(), content.end(), kZeros.begin())) return;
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
                                           std::span<std::byte> buffer, uint64_t read_index,
                                           uint64_t visible_size, uint64_t& content_version) {
  TRY(claim_file(caller));
  TRY(file_.reserve_mapped_range(caller, offset, buffer.size(), content_version));
  const auto content = buffer.first(TRY(file_.read(caller, offset, buffer)));
  zero_bytes(
      content.subspan(std::min(content.size(), visible_size - std::min(visible_size, offset))));
  for (size_t start = 0; start < buffer.size(); start += kBlockSize) {
    Page& page = pages_[offset + start] = {read_index};
    if (start < content.size()) page.store_bytes(select_page(content, start));
  }
  return content.size();
}

Result<void> WritableMapping::write_pages(const Caller& caller, uint64_t offset,
                                          std::span<const std::byte> data,
                                          uint64_t& content_version) {
  std::vector<std::byte> original(data.size());
  bool should_keep_modify_time = true;
  for (size_t start = 0; start < data.size(); start += kBlockSize) {
    const auto output = select_page(std::span(original), start);
    const auto page = pages_.find(offset + start);
    if (page == pages_.end()) {
      // Without a copy, every byte counts as changed.
      std::ranges::transform(select_page(data, start), output.begin(), std::bit_not());
    } else if (page->second.bytes) {
      copy_bytes(std::span(*page->second.bytes).first(output.size()), output);
    }
    should_keep_modify_time &= page != pages_.end() && page->second.read_index <= timed_read_index_;
  }
  TRY(file_.save_mapped_stores(caller, {offset, original, data, should_keep_modify_time},
                               content_version));
  for (size_t start = 0; start < data.size(); start += kBlockSize) {
    const auto page = pages_.find(offset + start);
    if (page != pages_.end()) page->second.store_bytes(select_page(data, start));
  }
  write_time_ = Clock::now();
  written_page_count_ += divide_up(data.size(), kBlockSize);
  return {};
}

std::vector<WritableMapping::ByteRange> WritableMapping::find_ranges(uint64_t read_index) const {
  std::vector<ByteRange> ranges;
  for (const auto& [offset, page] : pages_) {
    if (page.read_index > read_index) continue;
    if (ranges.empty() || ranges.back().offset + ranges.back().size != offset) {
      ranges.push_back({offset, 0});
    }
    ranges.back().size += kBlockSize;
  }
  return ranges;
}

uint64_t WritableMapping::get_median_read_index() const {
  std::vector<uint64_t> indexes;
  indexes.reserve(pages_.size());
  for (const auto& [offset, page] : pages_) indexes.push_back(page.read_index);
  const auto median = indexes.begin() + std::ssize(indexes) / 2;
  std::ranges::nth_element(indexes, median);
  return *median;
}

void WritableMapping::mark_pages_dropped(uint64_t read_index) {
  dropped_read_index_ = std::max(dropped_read_index_, read_index);
  write_time_ = {};
}

void WritableMapping::forget_dropped_pages() {
  std::erase_if(pages_,
                [this](const auto& page) { return page.second.read_index <= dropped_read_index_; });
}

}  // namespace poolfs::fuse
