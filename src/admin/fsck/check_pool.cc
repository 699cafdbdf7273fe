#include "admin/admin.h"
#include "admin/fsck/check_pass.h"
#include "host/host_table.h"
#include "host/worker/worker_check.h"
#include "pool/mapped/mapped_pool.h"
#include "poolfs/file_system.h"
#include "txn/worker_words.h"

namespace poolfs {
namespace {

constexpr uint64_t kMappedBucketsPerScan = 256;
// The words of these buckets fill one batch.
constexpr uint64_t kRemoteBucketsPerScan = kMaxBatchBytes / kWordSize / kWordsPerBucket;
constexpr size_t kMaxErrorCount = 100;
// Hosts keep reclaiming for a moment after their last request.
constexpr std::chrono::seconds kIdleTimeout{4};
constexpr std::chrono::milliseconds kRetryDelay{250};
constexpr int kMaxPassCount = kIdleTimeout / kRetryDelay;

// Equal results before and after a pass show that no transaction ran during it: each one changes
// its status word before its first write intent, and again before its cleanup.
Result<std::vector<Word>> load_status_words(ReconnectingConnection& connection) {
  const Layout& layout = connection.get_layout();
  std::vector<Word> words(layout.get_worker_area_count());
  auto loads =
      make_worker_loads(words, [&](WorkerIndex worker) { return layout.get_status_word(worker); });
  TRY(connection.execute_reads(loads));
  return words;
}

Result<void> check_hosts(ReconnectingConnection& connection) {
  const auto hosts = TRY(load_host_table(connection));
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (hosts[index].get_record().state > HostState::kDead) {
      return make_corruption_error("host {} has an invalid state", index);
    }
  }
  const Layout& layout = connection.get_layout();
  for (const PoolOffset address : {layout.get_directory_move_word(), layout.get_cache_tree_word(),
                                   layout.get_pin_word(), get_repair_word(layout)}) {
    TRY(load_word(connection, address));
  }
  return {};
}

}  // namespace

Result<void> CheckPass::add_error(const Error& error, bool is_local,
                                  const std::function<std::string()>& describe_object) {
  if (error.kind != ErrorKind::kCorruption && error.code != ESTALE)
    return tl::make_unexpected(error);
  ++unexplained_error_count_;
  std::vector<std::string>& errors = is_local ? local_errors_ : global_errors_;
  if (errors.size() < kMaxErrorCount) {
    errors.push_back(fmt::format("{}: {}", describe_object(), describe_error(error)));
  }
  return {};
}

Result<void> CheckPass::run() {
  const auto status_words = TRY(load_status_words(connection_));
  TRY(check_structures());
  if (TRY(load_status_words(connection_)) != status_words) is_disturbed_ = true;
  return {};
}

Result<void> CheckPass::check_structures() {
  TRY(record_error(check_hosts(connection_), true, [] { return "host table"; }));
  TRY(record_error(load_word(connection_, layout_.get_image_checksum_word()).map([&](Word word) {
    image_checksum_file_ = InodeNumber{word.value};
  }),
                   true, [] { return "base image checksums"; }));
  for (uint32_t host = 0; host < layout_.get_geometry().max_hosts; ++host) {
    TRY(record_error(check_host_record(connection_, HostIndex{host}), false,
                     [&] { return fmt::format("host record {}", host); }));
  }
  const uint64_t bucket_count = layout_.get_geometry().bucket_count;
  const uint64_t scan_length =
      connection_.is_remote() ? kRemoteBucketsPerScan : kMappedBucketsPerScan;
  for (uint64_t bucket = 0; bucket < bucket_count; bucket += scan_length) {
    TRY(record_error(scan_buckets(bucket, std::min(bucket_count - bucket, scan_length)), true,
                     [&] { return fmt::format("table buckets from {}", bucket); }));
  }
  TRY(record_error(check_bucket_versions_and_keys(), false, [] { return "overlay table"; }));
  TRY(record_error(check_reclaim_bitmap(), false, [] { return "reclaim bitmap"; }));
  TRY(check_names());
  add_image_file_links();
  TRY(check_file_links());
  for (const auto& inode : inodes_) {
    TRY(record_error(check_inode(inode.first, inode.second), false,
                     [&] { return fmt::format("inode {}", to_integer(inode.first)); }));
  }
  TRY(record_error(check_cache_tree_roots(), false, [] { return "cache trees"; }));
  TRY(record_error(check_image_list(), false, [] { return "images"; }));
  for (const auto& image : attached_images_) {
    TRY(record_error(check_image_metadata(image.second.record), false,
                     [&] { return fmt::format("image {}", image.first); }));
  }
  TRY(record_error(check_attribute_records(), false, [] { return "extended attributes"; }));
  if (lost_whiteout_count_ != 0) {
    TRY(record_error(
        make_corruption_error("link counts differ from their names by {}", lost_whiteout_count_),
        false, [] { return "base inodes"; }));
  }
  TRY(record_error(owner_counts_.claim_reservations(connection_), false,
                   [] { return "reservations"; }));
  TRY(record_error(owner_counts_.claim_removed_records(connection_), false,
                   [] { return "removal logs"; }));
  TRY(record_error(account_overflow_trees(), false, [] { return "overflow trees"; }));
  for (const Heap heap : kHeaps) {
    TRY(record_error(owner_counts_.compare_with_bitmap(connection_, heap), false,
                     [&] { return fmt::format("{} heap", kHeapNames[heap]); }));
    const auto leaks = owner_counts_.get_leaked_units(heap);
    if (leaks.empty()) continue;
    global_errors_.push_back(
        fmt::format("{0} heap: {0} {1} is leaked: allocated, but without an owner",
                    kHeapNames[heap], leaks.front().first_unit));
  }
  return {};
}

