#include "tools/replicas/machine_ring.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/pool_member.h"
#include "common/bits.h"
#include "pool/partitioned/member_connection.h"
#include "pool/remote/remote_pool.h"
#include "tools/replicas/replication_report.h"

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

// A machine that does not answer may have a pool, so all must answer.
Result<void> create_first_member(const RingOptions& ring,
                                 const std::vector<MemberAddresses>& members,
                                 const std::filesystem::path& path, const TokenKey& key) {
  for (const MemberReport& member : fetch_member_reports({members}, key)) {
    for (const ReplicaReport& replica : member.replicas) {
      if (replica.status && replica.status->record.state == FileState::kAbsent) continue;
      return make_error(EAGAIN, "creates no pool while {} {}", replica.address,
                        replica.status ? "has a file" : "does not answer");
    }
  }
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

std::filesystem::path get_replica_path(const std::filesystem::path& path, uint32_t file_index) {
  return file_index == 0 ? path.string() : fmt::format("{}.{}", path.string(), file_index);
}

Result<uint32_t> choose_partition_count(const RingOptions& ring, const std::filesystem::path& path,
                                        const TokenKey& key) {
  const auto machine_count = static_cast<uint32_t>(ring.machines.size());
  TRY(check_machine_count(machine_count));
  const uint32_t default_count = std::min(2 * machine_count, kMaxMemberCount);
  if (const std::optional<Superblock> superblock = find_stored_superblock(path))
    return superblock->is_partitioned() ? superblock->partitions.count : default_count;
  const PoolUrl first_members{TRY(expand_ring(ring.machines, machine_count))};
  for (const MemberReport& member :
       fetch_member_reports(first_members, key, {.is_from_server = true})) {
    for (const auto& [address, status] : member.replicas) {
      if (status && status->identity.is_partitioned != 0) return status->identity.member_count;
    }
  }
  return default_count;
}

// Until a replica moves, every machine has the files 0 and 1, whatever the partition count.
std::optional<Superblock> find_stored_superblock(const std::filesystem::path& path) {
  for (const uint32_t file_index : {0, 1}) {
    const auto superblock =
        MappedPool::open_path(get_replica_path(path, file_index)).and_then([](const auto& pool) {
          return fetch_unchecked_superblock(*pool);
        });
    if (superblock && has_valid_checksum(*superblock)) return *superblock;
  }
  return std::nullopt;
}

Result<MachineTable> plan_initial_table(const RingOptions& ring) {
  const size_t count = ring.machines.size();
  TRY(check_machine_count(count));
  if (ring.partition_count < count) {
    return make_error(EINVAL, "--partitions is {}, but each of the {} machines needs one",
                      ring.partition_count, count);
  }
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

// Starts after the backup's machine, so that the partitions have different arbiters.
std::vector<std::string> list_arbiter_machines(const MachineTable& table,
                                               const PartitionAssignment& assignment) {
  std::vector<std::string> machines = table.list_machines();
  std::ranges::rotate(machines, std::ranges::find(machines, assignment.replicas[1].machine));
  for (const ReplicaSite& site : assignment.list_sites()) std::erase(machines, site.machine);
  return machines.empty() ? table.list_machines() : machines;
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
  options.table_version = table.get_version();
  options.is_leaving = std::ranges::count(assignment.replicas, site) == 0;
  options.prefers_primary_role = site == assignment.replicas[0];
  const bool has_second_peer =
      options.is_leaving ? assignment.target_index == 0 : options.prefers_primary_role;
  options.own_address = site.get_address();
  options.peer_address = assignment.replicas[has_second_peer ? 1 : 0].get_address();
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
