#include "replication_simulation/simulator/recovery_checks.h"

namespace poolfs::replication_simulation {

Result<RedundantPair> check_recovery(Cluster& cluster) {
  // A replica reports redundancy until its next poll has shown a fault.
  TRY(cluster.run_for(120ms));
  TRY(cluster.wait_for_redundancy());
  TRY(cluster.wait_for_service(6s));
  TRY(cluster.check_equal_files());
  return cluster.wait_for_redundancy();
}

Result<void> check_final_failover(Cluster& cluster) {
  const RedundantPair pair = TRY(check_recovery(cluster));
  const Fault fault(cluster, get_fault_kind("kill"), *pair.primary);
  return cluster.wait_for_service(kMaxFailoverTime);
}

Result<void> check_survival_of_file_loss(Cluster& cluster,
                                         std::span<ServerMachine* const> machines) {
  TRY(cluster.run_for(kMaxFailoverTime));
  cluster.get_network().count_event("a file is lost after a restart");
  cluster.promote_replica(machines, true);
  return check_recovery(cluster).map([](auto) {});
}

Result<void> check_safety_after_file_loss(Cluster& cluster) {
  TRY(cluster.run_for(kMaxFailoverTime));
  const bool is_serving = cluster.has_primary();
  cluster.get_network().count_event(is_serving ? "two faults with a lost file are survived"
                                               : "two faults with a lost file need an operator");
  return is_serving ? check_final_failover(cluster) : Result<void>();
}

}  // namespace poolfs::replication_simulation
