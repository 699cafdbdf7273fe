#pragma once

#include "session/reconnecting_connection.h"

namespace poolfs {

struct TableSample {
  Usage slots;
  std::vector<uint64_t> probe_length_histogram;
};

// The keys of a partition are spread evenly, so its first buckets represent its table. The result
// is the sum over `partitions`.
Result<TableSample> sample_table(ReconnectingConnection& connection, PartitionSet partitions);
// Takes time in proportion to the number of workers, whatever the pool's size.
Result<SpaceUsage> load_space_usage(ReconnectingConnection& connection);
// The same for each partition.
Result<std::vector<SpaceUsage>> load_partition_spaces(ReconnectingConnection& connection);

}  // namespace poolfs
