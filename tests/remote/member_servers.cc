#include "remote/member_servers.h"

#include <fmt/format.h>

#include "admin/pool_member.h"
#include "fs/directory/placement.h"
#include "poolfs/make_pool.h"
#include "support/commands.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {

MemberServers::MemberServers(uint64_t pool_size, bool places_inodes_at_random) {
  create_files(pool_size, places_inodes_at_random);
  for (uint32_t index = 0; index < kMemberCount; ++index) start_server(index);
}

MemberServers::MemberServers(std::string_view root_name, uint32_t member_index) {
  // Each pool has a random hash seed.
  do {
    create_files(kDefaultPoolSize, /*places_inodes_at_random=*/false);
  } while (find_member(kRootInode, root_name) != member_index);
  for (uint32_t index = 0; index < kMemberCount; ++index) start_server(index);
}

void MemberServers::create_files(uint64_t pool_size, bool places_inodes_at_random) {
  REQUIRE(make_pool(get_path(0), {.size = pool_size,
                                  .max_hosts = 4,
                                  .should_overwrite = true,
                                  .partition_count = kMemberCount,
                                  .places_inodes_at_random = places_inodes_at_random}));
  const auto member = REQUIRE(MappedPool::open_path(get_path(0)));
  layout_.emplace(REQUIRE(REQUIRE(fetch_unchecked_superblock(*member)).compute_layout()));
}

uint32_t MemberServers::find_member(InodeNumber directory, std::string_view name) const {
  return to_integer(hash_name_to_partition(layout_.value(), directory, name));
}

std::string MemberServers::find_name(InodeNumber directory, std::string_view prefix,
                                     uint32_t member_index) const {
  std::string name(prefix);
  while (find_member(directory, name) != member_index) name += 'x';
  return name;
}

MemberServers::~MemberServers() { remove_host_state_files(get_path(0)); }

std::filesystem::path MemberServers::get_path(uint32_t member_index) const {
  return get_member_path(directory_.get_path() / "member", member_index);
}

std::string MemberServers::make_url(uint32_t member_index, std::string_view address) const {
  if (address.starts_with(kTcpScheme)) address.remove_prefix(kTcpScheme.size());
  std::array<std::string, kMemberCount> addresses;
  std::ranges::transform(ports_, addresses.begin(), &ReservedPort::get_address);
  addresses.at(member_index) = address;
  return fmt::format("{}{}", kTcpScheme, fmt::join(addresses, ","));
}

void MemberServers::start_server(uint32_t member_index) {
  servers_.at(member_index) = REQUIRE(MemoryServer::start(
      REQUIRE(MappedPool::open_path(get_path(member_index))),
      {.listen_address = get_address(member_index), .thread_count = 1, .is_formatted = true}));
}

std::string MemberServers::copy_member(uint32_t member_index) {
  stop_server(member_index);
  std::string content = read_file(get_path(member_index));
  start_server(member_index);
  return content;
}

void MemberServers::restore_member(uint32_t member_index, std::string_view content) {
  stop_server(member_index);
  write_file(get_path(member_index), content);
  start_server(member_index);
}

}  // namespace poolfs::test
