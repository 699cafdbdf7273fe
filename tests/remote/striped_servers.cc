#include "remote/striped_servers.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "admin/mkfs/format_pool.h"
#include "admin/pool_member.h"
#include "image/image_writer.h"
#include "poolfs/make_pool.h"
#include "support/commands.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {

StripedServers::StripedServers(uint64_t pool_size, bool is_partitioned) {
  if (is_partitioned) {
    REQUIRE(make_pool(get_path(0), {.size = pool_size,
                                    .max_hosts = 4,
                                    .partition_count = kMemberCount,
                                    .places_inodes_at_random = true}));
    for (uint32_t index = 0; index < kMemberCount; ++index) start_server(index);
    return;
  }
  const ImageItem root{.path = "/", .mode = S_IFDIR | ACCESSPERMS};
  const ImagePlan plan = REQUIRE(plan_image({&root, 1}));
  const Superblock superblock = REQUIRE(plan_superblock(pool_size,
                                                        {.image_size = plan.get_size(),
                                                         .max_hosts = 4,
                                                         .member_count = kMemberCount,
                                                         .stripe_size = kStripeSize},
                                                        generate_random_id()));
  const auto first_member =
      REQUIRE(MappedPool::create_file(get_path(0), superblock.get_file_size()));
  REQUIRE(format_pool(first_member, superblock, true,
                      [&](Region region) { return write_image(plan, *first_member, region); }));
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    if (index != 0) REQUIRE(make_pool_member(get_path(index), *first_member, index));
    start_server(index);
  }
}

StripedServers::~StripedServers() { remove_host_state_files(get_path(0)); }

std::filesystem::path StripedServers::get_path(uint32_t member_index) const {
  return get_member_path(directory_.get_path() / "member", member_index);
}

std::string StripedServers::make_url(uint32_t member_index, std::string_view address) const {
  if (address.starts_with(kTcpScheme)) address.remove_prefix(kTcpScheme.size());
  std::array<std::string, kMemberCount> addresses;
  std::ranges::transform(ports_, addresses.begin(), &ReservedPort::get_address);
  addresses.at(member_index) = address;
  return fmt::format("{}{}", kTcpScheme, fmt::join(addresses, ","));
}

void StripedServers::start_server(uint32_t member_index) {
  servers_.at(member_index) = REQUIRE(MemoryServer::start(
      REQUIRE(MappedPool::open_path(get_path(member_index))),
      {.listen_address = get_address(member_index), .thread_count = 1, .is_formatted = true}));
}

std::string StripedServers::copy_member(uint32_t member_index) {
  stop_server(member_index);
  std::string content = read_file(get_path(member_index));
  start_server(member_index);
  return content;
}

void StripedServers::restore_member(uint32_t member_index, std::string_view content) {
  stop_server(member_index);
  write_file(get_path(member_index), content);
  start_server(member_index);
}

}  // namespace poolfs::test
