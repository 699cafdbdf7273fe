#include "tools/replicas/machine_ring.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/pool_member.h"
#include "common/bits.h"
#include "pool/partitioned/member_connection.h"
#include "pool/remote/remote_pool.h"
#include "pool/remote/replicas/machine_client.h"
#include "tools/replicas/site_plan.h"
#include "tools/replicas/stored_files.h"

namespace poolfs {
namespace {

std::optional<SocketAddress> find_local_address(const std::string& address) {
  const auto candidates = resolve_address(replace_port(address, 0));
  for (const SocketAddress& candidate : candidates.value_or(std::vector<SocketAddress>())) {
    const FileDescriptor probe(socket(candidate.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (bind(probe.get(), candidate.get_pointer(), candidate.size) == 0) return candidate;
  }
  return std::nullopt;
}

Result<void> check_machine_count(size_t count) {
  if (count >= kMinRingSize && count <= kMaxMemberCount) return {};
  return make_error(EINVAL,
                    "--machines lists {} machines, and needs {} to {}: a third machine decides "
                    "each failover",
                    count, kMinRingSize, kMaxMemberCount);
}

Result<std::set<uint64_t>> list_empty_processes(const RingOptions& ring,
                                                const std::vector<MemberAddresses>& members,
                                                const TokenKey& key) {
  const std::vector<MemberReport> reports = fetch_member_reports({members}, key);
  return check_absence_of_pool(ring.machines, reports,
                               exchange_machine_tables(ring.machines, key, {}));
}

Result<void> create_first_member(const RingOptions& ring,
                                 const std::vector<MemberAddresses>& members,
                                 const std::filesystem::path& path, const TokenKey& key) {
  const std::set<uint64_t> process_ids = TRY(list_empty_processes(ring, members, key));
  std::this_thread::sleep_for(kCreationDelay);
  if (TRY(list_empty_processes(ring, members, key)) != process_ids)
    return make_error(EAGAIN, "creates no pool while a server restarts");
  if (!ring.make_first_member) {
    return make_error(ENOENT, "{}: no machine has a pool; give --size in order to create one",
                      path.string());
  }
  spdlog::info("{}: no machine has a pool, so this one creates it", path.string());
  return ring.make_first_member(path);
}

// A host sets member 0's high-water mark of every member before it uses the pool. While that is
// zero, the member has never held data, and a new file equals any that was lost.
Result<void> create_further_member(const MemberAddresses& first_member, uint32_t member_index,
                                   const ReplicaServiceOptions& options, const TokenKey& key) {
  const std::filesystem::path& path = options.path;
  const auto obstacle = make_error(EAGAIN, "waits for a pool that has a member {}", member_index);
  const MemberReport report = fetch_member_report(first_member, key, {.is_from_server = true});
  if (report.find_primary() == nullptr) return obstacle;
  if (member_index >= report.find_primary()->identity.member_count) {
    return make_error(ERANGE, "is not used, since the pool has no member {}", member_index);
  }
  const auto pool = RemotePool::open_url(format_member_url(first_member), key,
                                         {.reconnect_timeout = std::chrono::seconds(2)});
  if (!pool) return obstacle;
  MemberConnection connection(**pool, 0);
  Word high_water_mark;
  if (!connection.ensure_connected({}) ||
      !connection.load_words(get_high_water_mark_address(member_index), {&high_water_mark, 1},
                             {})) {
    return obstacle;
  }
  if (high_water_mark != Word{}) {
    return make_error(ENODATA,
                      "{}: both copies of member {} are lost, and the pool with them; to create a "
                      "new pool, stop all servers and remove their files",
                      path.string(), member_index);
  }
  const Result<Superblock> superblock = fetch_unchecked_superblock(**pool);
  if (!superblock) return obstacle;
  TRY(decode_superblock(**pool, *superblock));
  if (options.check_superblock) TRY(options.check_superblock(*superblock));
  spdlog::info("{}: creates member {}", path.string(), member_index);
  return make_empty_member(path, *superblock, member_index, false);
}

}  // namespace

Result<uint32_t> choose_partition_count(const RingOptions& ring, const std::filesystem::path& path,
                                        const TokenKey& key) {
  const auto machine_count = static_cast<uint32_t>(ring.machines.size());
  TRY(check_machine_count(machine_count));
  const uint32_t default_count = std::min(2 * machine_count, kMaxMemberCount);
  for (const auto& [file_index, superblock] : read_stored_superblocks(path)) {
    if (superblock)
      return superblock->is_partitioned() ? superblock->partitions.count : default_count;
  }
  const PoolUrl first_members{TRY(expand_ring(ring.machines, machine_count))};
  for (const MemberReport& member :
       fetch_member_reports(first_members, key, {.is_from_server = true})) {
    for (const auto& [address, status] : member.replicas) {
      if (status && status->identity.is_partitioned != 0) return status->identity.member_count;
    }
  }
  return default_count;
}

Result<MachineTable> plan_initial_table(const RingOptions& ring) {
  TRY(check_machine_count(ring.machines.size()));
  TRY(expand_ring(ring.machines, ring.partition_count));  // Checks the ports.
  return make_initial_table(ring.machines, ring.partition_count);
}

bool is_local_address(const std::string& address) {
  return find_local_address(address).has_value();
}

// A machine's own name often resolves to a loopback address, so only a ring that is entirely local
// listens on the addresses of its names.
std::string choose_listen_address(const std::string& address,
                                  std::span<const std::string> machines) {
  if (std::ranges::all_of(machines, is_local_address)) return address;
  const std::optional<SocketAddress> local = find_local_address(address);
  const bool is_ipv6 = local && local->storage.ss_family == AF_INET6;
  return (is_ipv6 ? "[::]" : "0.0.0.0") + address.substr(remove_port(address).size());
}

ReplicaServiceOptions plan_ring_replica(const RingOptions& ring, const MachineTable& table,
                                        uint32_t partition_index, const ReplicaSite& site,
                                        const ReplicaServiceOptions& common_options,
                                        const TokenKey& key) {
  const PartitionAssignment& assignment = table.partitions[partition_index];
  const std::vector<std::string> machines = table.list_machines();
  const std::vector<MemberAddresses> members = table.list_members();
  ReplicaServiceOptions options = common_options;
  options.file_index = static_cast<uint8_t>(site.file_index);
  options.path = get_replica_path(common_options.path, site.file_index);
  options.member_index = partition_index;
  options.pool_url = {members};
  ReplicaAssignment replica = plan_replica_assignment(table, partition_index, site);
  options.peer_address = std::move(replica.peer_address);
  options.prefers_primary_role = replica.prefers_primary_role;
  options.table_version = replica.table_version;
  options.is_leaving = replica.is_leaving;
  options.further_addresses = std::move(replica.further_addresses);
  options.own_address = site.get_address();
  options.server.listen_address = choose_listen_address(options.own_address, machines);
  options.arbiter_addresses = list_arbiter_machines(table, assignment);
  // All replicas of a machine catch up at once, and their queues add up on its link.
  options.server.primary_count = divide_up(table.partitions.size(), machines.size());
  options.copy_window_size /= options.server.primary_count;
  if (table.is_recorded()) return options;
  options.pool_url.machines = ring.machines;
  if (!options.prefers_primary_role) return options;
  options.create_member = [ring, members, partition_index, options, key] {
    return partition_index == 0 ? create_first_member(ring, members, options.path, key)
                                : create_further_member(members[0], partition_index, options, key);
  };
  return options;
}

}  // namespace poolfs
