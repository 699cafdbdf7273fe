#include "pool/integrity/content_checksum.h"

#include <numeric>
#include <ranges>

#include "common/bits.h"
#include "common/thread/parallel_tasks.h"
#include "pool/durable/page_loader.h"
#include "pool/integrity/word_sum.h"
#include "pool/mapped/batch_executor.h"
#include "pool/member_label.h"

namespace poolfs {
namespace {

// The tag of the checksum word between two Changes. During one, it is 0.
constexpr uint64_t kValidTag = 0x6d75'736b'6365'6863;
// A batch changes no more pages of the default size.
constexpr uint64_t kMaxChangedPageCount =
    2 * kMaxBatchOperations + kMaxBatchBytes / ContentChecksum::kDefaultPageSize + 1;
constexpr uint64_t kPagesPerTask = 16384;
constexpr uint64_t kPagesPerLoad = 512;
constexpr size_t kThreadCount = 8;

}  // namespace

void ContentChecksum::visit_covered_parts(Region page, const auto& visit) const {
  for (const Region& covered : covered_regions_) {
    const PoolOffset start = std::max(page.offset, covered.offset);
    const PoolOffset end = std::min(page.offset + page.size, covered.offset + covered.size);
    if (start < end) visit(Region{start, to_integer(end) - to_integer(start)});
  }
}

void ContentChecksum::store_changed_pages(const auto& page_indexes) {
  if (std::size(page_indexes) >= changed_pages_.size()) return store_checksum({});
  uint64_t unchanged_sum = sum_;
  size_t count = 0;
  for (const uint64_t index : page_indexes) {
    changed_pages_[++count] = index;
    unchanged_sum -= get_page_sum(index);
  }
  changed_pages_[0] = count;
  store_checksum({.value = unchanged_sum + count});
}

size_t ContentChecksum::compute_storage_size(uint64_t file_size, uint64_t page_size) {
  const uint64_t page_count = divide_up(file_size, page_size);
  return page_count + 1 + std::min(page_count, kMaxChangedPageCount);
}

size_t ContentChecksum::compute_storage_size(const PoolMemory& memory, uint64_t size,
                                             uint64_t page_size) {
  return compute_storage_size(memory.get_initial_size(), page_size) +
         divide_up(size - memory.get_initial_size(), page_size);
}

ContentChecksum::ContentChecksum(const PoolMemory& memory, PoolOffset address,
                                 std::vector<Region> covered_regions, bool is_maintained,
                                 uint64_t page_size, std::span<uint64_t> storage, ChangeLog* log,
                                 const PageLoader* loader, bool is_copy)
    : memory_(memory),
      address_(address),
      covered_regions_(std::move(covered_regions)),
      page_size_(page_size),
      log_(log),
      initial_page_count_(divide_up(memory.get_initial_size(), page_size)),
      private_storage_(
          storage.empty() ? compute_storage_size(memory, memory.get_max_size(), page_size) : 0),
      page_sums_(get_page_count(), divide_up(memory.get_max_size(), page_size)),
      storage_(storage.empty() ? private_storage_ : storage),
      header_copy_(std::min(memory.get_size(), kMemberHeaderSize)) {
  changed_pages_ = storage_.first(compute_storage_size(memory.get_initial_size(), page_size))
                       .subspan(initial_page_count_);
  const std::span<uint64_t> sums = get_page_sums();
  for (size_t index = 0; index < sums.size(); ++index)
    sums[index] = storage_[get_storage_index(index)];
  update_header_copy({PoolOffset{}, header_copy_.size()});

  Word word;
  if (is_maintained) memory.try_load(address, word);
  const bool has_current_sums = word == Word{std::reduce(sums.begin(), sums.end()), kValidTag};
  const uint64_t trusted_count = is_copy ? initial_page_count_ : sums.size();
  const std::vector<uint64_t> computed_sums =
      compute_page_sums(loader, has_current_sums ? trusted_count : 0);
  if (!adopt_stored_sums(word, computed_sums)) std::ranges::copy(computed_sums, sums.begin());
  for (size_t index = 0; index < sums.size(); ++index)
    storage_[get_storage_index(index)] = sums[index];
  if (log_ != nullptr && !has_current_sums)
    log_->save_page_sums(compute_storage_size(memory, memory.get_size(), page_size));
  sum_ = std::reduce(sums.begin(), sums.end());
  initial_stored_sum_ = word.tag == kValidTag ? word.value : sum_;
  if (!marks_.empty() || initial_stored_sum_ != sum_) {
    state_ = ChecksumState::kDamaged;
  } else if (word.tag == kValidTag) {
    state_ = ChecksumState::kVerified;
  }
}

std::vector<uint64_t> ContentChecksum::compute_page_sums(const PageLoader* loader,
                                                         uint64_t trusted_count) const {
  std::vector<uint64_t> sums(get_page_sums().begin(), get_page_sums().end());
  const auto compute_part = [&](size_t task_index) {
    const uint64_t end_index = std::min((task_index + 1) * kPagesPerTask, sums.size());
    for (uint64_t index = task_index * kPagesPerTask; index < end_index; ++index) {
      const Region page = get_page(index);
      const bool trusts_paged_sums = index < trusted_count;
      if (loader != nullptr && trusts_paged_sums && loader->is_paged(page)) continue;
      if (loader != nullptr && !trusts_paged_sums && index % kPagesPerLoad == 0)
        loader->load_regions({{{page.offset, kPagesPerLoad * page_size_}}});
      sums[index] = compute_page_sum(index, memory_.get_bytes(page));
    }
    return Result<void>();
  };
  std::ignore =
      run_parallel_tasks(divide_up(sums.size(), kPagesPerTask), kThreadCount, compute_part);
  return sums;
}

bool ContentChecksum::adopt_stored_sums(const Word& word, std::span<const uint64_t> computed_sums) {
  const uint64_t changed_count = word.tag == kValidTag ? 0 : changed_pages_[0];
  if (word == Word{} || changed_count >= changed_pages_.size()) return false;
  const std::span<const uint64_t> stored_indexes = changed_pages_.subspan(1, changed_count);
  const PageIndexes changed_pages(stored_indexes.begin(), stored_indexes.end());
  const std::span<uint64_t> sums = get_page_sums();
  uint64_t unchanged_sum = std::reduce(sums.begin(), sums.end());
  for (const uint64_t index : changed_pages) {
    if (index >= sums.size()) return false;
    unchanged_sum -= sums[index];
  }
  if (unchanged_sum + changed_count != word.value) return false;
  for (const uint64_t index : changed_pages) sums[index] = computed_sums[index];
  for (uint64_t index = 0; index < sums.size(); ++index) {
    if (sums[index] != computed_sums[index]) mark_page(index);
  }
  return true;
}

void ContentChecksum::store_expected_sum() {
  state_ = ChecksumState::kVerified;
  store_checksum({sum_, kValidTag});
}

Region ContentChecksum::get_page(uint64_t page_index) const {
  const uint64_t start = page_index * page_size_;
  return {PoolOffset{start}, std::min(page_size_, memory_.get_size() - start)};
}

void ContentChecksum::append_pages(Region region, PageIndexes& pages) const {
  if (region.size == 0) return;
  const uint64_t end_index =
      std::min(divide_up(to_integer(region.offset) + region.size, page_size_), get_page_count());
  for (uint64_t index = to_integer(region.offset) / page_size_; index < end_index; ++index) {
    if (pages.empty() || pages.back() != index) pages.push_back(index);
  }
}

void ContentChecksum::append_boundary_pages(Region region, PageIndexes& pages) const {
  if (region.size == 0) return;
  for (const PoolOffset boundary : {region.offset, region.offset + region.size}) {
    if (to_integer(boundary) % page_size_ != 0) append_pages({boundary, 1}, pages);
  }
}

// Nearly every Change stores to the header, whose comparison with its copy is also faster.
void ContentChecksum::remove_intact_pages(PageIndexes& pages) const {
  std::ranges::sort(pages);
  pages.erase(std::unique(pages.begin(), pages.end()), pages.end());
  std::erase_if(
      pages, [this](uint64_t index) { return !is_header_page(index) && has_expected_sum(index); });
}

bool ContentChecksum::has_expected_sum(uint64_t page_index) const {
  const uint64_t sum = compute_page_sum(page_index, memory_.get_bytes(get_page(page_index)));
  return sum == get_page_sum(page_index);
}

bool ContentChecksum::verify_page(uint64_t page_index) {
  if (is_header_page(page_index) && !marks_.contains(page_index)) {
    bool is_repaired = false;
    visit_covered_parts(get_page(page_index),
                        [&](Region part) { is_repaired |= restore_header_part(part); });
    if (is_repaired) ++repaired_page_count_;
    return true;
  }
  if (!has_expected_sum(page_index)) {
    mark_page(page_index);
    return false;
  }
  if (marks_.erase(page_index) != 0) {
    visit_covered_parts(get_page(page_index), [this](Region part) { update_header_copy(part); });
  }
  return true;
}

std::optional<uint64_t> ContentChecksum::verify_pages(const PageIndexes& pages) {
  std::optional<uint64_t> damaged_page;
  for (const uint64_t index : pages) {
    if (!verify_page(index) && !damaged_page) damaged_page = index;
  }
  return damaged_page;
}

void ContentChecksum::mark_page(uint64_t page_index) {
  if (marks_.try_emplace(page_index, get_next_mark_id()).second)
    pages_by_mark_id_.push_back(page_index);
}

std::optional<uint64_t> ContentChecksum::find_marked_page(uint64_t mark_id) const {
  const auto mark = marks_.find(pages_by_mark_id_[mark_id]);
  if (mark == marks_.end() || mark->second != mark_id) return std::nullopt;
  return mark->first;
}

uint64_t ContentChecksum::get_page_sum(uint64_t page_index) const {
  return __atomic_load_n(&page_sums_.get_values()[page_index], __ATOMIC_RELAXED);
}

// `bytes` are within one page.
uint64_t ContentChecksum::compute_part_sum(PoolOffset offset,
                                           std::span<const std::byte> bytes) const {
  static constexpr std::array<std::byte, kDefaultPageSize> kZeros{};
  const uint64_t sum = compute_sum(offset, bytes);
  if (to_integer(offset) < memory_.get_initial_size()) return sum;
  return sum - compute_sum(offset, std::span(kZeros).first(bytes.size()));
}

uint64_t ContentChecksum::compute_page_sum(uint64_t page_index,
                                           std::span<const std::byte> bytes) const {
  uint64_t sum = 0;
  visit_covered_parts(get_page(page_index), [&](Region part) {
    sum += compute_part_sum(part.offset,
                            bytes.subspan(to_integer(part.offset) % page_size_, part.size));
  });
  return sum;
}

void ContentChecksum::set_page_sum(uint64_t page_index, uint64_t sum) {
  const LoggedChange change(log_);
  store_changed_pages(std::array{page_index});
  add_to_sums(page_index, sum - get_page_sum(page_index));
  store_expected_sum();
  if (has_expected_sum(page_index)) {
    verify_page(page_index);
  } else {
    mark_page(page_index);
  }
}

bool ContentChecksum::repair_page(uint64_t page_index, std::span<const std::byte> bytes) {
  if (compute_page_sum(page_index, bytes) != get_page_sum(page_index)) return false;
  visit_covered_parts(get_page(page_index), [&](Region part) {
    store_repaired_words(part.offset,
                         bytes.subspan(to_integer(part.offset) % page_size_, part.size));
    update_header_copy(part);
  });
  repaired_page_count_ += marks_.erase(page_index);
  return true;
}

void ContentChecksum::update_header_copy(Region region) {
  if (to_integer(region.offset) >= header_copy_.size()) return;
  copy_bytes(memory_.get_bytes(region), std::span(header_copy_).subspan(to_integer(region.offset)));
}

bool ContentChecksum::restore_header_part(Region region) {
  const auto copy = std::span(header_copy_).subspan(to_integer(region.offset), region.size);
  if (copy.empty() || std::memcmp(memory_.get_bytes(region).data(), copy.data(), copy.size()) == 0)
    return false;
  store_repaired_words(region.offset, copy);
  return true;
}

// A batch that only reads may load these words meanwhile.
void ContentChecksum::store_repaired_words(PoolOffset offset, std::span<const std::byte> bytes) {
  const LoggedChange change(log_, Region{offset, bytes.size()});
  ++repair_version_;
  for (size_t position = 0; position < bytes.size(); position += sizeof(Word)) {
    Word word;
    copy_bytes(bytes.subspan(position, sizeof(word)), get_writable_bytes(word));
    BatchExecutor(memory_).push_back(PoolOperation::make_store(offset + position, word));
  }
  ++repair_version_;
}

// A reader without the mutex accepts a page only if both its content and this sum are of one
// version, so it needs no order.
void ContentChecksum::add_to_sums(uint64_t page_index, uint64_t difference) {
  const uint64_t page_sum = get_page_sum(page_index) + difference;
  __atomic_store_n(&page_sums_.get_values()[page_index], page_sum, __ATOMIC_RELAXED);
  const LoggedChange change(log_);
  change.add_page_sum(get_storage_index(page_index));
  storage_[get_storage_index(page_index)] = page_sum;
  sum_ += difference;
}

void ContentChecksum::store_checksum(const Word& word) const {
  const LoggedChange change(log_, Region{address_, sizeof(word)});
  BatchExecutor(memory_).push_back(PoolOperation::make_store(address_, word));
}

ContentChecksum::Change::Change(ContentChecksum& checksum, std::vector<Region> regions)
    : checksum_(checksum), logged_change_(checksum.log_, regions) {
  const uint64_t page_size = checksum.page_size_;
  if (!std::ranges::is_sorted(regions, {}, &Region::offset))
    std::ranges::sort(regions, {}, &Region::offset);
  has_mirrored_region_ =
      std::ranges::any_of(regions, std::bind_front(have_overlap, checksum.mirrored_region_));
  if (has_mirrored_region_) checksum.restore_mirrored_region();
  pages_.reserve(regions.size());
  parts_.reserve(regions.size());
  for (const Region& covered : checksum.covered_regions_) {
    uint64_t previous_end = to_integer(covered.offset);
    const uint64_t covered_end =
        std::max(previous_end, std::min(previous_end + covered.size, checksum.memory_.get_size()));
    for (const Region& region : regions) {
      const uint64_t offset = std::min(to_integer(region.offset), covered_end);
      const uint64_t end = offset + std::min(region.size, covered_end - offset);
      uint64_t start = std::max(offset - offset % sizeof(Word), previous_end);
      previous_end = std::max(divide_up(end, sizeof(Word)) * sizeof(Word), start);
      while (start < previous_end) {
        const uint64_t size = std::min(previous_end - start, page_size - start % page_size);
        add_part({PoolOffset{start}, size});
        start += size;
      }
    }
  }
  if (pages_.empty()) return;
  for (ChangedPage& page : pages_) {
    uint64_t covered_size = 0;
    checksum.visit_covered_parts(checksum.get_page(page.index),
                                 [&](Region part) { covered_size += part.size; });
    page.is_replaced = page.changed_size == covered_size;
    if (page.is_replaced) page.difference = -checksum.get_page_sum(page.index);
  }
  for (const auto& [region, page_position] : parts_) {
    ChangedPage& page = pages_[page_position];
    if (!page.is_replaced)
      page.difference -=
          checksum.compute_part_sum(region.offset, checksum.memory_.get_bytes(region));
  }
  checksum.store_changed_pages(pages_ | std::views::transform(&ChangedPage::index));
}

void ContentChecksum::Change::add_part(Region region) {
  const uint64_t page_index = to_integer(region.offset) / checksum_.page_size_;
  if (pages_.empty() || pages_.back().index != page_index) pages_.push_back({.index = page_index});
  pages_.back().changed_size += region.size;
  parts_.push_back({region, pages_.size() - 1});
}

void ContentChecksum::Change::exclude_unchanged_pages(std::span<const Region> stored_regions) {
  for (ChangedPage& page : pages_) {
    page.is_excluded =
        page.is_replaced &&
        std::ranges::none_of(stored_regions,
                             std::bind_front(have_overlap, checksum_.get_page(page.index)));
  }
}

ContentChecksum::Change::~Change() {
  if (has_mirrored_region_) checksum_.update_header_copy(checksum_.mirrored_region_);
  if (pages_.empty()) return;
  for (const auto& [region, page_position] : parts_) {
    ChangedPage& page = pages_[page_position];
    if (page.is_excluded) continue;
    page.difference +=
        checksum_.compute_part_sum(region.offset, checksum_.memory_.get_bytes(region));
    checksum_.update_header_copy(region);
  }
  for (ChangedPage& page : pages_) {
    if (page.is_excluded) continue;
    if (page.is_replaced) {
      checksum_.marks_.erase(page.index);
    } else if (page.difference == 0 && checksum_.marks_.contains(page.index)) {
      // The change may have stored the damaged value, so the previous content must not match.
      page.difference = 1;
    }
    checksum_.add_to_sums(page.index, page.difference);
  }
  checksum_.store_expected_sum();
}

}  // namespace poolfs
