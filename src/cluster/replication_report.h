// The state of a pool's replicas, as each of them reports it.
#pragma once

#include "pool/handshake.h"
#include "pool/pool_url.h"
#include "pool/replica_protocol.h"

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

// A server that does not answer delays these by a second.
MemberReport fetch_member_report(const MemberAddresses& addresses, const TokenKey& key);
std::vector<MemberReport> fetch_member_reports(const PoolUrl& url, const TokenKey& key);

// Makes the replica with the latest complete file the primary, and returns its address. Unless
// `is_forced`, fails if a file that cannot be compared may be later.
Result<std::string> promote_replica(const MemberReport& member, const TokenKey& key,
                                    bool is_forced);

}  // namespace poolfs
