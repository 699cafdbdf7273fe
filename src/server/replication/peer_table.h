// The other replicas of a member: the configured one, and those that have sent requests. That is
// how a replacement with a new address becomes known (rule 19 of docs/internals/replication.md).
#pragma once

#include "server/replication/replica_environment.h"

namespace poolfs {

struct Peer {
  std::string address;
  std::optional<ReplicaStatusFields> status{};  // The latest reply.
  uint64_t silent_tick_count = 0;
};

class PeerTable {
 public:
  explicit PeerTable(const ReplicaOptions& options);

  const std::vector<Peer>& get_peers() const { return peers_; }
  // The peers that have replied within the long timeout.
  std::vector<Peer> list_responsive_peers() const;

  void set_configured_address(const std::string& address);
  void add_address(const std::string& address);
  void record_request(const std::string& address, uint64_t process_id);
  void record_status(const std::string& address, const ReplicaStatusFields& status);
  void record_failure(const std::string& address);
  // Forgets the silent peers and those that are no replica any more, except the configured one and
  // the address of the replica `partner_id`.
  void handle_tick(uint64_t partner_id);

 private:
  const Peer* find_process(uint64_t process_id) const;

  const ReplicaOptions& options_;
  std::string configured_address_;
  std::vector<Peer> peers_;  // The configured one first.
  // Stays known while its server returns with another file, and so with another replica ID.
  std::string partner_address_;
};

}  // namespace poolfs
