// The state of a pool's replicas, as each of them reports it.
#pragma once

#include "pool/machine_table.h"
#include "pool/protocol/handshake.h"
#include "pool/protocol/replica_protocol.h"

namespace poolfs {

struct ReplicaReport {
  std::string address;
  Result<ReplicaStatus> status;
};

struct MemberReport {
  std::vector<ReplicaReport> replicas;  // The listed ones, and then those that they announce.

  // Null unless a primary serves.
  const ReplicaStatus* find_primary() const;
  // Null unless that primary has a backup.
  const ReplicaStatus* find_backup() const;
  // Of the copies that are known to have every confirmed change.
  uint32_t get_copy_count() const;
  // True if the member keeps serving when any one machine fails.
  bool is_redundant() const;
};

struct ReportOptions {
  // Unlike a host's request, a server's prevents no handover (rule 17 of
  // docs/internals/replication.md).
  bool is_from_server = false;
  std::chrono::seconds timeout{1};  // For each server that does not answer.
  // A replica with another ID or index has an error in place of its status. 0 admits any pool.
  uint64_t pool_id = 0;
  std::optional<uint32_t> member_index{};
};

MemberReport fetch_member_report(const MemberAddresses& addresses, const TokenKey& key,
                                 const ReportOptions& options = {});
std::vector<MemberReport> fetch_member_reports(const PoolUrl& url, const TokenKey& key,
                                               const ReportOptions& options = {});
// These two expect the pool and the partition that `table` gives each address.
MemberReport fetch_partition_report(const MachineTable& table, size_t index, const TokenKey& key,
                                    ReportOptions options = {});
std::vector<MemberReport> fetch_partition_reports(const MachineTable& table, const TokenKey& key,
                                                  const ReportOptions& options = {});

// Returns the address of the replica with the latest complete file, and the request that promotes
// it. Unless `is_forced`, fails if another replica may be later, or may yet become the primary.
Result<std::pair<std::string, Promotion>> plan_promotion(const MemberReport& member,
                                                         bool is_forced);
// Sends that request, and returns the address.
Result<std::string> promote_replica(const MemberReport& member, const TokenKey& key,
                                    bool is_forced);

}  // namespace poolfs
