// Keeps removed name records for a listing that is so slow that the removal logs overflow. No
// writer waits for it.
//
// The listing stores a RetentionRequest. Until its deadline, a transaction that removes a name
// record of that directory also adds a copy to its worker's overflow tree, a tree of listing pages.
// The listing reads these trees after its scan.
//
// The request is advisory. It is in no read set, a writer that lacks space ignores it, and any host
// may free any copy at any time. A listing detects a missing record by its count, and retries.
#pragma once

#include "fs/directory/names.h"

namespace poolfs {

struct RemovedName {
  DecodedName name;
  ShardVersion remove_version;
};

// Returns the request word without a round trip: on a remote host, as of its previous operation.
Result<Word> load_unvalidated_retention_request(ReconnectingConnection& connection,
                                                PartitionIndex partition);
// Returns the CASes that request retention in the partitions of `directory`. The batch that loads
// the snapshot version must begin with them, or follow them.
Result<std::vector<PoolOperation>> make_retention_requests(Context& context, const Inode& directory,
                                                           std::chrono::nanoseconds retention_time);
// Within the transaction that removes the record of `name`: copies it if a listing may need it.
Result<void> retain_name(Context& context, const Name& name, ShardVersion remove_version);

}  // namespace poolfs
