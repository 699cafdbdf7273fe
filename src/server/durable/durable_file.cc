#include "server/durable/durable_file.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/bits.h"
#include "pool/durable/log_file.h"
#include "pool/integrity/content_checksum.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/replica_record.h"
#include "pool/mapped/backing_store.h"
#include "pool/protocol/handshake.h"

namespace poolfs {
namespace {

// The capacity also bounds the memory of the data that no checkpoint has written yet.
constexpr uint64_t kMaxLogCapacity = uint64_t{256} << 20;
constexpr uint64_t kFileBytesPerLogByte = 32;
// Also the delay until an overwritten file is noticed.
constexpr std::chrono::milliseconds kSignalTimeout{100};

// Shrinks each region to whole pages.
std::vector<Region> align_regions(std::span<const Region> regions) {
  std::vector<Region> aligned_regions;
  for (const Region& region : regions) {
    const uint64_t start = round_up(to_integer(region.offset), kLogBlockSize);
    const uint64_t end = to_integer(region.offset + region.size) / kLogBlockSize * kLogBlockSize;
    if (start < end) aligned_regions.push_back({PoolOffset{start}, end - start});
  }
  return aligned_regions;
}

// The other elements of `page_sums` are reserved for growth.
size_t count_existing_sums(const MappedPool& pool, std::span<const uint64_t> page_sums) {
  return std::min(page_sums.size(),
                  ContentChecksum::compute_storage_size(pool.get_memory(), pool.get_size()));
}

Result<std::atomic<uint64_t>*> find_device_timeout_count(const MappedPool& pool) {
  static std::mutex mutex;
  static std::map<dev_t, std::atomic<uint64_t>> counts;
  struct stat status {};
  if (fstat(pool.get_file().get(), &status) != 0) return make_system_error(pool.get_location());
  const std::scoped_lock lock(mutex);
  return &counts[status.st_dev];
}

}  // namespace

uint64_t compute_log_capacity(uint64_t file_size) {
  return std::clamp(round_up(file_size / kFileBytesPerLogByte, kLogBlockSize), kMinLogCapacity,
                    kMaxLogCapacity);
}

Result<std::unique_ptr<DurableFile>> DurableFile::start(MappedPool& pool,
                                                        std::vector<Region> paged_regions,
                                                        std::span<const uint64_t> page_sums,
                                                        std::vector<Region> replaceable_regions) {
  if (const Result<void> result = pool.acquire_exclusive_lock(); !result) {
    if (result.error().code != EBUSY) return tl::make_unexpected(result.error());
    return make_error(EBUSY,
                      "{}: a mount or a command has mapped the file, which is on a disk; a durable "
                      "server must be its only user, so stop that process, and give it the URL",
                      pool.get_location());
  }
  TRY(check_dirty_flag(pool));
  TRY(allocate_holes(pool.get_file().get(), pool.get_location()));
  const uint64_t capacity = TRY(allocate_log(pool, compute_log_capacity(pool.get_size())));
  DurableFiles files = TRY(open_durable_files(pool, !page_sums.empty()));
  paged_regions = align_regions(paged_regions);
  const bool is_replica = load_replica_record(pool.get_memory()).state != FileState::kUnreplicated;
  TRY(pool.make_mapping_private(paged_regions, is_replica && !page_sums.empty()));
  auto file = std::make_unique<DurableFile>(pool, std::move(paged_regions), page_sums,
                                            std::move(files), capacity, TRY(make_log_check(pool)));
  file->device_timeout_count_ = TRY(find_device_timeout_count(pool));
  file->loader_.set_replaceable_regions(std::move(replaceable_regions));
  TRY(file->log_.attach_log());
  file->flusher_ = std::jthread(std::bind_front(&DurableFile::run_flusher, file.get()));
  file->checkpointer_ = std::jthread(std::bind_front(&DurableFile::run_checkpointer, file.get()));
  return file;
}

DurableFile::DurableFile(const MappedPool& pool, std::vector<Region> paged_regions,
                         std::span<const uint64_t> page_sums, DurableFiles files, uint64_t capacity,
                         std::function<Result<void>()> check_log)
    : location_(pool.get_location()),
      page_sums_(count_existing_sums(pool, page_sums), page_sums.size()),
      log_(
          std::move(files), pool.get_memory(), page_sums_.get_values(),
          {.capacity = capacity,
           .random_value = generate_random_id(),
           .request_flush = [this] { flush_signal_.send_signal(); },
           .request_checkpoint = [this] { checkpoint_signal_.send_signal(); },
           .release_pages = [this](Region region) { loader_.release_pages(region); },
           .report_failure =
               [this](const Error& error) {
                 spdlog::error("{}: confirms no more requests: {}", location_,
                               describe_error(error));
               },
           .check_log = std::move(check_log),
           .count_page_sums = [&pool, page_sums] { return count_existing_sums(pool, page_sums); }}),
      loader_(pool.get_memory(), std::move(paged_regions),
              [this](const Error& error) { log_.record_failure(error); }) {
  std::ranges::copy(page_sums.first(count_existing_sums(pool, page_sums)), get_page_sums().begin());
}

DurableFile::~DurableFile() {
  if (!flusher_.joinable()) return;
  checkpointer_ = {};
  flusher_ = {};
  if (const Result<void> result = log_.close_log(); !result) {
    spdlog::warn("{} still needs its log: {}", location_, describe_error(result.error()));
  }
}

// The log keeps and reports each failure of these two.
void DurableFile::run_flusher(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "log-flusher");
  while (!stop_token.stop_requested() && log_.flush_changes())
    flush_signal_.wait_for_signal(stop_token);
}

void DurableFile::run_checkpointer(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "checkpointer");
  while (!stop_token.stop_requested() && log_.check_files()) {
    if (log_.continue_checkpoint() == false) checkpoint_signal_.wait_for_signal(stop_token);
  }
}

void DurableFile::Signal::send_signal() {
  std::unique_lock lock(mutex_);
  is_pending_ = true;
  lock.unlock();
  signal_sent_.notify_one();
}

void DurableFile::Signal::wait_for_signal(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  signal_sent_.wait_for(lock, stop_token, kSignalTimeout, [this] { return is_pending_; });
  is_pending_ = false;
}

}  // namespace poolfs
