#include "pool/integrity/content_checksum.h"

#include "common/bits.h"
#include "common/thread/parallel_tasks.h"
#include "pool/mapped/batch_executor.h"

namespace poolfs {
namespace {

// The tag of a valid checksum word.
constexpr uint64_t kValidTag = 0x6d75'736b'6365'6863;
constexpr uint64_t kTaskSize = uint64_t{64} << 20;
constexpr size_t kThreadCount = 8;

// The mixing step of XXH3, with keys that depend on the offset.
uint64_t compute_sum(const PoolMemory& memory, Region region) {
  constexpr uint64_t kValueKeyFactor = 0x9e37'79b1'85eb'ca87;
  constexpr uint64_t kTagKeyFactor = 0xc2b2'ae3d'27d4'eb4f;
  __extension__ using Product = unsigned __int128;
  const std::span<const std::byte> bytes = memory.get_bytes(region);
  uint64_t index = to_integer(region.offset) / sizeof(Word);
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

ContentChecksum::ContentChecksum(const PoolMemory& memory, PoolOffset address,
                                 std::vector<Region> covered_regions, bool is_maintained)
    : memory_(memory), address_(address), covered_regions_(std::move(covered_regions)) {
  std::atomic<uint64_t> sum = 0;
  for (const Region& covered : covered_regions_) {
    const auto add_part = [&](size_t index) {
      const uint64_t start = index * kTaskSize;
      sum +=
          compute_sum(memory, {covered.offset + start, std::min(kTaskSize, covered.size - start)});
      return Result<void>();
    };
    std::ignore = run_parallel_tasks(divide_up(covered.size, kTaskSize), kThreadCount, add_part);
  }
  sum_ = sum;
  if (Word word; is_maintained && memory.try_load(address, word) && word.tag == kValidTag) {
    state_ = word.value == sum_ ? ChecksumState::kVerified : ChecksumState::kDamaged;
  }
}

void ContentChecksum::accept_content() {
  state_ = ChecksumState::kVerified;
  store_checksum({sum_, kValidTag});
}

void ContentChecksum::store_checksum(const Word& word) const {
  BatchExecutor(memory_).push_back(PoolOperation::make_store(address_, word));
}

ContentChecksum::Change::Change(ContentChecksum& checksum, std::vector<Region> regions)
    : checksum_(checksum) {
  std::ranges::sort(regions, {}, &Region::offset);
  regions_.reserve(regions.size());
  for (const Region& covered : checksum.covered_regions_) {
    uint64_t previous_end = to_integer(covered.offset);
    const uint64_t covered_end = previous_end + covered.size;
    for (const Region& region : regions) {
      const uint64_t offset = std::min(to_integer(region.offset), covered_end);
      const uint64_t end = offset + std::min(region.size, covered_end - offset);
      const uint64_t start = std::max(offset - offset % sizeof(Word), previous_end);
      previous_end = std::max(divide_up(end, sizeof(Word)) * sizeof(Word), start);
      if (previous_end != start) regions_.push_back({PoolOffset{start}, previous_end - start});
    }
  }
  if (regions_.empty()) return;
  checksum_.sum_ -= compute_region_sum();
  checksum_.store_checksum({});
}

ContentChecksum::Change::~Change() {
  if (regions_.empty()) return;
  checksum_.sum_ += compute_region_sum();
  checksum_.accept_content();
}

uint64_t ContentChecksum::Change::compute_region_sum() const {
  uint64_t sum = 0;
  for (const Region& region : regions_) sum += compute_sum(checksum_.memory_, region);
  return sum;
}

}  // namespace poolfs
