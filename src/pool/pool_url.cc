#include "pool/pool_url.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "common/net/socket_address.h"
#include "pool/ring_placement.h"

namespace poolfs {
namespace {

constexpr uint16_t kDefaultPort = 7468;

Result<std::vector<std::string>> split_addresses(const std::string& list, char separator) {
  std::vector<std::string> addresses;
  std::istringstream stream(list + separator);
  for (std::string address; std::getline(stream >> std::ws, address, separator);) {
    if (address.starts_with(kTcpScheme)) address.erase(0, kTcpScheme.size());
    address.erase(address.find_last_not_of(" /") + 1);
    if (address.empty()) return make_error(EINVAL, "a server of the list is empty");
    addresses.push_back(address);
  }
  return addresses;
}

Result<PoolUrl> parse_members(const std::string& location) {
  PoolUrl url;
  for (const std::string& member : TRY(split_addresses(location, ','))) {
    url.members.push_back(TRY(split_addresses(member, '+')));
    if (url.members.back().size() >= kMinRingSize) url.machines = url.members.back();
  }
  if (!url.is_ring()) return url;
  if (url.members.size() > 1) return make_error(EINVAL, "a member has at most 2 replicas");
  url.members = TRY(expand_ring(url.machines, url.machines.size()));
  return url;
}

}  // namespace

Result<void> PoolUrl::select_members(size_t member_count) {
  if (is_ring()) members = TRY(expand_ring(machines, std::max<size_t>(member_count, 1)));
  return {};
}

Result<PoolUrl> parse_pool_url(const std::string& location) {
  Result<PoolUrl> url = parse_members(location);
  if (!url) return make_error(EINVAL, "{}: {}", location, url.error().message);
  return url;
}

std::string format_member_url(const MemberAddresses& addresses) {
  return fmt::format("{}{}", kTcpScheme, fmt::join(addresses, "+"));
}

Result<std::string> get_replica_address(const std::string& machine, uint32_t file_index) {
  const std::string address = add_default_port(machine, kDefaultPort);
  const uint16_t port = TRY(split_address(address)).port;
  if (port == 0 || port + file_index > UINT16_MAX) {
    return make_error(EINVAL, "{}: a replica would use port {}, which is not within 1 to 65535",
                      machine, port + file_index);
  }
  return replace_port(address, port + file_index);
}

Result<std::vector<MemberAddresses>> expand_ring(const std::vector<std::string>& machines,
                                                 size_t partition_count) {
  std::vector<MemberAddresses> members;
  std::set<std::string> addresses;
  const std::vector<MemberPlacement> placements =
      compute_ring_placement(machines.size(), partition_count);
  for (const MemberPlacement& placement : placements) {
    MemberAddresses& member = members.emplace_back();
    for (const auto& [machine_index, file_index] : placement) {
      member.push_back(TRY(get_replica_address(machines[machine_index], file_index)));
      if (addresses.insert(member.back()).second) continue;
      return make_error(EINVAL, "two machines would use {}; each needs {} consecutive ports",
                        member.back(), placements.back()[1].file_index + 1);
    }
  }
  return members;
}

}  // namespace poolfs
