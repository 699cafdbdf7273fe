#include "tools/replicas/machine_ring.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/pool_member.h"
#include "common/bits.h"
#include "pool/partitioned/member_connection.h"
#include "pool/remote/remote_pool.h"
#include "pool/ring_placement.h"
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

Result<size_t> find_own_index(const RingOptions& ring,
                              std::span<const std::string> machine_addresses) {
  std::vector<size_t> indices;
  for (size_t index = 0; index < machine_addresses.size(); ++index) {
    if (ring.own_machine.empty() ? find_local_address(machine_addresses[index]).has_value()
                                 : ring.own_machine == ring.machines[index]) {
      indices.push_back(index);
    }
  }
  if (indices.size() == 1) return indices.front();
  return make_error(EINVAL,
                    "{} of the machines {} is this one; give --this-machine one entry of the list",
                    indices.empty() ? "none" : "more than one", fmt::join(ring.machines, ","));
}

// A machine's own name often resolves to a loopback address, so only a ring that is entirely local
// listens on the addresses of its names.
std::string choose_listen_address(const std::string& address, bool is_ring_local) {
  if (is_ring_local) return address;
  const std::optional<SocketAddress> local = find_local_address(address);
  const bool is_ipv6 = local && local->storage.ss_family == AF_INET6;
  return (is_ipv6 ? "[::]" : "0.0.0.0") + address.substr(remove_port(address).size());
}

std::vector<std::string> list_third_machines(const MemberPlacement& placement,
                                             std::span<const std::string> machine_addresses) {
  std::vector<std::string> addresses;
  for (size_t distance = 1; distance < machine_addresses.size(); ++distance) {
    const size_t index = (placement[1].machine_index + distance) % machine_addresses.size();
    if (index != placement[0].machine_index) addresses.push_back(machine_addresses[index]);
  }
  return addresses;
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
  // Every machine has the files 0 and 1, whatever the count.
  for (const uint32_t file_index : {0, 1}) {
    const auto superblock =
        MappedPool::open_path(get_replica_path(path, file_index)).and_then([](const auto& pool) {
          return fetch_unchecked_superblock(*pool);
        });
    if (superblock && has_valid_checksum(*superblock))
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

Result<std::vector<ReplicaServiceOptions>> plan_ring_replicas(
    const RingOptions& ring, const ReplicaServiceOptions& common_options, const TokenKey& key) {
  const size_t count = ring.machines.size();
  TRY(check_machine_count(count));
  if (ring.partition_count < count) {
    return make_error(EINVAL, "--partitions is {}, but each of the {} machines needs one",
                      ring.partition_count, count);
  }
  const std::vector<MemberAddresses> members =
      TRY(expand_ring(ring.machines, ring.partition_count));
  std::vector<std::string> machine_addresses(count);
  for (size_t index = 0; index < count; ++index) {
    machine_addresses[index] = TRY(get_replica_address(ring.machines[index], 0));
  }
  const size_t own_index = TRY(find_own_index(ring, machine_addresses));
  const bool is_ring_local = std::ranges::all_of(machine_addresses, [](const std::string& address) {
    return find_local_address(address).has_value();
  });
  const std::vector<MemberPlacement> placements =
      compute_ring_placement(count, ring.partition_count);
  std::vector<ReplicaServiceOptions> replicas;
  for (uint32_t member_index = 0; member_index < placements.size(); ++member_index) {
    const MemberPlacement& placement = placements[member_index];
    const size_t replica_index = placement[0].machine_index == own_index ? 0 : 1;
    if (placement[replica_index].machine_index != own_index) continue;
    ReplicaServiceOptions& options = replicas.emplace_back(common_options);
    options.file_index = static_cast<uint8_t>(placement[replica_index].file_index);
    options.path = get_replica_path(common_options.path, options.file_index);
    options.member_index = member_index;
    options.pool_url = {members, ring.machines};
    options.own_address = members[member_index][replica_index];
    options.peer_address = members[member_index][1 - replica_index];
    options.server.listen_address = choose_listen_address(options.own_address, is_ring_local);
    options.arbiter_addresses = list_third_machines(placement, machine_addresses);
    if (replica_index != 0) continue;
    options.prefers_primary_role = true;
    options.create_member = [ring, members, member_index, options, key] {
      return member_index == 0 ? create_first_member(ring, members, options.path, key)
                               : create_further_member(members[0], member_index, options, key);
    };
  }
  // All replicas of a machine catch up at once, and their queues add up on its link.
  for (ReplicaServiceOptions& options : replicas) {
    options.copy_window_size /= divide_up(replicas.size(), 2);
    options.server.primary_count = divide_up(replicas.size(), 2);
  }
  return replicas;
}

}  // namespace poolfs
