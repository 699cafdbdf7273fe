#include "tools/replicas/pool_growth.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <thread>

#include "admin/admin.h"
#include "common/net/socket_address.h"
#include "common/units.h"
#include "format/growth.h"
#include "format/open_pool.h"
#include "format/superblock.h"
#include "pool/remote/replicas/machine_client.h"
#include "tools/replicas/change_lock.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{50};

// Returns the file size that each partition needs for `pool_size`.
Result<uint64_t> plan_file_size(const Layout& layout, std::span<const MemberReport> members,
                                uint64_t pool_size) {
  const GrowthLayout growth(layout);
  const uint64_t initial_size = layout.get_geometry().pool_size;
  const uint64_t size_per_block = kBlockSize * layout.get_partition_count();
  if (const uint64_t max_size = initial_size + growth.get_max_added_count() * size_per_block;
      pool_size > max_size) {
    return make_error(EFBIG,
                      "the pool can grow to at most {} bytes ({}); for more, create a new pool, "
                      "and copy the files with `poolfs export` and `import`",
                      max_size, format_size(max_size));
  }
  uint64_t current_count = 0;
  for (const MemberReport& member : members) {
    current_count = std::max(
        current_count, growth.compute_added_count(member.find_primary()->get_required_size()));
  }
  const uint64_t added_count =
      round_up(divide_up(pool_size - std::min(pool_size, initial_size), size_per_block),
               kUnitsPerBitmapWord);
  if (pool_size < initial_size || added_count < current_count) {
    const uint64_t min_size = initial_size + current_count * size_per_block;
    return make_error(EINVAL, "a pool cannot shrink, so --size must be at least {} bytes ({})",
                      min_size, format_size(min_size));
  }
  return growth.compute_file_size(added_count);
}

Result<void> check_free_space(const MachineTable& table, std::span<const MemberReport> members,
                              const TokenKey& key, uint64_t file_size) {
  std::map<std::string, uint64_t> needed_sizes;
  for (size_t index = 0; index < members.size(); ++index) {
    const bool is_durable = members[index].find_primary()->is_durable != 0;
    const PartitionAssignment& assignment = table.partitions[index];
    const MemberAddresses addresses = assignment.list_addresses();
    for (size_t site_index = 0; site_index < assignment.replicas.size(); ++site_index) {
      const auto& replicas = members[index].replicas;
      const auto replica =
          std::ranges::find(replicas, addresses[site_index], &ReplicaReport::address);
      const uint64_t size = replica != replicas.end() && replica->status
                                ? std::min(replica->status->allocated_size, file_size)
                                : 0;
      needed_sizes[assignment.replicas[site_index].machine] +=
          compute_replica_space(file_size, is_durable) -
          (size == 0 ? 0 : compute_replica_space(size, is_durable));
    }
  }
  for (const auto& [machine, needed_size] : needed_sizes) {
    const Result<MachineMessage> reply = exchange_machine_table(machine, key, {});
    if (!reply) return make_silent_machine_error(machine, reply.error());
    if (reply->pool_id != 0 && reply->pool_id != table.pool_id) {
      return make_error(EXDEV,
                        "{}: has another pool, with ID {:016x} instead of {:016x}; remove it from "
                        "this one with `poolfs machine remove`",
                        machine, reply->pool_id, table.pool_id);
    }
    if (needed_size > reply->free_bytes) {
      return make_error(ENOSPC, "{}: has {} free, and needs {} for its larger replicas", machine,
                        format_size(reply->free_bytes), format_size(needed_size));
    }
  }
  return {};
}

// Returns the errno of an extension that has failed since the previous request, or 0.
Result<int> request_growth(const std::string& address, const MemberIdentity& identity,
                           const TokenKey& key, uint64_t file_size) {
  ControlClient client(address, key);
  // The address may have passed to another server since the report.
  TRY(check_same_member(identity, TRY(client.fetch_status({.process_id = generate_random_id()}))));
  const Frame reply =
      TRY(client.exchange_frames(make_frame(FrameType::kGrowthRequest, GrowthRequest{file_size})));
  return static_cast<int>(TRY(decode_status(reply)).growth_error_code);
}

