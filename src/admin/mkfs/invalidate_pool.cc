#include "admin/mkfs/invalidate_pool.h"

#include "admin/upgrade/upgrade_superblock.h"
#include "host/host_table.h"
#include "poolfs/admin.h"

namespace poolfs {
namespace {

bool may_still_store(Environment& environment, const HostRecord& record) {
  if (record.state == HostState::kFree || record.state == HostState::kDead) return false;
  // The server of a remote host may be on another machine, and paused within a batch.
  return record.is_remote || environment.probe_liveness(record.incarnation) != Liveness::kGone;
}

Result<void> check_hosts_are_gone(ReconnectingConnection& connection,
                                  std::span<const HostWords> hosts) {
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (!may_still_store(connection.get_pool_context().environment, record)) continue;
    const std::string& location = connection.get_pool_context().pool->get_location();
    return make_error(EBUSY,
                      "{0}: in use by host {1}, which is {2} and may only be paused; unmount it, "
                      "or power it off and run `poolfs fence {3} {1} --powered-off`; `poolfs "
                      "status` lists all hosts",
                      location, index, get_host_state_name(record.state),
                      record.is_remote ? "tcp://HOST:PORT" : location);
  }
  return {};
}

// Gives each host record a new transaction ID, after the superblock was cleared. A joining host
// loads a record, checks the superblock, and then CASes the record. So either its CAS fails, or the
// one here does and reports it.
Result<void> invalidate_host_records(ReconnectingConnection& connection,
                                     std::span<const HostWords> hosts) {
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const Word& word = hosts[index].record_word;
    if (!TRY(swap_word(connection, connection.get_layout().get_host_word(HostIndex{index}), word,
                       word.value))) {
      return make_error(EBUSY, "{}: in use by host {}, which has just joined; unmount it",
                        connection.get_pool_context().pool->get_location(), index);
    }
  }
  return {};
}

Result<void> write_superblock(const MappedPool& pool, const Superblock& superblock) {
  std::array batch = {PoolOperation::make_write(PoolOffset{0}, get_bytes(superblock)),
                      PoolOperation::make_fence()};
  TRY(pool.get_memory().execute(batch));
  return {};
}

}  // namespace

Result<void> invalidate_pool(const std::shared_ptr<MappedPool>& pool, Environment& environment) {
  Superblock superblock;
  if (!pool->get_memory().try_read(PoolOffset{0}, get_writable_bytes(superblock)) ||
      superblock.magic != kMagic) {
    return {};
  }
  // Check the hosts even if the superblock's checksum is wrong, since those that joined earlier
  // keep running.
  Result<Layout> layout = decode_any_superblock(*pool, superblock);
  if (!layout && superblock.geometry.pool_size <= pool->get_size()) {
    layout = Layout::compute(superblock.geometry);
  }
  if (!layout) return {};
  PoolContext pool_context(pool, *layout, environment);
  ReconnectingConnection connection(pool_context);
  const auto hosts = TRY(load_host_table(connection));
  if (auto result = check_hosts_are_gone(connection, hosts); !result) {
    const auto readable_pool = attach_pool(pool, environment);
    if (readable_pool) return result;
    return make_error(EBUSY,
                      "{}. This poolfs cannot fence it ({}); once every host is off, clear the "
                      "first {} bytes of the device instead",
                      result.error().message, describe_error(readable_pool.error()),
                      kSuperblockSize);
  }

  TRY(write_superblock(*pool, {}));
  if (auto result = invalidate_host_records(connection, hosts); !result) {
    TRY(write_superblock(*pool, superblock));
    return result;
  }
  for (const HostWords& host : hosts) {
    environment.remove_liveness_evidence(host.get_record().incarnation);
  }
  return {};
}

}  // namespace poolfs
