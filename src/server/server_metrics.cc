#include "server/server_metrics.h"

namespace poolfs {
namespace {

std::vector<MetricSample> make_server_samples(const ServerStatistics& statistics) {
  return {
      {"connections", "Open connections", statistics.connection_count},
      {"rejected_connections_total",
       "Connections closed for a wrong token or user, a malformed frame or an unfinished "
       "handshake",
       statistics.rejected_connection_count},
      {"revocations_total", "Revocations of a host", statistics.revocation_count},
      {"batches_total", "Executed batches", statistics.batch_count},
      {"operations_total", "Operations in executed batches", statistics.operation_count},
      {"received_bytes_total", "Bytes of requests", statistics.received_bytes},
      {"sent_bytes_total", "Bytes of responses", statistics.sent_bytes},
  };
}

std::vector<MetricSample> make_replica_samples(const ReplicaStatus& status) {
  const bool has_two_copies = status.backup_log_id != 0 || status.role == ReplicaRole::kBackup;
  const bool has_primary = status.is_serving() || status.role == ReplicaRole::kJoining;
  std::vector<MetricSample> samples = {
      {"replica_copies", "Copies of the member that this replica knows to be current",
       has_two_copies ? 2 : uint64_t{has_primary}},
      {"replica_redundant", "1 if the member has two copies, and this replica reaches the arbiter",
       status.has_valid_ticket},
      {"replica_term", "Rises whenever a replica of the member begins to serve alone",
       status.record.term},
      {"replica_failovers_total", "How often this replica continued without its partner",
       status.failover_count},
      {"replica_file_bytes", "Size of the member", status.get_required_size()},
      {"replica_synchronized_bytes", "Bytes of this replica that are known to be current",
       status.synchronized_bytes},
      {"replica_copied_bytes", "Bytes that the latest catch-up has received", status.copied_bytes},
      {"replica_damaged_pages", "Pages that were found damaged, and are not repaired",
       status.damaged_page_count},
      {"replica_partner_slow", "1 while the partner of this replica answers late or is excluded",
       uint64_t{status.partner_state != PartnerState::kNormal}},
      {"replica_partner_excluded", "1 while this replica serves alone because its partner is slow",
       uint64_t{status.partner_state == PartnerState::kExcluded}},
  };
  for (uint8_t index = 0; index < static_cast<uint8_t>(ReplicaRole::kUnreplicated); ++index) {
    const ReplicaRole role{index};
    samples.push_back({"replica_role",
                       "1 for the role of this replica",
                       uint64_t{role == status.role},
                       {{"role", get_role_name(role)}}});
  }
  for (MetricSample& sample : samples) {
    sample.labels["member"] = std::to_string(status.identity.member_index);
  }
  return samples;
}

}  // namespace

MetricSources make_server_metrics(const ServerStatistics& statistics,
                                  std::function<std::vector<ReplicaStatus>()> list_replicas) {
  const auto collect_samples = [&statistics, list_replicas = std::move(list_replicas)] {
    std::vector<MetricSample> samples = make_server_samples(statistics);
    for (const ReplicaStatus& status : list_replicas()) {
      if (!status.identity.is_known()) continue;
      std::ranges::copy(make_replica_samples(status), std::back_inserter(samples));
    }
    std::ranges::stable_sort(samples, {}, &MetricSample::name);
    return samples;
  };
  return {.prefix = "poolfs_server_",
          .latencies = &statistics.batch_latencies,
          .collect_samples = collect_samples};
}

}  // namespace poolfs
