#include "server/durable/image_scrub.h"

#include "common/bits.h"

namespace poolfs {
namespace {

// A flush of the log waits behind the drive's queued reads.
constexpr uint64_t kScrubReadSize = uint64_t{512} << 10;

}  // namespace

uint64_t count_scrubbed_parts(Region segment) { return divide_up(segment.size, kScrubReadSize); }

void read_scrubbed_part(const DiskContext& disk, Region segment, uint64_t part_index,
                        std::vector<Region>& damaged_pages) {
  const uint64_t start = part_index * kScrubReadSize;
  const Region region{segment.offset + start, std::min(kScrubReadSize, segment.size - start)};
  disk.loader->load_regions({&region, 1});
  if (disk.loader->is_paged(region)) return;
  Result<std::vector<Region>> pages;
  do {
    pages = disk.log->find_damaged_image_pages(region);
  } while (!pages && pages.error().code == EAGAIN);
  if (!pages) {
    disk.log->record_failure(pages.error());
    return;
  }
  std::ranges::copy_if(*pages, std::back_inserter(damaged_pages),
                       [&](Region page) { return !disk.loader->is_paged(page); });
}

}  // namespace poolfs
