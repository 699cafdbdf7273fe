#include "host/block_transfer_record.h"

#include "format/checksums.h"

namespace poolfs {
namespace {

PoolOffset get_address(const ReconnectingConnection& connection, HostIndex host) {
  return connection.get_layout().get_host_info(host) + kBlockTransferRecordOffset;
}

// `mkfs --force` need not clear the host areas, so the checksum depends on the pool.
uint64_t compute_checksum(const ReconnectingConnection& connection,
                          const BlockTransferRecord& record) {
  const auto bytes = get_bytes(record).first(offsetof(BlockTransferRecord, checksum));
  return static_cast<uint64_t>(compute_block_checksum(bytes)) ^
         connection.get_layout().get_geometry().hash_seed;
}

bool is_valid(const ReconnectingConnection& connection, const BlockTransferRecord& record) {
  return record.inode != kNoInode && record.checksum == compute_checksum(connection, record);
}

}  // namespace

Result<std::optional<BlockTransferRecord>> load_block_transfer_record(
    ReconnectingConnection& connection, HostIndex host) {
  BlockTransferRecord record;
  auto read = PoolOperation::make_read(get_address(connection, host), get_writable_bytes(record));
  TRY(connection.execute_reads({&read, 1}));
  return is_valid(connection, record) ? std::optional(record) : std::nullopt;
}

Result<std::vector<BlockTransferRecord>> load_block_transfer_records(
    ReconnectingConnection& connection) {
  std::vector<BlockTransferRecord> records(connection.get_layout().get_geometry().max_hosts);
  std::vector<PoolOperation> reads;
  for (uint32_t index = 0; index < records.size(); ++index) {
    reads.push_back(PoolOperation::make_read(get_address(connection, HostIndex{index}),
                                             get_writable_bytes(records[index])));
  }
  TRY(connection.execute_reads(reads));
  std::erase_if(records,
                [&](const BlockTransferRecord& record) { return !is_valid(connection, record); });
  return records;
}

Result<void> store_block_transfer_record(ReconnectingConnection& connection, HostIndex host,
                                         BlockTransferRecord record) {
  record.checksum = compute_checksum(connection, record);
  auto write = PoolOperation::make_write(get_address(connection, host), get_bytes(record));
  return connection.execute_private_writes({&write, 1});
}

}  // namespace poolfs
