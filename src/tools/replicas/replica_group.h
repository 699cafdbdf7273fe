// The replicas of this process. Thread-safe.
#pragma once

#include "tools/replicas/replica_service.h"

namespace poolfs {

class ReplicaGroup {
 public:
  using Services = std::vector<std::shared_ptr<ReplicaService>>;

  Services list_services();
  void add_service(std::shared_ptr<ReplicaService> service);
  void remove_service(const std::shared_ptr<ReplicaService>& service);

  // Maintains the replicas until `stop_token` stops, or check_reported_level() fails. Any other
  // error ends that only while no replica has had a role, and is otherwise logged.
  Result<void> maintain_replicas(const std::stop_token& stop_token);

 private:
  std::mutex mutex_;
  Services services_;
};

}  // namespace poolfs
