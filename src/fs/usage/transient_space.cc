#include "fs/usage/transient_space.h"

#include "format/transient_record.h"
#include "host/host_table.h"
#include "host/worker/worker_pool.h"

namespace poolfs {
namespace {

// The records of all hosts together are exact to this fraction of a heap.
constexpr double kMaxError = 1.0 / 64;

}  // namespace

TransientSpace count_own_transient_space(const ReconnectingConnection& connection,
                                         OrphanQueue& orphans) {
  const TreeUsage usage = orphans.get_counted_usage();
  TransientSpace space;
  space.upload_block_count = static_cast<double>(orphans.get_upload_block_count());
  space.unit_counts[Heap::kData] = static_cast<double>(usage.block_count);
  space.unit_counts[Heap::kRecord] = space.unit_counts[Heap::kLine] =
      static_cast<double>(usage.file_count);
  for (const Heap heap : kHeaps)
    space.unit_counts[heap] +=
        static_cast<double>(connection.get_pool_context().reserved_unit_counts[heap]);
  return space;
}

Result<TransientSpace> load_other_transient_space(ReconnectingConnection& connection) {
  const std::vector<HostWords> hosts = TRY(load_host_table(connection));
  std::vector<TransientRecord> records(hosts.size());
  std::vector<uint32_t> indices;
  std::vector<PoolOperation> reads;
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    if (hosts[index].get_record().state != HostState::kLive ||
        connection.get_pool_context().host == HostIndex{index}) {
      continue;
    }
    indices.push_back(index);
    reads.push_back(PoolOperation::make_read(
        TransientRecord::get_address(connection.get_layout(), HostIndex{index}),
        get_writable_bytes(records[index])));
  }
  if (!reads.empty()) TRY(connection.execute_reads(reads));
  TransientSpace space;
  for (const uint32_t index : indices) {
    const TransientRecord& record = records[index];
    if (record.checksum != record.compute_checksum(hosts[index].get_record().incarnation)) continue;
    for (const Heap heap : kHeaps) space.unit_counts[heap] += record.unit_counts[heap].decode();
    space.upload_block_count += record.upload_block_count.decode();
  }
  return space;
}

Result<void> TransientPublisher::publish_space(ReconnectingConnection& connection,
                                               const TransientSpace& space, uint32_t host_count) {
  if (is_publishing_.exchange(true)) return {};
  const SlotLock lock(&is_publishing_);
  const PoolContext& pool_context = connection.get_pool_context();
  if (std::exchange(incarnation_, pool_context.incarnation) != pool_context.incarnation)
    published_space_ = {};
  const auto has_changed = [&](Heap heap) {
    return std::abs(space.unit_counts[heap] - published_space_.unit_counts[heap]) * host_count >
           kMaxError * static_cast<double>(pool_context.get_capacity(heap));
  };
  if (std::ranges::none_of(kHeaps, has_changed)) return {};
  TransientRecord record;
  for (const Heap heap : kHeaps)
    record.unit_counts[heap] = ShortFloat::encode(space.unit_counts[heap]);
  record.upload_block_count = ShortFloat::encode(space.upload_block_count);
  record.checksum = record.compute_checksum(incarnation_);
  auto write = PoolOperation::make_write(
      TransientRecord::get_address(pool_context.layout, pool_context.host.value_or(HostIndex{})),
      get_bytes(record));
  TRY(connection.execute_private_writes({&write, 1}));
  published_space_ = space;
  return {};
}

}  // namespace poolfs
