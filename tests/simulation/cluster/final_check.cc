#include "simulation/cluster/final_check.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "admin/admin.h"
#include "format/records.h"
#include "simulation/model/base_image.h"
#include "simulation/model/linearizability.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

constexpr uint32_t kMaxReadSize = 1 << 20;
// A damaged tree may have a cycle.
constexpr int kMaxDepth = 64;

void read_subtree(Client& client, InodeNumber inode, int depth) {
  const Attributes& attributes =
      client.execute({.kind = kGetAttributes, .inode = inode}).outcome.attributes;
  if (S_ISLNK(attributes.mode)) client.execute({.kind = kReadSymlink, .inode = inode});
  if (attributes.has_extended_attributes)
    client.execute({.kind = kGetExtendedAttribute, .inode = inode});
  if (S_ISREG(attributes.mode) && attributes.size != 0) {
    const HistoryEntry& open = client.execute({.kind = kOpen, .inode = inode, .flags = O_RDONLY});
    if (!client.get_handles().contains(open.id)) return;
    const auto length = static_cast<uint32_t>(std::min<uint64_t>(attributes.size, kMaxReadSize));
    client.execute({.kind = kRead, .handle = open.id, .payload = {.length = length}});
    client.close_handle(open.id);
  }
  if (!S_ISDIR(attributes.mode) || depth == kMaxDepth) return;
  for (const DirectoryEntry& entry :
       client.execute({.kind = kList, .inode = inode}).outcome.entries) {
    read_subtree(client, entry.inode, depth + 1);
  }
}

bool may_need_whiteout(const Cluster& cluster, InodeNumber directory, const DirectoryEntry& entry) {
  return is_base_inode(entry.inode) ||
         std::ranges::any_of(cluster.get_initial_state().names, [&](const ModelName& name) {
           return InodeNumber{name.parent} == directory && name.name == entry.name;
         });
}

// Every name that needs no whiteout must be removable on a full pool (R8).
bool remove_subtree(Cluster& cluster, Client& client, InodeNumber directory, int depth) {
  bool is_empty = true;
  for (const auto& entry : client.execute({.kind = kList, .inode = directory}).outcome.entries) {
    const bool is_directory = S_ISDIR(entry.type);
    if (is_directory && depth < kMaxDepth) remove_subtree(cluster, client, entry.inode, depth + 1);
    const HistoryEntry& removal = client.execute({.kind = is_directory ? kRemoveDirectory : kUnlink,
                                                  .inode = directory,
                                                  .name = entry.name});
    is_empty &= removal.outcome.error == 0;
    if (removal.outcome.error == ENOSPC && !may_need_whiteout(cluster, directory, entry)) {
      cluster.report_failure(format_call(removal) + " failed with ENOSPC on an idle pool");
    }
  }
  return is_empty;
}

Result<CheckReport> check_idle_pool(Cluster& cluster) {
  Process& controller = cluster.get_simulator().get_controller();
  CheckReport report = TRY(check_pool(controller.get_pool(), controller));
  if (!report.errors.empty()) return make_error(EIO, "fsck: {}", report.errors.front());
  if (!report.is_exact) return make_error(EIO, "fsck of an idle pool was not exact");
  return report;
}

Result<void> check_for_leaks(const Layout& layout, const CheckReport& report, bool is_tree_empty) {
  const PerHeap<HeapAccount> accounts = {
      {report.records, report.data_blocks, report.word_lines, report.listing_pages}};
  for (const Heap heap : kHeaps) {
    const HeapAccount& account = accounts[heap];
    const uint64_t emergency_count = layout.get_worker_area_count() * kEmergencyUnitCounts[heap];
    if (account.reserved <= emergency_count && account.retired + account.orphaned == 0) continue;
    return make_error(EIO, "leak in the {} heap: {} reserved, {} retired, {} orphaned",
                      kHeapNames[heap], account.reserved, account.retired, account.orphaned);
  }
  if (report.orphan_count != 0) return make_error(EIO, "leak: {} orphans", report.orphan_count);
  if (is_tree_empty && report.data_blocks.live != 0) {
    return make_error(EIO, "leak: {} data blocks in an empty tree", report.data_blocks.live);
  }
  return {};
}

