#pragma once

#include <functional>

#include "tools/bench/report/report.h"
#include "tools/bench/workload.h"

namespace poolfs::bench {

// Runs `workload` and calls `on_start` when setup is complete and the measurement begins. Fails
// only if the measurement cannot begin: later failures are in the report.
Result<Report> run_workload(const Workload& workload, const std::function<void()>& on_start);

}  // namespace poolfs::bench
