#include <cstring>
#include <deque>

#include "format/clock_words.h"
#include "format/records.h"
#include "format/superblock.h"
#include "fs/images/image_list.h"
#include "fs/reclaim/reclaim.h"
#include "fs/reclaim/space_usage.h"
#include "fs/usage/tree_records.h"
#include "host/pool_level.h"
#include "host/worker/worker_ownership.h"
#include "pool/mapped/mapped_pool.h"
#include "poolfs/admin.h"
#include "txn/record_batch.h"

namespace poolfs {
namespace {

template <size_t kSize>
std::string read_text(const std::array<char, kSize>& text) {
  return {text.data(), strnlen(text.data(), kSize)};
}

// The reservations of a host take about 50 kB in each partition. Beyond this many pairs of a host
// and a partition, the first partitions represent all.
constexpr size_t kMaxSampledHostAreas = 512;

Result<void> add_host_details(ReconnectingConnection& connection, std::span<const HostWords> hosts,
                              std::span<const OwnerWord> owner_words, uint32_t sampled_count,
                              HostStatus& status) {
  const Layout& layout = connection.get_layout();
  const HostIndex host{status.index};
  HostInfo info;
  std::deque<std::array<Word, kReservationSlotCount>> reservations;
  std::vector batch = {
      PoolOperation::make_read(layout.get_host_info(host), get_writable_bytes(info))};
  for (const OwnerWord& word : owner_words) {
    if (word.get_owner(layout) != host) continue;
    ++status.writer_count;
    for (const PartitionIndex partition : PartitionSet::make_range(sampled_count)) {
      const WorkerIndex area = layout.get_worker_area(word.worker, partition);
      batch.push_back(PoolOperation::make_load(layout.get_reservation_word(area, 0),
                                               reservations.emplace_back()));
    }
  }
  TRY(connection.execute_reads(batch));
  if (info.incarnation != hosts[status.index].get_record().incarnation) info = {};
  status.host_name = read_text(info.host_name);
  status.pid = info.pid;
  status.description = read_text(info.description);
  for (const auto& words : reservations) {
    for (const Word& word : words) {
      const auto units = Reservation::decode(word.value);
      status.reserved_bytes += uint64_t{kUnitSizes[units.heap]} * std::popcount(units.mask);
    }
  }
  status.reserved_bytes = status.reserved_bytes * layout.get_partition_count() / sampled_count;
  return {};
}

Result<void> count_open_files(ReconnectingConnection& connection, std::span<HostStatus> statuses) {
  const Layout& layout = connection.get_layout();
  for (const PartitionIndex partition : layout.get_partitions()) {
    const auto hosts = TRY(load_partition_hosts(connection, partition));
    std::vector<std::vector<InodeNumber>> slots(statuses.size());
    std::vector<PoolOperation> reads;
    for (size_t index = 0; index < statuses.size(); ++index) {
      const uint32_t host_index = statuses[index].index;
      slots[index].resize(std::min<uint64_t>(hosts[host_index].hazard_count.value,
                                             layout.get_geometry().hazard_slots_per_host));
      if (slots[index].empty()) continue;
      reads.push_back(
          PoolOperation::make_read(layout.get_hazard_slot(HostIndex{host_index}, 0, partition),
                                   std::as_writable_bytes(std::span(slots[index]))));
    }
    TRY(connection.execute_reads(reads));
    for (size_t index = 0; index < statuses.size(); ++index)
      statuses[index].open_file_count +=
          slots[index].size() - std::ranges::count(slots[index], InodeNumber{});
  }
  return {};
}

// The reclaim bitmap also marks truncated and locked files. The copies are not validated, so an
// entry that changes meanwhile may be miscounted.
Result<uint64_t> count_orphans(ReconnectingConnection& connection) {
  const Layout& layout = connection.get_layout();
  const auto slots = TRY(scan_reclaim_bitmap(connection));
  RecordBatch records;
  for (const SlotWord& slot : TRY(load_used_slots(connection, slots))) {
    TRY(records.add_record(layout, slot.word.value));
  }
  auto batch = records.make_reads();
  TRY(connection.execute_reads(batch));
  return std::ranges::count_if(batch, [&](const PoolOperation& read) {
    const auto inode = decode_inode(layout, RecordBatch::get_record(read));
    return inode && inode->record.is_orphan();
  });
}

}  // namespace

Result<PoolStatus> read_pool_status(const std::shared_ptr<Pool>& pool) {
  const auto pool_context =
      TRY(attach_pool(TRY(isolate_replica_file(pool)), get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  const Geometry& geometry = pool_context->layout.get_geometry();
  PoolStatus status;
  status.format_version = kFormatVersion;
  status.active_level = TRY(load_active_level(connection));
  status.image_size = geometry.image_size;
  status.max_hosts = geometry.max_hosts;
  status.lease = std::chrono::milliseconds(geometry.lease_milliseconds);
  status.space = TRY(load_space_usage(connection));
  status.pool_size = geometry.pool_size + (pool_context->get_capacity(Heap::kData) -
                                           pool_context->layout.get_capacity(Heap::kData)) *
                                              kBlockSize;
  if (pool_context->layout.is_partitioned())
    status.partition_spaces = TRY(load_partition_spaces(connection));
  status.probe_length_histogram =
      TRY(sample_table(connection, pool_context->layout.get_partitions())).probe_length_histogram;
  status.orphan_count = TRY(count_orphans(connection));
  TreeIndexCache index_cache;
  const auto txn = std::make_unique<Transaction>(connection, std::nullopt);
  auto trees = load_cache_trees(*txn, index_cache);
  // `status` still shows the hosts of a pool whose cache tree word is damaged.
  if (is_corruption(trees)) trees = std::vector{CacheTree{{}, {}, TreeDamage::kTreeRecord}};
  for (const CacheTree& tree : TRY(std::move(trees))) {
    status.cache_trees.push_back(tree.get_status());
  }
  const auto images = run_transaction(*txn, [&] { return load_image_list(*txn); });
  if (!is_corruption(images)) {
    status.attached_image_count = TRY(images).size();
    for (const ImageRecord& image : *images)
      status.attached_image_size += image.block_count * kBlockSize;
  }

  for (const PartitionIndex partition : pool_context->layout.get_partitions()) {
    Word clock_word;
    auto load = PoolOperation::make_load(ClockWord::get_address(pool_context->layout, partition),
                                         {&clock_word, 1});
    TRY(connection.execute_reads({&load, 1}));
    status.time = std::max(status.time, ClockWord::decode(clock_word.value).time);
  }

  const auto hosts = TRY(load_host_table(connection));
  const auto heartbeats = TRY(load_heartbeats(connection));
  const auto owner_words = TRY(load_all_owner_words(connection));
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (record.state == HostState::kFree) continue;
    HostStatus& host = status.hosts.emplace_back();
    host.index = index;
    host.state = record.state;
    host.is_remote = record.is_remote;
    host.incarnation = record.incarnation;
    host.highest_level = get_incarnation_level(record.incarnation);
    const auto heartbeat = Heartbeat::decode(heartbeats[index]);
    host.heartbeat_time = heartbeat.wall_time;
    host.clock_skew = std::chrono::nanoseconds(heartbeat.get_skew());
  }
  for (HostStatus& host : status.hosts) {
    const size_t sampled_count = std::clamp<size_t>(kMaxSampledHostAreas / status.hosts.size(), 1,
                                                    pool_context->layout.get_partition_count());
    TRY(add_host_details(connection, hosts, owner_words, sampled_count, host));
  }
  TRY(count_open_files(connection, status.hosts));
  return status;
}

}  // namespace poolfs
