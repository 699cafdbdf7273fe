// Converts a format 1 pool in place. journal/core/format-2.md has the reasoning.
//
// Invariants:
// 1. Every reason to refuse is found before the first record changes, and leaves a format 1 pool.
// 2. From then on the pool is an ordinary pool with two kinds of name records, and the upgrade is
//    its only host. A killed upgrade is a dead host, which the next one recovers.
#include <fmt/format.h>

#include "admin/admin.h"
#include "admin/fsck/check_pass.h"
#include "admin/upgrade/upgrade_names.h"
#include "admin/upgrade/upgrade_superblock.h"
#include "common/net/socket_address.h"
#include "host/monitor.h"
#include "pool/mapped/mapped_pool.h"

namespace poolfs {
namespace {

Result<void> check_heartbeats_stopped(ReconnectingConnection& connection) {
  const auto senders = TRY(list_heartbeat_senders(connection));
  if (senders.empty()) return {};
  return make_error(EBUSY, "host {} still sends heartbeats; unmount it first",
                    static_cast<uint32_t>(senders.front()));
}

// R10: a host without proof of its death may be paused, so only the operator can fence it.
Result<void> check_hosts_stopped(ReconnectingConnection& connection,
                                 std::span<const HostWords> hosts, const UpgradeOptions& options) {
  std::vector<size_t> unproven_indices;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (record.state == HostState::kFree || record.state == HostState::kDead) continue;
    const Liveness liveness =
        connection.get_pool_context().environment.probe_liveness(record.incarnation);
    if (liveness == Liveness::kRunning) {
      return make_error(
          EBUSY, "host {} is a process on this machine that still exists; unmount it first", index);
    }
    // A server on another machine may still hold the last batch of a remote process.
    if (liveness == Liveness::kUnknown || record.is_remote) unproven_indices.push_back(index);
  }
  if (unproven_indices.empty()) return {};
  TRY(check_heartbeats_stopped(connection));
  if (options.should_fence_hosts) return {};
  return make_error(EBUSY,
                    "the hosts with index {} have not left the pool, and may only be paused; "
                    "unmount them, or make sure that they and the memory server are gone and add "
                    "--fence-hosts",
                    fmt::join(unproven_indices, ", "));
}

Result<void> check_hosts_unchanged(ReconnectingConnection& connection,
                                   std::span<const HostWords> hosts) {
  const auto later_hosts = TRY(load_host_table(connection));
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (later_hosts[index].record_word == hosts[index].record_word) continue;
    return make_error(EBUSY, "host {} has used the pool meanwhile; unmount it first", index);
  }
  return {};
}

Result<CheckReport> check_version1_pool(PoolContext& pool_context) {
  const auto reader = std::make_unique<Worker>(pool_context, std::nullopt);
  return check_attached_pool(pool_context, [&](std::span<const std::byte> record) {
    return run_transaction(reader->txn,
                           [&] { return convert_version1_record(reader->txn, record); });
  });
}

// Recovery returns the removal logs and the reservations, except for the emergency reserves.
Result<void> check_free_blocks(ReconnectingConnection& connection, const HeapAccount& blocks) {
  const uint64_t growing_count = TRY(count_growing_names(connection));
  const uint64_t unused_count = blocks.free + blocks.reserved + blocks.retired;
  const uint64_t emergency_count =
      uint64_t{connection.get_layout().get_worker_count()} * kEmergencyUnitCounts[Heap::kData];
  const uint64_t free_count = unused_count - std::min(unused_count, emergency_count);
  // A worker without a free record takes one more block, for the first record that it rewrites.
  const uint64_t required_count = growing_count + (growing_count > 0 ? 1 : 0);
  if (required_count <= free_count) return {};
  return make_error(ENOSPC,
                    "{} names of 153 to 160 bytes need {} free data blocks, but the pool has {}; "
                    "mount it with the previous release, and remove at least {} bytes",
                    growing_count, required_count, free_count,
                    (required_count - free_count) * kBlockSize);
}

// Keeps format 1 programs out of the pool, unless it fails.
Result<void> check_and_begin_upgrade(ReconnectingConnection& connection,
                                     std::span<const HostWords> hosts,
                                     const UpgradeOptions& options) {
  TRY(check_hosts_stopped(connection, hosts, options));
  const CheckReport report = TRY(check_version1_pool(connection.get_pool_context()));
  if (!report.is_exact) return make_error(EBUSY, "a host is changing the pool; unmount it first");
  if (!report.errors.empty()) {
    return make_corruption_error(
        "the pool is damaged ({}); copy its files out with the previous release",
        report.errors.front());
  }
  TRY(check_free_blocks(connection, report.data_blocks));
  TRY(begin_upgrade(connection));
  // Another machine may have mounted the pool during the check. Even if it has left again, its
  // record has a new transaction ID.
  return check_hosts_unchanged(connection, hosts);
}

