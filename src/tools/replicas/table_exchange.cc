#include "tools/replicas/table_exchange.h"

#include "common/thread/interruptible_sleep.h"
#include "pool/remote/replicas/machine_client.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kTablePollPeriod{500};
// Far less than the delay of a pool's creation.
constexpr std::chrono::milliseconds kPartnerPollPeriod{200};

std::vector<std::string> list_missing_partners(const MachineTable& table,
                                               const std::string& own_machine,
                                               ReplicaGroup& group) {
  std::set<std::string> machines;
  for (const auto& service : group.list_services()) {
    const std::optional<ReplicaStatus> status = service->get_status();
    if (!status || !status->is_serving() || status->backup_log_id != 0 ||
        status->join_log_id != 0 || status->identity.member_index >= table.partitions.size()) {
      continue;
    }
    for (const ReplicaSite& site : table.partitions[status->identity.member_index].replicas) {
      if (site.machine != own_machine) machines.insert(site.machine);
    }
  }
  return {machines.begin(), machines.end()};
}

}  // namespace

// It sends no table, since a listed machine may have been removed, and wait for another pool.
void poll_machine_tables(MachineRecord& record, const RingOptions& ring, const TokenKey& key,
                         const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "table-poller");
  for (uint64_t index = generate_random_id(); sleep_unless_stopped(kTablePollPeriod, stop_token);
       ++index) {
    record.resolve_own_machine();
    const MachineTable table = record.get_table();
    std::vector<std::string> machines = table.list_machines();
    // The table of a waiting machine may be that of another pool.
    if (!table.is_recorded()) std::ranges::copy(ring.machines, std::back_inserter(machines));
    const auto reply =
        exchange_machine_table(machines[index % machines.size()], key, {}, stop_token);
    if (reply) std::ignore = record.merge_table(reply->table);
  }
}

void inform_empty_partners(MachineRecord& record, ReplicaGroup& group, const TokenKey& key,
                           const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "table-sender");
  while (sleep_unless_stopped(kPartnerPollPeriod, stop_token)) {
    const MachineTable table = record.get_table();
    if (!table.is_recorded()) continue;
    for (const std::string& machine :
         list_missing_partners(table, record.get_own_machine(), group)) {
      const auto reply = exchange_machine_table(machine, key, {}, stop_token);
      if (reply && reply->pool_id == 0)
        std::ignore = exchange_machine_table(machine, key, table, stop_token);
    }
  }
}

}  // namespace poolfs
