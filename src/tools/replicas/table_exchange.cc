#include "tools/replicas/table_exchange.h"

#include "common/thread/interruptible_sleep.h"
#include "pool/remote/replicas/machine_client.h"
#include "tools/replicas/site_plan.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kTablePollPeriod{500};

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
    std::set<std::string> machines;
    for (const auto& service : group.list_services()) {
      const std::vector<std::string> partners = list_missing_partners(
          service->get_status().value_or(ReplicaStatus()), record.get_own_machine(), table);
      machines.insert(partners.begin(), partners.end());
    }
    for (const std::string& machine : machines) {
      const auto reply = exchange_machine_table(machine, key, {}, stop_token);
      if (reply && reply->pool_id == 0)
        std::ignore = exchange_machine_table(machine, key, table, stop_token);
    }
  }
}

}  // namespace poolfs
