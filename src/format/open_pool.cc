#include "format/open_pool.h"

#include "common/net/socket_address.h"
#include "common/thread/parallel_tasks.h"
#include "format/growth.h"
#include "format/superblock.h"
#include "pool/mapped/mapped_pool.h"
#include "pool/partitioned/member_connection.h"
#include "pool/partitioned/partitioned_pool.h"
#include "pool/pool_url.h"
#include "pool/remote/replicas/machine_client.h"

namespace poolfs {
namespace {

constexpr size_t kMaxOpeningThreadCount = 16;

Result<std::shared_ptr<RemotePool>> open_member(const PoolUrl& url, size_t index,
                                                const TokenKey& key,
                                                const RemotePoolOptions& options) {
  auto member = TRY(RemotePool::open_url(format_member_url(url.members[index]), key, options));
  if (url.members.size() > 1) TRY(member->hold_socket());
  return member;
}

// Opens the members of `url` that `members` lacks. Each takes about ten round trips, so they are
// opened in parallel. The error is that of the first member that has one.
Result<void> open_members(const PoolUrl& url, const TokenKey& key, const RemotePoolOptions& options,
                          std::vector<std::shared_ptr<Pool>>& members) {
  std::vector<Result<std::shared_ptr<RemotePool>>> results(url.members.size() - members.size());
  std::ignore = run_parallel_tasks(results.size(), kMaxOpeningThreadCount, [&](size_t index) {
    results[index] = open_member(url, members.size() + index, key, options);
    return results[index].map([](const auto&) {});
  });
  for (auto& result : results) members.push_back(TRY(std::move(result)));
  return {};
}

Result<std::shared_ptr<Pool>> open_partitioned_pool(const std::string& location,
                                                    std::vector<std::shared_ptr<Pool>> members) {
  TRY(check_member_labels(members));
  Pool& first_member = *members.front();
  const Layout layout =
      TRY(decode_superblock(first_member, TRY(fetch_unchecked_superblock(first_member))));
  if (layout.get_partition_count() != members.size())
    return make_corruption_error("{}: the label contradicts the superblock", location);
  const PoolOffset size_word = GrowthLayout(layout).get_member_size_word();
  for (const std::shared_ptr<Pool>& member : members)
    dynamic_cast<RemotePool&>(*member).set_size_word(size_word);
  auto pool = make_partitioned_pool(location, layout.get_partition_map(), std::move(members));
  TRY(pool->create_connection(0)->reconnect({}));
  return pool;
}

}  // namespace

Result<std::shared_ptr<Pool>> open_pool(const std::string& location, const PoolOptions& options) {
  if (!location.starts_with(kTcpScheme)) return TRY(MappedPool::open_path(location));
  return open_remote_pool(location, TRY(load_token_key(options.token_file)),
                          {.reconnect_timeout = options.reconnect_timeout});
}

Result<std::shared_ptr<Pool>> open_remote_pool(const std::string& location, const TokenKey& key,
                                               const RemotePoolOptions& options) {
  PoolUrl url = TRY(parse_pool_url(location));
  RemotePoolOptions member_options = options;
  if (url.is_ring()) {
    const SelectedPool selection = TRY(find_listed_pool(url.machines, key));
    const MachineTable& table = selection.table;
    member_options.ring = std::make_shared<RingDirectory>(url.machines.size(), selection.pool_id);
    member_options.ring->merge_table(table);
    if (table.is_recorded()) url = {table.list_members()};
    // The directory has the source of a move.
    for (MemberAddresses& addresses : url.members) addresses.resize(2);
  }
  std::vector<std::shared_ptr<Pool>> members;
  if (url.is_ring()) {
    members.push_back(TRY(open_member(url, 0, key, member_options)));
    const MemberLabel label = TRY(fetch_label(*members[0]));
    if (label.geometry.is_striped()) return make_striped_pool_error(location);
    TRY(url.select_members(label.is_valid() ? label.geometry.member_count : 1));
    member_options.ring->set_partition_count(url.members.size());
  }
  TRY(open_members(url, key, member_options, members));
  if (members.size() == 1) return members[0];
  return open_partitioned_pool(location, std::move(members));
}

}  // namespace poolfs
