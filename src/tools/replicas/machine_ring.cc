#include "tools/replicas/machine_ring.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "pool/remote/remote_pool.h"
#include "pool/striped/striped_member.h"
#include "poolfs/make_pool.h"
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

Result<size_t> find_own_index(const RingOptions& ring, std::span<const MemberAddresses> members) {
  std::vector<size_t> indices;
  for (size_t index = 0; index < members.size(); ++index) {
    if (ring.own_machine.empty() ? find_local_address(members[index][0]).has_value()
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
std::string choose_listen_address(const std::string& address,
                                  std::span<const MemberAddresses> members) {
  const auto is_local = [](const MemberAddresses& member) {
    return find_local_address(member[0]).has_value();
  };
  if (std::ranges::all_of(members, is_local)) return address;
  const std::optional<SocketAddress> local = find_local_address(address);
  const bool is_ipv6 = local && local->storage.ss_family == AF_INET6;
  return (is_ipv6 ? "[::]" : "0.0.0.0") + address.substr(remove_port(address).size());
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
                                   const std::filesystem::path& path, const TokenKey& key) {
  const auto is_missing = [&](const ReplicaReport& replica) {
    return replica.status && replica.status->is_serving() &&
           member_index < replica.status->identity.member_count;
  };
  const auto obstacle = make_error(EAGAIN, "waits for a pool that has a member {}", member_index);
  if (std::ranges::none_of(fetch_member_report(first_member, key).replicas, is_missing))
    return obstacle;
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
  spdlog::info("{}: creates member {}", path.string(), member_index);
  Result<void> result = make_pool_member(path, **pool, member_index, false);
  if (!result && (result.error().is_outage || result.error().code == ETIMEDOUT)) return obstacle;
  return result;
}

}  // namespace

std::filesystem::path get_replica_path(const std::filesystem::path& path, uint32_t replica_index) {
  return replica_index == 0 ? path.string() : fmt::format("{}.{}", path.string(), replica_index);
}

Result<std::vector<ReplicaServiceOptions>> plan_ring_replicas(
    const RingOptions& ring, const ReplicaServiceOptions& common_options, const TokenKey& key) {
  const size_t count = ring.machines.size();
  if (count < kMinRingSize || count > kMaxMemberCount) {
    return make_error(EINVAL,
                      "--machines lists {} machines, and needs {} to {}: a third machine decides "
                      "each failover",
                      count, kMinRingSize, kMaxMemberCount);
  }
  const std::vector<MemberAddresses> members = TRY(expand_ring(ring.machines));
  const size_t own_index = TRY(find_own_index(ring, members));
  std::vector<ReplicaServiceOptions> replicas;
  for (const uint32_t replica_index : {0, 1}) {
    const auto member_index = static_cast<uint32_t>((own_index + count - replica_index) % count);
    ReplicaServiceOptions& options = replicas.emplace_back(common_options);
    options.path = get_replica_path(common_options.path, replica_index);
    options.member_index = member_index;
    options.own_address = members[member_index][replica_index];
    options.peer_address = members[member_index][1 - replica_index];
    options.server.listen_address = choose_listen_address(options.own_address, members);
    for (size_t distance = 2; distance < count; ++distance) {
      options.arbiter_addresses.push_back(members[(member_index + distance) % count][0]);
    }
    if (replica_index != 0) continue;
    options.prefers_primary_role = true;
    options.create_member = [ring, members, member_index, path = options.path, key] {
      return member_index == 0 ? create_first_member(ring, members, path, key)
                               : create_further_member(members[0], member_index, path, key);
    };
  }
  return replicas;
}

}  // namespace poolfs
