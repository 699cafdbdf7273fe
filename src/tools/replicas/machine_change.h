// `poolfs machine add` and `remove`. They only change the machine table, one partition at a time,
// and wait while the servers move the replica. So an interrupted change leaves a working pool.
#pragma once

#include "tools/replicas/move_plan.h"
#include "tools/replicas/replication_report.h"

namespace poolfs {

struct ChangeObserver {
  std::function<void(const std::string&)> show_progress;  // Called at each poll.
  std::function<void(const std::string&)> report_step;    // Called when a step has finished.
};

// Returns the table of the pool at `url`, also if none is recorded yet. Its `pool_id` is set.
Result<MachineTable> load_machine_table(const PoolUrl& url, const TokenKey& key);

// Fails unless each partition has a primary, and `level` is active, which `purpose` needs.
Result<std::vector<MemberReport>> fetch_serving_members(const MachineTable& table,
                                                        const TokenKey& key, uint32_t level,
                                                        std::string_view purpose);
// The space that all files of one replica take.
uint64_t compute_replica_space(uint64_t file_size, bool is_durable);
tl::unexpected<Error> make_silent_machine_error(const std::string& machine, const Error& cause);

// `change` has HOST or HOST:PORT for each machine. Returns
// the final table once every partition is redundant. Changes nothing if a check fails.
Result<MachineTable> change_machines(const PoolUrl& url, const TokenKey& key, MachineChange change,
                                     const ChangeObserver& observer);

}  // namespace poolfs
