#pragma once

#include "txn/connection/reconnecting_connection.h"

namespace poolfs {

struct TableSample {
  Usage slots;
  std::vector<uint64_t> probe_length_histogram;
};

// Keys are spread evenly, so the first buckets represent the table.
Result<TableSample> sample_table(ReconnectingConnection& connection);
// Takes time in proportion to the number of workers, whatever the pool's size.
Result<SpaceUsage> load_space_usage(ReconnectingConnection& connection);

}  // namespace poolfs