// Resolves their transactions, and empties their removal logs of format 1 records. Their orphans
// and locks stay for the first mount, as after any recovery.
Result<void> recover_stopped_hosts(ReconnectingConnection& connection,
                                   std::span<const HostWords> hosts) {
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (record.state == HostState::kFree) continue;
    TRY(change_host_state(connection, HostIndex{index}, hosts[index].record_word,
                          HostState::kDead));
    connection.get_pool_context().environment.remove_liveness_evidence(record.incarnation);
    TRY(Host::recover(connection, HostIndex{index}));
  }
  return {};
}

// A nonzero word at kDirtyFlagOffset shows that an interrupted upgrade has already written the
// trailer.
Result<void> add_trailer(ReconnectingConnection& connection) {
  Word mark;
  TRY(connection.read_bytes(kDirtyFlagOffset, get_writable_bytes(mark)));
  if (mark != Word{}) return {};
  const Geometry& geometry = connection.get_layout().get_geometry();
  auto stores = make_trailer_stores(geometry.pool_size, connection.get_layout().get_end(),
                                    geometry.hash_seed);
  return connection.execute_private_writes(stores);
}

Result<uint64_t> convert_pool(ReconnectingConnection& connection, const Superblock& superblock,
                              const UpgradeOptions& options) {
  const auto hosts = TRY(load_host_table(connection));
  if (superblock.upgrade_state == UpgradeState::kCommitted) {
    TRY(check_hosts_stopped(connection, hosts, options));
  } else if (auto result = check_and_begin_upgrade(connection, hosts, options); !result) {
    TRY(cancel_upgrade(connection));
    return tl::make_unexpected(std::move(result.error()));
  }
  TRY(add_trailer(connection));
  // EUCLEAN means that a power loss has left the dirty flag set. It stays set, so the pool still
  // needs `fsck --accept` after the upgrade.
  const auto dirty_flag = connection.get_pool_context().pool->acquire_dirty_flag();
  if (!dirty_flag && dirty_flag.error().code != EUCLEAN) TRY(dirty_flag);
  TRY(commit_upgrade(connection));
  TRY(recover_stopped_hosts(connection, hosts));
  const auto host = TRY(Host::join(connection));
  TRY(host->write_info(connection, "upgrading the pool"));
  const uint64_t name_count =
      TRY(rewrite_version1_names(*host->get_workers().get_writer_slot(0).worker));
  TRY(host->leave());
  // Check again: a format 1 mount on another machine may have read the superblock before it
  // changed, and joined since.
  TRY(check_hosts_stopped(connection, TRY(load_host_table(connection)), {}));
  TRY(complete_upgrade(connection));
  return name_count;
}

}  // namespace

Result<UpgradeReport> upgrade_pool(const std::shared_ptr<Pool>& pool, const UpgradeOptions& options,
                                   Environment& environment) {
  const Superblock superblock = TRY(fetch_unchecked_superblock(*pool));
  const Layout layout = TRY(decode_any_superblock(*pool, superblock));
  if (!superblock.needs_upgrade()) return UpgradeReport{kFormatVersion, kFormatVersion};
  PoolContext pool_context(pool, layout, environment);
  ReconnectingConnection connection(pool_context);
  const auto name_count = convert_pool(connection, superblock, options);
  if (name_count) return UpgradeReport{1, kFormatVersion, *name_count};
  return make_error(name_count.error().code, "{}: cannot upgrade: {}", pool->get_location(),
                    describe_error(name_count.error()));
}

Result<UpgradeReport> upgrade_pool(const std::string& location, const UpgradeOptions& options) {
  if (location.starts_with(kTcpScheme)) {
    return make_error(EINVAL,
                      "{}: stop the memory server, and run `poolfs upgrade` on its machine, with "
                      "the path of the pool file or DAX device",
                      location);
  }
  const auto pool = TRY(MappedPool::open_path(location));
  // A paused mount or server keeps its shared lock.
  if (TRY(fetch_unchecked_superblock(*pool)).needs_upgrade()) {
    TRY(pool->acquire_exclusive_lock());
    // The lock excludes no other machine, whose mount may be paused before its first store.
    if (TRY(pool->is_device()) && !options.should_fence_hosts) {
      return make_error(EBUSY,
                        "{}: cannot upgrade: a mount that is starting on another machine is "
                        "undetectable; make sure that no machine has a poolfs process for this "
                        "device, not even a paused one, and add --fence-hosts",
                        location);
    }
  }
  return upgrade_pool(pool, options, get_system_environment());
}

}  // namespace poolfs