CheckReport CheckPass::make_report() const {
  CheckReport report = counts_;
  report.is_exact = is_exact();
  report.errors = local_errors_;
  if (report.is_exact)
    report.errors.insert(report.errors.end(), global_errors_.begin(), global_errors_.end());
  report.data_blocks = owner_counts_.get_account(Heap::kData);
  report.records = owner_counts_.get_account(Heap::kRecord);
  report.word_lines = owner_counts_.get_account(Heap::kLine);
  report.listing_pages = owner_counts_.get_account(Heap::kPage);
  return report;
}

Result<std::unique_ptr<ImageReader>> open_checked_image(ReconnectingConnection& connection) {
  const size_t cache_size = connection.is_remote() ? FileSystemOptions().image_cache_size : 0;
  return ImageReader::open(connection, connection.get_layout().get_image(), cache_size);
}

Result<CheckReport> check_attached_pool(PoolContext& pool_context,
                                        const RecordConverter& convert_record, bool checks_data) {
  Environment& environment = pool_context.environment;
  ReconnectingConnection connection(pool_context);
  const auto image = TRY(open_checked_image(connection));
  Result<void> image_result = image->validate(connection);

  const auto deadline = environment.get_monotonic_time() + kIdleTimeout;
  std::map<InodeNumber, uint64_t> damaged_files;
  std::set<SlotIndex> unverified_slots;
  for (int pass_count = 1;; ++pass_count) {
    CheckPass pass(connection, *image, convert_record, checks_data);
    if (pass_count > 1) pass.select_data_slots(unverified_slots);
    TRY(pass.run());
    unverified_slots = pass.get_unverified_slots();
    damaged_files.insert(pass.get_damaged_files().begin(), pass.get_damaged_files().end());
    CheckReport report = pass.make_report();
    for (const auto& [inode, version] : damaged_files) {
      report.errors.push_back(fmt::format("inode {}: a data block has a wrong checksum{}",
                                          to_integer(inode), pass.describe_damaged_file(inode)));
    }
    // Always allow a second pass: the first is inexact if it has itself completed a dead host's
    // transaction.
    if (report.is_exact || pass_count == kMaxPassCount ||
        (pass_count > 1 && environment.get_monotonic_time() >= deadline)) {
      if (image_result)
        image_result = image->set_checksum_extents(pass.get_image_checksum_extents());
      if (!image_result) {
        report.errors.push_back(describe_error(image_result.error()));
      } else if (checks_data) {
        std::ranges::move(TRY(pass.check_image_data(kMaxErrorCount)),
                          std::back_inserter(report.errors));
      }
      return report;
    }
    environment.sleep_for(kRetryDelay);
  }
}

Result<CheckReport> check_pool(const std::shared_ptr<Pool>& pool, Environment& environment) {
  const auto pool_context = TRY(attach_pool(TRY(isolate_replica_file(pool)), environment));
  return check_attached_pool(*pool_context, {});
}

Result<CheckReport> check_pool(const std::shared_ptr<Pool>& pool) {
  return check_pool(pool, get_system_environment());
}

Result<std::unique_ptr<PoolContext>> attach_checksummed_pool(const std::shared_ptr<Pool>& pool,
                                                             Environment& environment) {
  auto pool_context = TRY(attach_pool(TRY(isolate_replica_file(pool)), environment));
  if (pool_context->layout.has_checksums()) return pool_context;
  return make_error(ENOTSUP,
                    "{}: the pool has no checksums; copy it into a new one with `poolfs export` "
                    "and `poolfs import`",
                    pool->get_location());
}

Result<CheckReport> check_pool_and_data(const std::shared_ptr<Pool>& pool) {
  const auto pool_context = TRY(attach_checksummed_pool(pool, get_system_environment()));
  return check_attached_pool(*pool_context, {}, true);
}

}  // namespace poolfs
