#include "pool/durable/page_loader.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <array>

#include "common/bits.h"

namespace poolfs {
namespace {

constexpr uint64_t kPageSize = 4096;
// The queue depth at which an NVMe drive reaches its throughput.
constexpr size_t kMaxReaderCount = 64;
// The kernel shortens a larger readahead to the device's limit.
constexpr size_t kReadaheadSize = size_t{128} << 10;
// More unreadable pages are a failure of the disk, which may be transient.
constexpr size_t kMaxSubstitutedCount = 64;

bool is_within_any(std::span<const Region> regions, Region part) {
  return std::ranges::any_of(regions, [part](const Region& region) {
    return region.offset <= part.offset && part.offset + part.size <= region.offset + region.size;
  });
}

bool try_populate_pages(std::span<std::byte> bytes, int advice) {
  return madvise(bytes.data(), bytes.size(), advice) == 0 || errno != EFAULT;
}

}  // namespace

void PageLoader::visit_paged_parts(Region region, const auto& visit) const {
  for (const Region& paged : paged_regions_) {
    const uint64_t start = to_integer(std::max(region.offset, paged.offset));
    const uint64_t end = to_integer(std::min(
        {region.offset + region.size, paged.offset + paged.size, PoolOffset{memory_.get_size()}}));
    if (start >= end) continue;
    const uint64_t page_start = start - start % kPageSize;
    visit(memory_.get_bytes({PoolOffset{page_start}, round_up(end, kPageSize) - page_start}));
  }
}

bool PageLoader::is_paged(Region region) const { return is_within_any(paged_regions_, region); }

bool PageLoader::is_resident(Region region) const {
  bool has_all_pages = true;
  visit_paged_parts(region, [&](std::span<std::byte> bytes) {
    std::array<unsigned char, 256> states{};
    while (has_all_pages && !bytes.empty()) {
      const size_t page_count = std::min(states.size(), bytes.size() / kPageSize);
      has_all_pages = mincore(bytes.data(), page_count * kPageSize, states.data()) == 0 &&
                      std::ranges::all_of(std::span(states).first(page_count),
                                          [](unsigned char state) { return (state & 1) != 0; });
      bytes = bytes.subspan(page_count * kPageSize);
    }
  });
  return has_all_pages;
}

// Page faults would issue the reads one page at a time.
void PageLoader::submit_reads(std::span<const Region> regions) const {
  for (const Region& region : regions) {
    visit_paged_parts(region, [](std::span<std::byte> bytes) {
      for (size_t offset = 0; offset < bytes.size(); offset += kReadaheadSize)
        madvise(&bytes[offset], std::min(kReadaheadSize, bytes.size() - offset), MADV_WILLNEED);
    });
  }
}

bool PageLoader::try_substitute_pages(Region region) const {
  if (replaceable_regions_.empty()) return false;
  const std::scoped_lock lock(substitution_mutex_);
  const std::vector<Region> pages = find_unreadable_pages(region);
  if (substituted_count_ + pages.size() > kMaxSubstitutedCount) return false;
  for (const Region& page : pages) {
    if (!is_within_any(replaceable_regions_, page) || !substitute_page(page)) return false;
    ++substituted_count_;
    spdlog::warn(
        "cannot read the page at offset {}; its file gives EIO until the next start, or until it "
        "is replaced",
        to_integer(page.offset));
  }
  return true;
}

void PageLoader::populate_pages(Region region, std::span<std::byte> bytes, int advice) const {
  if (try_populate_pages(bytes, advice) || try_substitute_pages(region)) return;
  std::unique_lock lock(mutex_);
  failed_regions_.push_back(region);
  lock.unlock();
  handle_failure_(
      {EIO, fmt::format(
                "cannot read {} bytes at offset {}: the file was truncated, or its disk has failed",
                region.size, to_integer(region.offset))});
}

void PageLoader::load_regions(std::span<const Region> regions) const {
  submit_reads(regions);
  for (const Region& region : regions) {
    visit_paged_parts(region,
                      [&](auto bytes) { populate_pages(region, bytes, MADV_POPULATE_READ); });
  }
}

// The kernel installs a copy if the page table entry is the same as before it copied. After a
// change, a checkpoint, a release and a read of that page, it would be, and the copy would be
// stale.
void PageLoader::copy_pages(std::span<const Region> regions) const {
  for (const Region& region : regions) {
    visit_paged_parts(region, [&](std::span<std::byte> bytes) {
      std::unique_lock lock(retention_mutex_);
      const auto range = retained_ranges_.emplace(bytes.data(), bytes.data() + bytes.size());
      lock.unlock();
      populate_pages(region, bytes, MADV_POPULATE_WRITE);
      lock.lock();
      retained_ranges_.erase(range);
    });
  }
}

std::vector<Region> PageLoader::list_failed_regions() const {
  const std::scoped_lock lock(mutex_);
  return failed_regions_;
}

std::vector<Region> PageLoader::find_unreadable_pages(Region region) const {
  std::vector<Region> pages;
  const std::byte* const start = memory_.get_bytes({{}, memory_.get_size()}).data();
  visit_paged_parts(region, [&](std::span<std::byte> bytes) {
    for (; !bytes.empty(); bytes = bytes.subspan(kPageSize)) {
      if (!try_populate_pages(bytes.first(kPageSize), MADV_POPULATE_READ))
        pages.push_back({PoolOffset{static_cast<uint64_t>(bytes.data() - start)}, kPageSize});
    }
  });
  return pages;
}

Result<void> PageLoader::substitute_page(Region page) const {
  std::byte* const address = memory_.get_bytes(page).data();
  const std::scoped_lock lock(retention_mutex_);
  if (mmap(address, kPageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1,
           0) == MAP_FAILED)
    return make_system_error(
        fmt::format("cannot map the page at offset {}", to_integer(page.offset)));
  retained_ranges_.emplace(address, address + kPageSize);  // A release would restore the zeros.
  return {};
}

void PageLoader::start_loading(AccessedRegions regions, std::function<void()> handle_completion) {
  std::unique_lock lock(mutex_);
  requests_.push_back({std::move(regions), std::move(handle_completion)});
  if (++pending_count_ > readers_.size() && readers_.size() < kMaxReaderCount)
    readers_.emplace_back(std::bind_front(&PageLoader::run_reader, this));
  lock.unlock();
  request_added_.notify_one();
}

void PageLoader::run_reader(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "page-loader");
  std::unique_lock lock(mutex_);
  while (request_added_.wait(lock, stop_token, [this] { return !requests_.empty(); })) {
    const Request request = std::move(requests_.front());
    requests_.pop_front();
    lock.unlock();
    submit_reads(request.regions.written_regions);
    load_regions(request.regions.read_regions);
    copy_pages(request.regions.written_regions);
    if (request.handle_completion) request.handle_completion();
    lock.lock();
    --pending_count_;
    has_progress_ = true;
  }
}

void PageLoader::release_pages(Region region) const {
  visit_paged_parts(region, [this](std::span<std::byte> bytes) {
    std::byte* start = bytes.data();
    std::byte* const end = start + bytes.size();
    const std::scoped_lock lock(retention_mutex_);
    for (const auto& [retained_start, retained_end] : retained_ranges_) {
      if (retained_start >= end) break;
      if (start < retained_start) madvise(start, retained_start - start, MADV_DONTNEED);
      start = std::max(start, retained_end);
    }
    if (start < end) madvise(start, end - start, MADV_DONTNEED);
  });
}

bool PageLoader::is_stalled() {
  const std::scoped_lock lock(mutex_);
  return !std::exchange(has_progress_, false) && pending_count_ != 0;
}

}  // namespace poolfs
