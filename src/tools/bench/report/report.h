#pragma once

#include <string>
#include <vector>

#include "tools/bench/report/statistics.h"
#include "tools/bench/report/timeline.h"
#include "tools/bench/workload.h"

namespace poolfs::bench {

struct DirectoryReport {
  std::string path;
  bool is_faulty = false;   // Expected to fail: it is left out of the total.
  bool is_stalled = false;  // A client was still blocked when the run ended.
  Statistics statistics;
};

struct Report {
  Workload workload;
  std::vector<DirectoryReport> directories;
  std::vector<TimelineInterval> timeline{};  // Of the directories that are not faulty.
  std::vector<uint32_t> missing_machines{};

  void merge_timeline(std::span<const TimelineInterval> intervals);
};

// Returns one line for each missing machine, each directory with a wrong answer, and each directory
// that is not faulty and had an error or stalled. The run passed if there is none.
std::vector<std::string> list_failures(const Report& report);

std::string format_text_report(const Report& report, bool has_directory_tables);
std::string format_json_report(const Report& report);

}  // namespace poolfs::bench
