#pragma once

#include <map>

#include "simulation/cluster/cluster.h"

namespace poolfs::simulation {

// One application thread of a host. Records each of its calls in the cluster's history.
class Client {
 public:
  Client(Cluster& cluster, Host& host) : cluster_(cluster), host_(host) {}
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client() { close_handles(); }

  // For an operation on a handle, sets `operation.inode`.
  const HistoryEntry& execute(Operation operation);
  void close_handle(OperationId handle) {
    execute({.kind = OperationKind::kClose, .handle = handle});
  }
  void close_handles();

  const std::map<OperationId, File>& get_handles() const { return handles_; }
  // The most pool accesses that the host made during one call of this client.
  uint64_t get_max_access_count() const { return max_access_count_; }

 private:
  Caller make_caller(const Operation& operation);
  Result<void> call_file_system(const Caller& caller, const HistoryEntry& entry, Outcome& outcome);
  Result<void> call_file(const Caller& caller, const Operation& operation, Outcome& outcome);
  Result<void> call_with_path(const Caller& caller, const HistoryEntry& entry, Outcome& outcome);
  void keep_handle(OperationId id, File file, Outcome& outcome);

  Cluster& cluster_;
  Host& host_;
  std::map<OperationId, File> handles_;
  uint64_t max_access_count_ = 0;
};

}  // namespace poolfs::simulation
