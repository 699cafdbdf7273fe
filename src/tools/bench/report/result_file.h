// A machine's complete histograms as a JSON file, from which exact quantiles over several machines
// are computed.
#pragma once

#include "tools/bench/report/report.h"

namespace poolfs::bench {

std::string format_result_file(const Report& report);

// Combines the files of one run. The machines with an index in `faulty_machines` are treated as
// faulty directories, and their files may be missing.
Result<Report> merge_result_files(const std::vector<std::string>& paths,
                                  const std::set<uint32_t>& faulty_machines);

}  // namespace poolfs::bench
