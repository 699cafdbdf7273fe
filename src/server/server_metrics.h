#pragma once

#include "metrics/metrics_endpoint.h"
#include "pool/protocol/replica_protocol.h"
#include "server/server_statistics.h"

namespace poolfs {

// `list_replicas` returns the status of each replica of this process.
MetricSources make_server_metrics(const ServerStatistics& statistics,
                                  std::function<std::vector<ReplicaStatus>()> list_replicas);

}  // namespace poolfs