// Returns true if it has sent a request.
Result<bool> grow_partition(const MachineTable& table, size_t index, const TokenKey& key,
                            uint64_t file_size, const ChangeObserver& observer) {
  std::set<std::string> requested_addresses;
  while (true) {
    const MemberReport member = fetch_partition_report(table, index, key, {.is_from_server = true});
    const ReplicaStatus* primary = member.find_primary();
    const auto has_grown = [file_size](const ReplicaStatus* status) {
      return status == nullptr || status->get_required_size() >= file_size;
    };
    std::string state;
    if (primary != nullptr && has_grown(primary) && has_grown(member.find_backup()))
      return !requested_addresses.empty();
    for (const auto& [address, status] : member.replicas) {
      if (!status)
        state = fmt::format(": waiting for {}: {}", address, describe_error(status.error()));
      // A replica without a role follows the size of its primary by itself.
      if (!status || status->is_idle() || status->role == ReplicaRole::kUnreplicated) continue;
      const Result<int> error_code = request_growth(address, status->identity, key, file_size);
      // The first reply may have the failure of an earlier command.
      if (error_code && !requested_addresses.insert(address).second && *error_code != 0) {
        return make_error(
            *error_code,
            "{}: cannot extend its file to {}: {}; see its log, and repeat the command", address,
            format_size(file_size), describe_error({*error_code, ""}));
      }
    }
    observer.show_progress(fmt::format("growing partition {}{}", index, state));
    std::this_thread::sleep_for(kPollPeriod);
  }
}

// Returns false if a failover has discarded an unconfirmed growth.
bool wait_until_redundant(const MachineTable& table, const TokenKey& key, uint64_t file_size,
                          const ChangeObserver& observer) {
  while (true) {
    const std::vector<MemberReport> members = fetch_partition_reports(table, key);
    const auto member = std::ranges::find_if_not(members, &MemberReport::is_redundant);
    if (member == members.end()) {
      return std::ranges::all_of(members, [file_size](const MemberReport& report) {
        return report.find_primary()->get_required_size() >= file_size;
      });
    }
    observer.show_progress(
        fmt::format("waiting until partition {} is redundant", member - members.begin()));
    std::this_thread::sleep_for(kPollPeriod);
  }
}

}  // namespace

Result<uint64_t> grow_pool(const std::string& location, const TokenKey& key, uint64_t pool_size,
                           const ChangeObserver& observer) {
  if (!location.starts_with(kTcpScheme)) {
    return make_error(ENOTSUP,
                      "{}: a mapped pool cannot grow; create a new pool, and copy the files with "
                      "`poolfs export` and `import`",
                      location);
  }
  const PoolUrl url = TRY(parse_pool_url(location));
  ChangeLock lock(TRY(load_machine_table(url, key)).list_machines(), key,
                  [&] { observer.show_progress(kChangeLockProgress); });
  const MachineTable table = TRY(load_machine_table(url, key));
  const std::vector<MemberReport> members =
      TRY(fetch_serving_members(table, key, kGrowthLevel, "a growth"));
  const std::shared_ptr<Pool> pool = TRY(open_remote_pool(location, key, {}));
  const uint64_t file_size = TRY(plan_file_size(TRY(fetch_layout(*pool)), members, pool_size));
  TRY(check_free_space(table, members, key, file_size));
  TRY(lock.confirm_leases(table.list_machines()));
  do {
    for (size_t index = 0; index < table.partitions.size(); ++index) {
      if (TRY(grow_partition(table, index, key, file_size, observer))) {
        observer.report_step(
            fmt::format("grew the files of partition {} to {}", index, format_size(file_size)));
      }
    }
  } while (!wait_until_redundant(table, key, file_size, observer));
  // A durable server answers this read only once its disk has the size word.
  return TRY(read_pool_status(pool)).pool_size;
}

}  // namespace poolfs
