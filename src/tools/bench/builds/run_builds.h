#pragma once

#include <functional>

#include "tools/bench/builds/build_report.h"

namespace poolfs::bench {

// Uploads a project, calls `on_start`, and then builds each of its commits on all hosts at once.
// A host is one URL of `workload.directories`, and has `workload.clients_per_directory` jobs.
Result<BuildReport> run_builds(const Workload& workload, const std::function<void()>& on_start);

}  // namespace poolfs::bench
