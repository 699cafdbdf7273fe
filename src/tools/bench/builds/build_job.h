// One of the parallel jobs of a build, with its connection.
#pragma once

#include <atomic>

#include "tools/bench/builds/build_cache.h"
#include "tools/bench/builds/build_report.h"
#include "tools/bench/builds/project.h"

namespace poolfs::bench {

class BuildJob {
 public:
  BuildJob(std::unique_ptr<BuildCache> cache, std::string url, bool has_external_eviction)
      : cache_(std::move(cache)),
        url_(std::move(url)),
        has_external_eviction_(has_external_eviction) {}

  // Fetches the actions at the indices that it takes from `next_index`, and then uploads those that
  // missed. The uploads come last, because compiling takes longer than all lookups of a build.
  // Returns the actions that it has stored.
  std::vector<Action*> run_actions(std::span<Action* const> actions,
                                   std::atomic<size_t>& next_index);

  BuildStatistics& get_statistics() { return statistics_; }

 private:
  // Fails with ENOENT if the result or a blob is missing, and with EBADMSG if one is wrong.
  Result<void> fetch_action(const Action& action);
  Result<void> store_action(const Action& action);
  void record_latency(BuildRequest request, Clock::time_point start_time);
  void record_failure(FailureLog& log, const Action& action, std::string_view message);

  std::unique_ptr<BuildCache> cache_;
  std::string url_;
  bool has_external_eviction_;
  std::string content_;
  BuildStatistics statistics_;
};

}  // namespace poolfs::bench
