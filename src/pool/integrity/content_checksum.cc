#include "pool/integrity/content_checksum.h"

#include <numeric>

#include "common/bits.h"
#include "common/thread/parallel_tasks.h"
#include "pool/mapped/batch_executor.h"

namespace poolfs {
namespace {

// The tag of a valid checksum word.
constexpr uint64_t kValidTag = 0x6d75'736b'6365'6863;
constexpr uint64_t kPagesPerTask = 16384;
constexpr size_t kThreadCount = 8;

// The mixing step of XXH3, with keys that depend on the offset.
uint64_t compute_sum(PoolOffset offset, std::span<const std::byte> bytes) {
  constexpr uint64_t kValueKeyFactor = 0x9e37'79b1'85eb'ca87;
  constexpr uint64_t kTagKeyFactor = 0xc2b2'ae3d'27d4'eb4f;
  __extension__ using Product = unsigned __int128;
  uint64_t index = to_integer(offset) / sizeof(Word);
  uint64_t sum = 0;
  for (size_t position = 0; position < bytes.size(); position += sizeof(Word), ++index) {
    Word word;
    std::memcpy(static_cast<void*>(&word), bytes.data() + position, sizeof(word));
    const Product product =
        Product{word.value ^ (index * kValueKeyFactor)} * (word.tag ^ (index * kTagKeyFactor));
    sum += static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }
  return sum;
}

}  // namespace

void ContentChecksum::visit_covered_parts(Region page, const auto& visit) const {
  for (const Region& covered : covered_regions_) {
    const PoolOffset start = std::max(page.offset, covered.offset);
    const PoolOffset end = std::min(page.offset + page.size, covered.offset + covered.size);
    if (start < end) visit(Region{start, to_integer(end) - to_integer(start)});
  }
}

ContentChecksum::ContentChecksum(const PoolMemory& memory, PoolOffset address,
                                 std::vector<Region> covered_regions, bool is_maintained,
                                 uint64_t page_size)
    : memory_(memory),
      address_(address),
      covered_regions_(std::move(covered_regions)),
      page_size_(page_size),
      page_sums_(divide_up(memory.get_size(), page_size)) {
  const auto compute_page_sums = [&](size_t task_index) {
    const uint64_t end_index = std::min((task_index + 1) * kPagesPerTask, page_sums_.size());
    for (uint64_t index = task_index * kPagesPerTask; index < end_index; ++index) {
      page_sums_[index] = compute_page_sum(get_page(index), memory.get_bytes(get_page(index)));
    }
    return Result<void>();
  };
  std::ignore = run_parallel_tasks(divide_up(page_sums_.size(), kPagesPerTask), kThreadCount,
                                   compute_page_sums);
  sum_ = std::reduce(page_sums_.begin(), page_sums_.end());
  if (Word word; is_maintained && memory.try_load(address, word) && word.tag == kValidTag) {
    initial_stored_sum_ = word.value;
    state_ = word.value == sum_ ? ChecksumState::kVerified : ChecksumState::kDamaged;
  }
}

void ContentChecksum::accept_content() {
  state_ = ChecksumState::kVerified;
  store_checksum({sum_, kValidTag});
}

std::vector<Region> ContentChecksum::list_damaged_pages(Region region) const {
  std::vector<Region> pages;
  const uint64_t end_index = divide_up(to_integer(region.offset) + region.size, page_size_);
  for (uint64_t index = to_integer(region.offset) / page_size_; index < end_index; ++index) {
    if (!has_expected_sum(index)) pages.push_back(get_page(index));
  }
  return pages;
}

bool ContentChecksum::repair_page(Region page, std::span<const std::byte> bytes) {
  const uint64_t index = to_integer(page.offset) / page_size_;
  if (unrepairable_pages_.contains(index) || compute_page_sum(page, bytes) != page_sums_[index]) {
    return false;
  }
  visit_covered_parts(page, [&](Region part) {
    store_words(part.offset, bytes.subspan(to_integer(part.offset) % page_size_, part.size));
  });
  return true;
}

void ContentChecksum::accept_page(Region page) {
  const uint64_t index = to_integer(page.offset) / page_size_;
  add_to_sums(index, compute_page_sum(page, memory_.get_bytes(page)) - page_sums_[index]);
  unrepairable_pages_.erase(index);
  accept_content();
}

void ContentChecksum::set_mirrored_region(Region region) {
  const std::span<const std::byte> bytes = memory_.get_bytes(region);
  mirrored_region_ = region;
  mirrored_bytes_.assign(bytes.begin(), bytes.end());
}

bool ContentChecksum::restore_mirrored_region() {
  if (std::ranges::equal(memory_.get_bytes(mirrored_region_), mirrored_bytes_)) return false;
  store_words(mirrored_region_.offset, mirrored_bytes_);
  return true;
}

// A batch that only reads may load these words meanwhile.
void ContentChecksum::store_words(PoolOffset offset, std::span<const std::byte> bytes) const {
  for (size_t position = 0; position < bytes.size(); position += sizeof(Word)) {
    Word word;
    copy_bytes(bytes.subspan(position, sizeof(word)), get_writable_bytes(word));
    BatchExecutor(memory_).push_back(PoolOperation::make_store(offset + position, word));
  }
}

Region ContentChecksum::get_page(uint64_t page_index) const {
  const uint64_t start = page_index * page_size_;
  return {PoolOffset{start}, std::min(page_size_, memory_.get_size() - start)};
}

uint64_t ContentChecksum::compute_page_sum(Region page, std::span<const std::byte> bytes) const {
  uint64_t sum = 0;
  visit_covered_parts(page, [&](Region part) {
    sum += compute_sum(part.offset, bytes.subspan(to_integer(part.offset) % page_size_, part.size));
  });
  return sum;
}

bool ContentChecksum::has_expected_sum(uint64_t page_index) const {
  const Region page = get_page(page_index);
  return compute_page_sum(page, memory_.get_bytes(page)) == page_sums_[page_index];
}

void ContentChecksum::add_to_sums(uint64_t page_index, uint64_t difference) {
  page_sums_[page_index] += difference;
  sum_ += difference;
}

void ContentChecksum::store_checksum(const Word& word) const {
  BatchExecutor(memory_).push_back(PoolOperation::make_store(address_, word));
}

ContentChecksum::Change::Change(ContentChecksum& checksum, std::vector<Region> regions)
    : checksum_(checksum) {
  const uint64_t page_size = checksum.page_size_;
  std::ranges::sort(regions, {}, &Region::offset);
  const Region mirrored = checksum.mirrored_region_;
  has_mirrored_region_ = std::ranges::any_of(regions, [mirrored](const Region& region) {
    return region.offset < mirrored.offset + mirrored.size &&
           mirrored.offset < region.offset + region.size;
  });
  if (has_mirrored_region_) checksum.restore_mirrored_region();
  regions_.reserve(regions.size());
  for (const Region& covered : checksum.covered_regions_) {
    uint64_t previous_end = to_integer(covered.offset);
    const uint64_t covered_end = previous_end + covered.size;
    for (const Region& region : regions) {
      const uint64_t offset = std::min(to_integer(region.offset), covered_end);
      const uint64_t end = offset + std::min(region.size, covered_end - offset);
      uint64_t start = std::max(offset - offset % sizeof(Word), previous_end);
      previous_end = std::max(divide_up(end, sizeof(Word)) * sizeof(Word), start);
      while (start < previous_end) {
        const uint64_t size = std::min(previous_end - start, page_size - start % page_size);
        regions_.push_back({PoolOffset{start}, size});
        start += size;
      }
    }
  }
  if (regions_.empty()) return;
  uint64_t verified_page_index = UINT64_MAX;
  for (const Region& region : regions_) {
    const uint64_t page_index = to_integer(region.offset) / page_size;
    if (region.size == page_size) {  // The change replaces any damage.
      checksum.add_to_sums(page_index, -checksum.page_sums_[page_index]);
      checksum.unrepairable_pages_.erase(page_index);
      continue;
    }
    if (std::exchange(verified_page_index, page_index) != page_index &&
        !checksum.has_expected_sum(page_index)) {
      checksum.has_damage_event_ |= checksum.unrepairable_pages_.insert(page_index).second;
    }
    checksum.add_to_sums(page_index,
                         -compute_sum(region.offset, checksum.memory_.get_bytes(region)));
  }
  checksum.store_checksum({});
}

ContentChecksum::Change::~Change() {
  if (has_mirrored_region_) checksum_.set_mirrored_region(checksum_.mirrored_region_);
  if (regions_.empty()) return;
  for (const Region& region : regions_) {
    checksum_.add_to_sums(to_integer(region.offset) / checksum_.page_size_,
                          compute_sum(region.offset, checksum_.memory_.get_bytes(region)));
  }
  checksum_.accept_content();
}

}  // namespace poolfs