// An outage can interrupt a host's maintenance after it has claimed a record. Any ordinary host
// must recover that record, once it has been expired for long enough to be revoked.
Result<void> recover_abandoned_records(Cluster& cluster, Host& host) {
  constexpr int kMaxLeaseCount = 12;
  const auto count_records = [&] {
    return read_pool_status(host.process.get_pool()).map([](const PoolStatus& status) {
      return status.hosts.size();
    });
  };
  const bool had_outage = std::ranges::any_of(
      cluster.get_hosts(), [](const Host& other) { return other.process.get_outage_count() > 0; });
  if (!had_outage || TRY(count_records()) == 0) return {};
  TRY(cluster.join_host(host));
  for (int count = 0; count < kMaxLeaseCount && TRY(count_records()) > 1; ++count) {
    cluster.expire_other_hosts(host);
  }
  cluster.leave_host(host);
  return {};
}

Result<void> recover_and_check_pool(Cluster& cluster, Host& verifier) {
  // The check completes transactions in flight. Recovery must work both with and without that.
  if (cluster.get_random().is_one_in(4)) TRY(check_idle_pool(cluster));
  cluster.fence_records(nullptr, verifier.process);
  TRY(recover_abandoned_records(cluster, verifier));
  const PoolStatus status = TRY(read_pool_status(verifier.process.get_pool()));
  if (!status.hosts.empty()) {
    return make_error(EIO, "host record {} is still {}", status.hosts.front().index,
                      get_host_state_name(status.hosts.front().state));
  }
  TRY(check_idle_pool(cluster));

  TRY(cluster.join_host(verifier));
  bool is_tree_empty = false;
  {
    Client client(cluster, verifier);
    read_tree(client, kRootInode);
    if (cluster.get_random().is_one_in(8)) fill_data_heap(client);
    is_tree_empty = remove_tree(cluster, client, kRootInode);
    client.execute({.kind = kSetExtendedAttribute, .inode = kRootInode});  // Removes it.
  }
  cluster.reclaim_space(verifier);
  cluster.leave_host(verifier);
  return check_for_leaks(cluster.get_layout(), TRY(check_idle_pool(cluster)), is_tree_empty);
}

}  // namespace

void read_tree(Client& client, InodeNumber directory) { read_subtree(client, directory, 0); }

void fill_data_heap(Client& client) {
  uint32_t length = 32 * kBlockSize;
  for (size_t name_index = kTestNameCount / 2; name_index < kTestNameCount && length >= kBlockSize;
       ++name_index) {
    const HistoryEntry& open = client.execute({.kind = kOpenAt,
                                               .inode = kRootInode,
                                               .name = get_test_name(name_index),
                                               .flags = O_RDWR | O_CREAT | O_EXCL});
    if (open.outcome.error != 0) return;
    const Payload payload{.source_offset = open.id, .length = length};
    if (client.execute({.kind = kWrite, .handle = open.id, .payload = payload}).outcome.error != 0)
      length /= 2;
    client.close_handle(open.id);
  }
}

bool remove_tree(Cluster& cluster, Client& client, InodeNumber directory) {
  return remove_subtree(cluster, client, directory, 0);
}

Result<Statistics> finish_simulation(Cluster& cluster) {
  Result<void> pool_result;
  if (!cluster.get_failure()) {
    cluster.get_simulator().set_disconnect_period(0);
    Host& verifier = cluster.add_host();
    verifier.process.spawn_fiber([&] { pool_result = recover_and_check_pool(cluster, verifier); });
    cluster.run_fibers();
  }
  // A wrong answer usually precedes damage, and locates it better.
  if (!cluster.get_failure()) {
    cluster.report_error(check_linearizability(cluster.get_initial_state(), cluster.get_history()));
  }
  cluster.report_error(pool_result);
  if (cluster.get_failure()) return make_error(EIO, "{}", *cluster.get_failure());
  return cluster.get_statistics();
}

}  // namespace poolfs::simulation
